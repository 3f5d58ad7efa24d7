package chain

import (
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const (
	// maxIntakeBlockSize is the size at which writing a block twice costs as much as a wake-up and an fsync of its own.
	maxIntakeBlockSize = maxParallelBytes
	// minIntakeRate is the small blocks per second and partition from which a write-back has enough blocks to save CPU time.
	minIntakeRate = 0.5
	// maxReadScore is the number of reads after which the order of reads follows a change of the traffic.
	maxReadScore = 32
)

// intakePolicy decides when a client uses intake nodes. It affects which nodes are tried first, never what counts as a copy.
type intakePolicy struct {
	smallWrites *pacing.Meter
	// readScore is positive while most small reads are of blocks that are still on their intake nodes.
	readScore atomic.Int32
}

// selectIntakeWrites marks the small blocks of an interactive request, if the cluster is busy enough.
func (c *Client) selectIntakeWrites(writes []blockWrite) {
	view, topology := c.getView(), WriteTopology.Get(c.settings)
	isBusy := c.intake.smallWrites.GetRate()*float64(view.gatewayCount) >= minIntakeRate*float64(len(view.Table))
	for index := range writes {
		if write := &writes[index]; len(write.block.Data) <= maxIntakeBlockSize {
			c.intake.smallWrites.RecordEvent()
			write.prefersIntake = topology == TopologyIntake || topology == TopologyAutomatic && isBusy
		}
	}
}

// resolveIntake sets the fields that describe the intake set.
func (l *holderList) resolveIntake() {
	l.intake = l.selectCurrent(func(candidate holder) bool { return l.partition.IsIntake(candidate.ID) })
	l.failover = l.current & (1<<(len(l.partition.Members)+len(l.partition.ListFailoverStandbys())) - 1)
	// Blocks would otherwise accumulate on the few intake nodes for as long as the write-back has to wait.
	writable := l.selectCurrent(func(candidate holder) bool { return candidate.IsUp() && !candidate.IsFull })
	l.isIntakeOpen = l.intake != 0 && l.partition.IsReconciled() && writable&memberSet == memberSet
}

// getPreferredNodes returns the nodes to which the block goes in the absence of faults.
func (w *blockWrite) getPreferredNodes(list *holderList) nodeSet {
	if w.prefersIntake && list.isIntakeOpen {
		return list.intake
	}
	return memberSet
}

// orderHolders is orderForRead with the responsive intake nodes of a small block between the members.
func (p *intakePolicy) orderHolders(list *holderList, ref block.Ref, shouldIncludeDownNodes bool) []holder {
	ordered := list.orderForRead(ref.Hash, shouldIncludeDownNodes)
	if list.intake == 0 || ref.Size > maxIntakeBlockSize {
		return ordered
	}
	isNearby := func(candidate holder) bool { return candidate.Site == list.clientSite }
	var buffer [placement.MemberCount]holder
	intake := buffer[:0]
	for offset := range list.partition.Intake {
		nodeID := list.partition.Intake[(offset+int(ref.Hash[block.HashSize-1]))%len(list.partition.Intake)]
		if index := slices.IndexFunc(ordered, func(candidate holder) bool { return candidate.ID == nodeID }); index >= 0 && ordered[index].isResponsive() {
			intake, ordered = append(intake, ordered[index]), slices.Delete(ordered, index, index+1)
		}
	}
	slices.SortStableFunc(intake, func(a, b holder) int {
		return 2*(a.health.getReadCost()-b.health.getReadCost()) + countTrue(isNearby(b)) - countTrue(isNearby(a))
	})
	position := countTrue(p.readScore.Load() <= 0)
	for _, candidate := range intake {
		// No intake node follows a holder that does not respond.
		if index := slices.IndexFunc(ordered, func(other holder) bool { return !other.isResponsive() }); index >= 0 {
			position = min(position, index)
		}
		ordered = slices.Insert(ordered, min(position, len(ordered)), candidate)
		position += 2
	}
	return ordered
}

func countTrue(value bool) int {
	if value {
		return 1
	}
	return 0
}

// recordRead notes the holder that returned a block. A concurrent update may be lost.
func (p *intakePolicy) recordRead(list *holderList, ref block.Ref, sourceID string) {
	if list.intake == 0 || ref.Size > maxIntakeBlockSize {
		return
	}
	// A miss costs a member, which is idle, about twice as much as an intake node.
	if score := p.readScore.Load(); list.partition.IsIntake(sourceID) {
		p.readScore.Store(min(score+2, maxReadScore))
	} else {
		p.readScore.Store(max(score-1, -maxReadScore))
	}
}
