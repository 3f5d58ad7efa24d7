package core

import "time"

// TickInterval is the period of Node.Tick and of leader heartbeats.
const TickInterval = 100 * time.Millisecond

// Durations in ticks. They decide when to try, never what is safe.
const (
	// initialTick makes a zero timestamp older than every timeout.
	initialTick = 1 << 20

	// leaseTicks is the silence after which a follower grants votes again.
	leaseTicks = 5
	// checkQuorumTicks is the period in which a leader must hear from a quorum.
	checkQuorumTicks = 7
	// electionTicks is the shortest silence after which a follower campaigns.
	electionTicks = 7
	// electionJitterTicks bounds the random addition to an election timeout.
	electionJitterTicks = 4
	// maxElectionBackoffTicks bounds the addition after consecutive failed elections.
	maxElectionBackoffTicks = 30
	// leaderlessQueueTicks is how long requests wait for a leader before they are refused.
	leaderlessQueueTicks = 3
	// retryTicks is the period of repeated requests to other replicas.
	retryTicks = 3
	// responseTimeoutTicks is the silence after which a replica counts as unresponsive.
	responseTimeoutTicks = 15
	// discoveryTicks is the period of pings to seeds and to other addresses at which a peer may be.
	discoveryTicks = 5
	// challengeTicks is how long a peer's address must ignore pings before another address replaces it.
	challengeTicks = 15
	// stableLeaderTicks is how long a leader lasts before the preferred one replaces it.
	stableLeaderTicks = 20
	// successorTicks separates the campaigns of the successors of a demoted leader.
	successorTicks = 2
	// holdTicks is how long a request to keep archived entries lasts. holdRenewalTicks is its period.
	holdTicks        = 600
	holdRenewalTicks = 50
	// maxVoterLagTicks is how far a voter's state may trail that of a saturated leader.
	maxVoterLagTicks = 10
)

// Sizes in bytes, and counts.
const (
	maxMessageBytes     = 1 << 20
	maxInflightBytes    = 8 << 20
	maxInflightMessages = 1024
	maxApplyBytes       = 4 << 20
	// bulkPageBytes is the size above which a log page may need longer than retryTicks.
	bulkPageBytes = 64 << 10
	// maxDeferredBytes bounds the committed entries that a follower collects before it applies them.
	maxDeferredBytes = 256 << 10
	// maxUnappliedBytes bounds one group's queued proposals, and its entries that are not yet applied.
	maxUnappliedBytes = 32 << 20
	// maxUnwrittenBytes bounds the entries of all groups that wait for the disk.
	maxUnwrittenBytes = 128 << 20
	// maxWaitingRequests bounds the proposals, and the reads, of one group.
	maxWaitingRequests = 1 << 16
	// entryOverheadBytes approximates the memory of an entry beyond its data.
	entryOverheadBytes = 256
)
