package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/storage/chain/chainpb"
)

// blockPin is the progress of one block under one partition version.
type blockPin struct {
	ref  block.Ref
	list *holderList
	// Each set is a subset of the one before it. An answered node that has not confirmed lacks the block.
	asked, answered, confirmed nodeSet
}

func (p blockPin) isBlockedByIsolation() bool {
	return !p.list.hasQuorum(p.answered) && p.list.isClientIsolated()
}

// pinCall is one request to one node.
type pinCall struct {
	target  holder
	request chainpb.PinRequest
	pins    []*blockPin
	// isAwaited is unset for a node that was already unresponsive. Its answer counts if it comes in time.
	isAwaited  bool
	isAnswered bool
	startTime  time.Time
	// dueTime is set once the attempt has ended without the answer.
	dueTime time.Time
}

// pinAttempt finds out, under one map, which nodes hold each block.
type pinAttempt struct {
	view   *clusterView
	mode   PinMode
	signal chan struct{}

	mutex sync.Mutex
	pins  []blockPin
	calls []*pinCall
	// These count the pins whose confirmed, or answered, nodes include no quorum.
	unconfirmedCount, unansweredCount int
	// These count the calls without a reply.
	pendingCallCount, awaitedCallCount int
	epoch                              uint64
	err                                error
}

// pendingPin is a block with too few copies, for which late answers may still arrive.
type pendingPin struct {
	attempt *pinAttempt
	pin     *blockPin
}

// getConfirmed returns the nodes that have confirmed so far, and lowers result.Epoch to cover them.
func (p pendingPin) getConfirmed(result *PinResult) nodeSet {
	p.attempt.mutex.Lock()
	defer p.attempt.mutex.Unlock()
	result.Epoch = min(result.Epoch, p.attempt.epoch)
	return p.pin.confirmed
}

var errNoQuorum = errors.New("a partition has no three working nodes in distinct failure domains")

func newPinAttempt(view *clusterView, refs []block.Ref, mode PinMode, locateHolders func(block.Hash) *holderList) *pinAttempt {
	a := &pinAttempt{
		view: view, mode: mode, signal: make(chan struct{}, 1), pins: make([]blockPin, len(refs)),
		unconfirmedCount: len(refs), unansweredCount: len(refs), epoch: NoEpoch, err: errNoQuorum,
	}
	for index, ref := range refs {
		a.pins[index] = blockPin{ref: ref, list: locateHolders(ref.Hash)}
	}
	return a
}

// run asks the members, then the intake nodes, then the other standbys, and waits until a quorum has answered for each block.
// Copying starts only on such answers, so a cluster that is merely slow receives no extra load.
func (a *pinAttempt) run(ctx context.Context, deadline time.Time) error {
	client := a.view.client
	for index, selectNodes := range []func(*holderList) nodeSet{selectFirstPinTargets, selectSecondPinTargets, func(list *holderList) nodeSet { return list.current }} {
		diskTime, hasAsked := a.askNodes(selectNodes)
		if !hasAsked && index == 2 {
			break
		}
		delay := client.getHedgeDelay(&client.pins) + diskTime
		if !a.waitUntil(ctx, delay, func() bool { return a.unconfirmedCount == 0 || a.awaitedCallCount == 0 }) {
			client.hedgeCount.WithLabelValues("pin").Inc()
		}
	}
	isSettled := func() bool { return a.unansweredCount == 0 || a.pendingCallCount == 0 || isStaleError(a.err) }
	for !a.waitUntil(ctx, maxRetryDelay, isSettled) {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case time.Until(deadline) <= 0:
			return errTimeout
		case a.hasPin(func(pin blockPin) bool { return client.isSuperseded(pin.list) }):
			return errStaleMap
		case a.hasPin(blockPin.isBlockedByIsolation):
			return errIsolated
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.unansweredCount > 0 {
		if !isStaleError(a.err) && slices.ContainsFunc(a.pins, blockPin.isBlockedByIsolation) {
			return errIsolated
		}
		return a.err
	}
	for _, call := range a.calls {
		if call.isAwaited && !call.isAnswered {
			call.dueTime = client.computeDueTime(&client.pins)
			call.target.health.recordBypass(call.dueTime)
		}
	}
	return nil
}

func selectFirstPinTargets(list *holderList) nodeSet {
	for index := range memberSet.iterateIndexes() {
		if !list.holders[index].isResponsive() {
			return list.current
		}
	}
	return memberSet
}

// selectSecondPinTargets expects a small block that the members lack on the intake nodes.
func selectSecondPinTargets(list *holderList) nodeSet { return cmp.Or(list.intake, list.current) }

func (a *pinAttempt) hasPin(matches func(blockPin) bool) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.ContainsFunc(a.pins, matches)
}

