package chain

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/chain/chainpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

type writePhase uint8

const (
	// phaseChain awaits the acknowledgement of the whole chain.
	phaseChain writePhase = iota
	// phaseDirect addresses each node separately, which reveals the one that stalled the chain.
	phaseDirect
	phaseWritten
	phaseFailed
)

// blockWrite is the progress of one block under one partition version.
type blockWrite struct {
	block Block
	list  *holderList
	phase writePhase
	// prefersIntake is the decision of selectIntakeWrites.
	prefersIntake bool
	// confirmed nodes hold a durable copy.
	confirmed nodeSet
	// mayHaveData nodes were in the chain, so they are asked to confirm before they are sent the bytes again.
	mayHaveData nodeSet
	// inFlight nodes have an unanswered direct request, which for late nodes is older than one hedge round.
	inFlight, late nodeSet
	// original is the part of inFlight that was sent at the start of the attempt.
	original nodeSet
	// failed nodes returned an error in this hedge round, which for full nodes was DiskFull.
	failed, full nodeSet
	// isOverdue is set from exhaustiveHedgeRound on.
	isOverdue bool
	// dueTime is set once the block is written without its late nodes.
	dueTime time.Time
}

func (w *blockWrite) isFinished() bool { return w.phase >= phaseWritten }

func (w *blockWrite) getCost(index int, class workclass.Class) int {
	switch {
	case w.confirmed.contains(index):
		return costConfirmed
	case w.late.contains(index) && w.isOverdue:
		return costOverdue
	case w.list.holders[index].health.isUnreachable():
		return w.list.getWriteCost(index, class, w.getPreferredNodes(w.list))
	case w.late.contains(index):
		return costLate
	case w.inFlight.contains(index):
		return costInFlight
	default:
		return w.list.getWriteCost(index, class, w.getPreferredNodes(w.list))
	}
}

// writeAttempt writes blocks under one map. Replies advance it on the connections' goroutines; the
// caller wakes only at the end and for hedge rounds.
type writeAttempt struct {
	view       *clusterView
	traffic    *lane
	startTime  time.Time
	hedgeDelay time.Duration
	finished   chan struct{}

	// Once every write is finished, no phase or result changes and no block's bytes are read.
	mutex           sync.Mutex
	writes          []blockWrite
	unfinishedCount int
	epoch           uint64
	err             error
	request         chainpb.WriteRequest
	chain           [placement.MemberCount]string
	headStatus      headStatus
}

// maxParallelBytes bounds the gateway's extra bytes for one attempt. Parallel writes take one round trip, and show at once which node is slow.
const maxParallelBytes = 64 << 10

func (a *writeAttempt) shouldUseChain(topology Topology) bool {
	if topology == TopologyAutomatic || topology == TopologyIntake {
		return a.request.IsBulk || sumBlockBytes(a.writes) > maxParallelBytes
	}
	return topology == TopologyChain
}

// startWriteAttempt takes ownership of writes. It keeps their confirmations if the partition version is unchanged.
func startWriteAttempt(view *clusterView, traffic *lane, writes []blockWrite, hedgeDelay time.Duration) *writeAttempt {
	a := &writeAttempt{
		view: view, traffic: traffic, startTime: time.Now(), hedgeDelay: hedgeDelay, finished: make(chan struct{}),
		writes: writes, unfinishedCount: len(writes), epoch: NoEpoch,
	}
	a.request.GcEpoch, a.request.IsBulk = view.GCEpoch, traffic.isBulk()
	a.request.IsBatched = len(writes) > maxUnbatchedWrites && view.GetClusterVersion() >= 5
	if view.GetClusterVersion() >= 4 {
		a.request.SenderId, a.request.IsBackground = view.client.nodeID, traffic.credit.class == workclass.Background
	}
	isChained := a.shouldUseChain(WriteTopology.Get(view.client.settings)) || fault.IsDefectEnabled(fault.AcknowledgeTwoCopies)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range writes {
		write := &writes[index]
		list := view.locateHolders(write.block.Hash)
		if write.list == nil || write.list.partition.Version != list.partition.Version {
			write.confirmed = 0
		}
		write.list = list
		if quorum := list.selectWriteQuorum(traffic.credit.class, write.getPreferredNodes(list)); isChained && write.confirmed == 0 && quorum != 0 {
			a.sendToChainLocked(write, quorum)
		} else {
			a.advanceLocked(write, nil)
			write.original = write.inFlight
		}
	}
	return a
}

