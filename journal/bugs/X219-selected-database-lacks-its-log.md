# X219: `--only` selected a database without its log

**Found by** an independent test of sync.

**How it showed.** Committed transactions stayed local while status said `synced`.

**Cause.** The rules matched single paths.

**Fix.** `--only` selects the whole group of a file. The exclusion of a file covers its companions, because a log uploaded beside another version would damage it.

**Test.** `TestSelectionTakesADatabaseWithItsLog`.

**Cost.** None.
