package core

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// GetLineage returns the node's group.Lineage, or nil if it has none yet. The caller must not modify it.
func (n *Node) GetLineage() *uint64 { return n.lineage }

// AdoptLineage gives lineage to a node that has none, and reports whether the node has that lineage.
func (n *Node) AdoptLineage(lineage group.Lineage) bool {
	if n.lineage == nil {
		n.lineage = new(uint64(lineage))
	}
	return *n.lineage == uint64(lineage)
}

// admitLineage reports whether batch may reach the replicas. A node without a lineage takes that of its first invitation.
func (n *Node) admitLineage(batch *replicapb.Batch) bool {
	isInvitation := func(message *replicapb.Message) bool { return message.Probe.GetIsInvitation() }
	if batch.Lineage == nil || n.lineage == nil && !slices.ContainsFunc(batch.Messages, isInvitation) {
		return true
	}
	sender := group.Lineage(*batch.Lineage)
	if n.AdoptLineage(sender) {
		return true
	}
	// The reverse answer would let a majority of old disks recover, and revive the superseded lineage.
	if sender.Supersedes(group.Lineage(*n.lineage)) {
		n.reportLostReplicas(batch)
	}
	return false
}

// reportLostReplicas answers batch as a node with an empty disk does, without accepting an invitation.
func (n *Node) reportLostReplicas(batch *replicapb.Batch) {
	answer := &replicapb.Batch{FromNodeId: n.Self.NodeID, FromAddress: n.Self.Address, ToNodeId: batch.FromNodeId}
	for _, message := range batch.Messages {
		if message.Report == nil && message.To != 0 {
			report := &replicapb.Report{Nonce: message.Probe.GetNonce(), AddressedReplicaId: message.To}
			answer.Messages = append(answer.Messages, &replicapb.Message{Group: message.Group, To: message.From, Report: report})
		}
	}
	n.Effects.Send(group.Peer{NodeID: batch.FromNodeId, Address: batch.FromAddress}, answer)
}
