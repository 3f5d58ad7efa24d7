# V2: a first merge forgot the entries that it had omitted

**Trigger.** A directory exists on both sides at the first sync, and locally has an entry that cannot be synced. A read-only import kept no state, so each run after the first was such a merge, and said `synced`.

**Cause.** The scanner keeps omitted entries by their parent's node. Binding the local directory to the server's node moved the local entry, and left those findings on a node that was then released.

**Fix.** `Scanner.TransferFindings` moves everything that the scanner keeps by node. Scanning the directory again would also work, but leaves a step in which the report is wrong.

**Test.** `TestSyncProcess`, "first merge reports the entries that it omits".
