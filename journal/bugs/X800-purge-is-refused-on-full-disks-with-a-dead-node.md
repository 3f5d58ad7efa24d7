# X800: a purge is refused on full disks with a dead node

An independent test of the fix of X570 found it, so it is in no release. On a full cluster with one dead storage node, `purge --superseded` failed with 503 and freed nothing, although every last version was readable.

The purge verifies each last version by pinning three copies, and read the block instead only if the pin failed with `ErrFull`. With a dead member it fails with `ErrUnavailable`, and repair has no space to replace that member.

The purge now reads the block after either error. It still refuses if the read fails. `TestPurgeVerifiesTheLastVersionWithoutNodesForThreeCopies` failed without the fix. In such a cluster each round of pins first waits for its timeout.
