package chain

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// exhaustiveHedgeRound is the first round that prefers a suspect or down node to a late one.
const exhaustiveHedgeRound = 5

// headStatus is what the head of a bulk write's chain has said about its block.
type headStatus uint8

const (
	headNotAsked headStatus = iota
	// headAsked stays if the node is silent, fails or has received the block.
	headAsked
	// headLacksBlock means that the node is responsive, and that the block is still on the link to it.
	headLacksBlock
)

// wait runs hedge rounds until every write is finished, and returns nil if all are written.
func (a *writeAttempt) wait(ctx context.Context, deadline time.Time) error {
	timer := time.NewTimer(a.hedgeDelay)
	defer timer.Stop()
	for round := 0; ; {
		select {
		case <-a.finished:
			return a.err
		case <-ctx.Done():
			return a.abort(ctx.Err())
		case <-timer.C:
		}
		if time.Until(deadline) <= 0 && !a.isProgressing(deadline) {
			return a.abort(errTimeout)
		}
		if round > 0 || !a.traffic.isBulk() || a.checkBulkStall() {
			if round++; round == 1 {
				a.view.client.hedgeCount.WithLabelValues("write").Inc()
			}
			a.runHedgeRound(round)
		}
		delay := min(a.hedgeDelay*time.Duration(max(round, 1))/2, maxHedgeDelay)
		if remaining := time.Until(deadline); remaining > 0 {
			delay = min(delay, remaining)
		}
		timer.Reset(delay)
	}
}

// isProgressing reports whether every unfinished write awaits a quorum whose nodes have confirmed other writes within RequestTimeout.
func (a *writeAttempt) isProgressing(deadline time.Time) bool {
	timeout := RequestTimeout.Get(a.view.client.settings)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range a.writes {
		write := &a.writes[index]
		progressing := write.list.selectCurrent(func(candidate holder) bool { return a.traffic.credit.hasProgressed(candidate.health, timeout) })
		if !write.isFinished() && !write.list.hasQuorum(write.confirmed|(write.mayHaveData|write.inFlight)&progressing) {
			return false
		}
	}
	return a.view.client.mayExtendDeadline(deadline)
}

// checkBulkStall reports whether a node delays the attempt, as opposed to saturated disks or a saturated link.
// If no other request shows which it is, it asks the head of a chain, and the next call uses the answer.
func (a *writeAttempt) checkBulkStall() bool {
	currentMap := a.view.client.cluster.Map()
	isFaulty := func(candidate holder) bool {
		return !currentMap.IsUp(candidate.ID) || candidate.health.isSuspectFor(a.traffic.credit.class)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var pending *blockWrite
	for index := range a.writes {
		write := &a.writes[index]
		if write.isFinished() {
			continue
		}
		if pending = write; write.list.selectCurrent(isFaulty)&(write.mayHaveData|write.inFlight) != 0 || a.view.client.isSuperseded(write.list) {
			return true
		}
	}
	switch credit := &a.traffic.credit; {
	case pending == nil:
		return false
	case credit.isOvertaken(a.startTime):
		return true
	case credit.getSilence() < a.hedgeDelay:
		a.headStatus = headNotAsked
		return false
	case a.headStatus == headAsked || pending.phase != phaseChain:
		return true
	}
	a.askHeadLocked(pending)
	return false
}

// askHeadLocked uses the connection for small requests, on which the question does not queue behind the block.
func (a *writeAttempt) askHeadLocked(write *blockWrite) {
	head := write.list.appendChain(nil, write.mayHaveData)[0]
	headIndex := slices.IndexFunc(write.list.holders, func(candidate holder) bool { return candidate.health == head.health })
	a.headStatus = headAsked
	a.sendLocked(a.view.client.smallWrites.pool, write, 1<<headIndex, false, func(_ []byte, err error) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if rpc.GetCode(err) == rpc.NotFound {
			a.headStatus = headLacksBlock
		}
	})
}

func (a *writeAttempt) runHedgeRound(round int) {
	age := time.Since(a.startTime)
	isStalled := func(candidate holder) bool { return !a.traffic.credit.hasProgressed(candidate.health, maxHedgeDelay) }
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range a.writes {
		switch write := &a.writes[index]; {
		case write.isFinished():
		case a.view.client.isSuperseded(write.list):
			a.finishLocked(write, errStaleMap)
		case age >= isolationTimeout && write.list.isClientIsolated():
			a.finishLocked(write, errIsolated)
		default:
			if round == 1 && a.traffic.isBulk() {
				// The rounds are seconds apart, too slow to find several unreachable nodes one after another.
				for index := range write.list.current.iterateIndexes() {
					write.list.holders[index].health.sendProbe(a.view.client.pins.pool, write.list.holders[index].Address)
				}
			}
			// The silence of all nodes is taken for saturation, which another copy would worsen, unless they finish nothing at all.
			if write.confirmed != 0 {
				write.late = write.inFlight
			} else if age >= maxHedgeDelay {
				write.late = write.inFlight & write.list.selectCurrent(isStalled)
			}
			write.failed, write.isOverdue = write.full, round >= exhaustiveHedgeRound
			a.advanceLocked(write, nil)
		}
	}
}
