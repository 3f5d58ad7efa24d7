// Package latency finds nodes that are slow, unstable or partly unreachable.
//
// The one measure is the time of a probe from caller to reply, plus the time that a request would
// wait inside the node. A probe passes no request queue, so a busy shard does not lengthen it.
// A Prober compares the nodes of one role, and a Judge combines the complaints of many callers.
// Results change routing and leadership, never a quorum. See journal/half-failed-machines.md.
package latency

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

const (
	// A latency is slow above both slowFloor and slowFactor times its baseline.
	slowFloor  = 75 * time.Millisecond
	slowFactor = 4
	// The factor grows by 1 for each factorStep of the baseline, because the nodes of an overloaded cluster differ widely.
	factorStep = 10 * time.Millisecond
	// The nodes of a role are saturated if most of them use this share of their cores.
	saturatedCPUFraction = 0.6
	// Unreachable is the latency of a failed probe, and the upper bound of any other.
	Unreachable = 3 * time.Second
)

// IsSlow reports whether latency is far above baseline, and high enough to matter.
func IsSlow(latency, baseline time.Duration) bool {
	return latency > max(slowFloor, slowFactor*baseline) && (latency >= Unreachable || latency > (slowFactor+baseline/factorStep)*baseline)
}

// Measurement is a caller's recent experience of one node.
type Measurement struct {
	Address string
	// RoundTrip covers the link and the process. Latency includes the Delay that the node reports.
	// Delay also follows the latest reply upward at once, so it may exceed Latency.
	RoundTrip, Latency, Delay time.Duration
	// PeakDelay is the highest recent Delay. It halves in about 15 s.
	PeakDelay time.Duration
	// SustainedLatency is what nearly every sample of the last 3 s has exceeded.
	SustainedLatency time.Duration
	// CPUFraction and Gateway are from the last reply. They are zero after a failed probe.
	CPUFraction float32
	Gateway     *latencypb.GatewayState
}

// Table holds a caller's measurements of the nodes of one role. It is immutable.
type Table []Measurement

// GetMedian returns the lower median of values, or 0 if there are none. It sorts values.
func GetMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// getBaseline returns the value that the given fraction of the nodes other than address exceed, or Unreachable if there are none.
func (t Table) getBaseline(address string, fraction float64, getValue func(Measurement) time.Duration) time.Duration {
	values := make([]time.Duration, 0, len(t))
	for _, node := range t {
		if node.Address != address {
			values = append(values, getValue(node))
		}
	}
	if len(values) == 0 {
		return Unreachable
	}
	slices.Sort(values)
	return values[len(values)-1-int(fraction*float64(len(values)))]
}

// isSaturated reports whether at least half of the nodes other than address have little CPU to spare.
func (t Table) isSaturated(address string) bool {
	saturatedCount := 0
	for _, node := range t {
		if node.Address != address && node.CPUFraction >= saturatedCPUFraction {
			saturatedCount++
		}
	}
	return 2*saturatedCount >= len(t)-1
}

// GetMinRoundTrip returns 0 for an empty table.
func (t Table) GetMinRoundTrip() time.Duration { return t.findFastest().RoundTrip }

func (t Table) findFastest() Measurement {
	if len(t) == 0 {
		return Measurement{}
	}
	return slices.MinFunc(t, func(a, b Measurement) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
}

// ListComplaints returns the nodes that are slow against the others. A caller that is slow itself has none.
func (t Table) ListComplaints() (complaints []*latencypb.Complaint) {
	for _, node := range t {
		if node.Latency <= slowFloor {
			continue
		}
		baseline := t.getBaseline(node.Address, 0.5, func(other Measurement) time.Duration { return other.Latency })
		// Under sustained load, compactions stall each disk in turn. Such a stall is judged against those of the others.
		peakDelay := t.getBaseline(node.Address, 0.25, func(other Measurement) time.Duration { return other.PeakDelay })
		// Saturated nodes stall often, and a successor would do no better. Only a lasting delay or a failure then counts.
		latency := node.Latency
		if latency < Unreachable && t.isSaturated(node.Address) {
			latency = node.SustainedLatency
		}
		if IsSlow(node.Latency-node.Delay, baseline) || IsSlow(latency, max(baseline, peakDelay)) {
			complaints = append(complaints, &latencypb.Complaint{
				Address: node.Address, LatencyNs: int64(node.Latency), BaselineNs: int64(baseline), DelayNs: int64(node.Delay),
			})
		}
	}
	return complaints
}

// ChooseRelays maps each node with a slow round trip to a node through which to reach it. It keeps a
// relay in previous while that is not slow, because each change repeats the requests in progress.
// sites holds the nodes' sites by address. A relay outside callerSite is preferred for a node of another
// site, because the nodes of callerSite share the caller's link to it.
func (t Table) ChooseRelays(previous, sites map[string]string, callerSite string) map[string]string {
	// The baseline is the fastest node, because one relay is enough.
	baseline, relays := t.GetMinRoundTrip(), map[string]string{}
	isSlow := func(node Measurement) bool { return IsSlow(node.RoundTrip, baseline) }
	for _, node := range t {
		if !isSlow(node) {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(t), isSlow)
		remote := slices.DeleteFunc(slices.Clone(candidates), func(relay Measurement) bool { return sites[relay.Address] == callerSite })
		if len(remote) > 0 && sites[node.Address] != callerSite {
			candidates = remote
		}
		relay := previous[node.Address]
		if !slices.ContainsFunc(candidates, func(candidate Measurement) bool { return candidate.Address == relay }) {
			relay = candidates.findFastest().Address
		}
		relays[node.Address] = relay
	}
	return relays
}
