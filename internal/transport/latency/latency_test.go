package latency

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

func newTable(milliseconds ...int) (table Table) {
	for index, value := range milliseconds {
		roundTrip := time.Duration(value) * time.Millisecond
		table = append(table, Measurement{Address: fmt.Sprint("node-", index), RoundTrip: roundTrip, Latency: roundTrip})
	}
	return table
}

// judgeFixture feeds a judge on a simulated clock.
type judgeFixture struct {
	*Judge
	now time.Time
}

func newJudgeFixture() *judgeFixture { return &judgeFixture{NewJudge(), time.Unix(1e9, 0)} }

// runFor makes one gateway report each of tables, and returns the last verdicts.
func (f *judgeFixture) runFor(duration time.Duration, tables ...Table) (verdicts []Verdict) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(probeInterval) {
		for index, table := range tables {
			f.AddReport(&latencypb.Report{Caller: fmt.Sprint("gateway-", index), CallerRole: "gateway", Complaints: table.ListComplaints()}, f.now)
		}
		verdicts = f.Evaluate(f.now)
	}
	return verdicts
}

var (
	healthyTable = newTable(1, 1, 1, 1, 1)
	slowTable    = newTable(200, 1, 1, 1, 1)
)

func TestNodeThatMostCallersFindSlowIsDemotedAndThenNamed(t *testing.T) {
	judge := newJudgeFixture()
	verdicts := judge.runFor(probeInterval, slowTable, slowTable, healthyTable)
	require.Equal(t, []Verdict{{
		Address: "node-0", Evidence: "2 of 3 gateway nodes wait 200 ms for it and 1 ms for its peers; it waits 0 ms for its disk or other nodes",
	}}, verdicts)
	require.True(t, judge.runFor(alarmDelay, slowTable, slowTable, healthyTable)[0].IsPersistent)
	require.False(t, judge.runFor(2*reportLifetime, healthyTable, healthyTable, healthyTable)[0].IsPersistent)
	require.Empty(t, judge.runFor(minBackoff, healthyTable, healthyTable, healthyTable))
}

func TestNoNodeIsDemotedWithoutAgreementOnOneOutlier(t *testing.T) {
	for name, tables := range map[string][]Table{
		"below the floor":                   {newTable(70, 1, 1, 1, 1)},
		"a slow gateway":                    {newTable(900, 700, 800, 950, 900), healthyTable},
		"one gateway with one bad link":     {slowTable, healthyTable},
		"gateways with different bad links": {slowTable, newTable(1, 200, 1, 1, 1), newTable(1, 1, 200, 1, 1)},
		"an uneven overload":                {newTable(648, 156, 156, 170, 200), newTable(450, 109, 109, 120, 130), newTable(311, 72, 72, 80, 90)},
		"a single node":                     {newTable(3000)},
	} {
		require.Empty(t, newJudgeFixture().runFor(time.Minute, tables...), name)
	}
}

func TestOverloadOfTheWholeClusterDemotesNoNode(t *testing.T) {
	random, judge := rand.New(rand.NewPCG(1, 1)), newJudgeFixture()
	for range 10_000 {
		level, milliseconds := 1+random.IntN(700), make([]int, 5)
		for index := range milliseconds {
			milliseconds[index] = level + random.IntN(3*level)
		}
		require.Empty(t, judge.runFor(probeInterval, newTable(milliseconds...)), milliseconds)
	}
}

func TestComplaintsOfASilentGatewayExpire(t *testing.T) {
	judge := newJudgeFixture()
	judge.runFor(probeInterval, slowTable)
	require.Empty(t, judge.runFor(reportLifetime+minBackoff+2*probeInterval))
}

func TestBackoffDoublesWithEachFailureAndIsForgotten(t *testing.T) {
	judge := newJudgeFixture()
	requireBackoff := func(expected time.Duration) {
		judge.runFor(time.Second, slowTable)
		require.NotEmpty(t, judge.runFor(expected-time.Second, healthyTable))
		require.Empty(t, judge.runFor(2*time.Second, healthyTable))
	}
	for _, seconds := range []time.Duration{5, 10, 20, 40, 80, 160, 160} {
		requireBackoff(seconds * time.Second)
	}
	judge.runFor(failureLifetime, healthyTable)
	requireBackoff(minBackoff)
}

