package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// Every gateway probes the same storage nodes, so that their measurements compare.
	storageSampleSize = 5
	writeSetSize      = 3
	// cutOffLatency is the latency of a role above which another gateway serves a device sooner.
	cutOffLatency = 400 * time.Millisecond
	// peerReportDelay exceeds the time after which the peers' replies show an outage that they share.
	peerReportDelay       = 900 * time.Millisecond
	sheddingAlarmDuration = 2 * time.Minute
)

var errStorageCutOff = api.NewProblem(api.CodeUnavailable, "this gateway cannot reach storage nodes that other gateways reach; retry at another gateway")

// reachMonitor compares this gateway's latency to its backends with that through other gateways.
// An outage or an overload that they share cuts off no gateway.
type reachMonitor struct {
	metadata, storage, peers latency.Prober

	isStorageCutOff, isCutOff atomic.Bool
	lastShedding              atomic.Pointer[shedding]
	// fastTime is when both roles were last fast. It belongs to compareWithPeers.
	fastTime time.Time
	// Peers read these through their probes; see gatewayLoad.
	stallDelay atomic.Int64
	state      atomic.Pointer[latencypb.GatewayState]
}

// newReachMonitor takes the pool that carries the requests to shards.
func newReachMonitor(runtime *node.Runtime, controlClient *agent.Client, shardPool *rpc.Pool) *reachMonitor {
	m, pool := new(reachMonitor), runtime.NewPool()
	m.metadata.Pool, m.storage.Pool, m.peers.Pool = shardPool, pool, pool
	m.metadata.ListAddresses = cacheByMap(controlClient, func(current *clustermap.Map) []string { return current.ListAddresses(clustermap.RoleMetadata) })
	m.storage.ListAddresses = cacheByMap(controlClient, sampleStorageNodes)
	m.peers.ListAddresses = cacheByMap(controlClient, func(current *clustermap.Map) []string { return listPeers(current, runtime.NodeID) })
	getSites := cacheByMap(controlClient, listMetadataSites)
	m.metadata.BuildReport = func(table latency.Table) *latencypb.Report {
		m.compareWithPeers()
		router := controlClient.Router()
		router.SetRelays(table.ChooseRelays(router.GetRelays(), getSites(), runtime.Site))
		return &latencypb.Report{Caller: runtime.Address, CallerRole: string(node.RoleGateway), Complaints: table.ListComplaints()}
	}
	latency.HandleProbes(runtime.Server, func(reply *latencypb.Reply) {
		reply.DelayNs, reply.Gateway = int64(m.getBackendLatency())+m.stallDelay.Load(), m.state.Load()
	}, nil)
	controlClient.AddStatsSource(m.reportShedding)
	return m
}

// cacheByMap returns a function, for one goroutine, that calls list once for each cluster map.
func cacheByMap[Value any](controlClient *agent.Client, list func(*clustermap.Map) Value) func() Value {
	var cachedMap *clustermap.Map
	var value Value
	return func() Value {
		if current := controlClient.Map(); current != cachedMap {
			cachedMap, value = current, list(current)
		}
		return value
	}
}

// listMetadataSites returns the site of each metadata node by its address.
func listMetadataSites(current *clustermap.Map) map[string]string {
	sites := map[string]string{}
	for _, member := range current.ListNodes(clustermap.RoleMetadata) {
		sites[member.Address] = member.Site
	}
	return sites
}

// sampleStorageNodes takes nodes that are up, from as many failure domains as possible.
func sampleStorageNodes(current *clustermap.Map) []string {
	var firsts, others []string
	isSampled := map[string]bool{}
	for _, candidate := range current.ListNodes(clustermap.RoleStorage) {
		switch {
		case !candidate.IsUp():
		case isSampled[candidate.Domain]:
			others = append(others, candidate.Address)
		default:
			firsts, isSampled[candidate.Domain] = append(firsts, candidate.Address), true
		}
	}
	addresses := slices.Concat(firsts, others)
	return addresses[:min(len(addresses), storageSampleSize)]
}

