package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// electionBudget is the part of the 5 s delivery promise for an election.
const electionBudget = 2 * time.Second

// failover is a fault that deposes leader A.
type failover struct {
	name        string
	voterCount  int
	injectFault func(*simulation)
}

func crashLeader(s *simulation) { s.crashNode(s.nodes[nodeA], true) }

// leaderCrashes leave every survivor connected to the others.
var leaderCrashes = []failover{
	{"one of five dies", 5, crashLeader},
	{"one of three dies", 3, crashLeader},
	{"two of five die", 5, func(s *simulation) {
		crashLeader(s)
		s.crashNode(s.nodes[nodeE], true)
	}},
}

var otherFailovers = []failover{
	{"leader restarts", 5, func(s *simulation) { s.saveDisk(nodeA)() }},
	{"leader receives nothing", 5, func(s *simulation) {
		s.dropMessages(func(_, to int) bool { return to == nodeA })
	}},
	{"one of five dies and two are disconnected from each other", 5, func(s *simulation) {
		crashLeader(s)
		s.dropMessages(func(from, to int) bool { return min(from, to) == nodeC && max(from, to) == nodeD })
	}},
}

func (s *simulation) dropMessages(isDropped func(from, to int) bool) {
	s.setFilter(func(from, to int, _ *replicapb.Message) linkAction {
		if isDropped(from, to) {
			return drop
		}
		return deliver
	})
}

// measureOutage returns the simulated time from the fault to the next commit.
func (f failover) measureOutage(t testing.TB, seed uint64, diskDelay time.Duration, hasExactClocks bool) (outage time.Duration) {
	_, err := simulate(seed, options{
		nodeCount: f.voterCount, voterCount: f.voterCount, groupCount: 1, checkpointBytes: 1 << 20,
		networkDelay: time.Millisecond, diskDelay: time.Millisecond, hasExactClocks: hasExactClocks,
	}, func(s *simulation) {
		s.moveLeadership(nodeA)
		startTime := s.now
		s.diskDelay = diskDelay
		f.injectFault(s)
		s.commitCommand(0)
		outage = s.now - startTime
	})
	require.NoError(t, err)
	return outage
}

func TestSplitVoteIsNotRepeated(t *testing.T) {
	// The longest election timeout is 1 s, and each split vote adds at least 0.3 s.
	const maxOutage = 1500 * time.Millisecond
	// With this seed a third replica loses its PreVote during the split vote.
	require.Less(t, leaderCrashes[0].measureOutage(t, 2373, time.Millisecond, true), maxOutage)
	for _, fault := range leaderCrashes {
		t.Run(fault.name, func(t *testing.T) {
			for seed := range *seedCount / 2 {
				require.Less(t, fault.measureOutage(t, seed, time.Millisecond, true), maxOutage, "simulated time, seed %d", seed)
			}
		})
	}
}

// BenchmarkFailover reports the distribution of outages in simulated time, with one seed per iteration.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range slices.Concat(leaderCrashes, otherFailovers) {
		for _, diskDelay := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
			for _, hasExactClocks := range []bool{true, false} {
				b.Run(fmt.Sprintf("%s/fsync=%v/exact_clocks=%v", fault.name, diskDelay, hasExactClocks), func(b *testing.B) {
					var outages []time.Duration
					for b.Loop() {
						outages = append(outages, fault.measureOutage(b, uint64(len(outages)), diskDelay, hasExactClocks))
					}
					slices.Sort(outages)
					timelyCount, _ := slices.BinarySearch(outages, electionBudget)
					b.ReportMetric(outages[len(outages)/2].Seconds(), "p50-s")
					b.ReportMetric(slices.Max(outages).Seconds(), "max-s")
					b.ReportMetric(float64(len(outages)-timelyCount), "over-budget")
				})
			}
		}
	}
}
