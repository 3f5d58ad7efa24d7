package simulation

import (
	"container/heap"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

var isTracing = flag.Bool("trace-events", false, "print the faults and status changes of each run")

type options struct {
	nodeCount, voterCount, groupCount int
	checkpointBytes                   int
	hashIntervalTicks                 int
	// retentionBytes is the size of the log archive, and pageBytes that of a page of entries.
	retentionBytes          int64
	pageBytes               uint64
	networkDelay, diskDelay time.Duration
	// anomalyRate is the probability of each of: loss, duplication, a long delay.
	anomalyRate            float64
	skipRestartRecovery    bool
	ignoreIncarnations     bool
	ignoreArchiveChecksums bool
	resumeInNewView        bool
	// hasSeed gives every node the seedAddress.
	hasSeed bool
	// hasExactClocks removes the clock drift of up to 20%, so nodes that start together tick together.
	hasExactClocks bool
}

type linkAction int

const (
	deliver linkAction = iota
	drop
	hold // until the next setFilter
)

// filter decides the fate of one message between two node indexes.
type filter func(from, to int, message *replicapb.Message) linkAction

type simulation struct {
	options
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount int
	nodes      []*node
	// clones are second processes under the IDs of nodes.
	clones       []*node
	declarations []declaration
	placements   []group.Placement
	checkers     []*checker
	filter       filter
	heldSends    []func()
	isConverging bool
	// isApplySaturated, if set, stands in for the utilization of every state machine.
	isApplySaturated func() bool
	// digest covers every message and its time, to show that a seed replays exactly.
	digest   uint32
	coverage map[string]int
}

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q eventQueue) Less(a, b int) bool {
	return q[a].time < q[b].time || q[a].time == q[b].time && q[a].sequence < q[b].sequence
}
func (q *eventQueue) Push(item any) { *q = append(*q, item.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// violation is a broken promise, as opposed to a panic or a timeout.
type violation struct{ error }

// simulate bootstraps a cluster, runs script and then requires convergence.
func simulate(seed uint64, configuration options, script func(*simulation)) (s *simulation, err error) {
	s = &simulation{options: configuration, random: rand.New(rand.NewPCG(seed, 1)), coverage: make(map[string]int)}
	defer func() {
		switch value := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: %w", seed, s.now, value)
		default:
			err = fmt.Errorf("seed %d at %v: %v\n%s", seed, s.now, value, debug.Stack())
		}
	}()
	s.bootstrap()
	script(s)
	s.requireConvergence()
	return s, nil
}

func (s *simulation) bootstrap() {
	var placement group.Placement
	for index := range s.nodeCount {
		name := string(rune('A' + index))
		s.nodes = append(s.nodes, &node{Peer: group.Peer{NodeID: name, Address: name}, index: index, disk: newDisk()})
		if index < s.voterCount {
			placement.Nodes = append(placement.Nodes, s.nodes[index].Peer)
		}
	}
	for id := range group.ID(s.groupCount) {
		s.placements = append(s.placements, placement)
		s.checkers = append(s.checkers, newChecker(id, s.voterCount))
	}
	for _, member := range s.nodes {
		s.startNode(member)
		for id := range group.ID(s.groupCount) {
			member.process.protocol.Bootstrap(id, placement, func() {})
		}
		member.process.protocol.Flush()
	}
	for id := range group.ID(s.groupCount) {
		s.commitCommand(id)
	}
	s.runUntil("the groups have converged", s.isConverged)
}

func (s *simulation) trace(format string, arguments ...any) {
	if *isTracing {
		fmt.Printf("%9.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, &event{time: s.now + delay, sequence: s.eventCount, run: run})
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.run()
	}
	s.now = end
}

func (s *simulation) runUntil(description string, isMet func() bool) {
	for deadline := s.now + time.Minute; !isMet(); s.runFor(20 * time.Millisecond) {
		if s.now > deadline {
			panic("timed out waiting until " + description)
		}
	}
}

func (s *simulation) drawEvent(probability float64) bool { return s.random.Float64() < probability }

// drawDelay is exponential, with an occasional delay of up to two seconds.
func (s *simulation) drawDelay(mean time.Duration) time.Duration {
	if s.drawEvent(s.anomalyRate) {
		return time.Duration(s.random.Int64N(int64(2*time.Second) >> s.random.IntN(6)))
	}
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

func (s *simulation) setFilter(next filter) {
	held := s.heldSends
	s.filter, s.heldSends = next, nil
	for _, send := range held {
		send()
	}
}

func (s *simulation) findNode(nodeID string) *node { return s.nodes[nodeID[0]-'A'] }

// resolveAddress returns nil for an address that no node has any more.
func (s *simulation) resolveAddress(address string) *node {
	if address == seedAddress {
		return s.nodes[0]
	}
	for _, nodes := range [][]*node{s.nodes, s.clones} {
		if index := slices.IndexFunc(nodes, func(member *node) bool { return member.Address == address }); index >= 0 {
			return nodes[index]
		}
	}
	return nil
}

func (s *simulation) getLinkAction(from, to *node, message *replicapb.Message) linkAction {
	if s.filter == nil {
		return deliver
	}
	return s.filter(from.index, to.index, message)
}

func (s *simulation) sendBatch(from *node, address string, batch *replicapb.Batch) {
	to, messages := s.resolveAddress(address), batch.Messages
	if to == nil || len(messages) == 0 && s.getLinkAction(from, to, nil) != deliver {
		return
	}
	batch.Messages = nil
	for index, message := range messages {
		switch s.getLinkAction(from, to, message) {
		case deliver:
			batch.Messages = append(batch.Messages, message)
		case hold:
			held := &replicapb.Batch{FromNodeId: batch.FromNodeId, FromAddress: batch.FromAddress, ToNodeId: batch.ToNodeId, Messages: messages[index : index+1]}
			s.heldSends = append(s.heldSends, func() { s.sendBatch(from, address, held) })
		}
	}
	if len(messages) > 0 && len(batch.Messages) == 0 || s.drawEvent(s.anomalyRate) {
		return
	}
	encoded, err := batch.MarshalVT()
	requireNoError(err)
	s.digest = crc32.Update(s.digest+uint32(s.now), crc32.IEEETable, encoded)
	for isSending := true; isSending; isSending = s.drawEvent(s.anomalyRate) {
		s.schedule(s.drawDelay(s.networkDelay), func() {
			if receiver := to.process; receiver != nil {
				received := new(replicapb.Batch)
				requireNoError(received.UnmarshalVTUnsafe(encoded))
				receiver.runEvent(func() { receiver.protocol.Receive(received) })
			}
		})
	}
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
