# R12: force-recover replaces a majority that has leaders

Found by an independent test of server losses. The node with the lowest ID was cut off from the other four. The command reached all five, and recovered every group from that one. 100 of 100 files were lost.

**Cause.** The coordinator decided from its own survey.

**Fix.** It keeps the set of all metadata nodes that answered the caller, any of its own surveys, or a witness. Witnesses are all nodes in its map, of any role; each tries every metadata address that either knows.
It changes nothing unless that whole set answers its last survey.

Choosing a better coordinator was rejected: concurrent commands must pick the same one, also while the groups get leaders.

**Test.** `TestForceRecoverRefusesToReplaceAMajorityThatItsCoordinatorCannotReach`.

**Cost.** A recovery is refused in a partial partition, and must be repeated if a node dies during the survey. The witnesses add up to 3 s.
