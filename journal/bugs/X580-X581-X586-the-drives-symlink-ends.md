# X580, X581, X586: the symlink of a project on the drive ended too early

**Found by** an independent test of the fix of T363, which made a wholly synced project a symlink on the drive. When the link ended, a stale save was silent (X580), an unsent save was hidden (X581), and freeing space deleted files for everyone (X586).

**Cause.** The drive removed the link as soon as the directory was absent or partly selected, and took the path without its bases.

**Fix.** The link stays until the directory belongs to another project, or to a subdirectory of this one. The first form of this fix lacked the second condition, and misfiled saves. [The decision](../second-copies.md) has the reasons.

**Tests.** `TestSecondCopies` covers the absent directory. The other cases have only their scripts.
