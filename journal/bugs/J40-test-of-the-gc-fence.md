# Real processes tested the GC fence only by a race

**Found by** the project's own records.

The chaos test needs a cycle within 1.4 s, and is skipped below 8 CPUs.

`TestFenceKeepsACommitFromReferencingABlockThatWasErasedAfterItsPins` blocks a gateway's proposals until a cycle has erased the save's block. The acknowledged block must then have three copies, and with `skip-gc-fence` none. It has no condition on CPUs.
My first version never reached that state, because injected method blocks did not apply to commits. They now do. The independent check still does not detect this defect.
