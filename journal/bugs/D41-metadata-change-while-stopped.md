# D41: a rename or chmod while stopped advanced the base

**Found by.** An independent test of the sync client.

**Symptom.** The next stale save replaced a colleague's revision.

**Cause.** The atimes were examined before the first scan, at the stored paths and with the stored fingerprints.

**Fix.** They are examined after it. A file with a new ctime stays unread if its atime is still its birth time.

**Test.** `TestRevisionStaysUnreadAfterAChangeOfMetadataWhileStopped`.

**Cost.** None known.
