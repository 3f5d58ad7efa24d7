# The benchmark missed wrong bytes and late commits

**Found by** the project's own records.

**Wrong bytes.** The SDK silently fetched a block again after a failed hash check. It now calls `Config.OnCorruptBlock`, which the benchmark counts as a violation (`TestWrongBytesAreAViolationAlthoughARetryFetchesTheRightOnes`).

**Late commits.** With `--split-watchers`, a worker without the writers stopped after 5 s of silence. It now first waits until the writers' worker announces its end (`TestRemoteWatchersWaitUntilTheWritersHaveFinished`, against a fake gateway).

**Second attempt.** An independent check showed that this test passed if `Verify` did not wait, and that none covered a corrupt pushed block. The test now calls `Verify`, and `TestCorruptPushedBlockIsReportedAndFetchedAgain` is new. Each fails with its call removed.
