# A delayed write survived `gc run`

Found by the project's own records. It was stamped with the receiver's epoch.

The work that followed 596f63c had already fixed it; see [lost-blocks.md](../lost-blocks.md). Tests: `TestDelayedWriteDoesNotSurviveASuccessfulGCRun`.
