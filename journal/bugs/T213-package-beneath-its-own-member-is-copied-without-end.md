# T213: a package beneath its own member was copied without end

**Found by** further seeds of the random test of lazily listed directories.

**Symptom.** An editor moved a directory out of a package, and then an ancestor of the package into that directory, while a colleague changed the package. The device made about 200 conflict copies and never converged.

**Cause.** A conflict copy splits off the members that have left the package, except one that contains the package. The winner is then installed entry by entry. If the member's move was not committed in that pass, the next pass saw it as a local change, the missing entries as remote ones, and made another copy.

**Fix.** A package that differs only by such moves and by entries that are not yet installed is planned entry by entry (`isOnlyInverted`).

**Test.** Seed `stubs9017` of `TestRandomOperationsInLazilyListedDirectoriesLoseNoContent` in `test/syncsim`. In each scripted scenario that was tried, the move was committed in the first pass, so none showed the loop.

**Cost.** If the colleague has only added files to such a package, the two changes merge without a conflict copy.