func (a *writeAttempt) abort(cause error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range a.writes {
		if write := &a.writes[index]; !write.isFinished() {
			a.finishLocked(write, cause)
		}
	}
	return a.err
}

// listUnwritten returns the input of the next attempt. It must be called after wait.
func (a *writeAttempt) listUnwritten() (unwritten []blockWrite) {
	for index := range a.writes {
		if write := &a.writes[index]; write.phase != phaseWritten {
			unwritten = append(unwritten, blockWrite{block: write.block, list: write.list, confirmed: write.confirmed, prefersIntake: write.prefersIntake})
		}
	}
	return unwritten
}

// advanceLocked finishes write, or sends it directly to the missing nodes of its cheapest quorum.
// lastError is the failure that prompted the call, if any.
func (a *writeAttempt) advanceLocked(write *blockWrite, lastError error) {
	write.phase = phaseDirect
	if write.list.hasQuorum(write.confirmed) {
		a.finishLocked(write, nil)
		return
	}
	quorum := write.list.selectQuorum(write.failed, func(index int) int { return write.getCost(index, a.traffic.credit.class) })
	switch id := write.list.partition.ID; {
	case quorum != 0:
		for index := range (quorum &^ write.confirmed &^ write.inFlight).iterateIndexes() {
			write.inFlight |= 1 << index
			a.sendLocked(a.traffic.pool, write, 1<<index, !write.mayHaveData.contains(index), func(body []byte, err error) {
				a.handleDirectReply(write, index, body, err)
			})
		}
	case write.full != 0 && !write.list.hasQuorum(^write.full):
		a.finishLocked(write, fmt.Errorf("%w: partition %d has no three nodes with free space", ErrFull, id))
	case write.list.isClientIsolated():
		a.finishLocked(write, errors.Join(errIsolated, lastError))
	default:
		a.finishLocked(write, errors.Join(fmt.Errorf("partition %d has no three working nodes in distinct failure domains", id), lastError))
	}
}

func (a *writeAttempt) sendToChainLocked(write *blockWrite, quorum nodeSet) {
	write.phase, write.mayHaveData = phaseChain, quorum
	nodes := quorum
	if fault.IsDefectEnabled(fault.AcknowledgeTwoCopies) {
		nodes &= nodes - 1
	}
	a.sendLocked(a.traffic.pool, write, nodes, true, func(body []byte, err error) { a.handleChainReply(write, quorum, body, err) })
}

// sendLocked sends write to the first of nodes, which forwards it to the others.
func (a *writeAttempt) sendLocked(pool *rpc.Pool, write *blockWrite, nodes nodeSet, shouldIncludeData bool, handleReply func([]byte, error)) {
	request := &a.request
	request.Hash, request.Size, request.Checksum = write.block.Hash[:], uint32(len(write.block.Data)), write.block.Checksum
	request.PartitionVersion, request.Chain, request.Data = write.list.partition.Version, a.chain[:0], nil
	if shouldIncludeData {
		request.Data = write.block.Data
	}
	if request.PieceTable = nil; shouldIncludeData && a.view.GetClusterVersion() >= 4 {
		request.PieceTable = write.block.PieceTable
	}
	chain := write.list.appendChain(make([]holder, 0, placement.MemberCount), nodes)
	for _, receiver := range chain {
		request.Chain = append(request.Chain, receiver.ID)
	}
	pool.Start(chain[0].Address, methodWrite, request, handleReply)
}