// listPeers includes the gateways that are down, which may only be partitioned from the control group.
func listPeers(current *clustermap.Map, nodeID string) (addresses []string) {
	for _, peer := range current.ListNodes(clustermap.RoleGateway) {
		if peer.ID != nodeID {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

func (m *reachMonitor) run(ctx context.Context) error {
	var probers sync.WaitGroup
	for _, prober := range []*latency.Prober{&m.metadata, &m.storage, &m.peers} {
		probers.Go(func() { prober.Run(ctx) })
	}
	probers.Wait()
	return nil
}

// getBackendLatency is that of a save, which needs both roles. It takes the fastest node of each, so that the
// failure of one backend counts against no gateway. It is unsmoothed, so that peers soon see a shared outage.
func (m *reachMonitor) getBackendLatency() time.Duration {
	return m.storage.GetCurrentMinRoundTrip() + m.metadata.GetCurrentMinRoundTrip()
}

// reachesWriteSet reports whether enough of the sampled storage nodes answer to store a block.
func (m *reachMonitor) reachesWriteSet() bool {
	return countResponding(m.storage.GetTable()) >= writeSetSize
}

func (m *reachMonitor) lacksOnlyStorage() bool {
	return m.isStorageCutOff.Load() && m.metadata.GetTable().GetMinRoundTrip() < cutOffLatency
}

// hasRunningPeer reports whether another gateway answers probes.
func (m *reachMonitor) hasRunningPeer() bool {
	return slices.ContainsFunc(m.peers.GetTable(), func(peer latency.Measurement) bool { return peer.Gateway != nil })
}

// getLinkDelay is what this gateway's own link adds to a save, which crosses it to the device and to both
// roles. It is 0 above cutOffLatency, where compareWithPeers must first exclude a shared outage.
func (m *reachMonitor) getLinkDelay() time.Duration {
	if roundTrip := min(m.storage.GetTable().GetMinRoundTrip(), m.metadata.GetTable().GetMinRoundTrip()); roundTrip < cutOffLatency {
		return 3 * roundTrip
	}
	return 0
}

func (m *reachMonitor) compareWithPeers() {
	storage, metadata, peers := m.storage.GetTable().GetMinRoundTrip(), m.metadata.GetTable().GetMinRoundTrip(), m.peers.GetTable()
	if !latency.IsSlow(max(storage, metadata), 0) {
		m.fastTime = time.Now()
	}
	isFasterElsewhere := func(own time.Duration) bool {
		return own >= cutOffLatency && time.Since(m.fastTime) >= peerReportDelay &&
			slices.ContainsFunc(peers, func(peer latency.Measurement) bool { return latency.IsSlow(own, max(peer.Latency, peer.Delay)) })
	}
	reachesNothing := min(storage, metadata, peers.GetMinRoundTrip()) >= latency.Unreachable
	m.isStorageCutOff.Store(isFasterElsewhere(storage))
	m.isCutOff.Store(isFasterElsewhere(max(storage, metadata)) || reachesNothing)
}

// shedding records that a slow gateway sent all its devices away. Without their load it may no longer look slow.
type shedding struct {
	time  time.Time
	delay time.Duration
}

func (m *reachMonitor) reportShedding(stats *control.NodeStats) {
	if last := m.lastShedding.Load(); last != nil && time.Since(last.time) < sheddingAlarmDuration {
		stats.Alarms = append(stats.Alarms, fmt.Sprintf("it sent its devices to other gateways, because its process or link delayed them by %d ms", last.delay.Milliseconds()))
	}
}

// checkStorage returns the problem that sends a request to another gateway, or nil.
func (m *reachMonitor) checkStorage() error {
	if m.isStorageCutOff.Load() {
		return errStorageCutOff
	}
	return nil
}
