# X344: a split copied too low a reference count, and a purge of copies destroyed the original

**Found by** an independent test of leads on permanent loss. A file of 29,300 pages was copied twice during a split. After the purge of both copies, the original gave status 200 with no bytes, and `fsck` passed.

**Cause.** That of [X160](X160-split-mixes-two-versions-of-a-value.md): the count is in the first part of the page list, and the mixture decodes. An absent page list then read as no blocks, and `fsck` looked only at the blocks that were still referenced.

**Fix.** The copy is that of X160. A read, a copy or an extraction of a revision without its page list now fails. `fsck` names such a revision. For a list above 256 KiB it also counts the revisions that hold it, so it finds a low count before a purge does harm.

**Tests.** `TestPageListWithTooLowACountIsFoundAndNeverReadsAsEmpty` and `TestCommandThatReadsADamagedPageListIsRefused`.

**Cost.** The count takes one scan of the namespace in one query for each such list, which describes over 7 million blocks. It was not measured.
