# J11: a group is healthy while only its leader knows of a promotion

Found in the history of the tests: `TestTwoNodesRejoinWithFaultyDisks` had been given a wait for this window. Two crashes in it left no leader.

**Cause.** The leader reported convergence once it had applied the promotion. The others still counted four voters.

**Fix.** A member is current only once its heartbeat responses show that it has applied the last membership change. The wait is removed from that test.
The group still has four voters for a moment, but no longer claims to be healthy then.

**Test.** `TestConvergedGroupSurvivesTwoCrashesDirectlyAfterAPromotion`. **Cost.** Health follows a membership change one heartbeat later.
