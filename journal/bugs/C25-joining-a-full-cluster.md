# New nodes did not relieve a full cluster at once

Found by a review of the release. Partitions stayed unreconciled after nodes had joined full ones.

The work that followed 596f63c had already fixed it. Test: `TestUnequalDisksFillEvenlyAndNewNodesRelieveThem`.
