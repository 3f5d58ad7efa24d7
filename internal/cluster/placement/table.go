// Package placement maps blocks to storage nodes and Raft groups to metadata nodes. It has no I/O,
// clock or goroutine: the control leader passes in the nodes and commits the result.
package placement

import (
	"encoding/binary"
	"slices"
)

// MemberCount is the number of members of a partition, and of copies of a block.
const MemberCount = 3

// PartitionID is an index into a Table.
type PartitionID uint32

// FindPartition returns the partition of hash in a table of partitionCount entries.
// Each partition is one contiguous range of hashes, and IDs ascend with the hash.
func FindPartition(hash [32]byte, partitionCount int) PartitionID {
	return PartitionID(uint64(binary.BigEndian.Uint32(hash[:4])) * uint64(partitionCount) >> 32)
}

// Table lists the partitions by ID. It is empty until the expected storage nodes have registered;
// after that its length is constant. A table and its entries are immutable, and an entry that did
// not change keeps its pointer in the next table.
type Table []*Partition

// Locate returns the partition of hash. The table must not be empty.
func (t Table) Locate(hash [32]byte) *Partition {
	return t[FindPartition(hash, len(t))]
}

// Partition lists the holders of one hash range by node ID. Members, Standbys and FormerMembers
// are disjoint.
type Partition struct {
	ID PartitionID
	// Version increases when Members, Standbys or Intake change, and when a holder restarts or returns
	// from being down. Reports from repair do not change it.
	Version uint64
	// StampEpoch is the GC epoch at which Version was assigned. Holders treat every block of the
	// partition as stamped with at least this epoch.
	StampEpoch uint64
	// Members is the write chain, head first: MemberCount nodes in distinct domains and hosts.
	Members []string
	// Standbys receive writes in place of an unavailable member. A standby may share its domain
	// with a member or another standby, so a writer must check the domains of the nodes it picks.
	Standbys []string
	// Intake is nil, or the members and standbys that take small blocks under load. See intake.go.
	Intake []string
	// IntakeOnlyCount is the number of nodes at the end of Standbys that are there only because they are in Intake.
	IntakeOnlyCount int
	// FormerMembers are earlier members and standbys that may still hold blocks. They are sources
	// for reads and repair, and accept no writes or pins.
	FormerMembers []string
	// Unmerged lists the former members and removed nodes that left after the partition was last
	// reconciled while it was not incomplete.
	Unmerged []string
	// Lost lists the nodes that lost a disk, or copies on it, in that period while they were members, standbys or unmerged.
	Lost []string
	// Relabeled lists the holders whose domain was corrected since members in distinct domains last
	// reconciled. Each may share its domain with another copy of a block.
	Relabeled []string
	// Replaced is nil or parallel to Members. It names the member that repair first replaced at each index in the period of Unmerged.
	Replaced []string
	// Reconciled is the subset of Members that reported reconciliation at Version.
	Reconciled []string
	// Complete is the subset of Members that reported reconciliation at some version and have not
	// restarted or returned from being down since. They lack recent blocks at most.
	Complete []string
	// IsPartlyChecked is set from a check for lost copies that skipped a holder until the members have
	// merged every block. That holder may lack the copies that the check attributed to it.
	IsPartlyChecked bool
	// Move is the planned change of one member, or zero. Its start does not change Version.
	Move Move
}

// Move replaces the member Source once Target has copied the partition. Until then Target is the
// incoming holder: it pulls and never hands off. It counts for no write, pin or copy unless it is also a standby.
type Move struct {
	Source, Target string
	// IsCopied is set once Target has reported a small backlog at the partition's Version.
	IsCopied bool
}

// IsMoving reports whether the partition has an incoming holder.
func (p *Partition) IsMoving() bool { return p.Move.Target != "" }

// IsIncoming reports whether nodeID is the incoming holder.
func (p *Partition) IsIncoming(nodeID string) bool { return p.Move.Target == nodeID }

// ListStoringNodes returns the holders and the incoming holder.
func (p *Partition) ListStoringNodes() []string {
	if p.IsMoving() {
		return appendIfAbsent(p.Holders(), p.Move.Target)
	}
	return p.Holders()
}

// IsMember reports whether nodeID is a member.
func (p *Partition) IsMember(nodeID string) bool { return slices.Contains(p.Members, nodeID) }

// IsStandby reports whether nodeID is a standby.
func (p *Partition) IsStandby(nodeID string) bool { return slices.Contains(p.Standbys, nodeID) }

// IsFormerMember reports whether nodeID is a former member or standby.
func (p *Partition) IsFormerMember(nodeID string) bool {
	return slices.Contains(p.FormerMembers, nodeID)
}

// IsComplete reports whether nodeID is a member that lacks recent blocks at most.
func (p *Partition) IsComplete(nodeID string) bool { return slices.Contains(p.Complete, nodeID) }

// IsCurrent reports whether nodeID may accept writes and pins: it is a member or a standby.
func (p *Partition) IsCurrent(nodeID string) bool { return p.IsMember(nodeID) || p.IsStandby(nodeID) }

// IsHolder reports whether nodeID is a member, a standby or a former member.
func (p *Partition) IsHolder(nodeID string) bool {
	return p.IsCurrent(nodeID) || p.IsFormerMember(nodeID)
}

// Holders returns the members, standbys and former members, in that order.
func (p *Partition) Holders() []string {
	return slices.Concat(p.Members, p.Standbys, p.FormerMembers)
}

// IsReconciled reports whether every member has reported reconciliation at Version.
func (p *Partition) IsReconciled() bool { return len(p.Reconciled) == MemberCount }
