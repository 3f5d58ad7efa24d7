# D24: keeping the copy of a `.shp` deleted the only `.dbf` and `.shx`

**Found by.** An independent test of data loss in the clients.

**Symptom.** They were only in the history, and nothing said so.

**Cause.** Each companion that the copy lacked was deleted, which suits only a log.

**Fix.** The command and the browser delete only logs.

**Test.** `TestKeptCopyOfAShapefileKeepsTheOnlyTable`.

**Cost.** None known.
