# T282: a hydration right after a crash made a conflict copy

**Found by** the sync simulation with stubs, in 1 of about 3,300 runs.

**Symptom.** A drive committed a past revision as a conflict copy, although its user had changed nothing. No content was lost.

**Cause.** A crash left the installation of a stub unrecorded. Such a file is compared with the history only if its ctime precedes the start, and a hydration had changed the ctime.

**Fix.** Content that this process has hydrated is compared too.

**Test.** `TestHydrationOfAStubThatTheStateLacksIsNoConflict` in `test/syncsim`.