func TestCrashLoopStaysDemotedAndNamed(t *testing.T) {
	judge := newJudgeFixture()
	for crashIndex := range 10 {
		judge.runFor(600*time.Millisecond, newTable(3000, 1, 1))
		verdicts := judge.runFor(3400*time.Millisecond, healthyTable)
		require.Len(t, verdicts, 1)
		require.Equal(t, crashIndex >= 2, verdicts[0].IsPersistent)
	}
}

func TestMeasurementIgnoresOneStallButNotARestart(t *testing.T) {
	node, now := new(target), time.Unix(1e9, 0)
	probe := func(roundTrip time.Duration, incarnation uint64) time.Duration {
		node.startTime = now
		node.finishProbe(&latencypb.Reply{Incarnation: incarnation}, now.Add(roundTrip))
		now = now.Add(probeInterval)
		return node.takeSample(now).Latency
	}
	for _, milliseconds := range []time.Duration{1, 1, 1, 190, 1, 1, 190, 1, 1} {
		require.LessOrEqual(t, probe(milliseconds*time.Millisecond, 1), time.Millisecond)
	}
	require.Equal(t, Unreachable, probe(time.Millisecond, 2))
	for range windowSize {
		probe(time.Millisecond, 2)
	}
	node.startTime = now // never answered
	for index := range time.Duration(slowRank) {
		require.Equal(t, index == slowRank-1, node.takeSample(now.Add((index+1)*probeInterval)).Latency > slowFloor)
	}
	for index := range 3 * windowSize { // as with packet loss
		require.Greater(t, probe(time.Duration(1+index%5/4*150)*time.Millisecond, 2), slowFloor)
	}
}

func TestRelayIsKeptUntilItIsSlow(t *testing.T) {
	require.Empty(t, newTable(900, 800, 700).ChooseRelays(nil, nil, ""))
	relays := newTable(3000, 2, 1).ChooseRelays(nil, nil, "")
	require.Equal(t, map[string]string{"node-0": "node-2"}, relays)
	require.Equal(t, relays, newTable(3000, 1, 2).ChooseRelays(relays, nil, ""))
	require.Equal(t, map[string]string{"node-0": "node-1", "node-2": "node-1"}, newTable(3000, 1, 500).ChooseRelays(relays, nil, ""))
	require.Empty(t, healthyTable.ChooseRelays(relays, nil, ""))
}

func TestRelayToAnotherSiteAvoidsTheLinkOfTheCallersSite(t *testing.T) {
	sites := map[string]string{"node-0": "own", "node-1": "own", "node-2": "far", "node-3": "third"}
	require.Equal(t, map[string]string{"node-2": "node-3"}, newTable(1, 2, 3000, 10).ChooseRelays(map[string]string{"node-2": "node-0"}, sites, "own"))
	require.Equal(t, map[string]string{"node-0": "node-1"}, newTable(3000, 2, 10, 10).ChooseRelays(nil, sites, "own"))
	require.Equal(t, map[string]string{"node-2": "node-0", "node-3": "node-0"}, newTable(1, 2, 3000, 3000).ChooseRelays(nil, sites, "own"))
}

func TestDiskStallsThatEveryNodeHasDemoteNoNode(t *testing.T) {
	nodes, now := make([]target, 5), time.Unix(1e9, 0)
	listComplaints := func(index int, roundTrip, delay time.Duration) (complaints []*latencypb.Complaint) {
		for range windowSize {
			var table Table
			for other := range nodes {
				reply, endTime := &latencypb.Reply{Incarnation: 1, DelayNs: int64(5 * time.Millisecond)}, now.Add(time.Millisecond)
				if other == index {
					reply.DelayNs, endTime = int64(delay), now.Add(roundTrip)
				}
				nodes[other].startTime = now
				nodes[other].finishProbe(reply, endTime)
				table = append(table, nodes[other].takeSample(now))
				table[other].Address = fmt.Sprint(other)
			}
			complaints = table.ListComplaints()
		}
		return complaints
	}
	const stall = 700 * time.Millisecond
	for index := range 20 {
		if complaints := listComplaints(index%len(nodes), time.Millisecond, stall); index >= 3 {
			require.Empty(t, complaints, "stall %d", index)
		}
	}
	require.Len(t, listComplaints(0, 200*time.Millisecond, 0), 1, "a slow link")
	require.Len(t, listComplaints(0, time.Millisecond, time.Minute), 1, "a hung disk")
	for range 20 {
		listComplaints(-1, 0, 0)
	}
	require.Len(t, listComplaints(0, time.Millisecond, stall), 1, "the only stall in a minute")
}
