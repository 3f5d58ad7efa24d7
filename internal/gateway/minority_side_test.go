package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

func TestOnlyTheMinoritySideOfAPartitionIsCutOff(t *testing.T) {
	shards, bothShards := []int{0, 1}, []uint32{1, 2}
	newTable := func(respondingCount, silentCount int, unavailableBackends ...uint32) latency.Table {
		responding := latency.Measurement{Gateway: &latencypb.GatewayState{Url: "https://peer.example", UnavailableBackends: unavailableBackends}}
		return slices.Concat(slices.Repeat(latency.Table{responding}, respondingCount), slices.Repeat(latency.Table{{RoundTrip: latency.Unreachable}}, silentCount))
	}
	for name, scenario := range map[string]struct {
		unavailableBackends []uint32
		metadata, peers     latency.Table
		expected            bool
	}{
		"one of three sites":                 {bothShards, newTable(2, 3), newTable(7, 16, bothShards...), true},
		"cut off from every node":            {bothShards, newTable(0, 5), newTable(0, 2), true},
		"a peer has a shard":                 {bothShards, newTable(2, 3), newTable(5, 0, 1), true},
		"elections on the majority side":     {bothShards, newTable(3, 2), newTable(0, 1), false},
		"this gateway has a shard":           {[]uint32{1}, newTable(2, 3), newTable(0, 2), false},
		"metadata outage":                    {bothShards, newTable(0, 5), newTable(2, 0, bothShards...), false},
		"metadata outage and a dead gateway": {bothShards, newTable(0, 5), newTable(1, 1, bothShards...), false},
		"only gateway":                       {bothShards, newTable(0, 5), nil, false},
	} {
		var detector partitionDetector
		startTime := time.Now()
		detect := func(elapsed time.Duration) bool {
			return detector.detectMinoritySide(startTime.Add(elapsed), shards, scenario.unavailableBackends, scenario.metadata, scenario.peers)
		}
		assert.False(t, detect(0) || detect(minoritySideDelay/2), name)
		assert.Equal(t, name == "one of three sites", detect(peerReportDelay/2), name)
		assert.Equal(t, scenario.expected, detect(peerReportDelay), name)
	}
}
