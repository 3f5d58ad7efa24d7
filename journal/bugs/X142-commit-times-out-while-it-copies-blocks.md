# X142: a save timed out while its pins copied blocks

**Found by** an independent test of the block store.

**Symptom.** With a storage node down, an edit, a copy or a streamed `PUT` of a large file failed with "no progress for 30s".

**Cause.** One pin covers up to 1,024 blocks and copies those that lack a third copy. The request recorded progress only when the pin returned.

**Fix.** The request's timeout is suspended during a pin, as it is during a write or a read. Each step of the pin has `storage.request_timeout`.

**Test.** `TestPinSuspendsTheTimeoutOfItsRequest` in `internal/gateway/files`, and the three variants of the script X142.

**Cost.** None.
