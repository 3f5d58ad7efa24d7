package multiraft

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/raft/core"
)

// peerSummary is what the event loop knew about the metadata nodes at its last tick.
type peerSummary struct{ addresses, alarms []string }

func (h *Host) publishPeers(protocol *core.Node) {
	current := &peerSummary{addresses: protocol.ListPeerAddresses(), alarms: protocol.ListDuplicateAlarms()}
	previous := h.peers.Swap(current)
	for _, alarm := range current.alarms {
		if !slices.Contains(previous.alarms, alarm) {
			h.runtime.Logger.Error(alarm)
		}
	}
}

// ListPeerAddresses returns the last known address of each metadata node that this
// one has heard of, with or without a common group. The caller must not modify it.
func (h *Host) ListPeerAddresses() []string { return h.peers.Load().addresses }

// ListDuplicateAlarms describes each node ID that two processes use. The caller must not modify it.
func (h *Host) ListDuplicateAlarms() []string { return h.peers.Load().alarms }
