# `healthy` with lost blocks

Found by a review of the release. Reconciliation compared holders only with each other.

The work that followed 596f63c had already fixed it; see [lost-blocks.md](../lost-blocks.md). Tests: `TestLostBlocksRaiseAnAlarmUntilADeviceUploadsThem`.
