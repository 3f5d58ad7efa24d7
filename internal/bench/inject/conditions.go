package inject

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// SetSiteRoundTrip delays what the nodes of each of sites send to all other nodes by half of roundTrip. It replaces the last call.
func (i *Injector) SetSiteRoundTrip(sites [][]*localcluster.Node, roundTrip time.Duration) error {
	i.mutex.Lock()
	i.siteDelays = nil
	for _, nodes := range sites {
		i.siteDelays = append(i.siteDelays, &Fault{Action: workload.SlowLink, Nodes: nodes, Link: fault.LinkConditions{Delay: roundTrip / 2}})
	}
	i.mutex.Unlock()
	return i.writeConditions()
}

// writeConditions gives every node the network and disk conditions that the active faults imply.
func (i *Injector) writeConditions() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	faults := slices.Concat(i.active, i.siteDelays)
	return localcluster.ForEachNode(i.Cluster.Nodes, func(member *localcluster.Node) error {
		return member.SetConditions(computeConditions(faults, member, i.Cluster.Nodes))
	})
}

func computeConditions(active []*Fault, member *localcluster.Node, peers []*localcluster.Node) fault.Conditions {
	var conditions fault.Conditions
	for _, current := range active {
		isTarget := slices.Contains(current.Nodes, member)
		addresses := current.listOtherSide(member, peers)
		if blocksSending(current.Action, isTarget) {
			conditions.BlockedAddresses = append(conditions.BlockedAddresses, addresses...)
		} else if current.Action == workload.SlowLink {
			// The bandwidth is capped in both directions. Delay and loss apply to what the target sends.
			link := fault.LinkConditions{BytesPerSecond: current.Link.BytesPerSecond}
			if isTarget {
				link = current.Link
			}
			if link.Addresses = addresses; isTarget || link.BytesPerSecond > 0 {
				conditions.Links = append(conditions.Links, link)
			}
		}
		switch {
		case !isTarget:
		case current.Action == workload.SlowDisk:
			conditions.ReadDelay, conditions.SyncDelay, conditions.WriteBytesPerSecond = current.ReadDelay, current.SyncDelay, current.WriteBytesPerSecond
		case current.Action == workload.FullDisk:
			conditions.IsDiskFull = true
		case current.Action == workload.FailFsync:
			conditions.IsSyncFailing = true
		}
	}
	return conditions
}

// listOtherSide returns the addresses of the peers whose link to member is subject to f.
func (f *Fault) listOtherSide(member *localcluster.Node, peers []*localcluster.Node) (addresses []string) {
	isTarget := slices.Contains(f.Nodes, member)
	for _, peer := range peers {
		outsider := member
		if isTarget {
			outsider = peer
		}
		if isTarget != slices.Contains(f.Nodes, peer) && (f.PeerRole == "" || f.PeerRole == outsider.Role) {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

// blocksSending reports whether action stops what one side of a partition sends to the other.
func blocksSending(action workload.Action, isSenderTarget bool) bool {
	return action == workload.Partition ||
		action == workload.PartitionOutbound && isSenderTarget ||
		action == workload.PartitionInbound && !isSenderTarget
}
