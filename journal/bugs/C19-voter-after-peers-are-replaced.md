# C19: stored addresses and memberships that are out of date

Found by an independent test of topology changes. Three of its four cases already passed ([peer-addresses.md](../peer-addresses.md), `test/replication/addresses_test.go`).
In the fourth, a voter was stopped while all others were replaced. It then waited for them for ever.

**Cause.** A recovering replica probed only the voters that it knew, and ignored the leader's heartbeats.

**Fix.** It also probes the sender of a Raft message that is in no membership that it knows. The answer names the current voters, whose quorum it then needs as before.

**Test.** `TestVoterRecoversAfterAllItsPeersWereReplaced`. **Cost.** None.
