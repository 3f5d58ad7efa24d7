package latency

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

// simulatedCaller samples five metadata nodes whose round trips are short.
type simulatedCaller struct {
	nodes [5]target
	now   time.Time
}

// listComplaints takes one sample of each node.
func (c *simulatedCaller) listComplaints(getReply func(index int) (delay time.Duration, cpuFraction float32)) []*latencypb.Complaint {
	c.now = c.now.Add(probeInterval)
	var table Table
	for index := range c.nodes {
		delay, cpuFraction := getReply(index)
		c.nodes[index].startTime = c.now
		c.nodes[index].finishProbe(&latencypb.Reply{Incarnation: 1, DelayNs: int64(delay), CpuFraction: cpuFraction}, c.now.Add(2*time.Millisecond))
		table = append(table, c.nodes[index].takeSample(c.now))
		table[index].Address = fmt.Sprint(index)
	}
	return table.ListComplaints()
}

func TestStallsOfSaturatedNodesMoveNothingButASlowDiskDoes(t *testing.T) {
	for seed := range uint64(20) {
		random, caller := rand.New(rand.NewPCG(seed, 1)), simulatedCaller{now: time.Unix(1e9, 0)}
		var stallEnds [5]time.Time
		getReply := func(index int) (time.Duration, float32) {
			// Two of the nodes never stall, and are not saturated.
			if index < 3 && caller.now.Sub(stallEnds[index]) > 3*time.Second && random.IntN(200) == 0 {
				stallEnds[index] = caller.now.Add(time.Duration(random.Int64N(int64(2 * time.Second))))
			}
			if caller.now.Before(stallEnds[index]) {
				return 700 * time.Millisecond, 0.9
			}
			return time.Duration(random.Int64N(int64(30 * time.Millisecond))), []float32{0.9, 0.8, 0.7, 0.5, 0.5}[index]
		}
		for range 3000 {
			require.Empty(t, caller.listComplaints(getReply), "seed %d", seed)
		}
	}
	caller := simulatedCaller{now: time.Unix(1e9, 0)}
	var complaints []*latencypb.Complaint
	for range windowSize {
		complaints = caller.listComplaints(func(index int) (time.Duration, float32) {
			return []time.Duration{700, 30, 30, 30, 30}[index] * time.Millisecond, 0.9
		})
	}
	require.Len(t, complaints, 1)
}

func TestOnlyAMinorityOfNodesCanHaveSlowDisks(t *testing.T) {
	for slowCount, expectedCount := range []int{0, 1, 2, 0, 0, 0} {
		caller := simulatedCaller{now: time.Unix(1e9, 0)}
		var complaints []*latencypb.Complaint
		for range slowRank {
			complaints = caller.listComplaints(func(index int) (time.Duration, float32) {
				if index < slowCount {
					return 700 * time.Millisecond, 0
				}
				return time.Millisecond, 0
			})
		}
		require.Len(t, complaints, expectedCount, "%d slow disks", slowCount)
	}
}