// waitUntil reports whether condition, which runs under the mutex, became true within timeout.
func (a *pinAttempt) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	var timer *time.Timer
	for {
		a.mutex.Lock()
		isMet := condition()
		a.mutex.Unlock()
		if isMet {
			return true
		}
		if timer == nil {
			timer = time.NewTimer(timeout)
			defer timer.Stop()
		}
		select {
		case <-a.signal:
		case <-timer.C:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// askNodes sends each selected node one request for all its unconfirmed blocks, and returns the
// time that the largest request needs for verification.
func (a *pinAttempt) askNodes(selectNodes func(*holderList) nodeSet) (diskTime time.Duration, hasAsked bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	calls := map[*nodeHealth]*pinCall{}
	for pinIndex := 0; pinIndex < len(a.pins) && a.unconfirmedCount > 0; pinIndex++ {
		pin := &a.pins[pinIndex]
		if pin.list.hasQuorum(pin.confirmed) {
			continue
		}
		nodes := selectNodes(pin.list) &^ pin.asked
		pin.asked |= nodes
		for index := range nodes.iterateIndexes() {
			target := pin.list.holders[index]
			if calls[target.health] == nil {
				calls[target.health] = &pinCall{target: target, isAwaited: target.isResponsive(), startTime: time.Now()}
			}
			call := calls[target.health]
			call.pins = append(call.pins, pin)
		}
	}
	for _, call := range calls {
		diskTime = max(diskTime, a.startCallLocked(call))
	}
	return diskTime, len(calls) > 0
}

func (a *pinAttempt) startCallLocked(call *pinCall) (diskTime time.Duration) {
	request := &call.request
	request.NodeId, request.GcEpoch, request.ShouldVerify = call.target.ID, a.view.GCEpoch, a.mode == PinVerified
	request.ShouldScrub = a.mode == PinAndScrub
	request.Refs = make([]byte, 0, len(call.pins)*block.PackedRefSize)
	request.PartitionVersions = make([]uint64, len(call.pins))
	for index, pin := range call.pins {
		request.Refs = pin.ref.AppendPacked(request.Refs)
		request.PartitionVersions[index] = pin.list.partition.Version
		if request.ShouldVerify {
			diskTime += estimateDiskTime(int64(pin.ref.Size))
		}
	}
	a.calls = append(a.calls, call)
	a.pendingCallCount++
	if call.isAwaited {
		a.awaitedCallCount++
	}
	a.view.client.pins.pool.Start(call.target.Address, methodPin, request, func(body []byte, err error) { a.handleReply(call, body, err) })
	return diskTime
}

func (a *pinAttempt) handleReply(call *pinCall, body []byte, err error) {
	var response chainpb.PinResponse
	if err == nil {
		err = response.UnmarshalVTUnsafe(body)
	}
	if err == nil && len(response.Outcomes) != len(call.pins) {
		err = fmt.Errorf("node %s returned %d outcomes for %d pins", call.target.ID, len(response.Outcomes), len(call.pins))
	}
	call.target.health.recordResult(call.startTime, err)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	call.isAnswered = true
	a.pendingCallCount--
	if call.isAwaited {
		a.awaitedCallCount--
	}
	if !call.dueTime.IsZero() {
		call.target.health.recordLateReply(call.dueTime)
	} else if err == nil && call.isAwaited && !call.target.isNearby && a.unconfirmedCount > 0 && a.mode != PinVerified {
		a.view.client.pins.latency.observe(time.Since(call.startTime))
	}
	if err == nil {
		a.applyOutcomesLocked(call, &response)
	} else {
		call.target.health.avoidFor(failureBackoff)
		if !isStaleError(a.err) {
			a.err = err
		}
	}
	if a.awaitedCallCount == 0 || a.unansweredCount == 0 || isStaleError(a.err) {
		wait.SendSignal(a.signal)
	}
}

func (a *pinAttempt) applyOutcomesLocked(call *pinCall, response *chainpb.PinResponse) {
	for index, pin := range call.pins {
		if response.Outcomes[index] == outcomeStale {
			a.err = errStaleMap
			continue
		}
		sender := nodeSet(1) << slices.IndexFunc(pin.list.holders, func(candidate holder) bool { return candidate.health == call.target.health })
		if !pin.list.hasQuorum(pin.answered) && pin.list.hasQuorum(pin.answered|sender) {
			a.unansweredCount--
		}
		pin.answered |= sender
		if response.Outcomes[index] != outcomePinned || pin.list.hasQuorum(pin.confirmed) {
			continue
		}
		a.epoch = min(a.epoch, response.GcEpoch)
		if pin.confirmed |= sender; pin.list.hasQuorum(pin.confirmed) {
			a.unconfirmedCount--
		}
	}
}

// collectResults lowers result.Epoch to cover the confirmations, and returns the blocks that are not pinned.
func (a *pinAttempt) collectResults(result *PinResult) (underReplicated []pendingPin, unanswered []block.Ref) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	result.Epoch = min(result.Epoch, a.epoch)
	for index := range a.pins {
		switch pin := &a.pins[index]; {
		case pin.list.hasQuorum(pin.confirmed):
		case pin.list.hasQuorum(pin.answered):
			underReplicated = append(underReplicated, pendingPin{attempt: a, pin: pin})
		default:
			unanswered = append(unanswered, pin.ref)
		}
	}
	return underReplicated, unanswered
}
