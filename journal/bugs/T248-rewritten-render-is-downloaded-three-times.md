# T248: a rewritten render was downloaded almost three times

**Found by** an independent test of streaming and the background service.

**Symptom.** A file of 64 MiB was rewritten in place before its close. The sender uploaded 128 MiB, and the receiver downloaded 180 MiB.

**Cause.** Both versions were announced under one upload. The last blocks of the second were not, so the download needed just under half of the announced blocks, and did not take the prefetch.

**Fix.** The share is that of the distinct offsets.

**Test.** `TestDownloadTakesThePrefetchOfARewrittenFile` in `internal/device/transfer`.
