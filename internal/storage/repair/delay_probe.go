package repair

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// probePeerCount is the smallest number of peers whose median ignores one slow peer.
	probePeerCount = 3
	probeInterval  = 30 * time.Millisecond
	// probeTimeout is the age at which an unanswered ping means a failed peer, not a queue.
	probeTimeout = time.Second
)

// probePeer is the round-trip history of one storage node.
type probePeer struct {
	nodeID       string
	minRoundTrip time.Duration
	// delay is the latest round trip less minRoundTrip.
	delay time.Duration
	// sendTime is zero unless a ping is unanswered.
	sendTime time.Time
}

// DelayProbe measures the queueing delay of this machine's network link and CPUs, which its storage
// nodes share and their disk latency does not show. While background I/O runs it pings nodes in
// other domains, and takes the excess over each one's shortest round trip, as LEDBAT (RFC 6817) does.
type DelayProbe struct {
	domain string
	pool   *rpc.Pool
	getMap func() *clustermap.Map

	mutex sync.Mutex
	peers []*probePeer
}

// NewDelayProbe registers the handler that answers the probes of other nodes.
func NewDelayProbe(runtime *node.Runtime, getMap func() *clustermap.Map) *DelayProbe {
	runtime.Server.Handle(methodPing, func(request *rpc.Request) { request.Reply(rpc.Bytes(nil), nil) })
	return &DelayProbe{domain: runtime.Domain, pool: runtime.NewPool(), getMap: getMap}
}

// Run passes measurements to scheduler until ctx ends.
func (p *DelayProbe) Run(ctx context.Context, scheduler *throttle.Scheduler) {
	for round := 0; scheduler.WaitForTransfer(ctx) == nil; round++ {
		p.sendPing(round)
		if wait.Sleep(ctx, probeInterval) == nil {
			scheduler.ObserveQueueDelay(p.computeMedianDelay())
		}
	}
}

func (p *DelayProbe) sendPing(round int) {
	clusterMap := p.getMap()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.replacePeersLocked(clusterMap); len(p.peers) == 0 {
		return
	}
	peer := p.peers[round%len(p.peers)]
	if !peer.sendTime.IsZero() {
		return
	}
	peer.sendTime = time.Now()
	p.pool.Start(clusterMap.Nodes[peer.nodeID].Address, methodPing, rpc.Bytes(nil), func(_ []byte, err error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		roundTrip := time.Since(peer.sendTime)
		if peer.sendTime, peer.delay = (time.Time{}), 0; err == nil {
			peer.minRoundTrip = min(peer.minRoundTrip, roundTrip)
			peer.delay = roundTrip - peer.minRoundTrip
		}
	})
}

// replacePeersLocked replaces the peers that are down or silent with random ones.
func (p *DelayProbe) replacePeersLocked(clusterMap *clustermap.Map) {
	p.peers = slices.DeleteFunc(p.peers, func(peer *probePeer) bool {
		return !clusterMap.IsUp(peer.nodeID) || (!peer.sendTime.IsZero() && time.Since(peer.sendTime) >= probeTimeout)
	})
	if len(p.peers) == probePeerCount {
		return
	}
	candidates := slices.DeleteFunc(clusterMap.ListNodes(clustermap.RoleStorage), func(candidate *clustermap.Node) bool {
		isPeer := slices.ContainsFunc(p.peers, func(peer *probePeer) bool { return peer.nodeID == candidate.ID })
		return isPeer || !candidate.IsUp() || candidate.Domain == p.domain
	})
	for _, index := range rand.Perm(len(candidates))[:min(len(candidates), probePeerCount-len(p.peers))] {
		p.peers = append(p.peers, &probePeer{nodeID: candidates[index].ID, minRoundTrip: math.MaxInt64})
	}
}

// computeMedianDelay counts an unanswered ping with its age so far.
func (p *DelayProbe) computeMedianDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var delays [probePeerCount]time.Duration
	for index, peer := range p.peers {
		if delays[index] = peer.delay; !peer.sendTime.IsZero() {
			delays[index] = max(peer.delay, time.Since(peer.sendTime)-peer.minRoundTrip)
		}
	}
	slices.Sort(delays[:])
	return delays[probePeerCount/2]
}
