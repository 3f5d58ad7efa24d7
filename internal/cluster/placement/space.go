package placement

import (
	"container/heap"
	"math"
)

// A node receives a partition only if its fill, reservations included, stays within the limit for
// the reason of the move. The gap between the first two limits is the hysteresis of shedding.
const (
	balanceFillLimit = 0.85
	// NearlyFullFill is the fill above which a node sheds partitions. A drain must fit below it.
	NearlyFullFill = 0.90
	// reliefFillLimit applies to the partitions of a nearly full or draining node.
	reliefFillLimit = 0.95
	repairFillLimit = 0.98
)

// Usage is a node's measurement of its disk.
type Usage struct {
	// CapacityBytes is +Inf if the filesystem does not report a size.
	CapacityBytes, UsedBytes float64
	// AssignedBytes is the part of UsedBytes in partitions of which the node is a member or the
	// incoming holder. Handoff and compaction free the rest.
	AssignedBytes float64
}

// Space holds the measurements for one plan. The zero value limits nothing.
type Space struct {
	// ByNode lacks the nodes that have not reported yet. They receive partitions only for repair.
	ByNode map[string]Usage
	// PartitionBytes is the size of one copy of a partition. Equal hash ranges have nearly equal sizes.
	PartitionBytes float64
}

// diskBudget is the disk space of a candidate as a plan changes its assignments. Each assignment
// reserves a whole partition, so a reservation needs no record of its own.
type diskBudget struct {
	isMeasured    bool
	capacityBytes float64
	// finalBytes is the usage after all moves and handoffs. peakBytes assumes that none frees any space.
	finalBytes, peakBytes float64
}

// applySpace sets the budgets for the assignments that the balancer has counted.
func (b *balancer) applySpace(space Space) {
	b.partitionBytes = space.PartitionBytes
	for _, node := range b.candidates {
		usage, isReported := space.ByNode[node.ID]
		if !isReported {
			usage.CapacityBytes = math.Inf(1)
		}
		finalBytes := max(usage.AssignedBytes, float64(node.assignmentCount)*space.PartitionBytes)
		node.diskBudget = diskBudget{
			isMeasured: isReported || space.ByNode == nil, capacityBytes: max(usage.CapacityBytes, 1),
			finalBytes: finalBytes, peakBytes: usage.UsedBytes + finalBytes - usage.AssignedBytes,
		}
	}
}

// computeFinalFill returns the fill of node after all moves, with addedCount more partitions.
func (b *balancer) computeFinalFill(node *candidate, addedCount float64) float64 {
	return (node.finalBytes + addedCount*b.partitionBytes) / node.capacityBytes
}

// computePeakFill returns the highest fill that node can reach with addedCount more partitions.
func (b *balancer) computePeakFill(node *candidate, addedCount float64) float64 {
	return (node.peakBytes + addedCount*b.partitionBytes) / node.capacityBytes
}

// canReceive reports whether node is eligible and has space for one more partition.
func (b *balancer) canReceive(node *candidate) bool {
	if b.fillLimit == 0 {
		return node.isEligible()
	}
	return node.isEligible() && (node.isMeasured || b.allowsUnmeasured) && b.computePeakFill(node, 1) <= b.fillLimit
}

// selectReceivers refills the heaps with the nodes that can receive a partition.
func (b *balancer) selectReceivers() {
	clear(b.domains)
	for _, node := range b.candidates {
		if node.heapIndex = -1; b.canReceive(node) {
			heap.Push(&b.domains[node.domainIndex], node)
		}
	}
}
