package leader

import (
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

const (
	// maxUnstableDownDelays is the time, in down delays, for which a storage node stays up although it
	// never serves for one down delay without interruption. One failure and restart take about two.
	maxUnstableDownDelays = 3
	// decayDivisor is the ratio of sustained service to the unavailability that it cancels.
	decayDivisor = 4
	// overdueDelay is the unavailability after which a partition with one member up gets another during
	// a mass failure. It lets the nodes of a cluster that is started as a whole register first.
	overdueDelay = 15 * time.Second
	// checkpointCount is the number of times that a node's unavailability is committed within the out
	// delay, at most once per second. An election loses the time since the last one.
	checkpointCount = 120
	// A node that is opening its store is not replaced, unless it has started more often than this without
	// serving, or has been opening for longer. A disk that hangs or fails stops the heartbeats instead.
	maxOpeningStarts = 3
	maxOpeningTime   = 2 * time.Hour
)

// availability is one node's history of service. The detector holds the current values, and the map
// holds a checkpoint from which the next leader continues.
type availability struct {
	isLoaded bool
	// See Node.UnavailableFor and Node.ReplaceableFor.
	unavailableFor, replaceableFor time.Duration

	incarnation uint64
	// probeFailure is empty unless the last probe failed.
	probeFailure string
	// probation is the uninterrupted service that the node has yet to show after a restart or a failed probe.
	probation time.Duration
	// unstableFor and restartCount accumulate until probation ends.
	unstableFor  time.Duration
	restartCount int
	// fault is the reason for which the node cannot be used although it sends heartbeats, or empty.
	fault string
	// openingFor accumulates until probation ends. openingGrace is positive while the node opens its store,
	// and during the probation that follows.
	openingFor, openingGrace time.Duration
}

// loadCheckpoint initializes a from record, once per term.
func (a *availability) loadCheckpoint(record *clustermap.Node, policy failurePolicy) {
	if a.isLoaded {
		return
	}
	a.isLoaded, a.incarnation = true, record.Incarnation
	a.unavailableFor, a.replaceableFor = record.UnavailableFor, record.ReplaceableFor
	if record.Fault != "" {
		a.fault, a.probeFailure, a.probation = record.Fault, record.Fault, policy.downDelay
	}
}

// advanceProbation sets fault for a storage node whose service is repeatedly interrupted, and clears
// it after sustained service.
func (a *availability) advanceProbation(record *clustermap.Node, policy failurePolicy, elapsed time.Duration, isSilent bool) {
	hasRestarted := record.Incarnation != a.incarnation
	if a.incarnation = record.Incarnation; hasRestarted {
		a.restartCount++
	}
	isInterrupted := hasRestarted || a.probeFailure != ""
	if isInterrupted || (isSilent && a.probation > 0) {
		a.probation = policy.downDelay
	} else if a.probation = max(a.probation-elapsed, 0); a.probation == 0 {
		a.unstableFor, a.restartCount, a.fault, a.openingFor = 0, 0, "", 0
		return
	}
	if record.IsUp() {
		a.unstableFor += elapsed
	}
	if a.fault != "" || !isInterrupted || a.unstableFor < maxUnstableDownDelays*policy.downDelay {
		return
	}
	if a.fault = a.probeFailure; a.restartCount > 1 || a.fault == "" {
		a.fault = fmt.Sprintf("its process started %d times without serving for %s", a.restartCount, policy.downDelay)
	}
}

// advanceOpening updates openingGrace. isOpening is the claim in the node's latest heartbeat.
func (a *availability) advanceOpening(policy failurePolicy, elapsed time.Duration, isOpening, isSilent bool) {
	switch {
	case isSilent || a.restartCount > maxOpeningStarts || a.openingFor > maxOpeningTime:
		a.openingGrace = 0
	case isOpening:
		a.openingFor, a.openingGrace = a.openingFor+elapsed, maxUnstableDownDelays*policy.downDelay
	default:
		a.openingGrace = max(a.openingGrace-elapsed, 0)
	}
}

// addUnavailability changes both counters by amount, within the range in which they affect a decision.
func (a *availability) addUnavailability(amount time.Duration, policy failurePolicy) {
	limit := max(policy.outDelay, overdueDelay)
	a.unavailableFor = min(max(a.unavailableFor+amount, 0), limit)
	a.replaceableFor = min(max(a.replaceableFor+amount, 0), limit)
}

// limitUnavailability applies to a node that is out. After its return, one short restart must not
// replace it again.
func (a *availability) limitUnavailability(policy failurePolicy) {
	a.unavailableFor, a.replaceableFor = min(a.unavailableFor, policy.outDelay/2), min(a.replaceableFor, policy.outDelay/2)
}

// storeCheckpoint copies the counters to record if they have grown by enough. A decrease is not urgent,
// so it waits for the periodic batch.
func (a *availability) storeCheckpoint(record *clustermap.Node, policy failurePolicy, isBatchDue bool) {
	step := max(policy.outDelay/checkpointCount, time.Second)
	unavailable, replaceable := a.unavailableFor-record.UnavailableFor, a.replaceableFor-record.ReplaceableFor
	if max(unavailable, replaceable) >= step || (isBatchDue && min(unavailable, replaceable) <= -step) {
		record.UnavailableFor, record.ReplaceableFor = a.unavailableFor, a.replaceableFor
	}
}
