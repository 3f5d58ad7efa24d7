package inject

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/fault"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// writeConditions gives every node the network and disk conditions that the active faults imply.
func (i *Injector) writeConditions() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return localcluster.ForEachNode(i.Cluster.Nodes, func(member *localcluster.Node) error {
		return member.SetConditions(computeConditions(i.active, member, i.Cluster.Nodes))
	})
}

func computeConditions(active []*Fault, member *localcluster.Node, peers []*localcluster.Node) fault.Conditions {
	var conditions fault.Conditions
	for _, current := range active {
		isTarget := slices.Contains(current.Nodes, member)
		for _, peer := range peers {
			isOtherSide := isTarget != slices.Contains(current.Nodes, peer)
			if isOtherSide && blocksSending(current.Action, isTarget) && (current.PeerRole == "" || current.PeerRole == peer.Role) {
				conditions.BlockedAddresses = append(conditions.BlockedAddresses, peer.Address)
			}
		}
		switch {
		case !isTarget:
		case current.Action == workload.SlowDisk:
			conditions.SyncDelay, conditions.WriteBytesPerSecond = current.SyncDelay, current.WriteBytesPerSecond
		case current.Action == workload.FullDisk:
			conditions.IsDiskFull = true
		case current.Action == workload.FailFsync:
			conditions.IsSyncFailing = true
		}
	}
	return conditions
}

// blocksSending reports whether action stops what one side of a partition sends to the other.
func blocksSending(action workload.Action, isSenderTarget bool) bool {
	return action == workload.Partition ||
		action == workload.PartitionOutbound && isSenderTarget ||
		action == workload.PartitionInbound && !isSenderTarget
}