// readReply decodes the reply of a request to nodes, and records their progress and credit.
func (a *writeAttempt) readReply(write *blockWrite, nodes nodeSet, body []byte, callError error) (epoch uint64, err error) {
	response, err := decodeWriteResponse(body, callError)
	if err == nil {
		a.traffic.credit.recordConfirmation(write.list.appendChain(make([]holder, 0, placement.MemberCount), nodes), response.Credits)
	}
	return response.GetGcEpoch(), err
}

func (a *writeAttempt) handleChainReply(write *blockWrite, quorum nodeSet, body []byte, err error) {
	epoch, err := a.readReply(write, quorum, body, err)
	if err != nil && !isStaleError(err) {
		// The node is only avoided, not excluded: the fault may lie in the link from its predecessor.
		health := write.list.appendChain(nil, quorum)[0].health
		if rpcError, isRPCError := errors.AsType[*rpc.Error](err); isRPCError && rpcError.Hint != "" {
			health = a.view.client.getHealth(rpcError.Hint)
		}
		health.avoidFor(failureBackoff)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err == nil {
		a.observeLatencyLocked(write)
		for index := range quorum.iterateIndexes() {
			write.list.holders[index].health.recordResult(a.startTime, nil)
		}
	}
	a.applyReplyLocked(write, quorum, epoch, err)
}

// observeLatencyLocked records the latency of an original request that no hedge bypassed. The
// latency of a hedged write includes the hedge delay, and would raise that delay without limit.
func (a *writeAttempt) observeLatencyLocked(write *blockWrite) {
	if write.dueTime.IsZero() {
		a.traffic.latency.observe(time.Since(a.startTime))
	}
}

func (a *writeAttempt) handleDirectReply(write *blockWrite, index int, body []byte, err error) {
	epoch, err := a.readReply(write, 1<<index, body, err)
	sender, health := nodeSet(1<<index), write.list.holders[index].health
	health.recordResult(a.startTime, err)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if write.phase == phaseWritten && write.late.contains(index) {
		health.recordLateReply(write.dueTime)
	}
	// Every write awaits another site. A hedge delay from nearby replies would make each of those late.
	if err == nil && write.original.contains(index) && !write.list.holders[index].isNearby {
		a.observeLatencyLocked(write)
	}
	if write.original.contains(index) && !a.traffic.isBulk() {
		health.recordLatency(time.Since(a.startTime), a.hedgeDelay)
	}
	write.original &^= sender
	write.inFlight &^= sender
	write.late &^= sender
	switch code := rpc.GetCode(err); {
	case code == rpc.NotFound && write.mayHaveData.contains(index):
		write.mayHaveData &^= sender
	case err != nil && !isStaleError(err):
		health.avoidFor(failureBackoff)
		write.failed |= sender
		if code == rpc.DiskFull {
			write.full |= sender
		}
	}
	a.applyReplyLocked(write, sender, epoch, err)
}

func (a *writeAttempt) applyReplyLocked(write *blockWrite, senders nodeSet, epoch uint64, err error) {
	switch {
	case write.isFinished():
	case isStaleError(err):
		a.finishLocked(write, err)
	default:
		if err == nil {
			write.confirmed |= senders
			a.epoch = min(a.epoch, epoch)
		}
		a.advanceLocked(write, err)
	}
}

func (a *writeAttempt) finishLocked(write *blockWrite, err error) {
	if err != nil {
		write.phase = phaseFailed
		if !isStaleError(a.err) { // A stale map takes precedence because a refresh may resolve the other errors.
			a.err = err
		}
	} else {
		write.phase = phaseWritten
		if write.getPreferredNodes(write.list) != memberSet {
			a.view.client.intakeWriteCount.Inc()
		} else if write.confirmed&memberSet != memberSet {
			a.view.client.standbyWriteCount.Inc()
		}
		for index := range write.late.iterateIndexes() {
			write.dueTime = a.view.client.computeDueTime(a.traffic)
			write.list.holders[index].health.recordBypass(write.dueTime)
		}
	}
	if a.unfinishedCount--; a.unfinishedCount == 0 {
		close(a.finished)
	}
}
