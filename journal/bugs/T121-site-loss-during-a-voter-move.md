# T121: the loss of a site during a voter's move stopped the group

**Found by** a review of the documented limits of sites.

**Symptom.** The group had no quorum until the site returned.

**Cause.** A move within a site gave it three of six voters between the promotion and the removal.

**Fix.** The leader orders the steps so that no site has three voters. [sites.md](../sites.md#a-voter-in-motion) has the options, and the layouts that remain exposed (T122).

**Tests.** `TestGroupCommitsAfterTheLossOfASiteAtEachStepOfAVoterMove` and `TestEveryMoveOfFiveVotersOverThreeSitesKeepsAMajorityWithoutAnySite`.

**Cost.** A move within a site copies the group twice.
