# H36: a commit got `missing_blocks` for a block that it carried

**Found by.** An independent test of the core. `check-history` has seen it once, with a slow gateway link.

**Symptom.** After a pause of the gateway for 3.2 s, during a GC cycle with zero periods, 4 of 6 commits got 409. Nothing was lost.

**Cause.** A renewal of pins only pinned the attached blocks. It did not write them again if their copies had vanished.

**Fix.** A round of pins writes every attached block that any of its pins reports as missing. That also covers an attached block that a page or a copy's source names.
Such hashes never enter the bounded list of missing blocks, where repetitions of them could displace one that is really missing.

**Rejected.** Writing all attached blocks in each renewal. A renewal follows a slow round, so it would double the bytes on a slow link.

**Tests.** `TestMissingAttachedBlockIsWrittenAgain`, `test/repro/storage/H36-*`.
