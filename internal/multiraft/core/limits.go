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
	// stableLeaderTicks is how long a leader lasts before the preferred one replaces it.
	stableLeaderTicks = 20
	// stalledWriteTicks is the age of a log write at which the disk counts as stalled.
	stalledWriteTicks = 30
	// stalledReadTicks is shorter, because no follower can compensate for a read of the leader.
	stalledReadTicks = 20
)

// Sizes in bytes, and counts.
const (
	maxMessageBytes     = 1 << 20
	maxInflightBytes    = 8 << 20
	maxInflightMessages = 1024
	maxApplyBytes       = 4 << 20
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
	// checkpointTailEntries stay in the durable log although they are applied, so
	// that a slightly slower replica needs no snapshot after a restart.
	checkpointTailEntries = 8
)
