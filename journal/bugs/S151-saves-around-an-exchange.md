# S151: two saves around the exchange of a conflict replaced the winner

- **Found by:** Seed 301023 of `TestRandomSavesOfStaleBuffersLoseNoEdit`. It was not tried on the real programs.
- **Symptom:** With one save just before the exchange, and one just after it that was read back, the second replaced the colleague's revision.
- **Cause:** The first made the engine apply the event of its own rename early. It then took the event of the second for that one.
- **Fix:** In that case it compares the file with what it has installed.
- **Test:** `TestSavesAroundTheExchangeOfAConflictReplaceNoRevision`.
- **Cost:** One `stat` in that case.
