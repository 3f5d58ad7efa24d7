# T311: an upload link duplicated files after a reload

**Found by.** Following the editors' manual on a cluster of real processes.

**Symptom.** A sender reloaded the page during the last of four files, and selected all four again. The three finished ones were sent and saved a second time, and used up the link's limit.

**Cause.** A member's page compares a file with the server's. A link cannot read, and its page kept only the state of unfinished files.

**Fix.** The browser records each saved file for a week, and asks whether to skip those. It does not skip silently, because the recipient may have deleted a file and asked for it again.

**Test.** `TestProtectedLinks`.
