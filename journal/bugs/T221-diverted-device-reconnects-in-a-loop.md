# T221: a diverted device reconnected to the same gateway in a loop

A gateway that is slower than its peers names one of them to each active device. A device that knew or reached no other URL opened a new channel at the same gateway, and was asked again 3 s later: 14 connections in 40 s for each of 12 devices, at the gateway that could least afford them. No entry was lost or reordered.

Fixed in the SDK. After such a move has ended at the same URL, it ignores requests that name a peer for 30 s, which gave 4 connections. It does not ignore the first one, because one URL may be a load balancer's. `TestAdvisoryMovesAreIgnoredAfterOneThatEndedAtTheSameURL` covers it.
