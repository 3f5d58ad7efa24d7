package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// contact decides at which address a peer is. Peers are known by node ID. An address from
// a seed, a placement or another peer is only pinged. An address from which the peer itself
// sends replaces the current one once that has ignored pings for challengeTicks.
// Safety does not depend on this choice; see incarnationVector.
type contact struct {
	// heardTick is when a batch last came from the current address.
	heardTick int
	// rivalAddress is another address from which the peer has sent between
	// rivalStartTick and rivalTick, or empty.
	rivalAddress              string
	rivalStartTick, rivalTick int
}

// admitSender reports whether address is the current one of source, and otherwise challenges the current one.
func (n *Node) admitSender(source *outbox, address string) bool {
	if address == source.Address {
		source.heardTick = n.tick
		return true
	}
	if source.rivalAddress == "" {
		source.rivalStartTick = n.tick
	}
	source.rivalAddress, source.rivalTick = strings.Clone(address), n.tick
	return false
}

// exchangeAddresses answers a ping, and notes the addresses in such an answer.
func (n *Node) exchangeAddresses(batch *replicapb.Batch) {
	for _, peer := range batch.Peers {
		n.addHint(peer.GetPeer())
	}
	if !batch.IsPing {
		return
	}
	answer := new(replicapb.Batch)
	for _, known := range n.outboxes {
		if known.heardTick != 0 {
			answer.Peers = append(answer.Peers, &replicapb.Member{NodeId: known.NodeID, Address: known.Address})
		}
	}
	n.sendBatch(group.Peer{NodeID: batch.FromNodeId, Address: batch.FromAddress}, answer)
}

func (n *Node) addHint(peer group.Peer) {
	known := n.getOutbox(peer)
	if known.Address != peer.Address && n.tick-known.heardTick >= challengeTicks && !slices.Contains(n.hintAddresses, peer.Address) {
		n.hintAddresses = append(n.hintAddresses, strings.Clone(peer.Address))
	}
}

func (n *Node) advanceAddressTimers() {
	n.getOutbox(n.Self).heardTick = n.tick
	for _, peer := range n.outboxes {
		switch {
		case peer.rivalAddress == "":
		case n.tick-max(peer.heardTick, peer.rivalStartTick) >= challengeTicks:
			n.Logger.Info("a peer has a new address", "peer", peer.NodeID, "previous_address", peer.Address, "address", peer.rivalAddress)
			peer.Address, peer.contact = peer.rivalAddress, contact{heardTick: peer.rivalTick}
		case n.tick-peer.rivalTick >= 2*challengeTicks:
			peer.rivalAddress = ""
		case n.tick-peer.heardTick >= retryTicks:
			n.sendPing(peer.Address)
		}
	}
	if n.tick%discoveryTicks != 0 {
		return
	}
	for _, local := range n.replicas {
		for _, peer := range local.placement.Nodes {
			n.addHint(peer)
		}
		for _, survivor := range local.membership.GetSurvivors() {
			n.addHint(survivor.GetPeer())
		}
	}
	for _, address := range slices.Concat(n.Seeds, n.hintAddresses) {
		n.sendPing(address)
	}
	n.hintAddresses = nil
}

func (n *Node) sendPing(address string) {
	if address != n.Self.Address {
		n.sendBatch(group.Peer{Address: address}, &replicapb.Batch{IsPing: true})
	}
}

// ListPeerAddresses returns the current address of every known node, including this one.
func (n *Node) ListPeerAddresses() []string {
	addresses := make([]string, len(n.outboxes))
	for index, peer := range n.outboxes {
		addresses[index] = peer.Address
	}
	return addresses
}

// ListDuplicateAlarms describes each node ID under which two processes keep sending.
func (n *Node) ListDuplicateAlarms() []string {
	var alarms []string
	for _, peer := range n.outboxes {
		if peer.rivalAddress != "" && min(peer.rivalTick, peer.heardTick)-peer.rivalStartTick >= challengeTicks {
			alarms = append(alarms, fmt.Sprintf("two processes use the node ID %s: the one at %s is in use, and the one at %s is refused; stop one of them",
				peer.NodeID, peer.Address, peer.rivalAddress))
		}
	}
	return alarms
}
