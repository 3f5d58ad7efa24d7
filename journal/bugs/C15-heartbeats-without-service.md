# A node that served nothing stayed up

Found by a review of the release. Any heartbeat made a node up.

The work that followed 596f63c had already fixed it; see [node-availability.md](../node-availability.md). Tests: `TestNodesThatSendHeartbeatsButServeNothingAreNamedAndReplaced`. The reproduction in `test/repro` passes.
