// Package clusterstatus surveys the metadata nodes, and converts the result to the cluster's status, alarms and metrics.
//
// A survey changes nothing and needs no quorum. Each of its phases has a timeout, so it returns what the
// reachable nodes report. A map that was not read linearizably is marked stale, and is never reported as healthy.
package clusterstatus

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Survey is what the reachable metadata nodes report about the cluster. It needs no quorum.
type Survey struct {
	// Map is empty if no reachable node has one.
	Map *clustermap.Map
	// IsStale is true if Map was not read linearizably.
	IsStale bool
	// Hosts holds the metadata nodes that answered.
	Hosts []*controlpb.HostStatus
	// AbsentAddresses are those at which no metadata node answered. Only RunRecoverySurvey sets them.
	AbsentAddresses []string
	// Reports is empty if IsStale is true.
	Reports map[string]*controlpb.NodeReport
	// See controlpb.NodeReports.
	MapError             string
	GrowthBytesPerSecond float64
	// The storage nodes that contradicted the map in confirmHealth, and those that did not answer.
	damagedDisks, unconfirmedDisks []string
}

// RunSurvey surveys the cluster for a process that is not a node.
func RunSurvey(ctx context.Context, pool *rpc.Pool, seeds []string) *Survey {
	return RunNodeSurvey(ctx, pool, &clustermap.Map{}, seeds)
}

// RunNodeSurvey starts from a node's cached map. It includes the nodes that only another metadata node can reach.
func RunNodeSurvey(ctx context.Context, pool *rpc.Pool, cached *clustermap.Map, seeds []string) *Survey {
	return runSurvey(ctx, &hostReader{pool: pool, usesRelays: true}, cached, seeds)
}

// RunDirectSurvey is RunNodeSurvey with only the nodes that pool can call.
func RunDirectSurvey(ctx context.Context, pool *rpc.Pool, cached *clustermap.Map, seeds []string) *Survey {
	return runSurvey(ctx, &hostReader{pool: pool}, cached, seeds)
}

// DiscoverHosts returns the metadata nodes that pool can call, sorted by ID: seeds and, transitively, their peers.
func DiscoverHosts(ctx context.Context, pool *rpc.Pool, seeds []string) []*controlpb.HostStatus {
	return discoverHosts(ctx, &hostReader{pool: pool}, nil, seeds)
}

func runSurvey(ctx context.Context, reader *hostReader, cached *clustermap.Map, seeds []string) *Survey {
	s := &Survey{Map: cached, IsStale: true}
	addresses := control.ListGroupAddresses(cached, control.GroupID, seeds)
	if cached.Version > 0 {
		s.Hosts = reader.readStatuses(ctx, addresses)
	}
	if _, leader := s.FindLeader(control.GroupID); leader == nil {
		s.Hosts = discoverHosts(ctx, reader, s.Hosts, slices.Concat(addresses, seeds))
	}
	s.readMap(ctx, reader)
	if cached.Version == 0 && !s.IsStale {
		// The map also lists the metadata nodes that share no group with a discovered one.
		return runSurvey(ctx, reader, s.Map, seeds)
	}
	s.confirmHealth(ctx, reader)
	return s
}

// discoverHosts adds to hosts the seeds and, transitively, all peers. It needs no map: after a restart
// the map may exist only in a Raft log that cannot be applied without a quorum, and its
// addresses may be out of date. Of two processes with one ID, the one at the earlier address counts.
func discoverHosts(ctx context.Context, reader *hostReader, hosts []*controlpb.HostStatus, seeds []string) []*controlpb.HostStatus {
	hostsByID, knownAddresses := make(map[string]*controlpb.HostStatus), make(map[string]bool)
	for _, host := range hosts {
		knownAddresses[host.Address] = true
	}
	for {
		for _, host := range hosts {
			if hostsByID[host.NodeId] == nil {
				hostsByID[host.NodeId] = host
			}
			seeds = slices.Concat(seeds, host.PeerAddresses)
		}
		var unread []string
		for _, address := range seeds {
			if !knownAddresses[address] {
				knownAddresses[address], unread = true, append(unread, address)
			}
		}
		if len(unread) == 0 {
			break
		}
		hosts, seeds = reader.readStatuses(ctx, unread), nil
	}
	return slices.SortedFunc(maps.Values(hostsByID), func(a, b *controlpb.HostStatus) int { return cmp.Compare(a.NodeId, b.NodeId) })
}

// CountGroups returns the number of groups according to the map or, without one, to the replicas.
func (s *Survey) CountGroups() uint32 {
	count := uint32(len(s.Map.Groups))
	for _, host := range s.Hosts {
		for _, replica := range host.Replicas {
			count = max(count, replica.Group+1)
		}
	}
	return count
}

// readMap updates s.Map from the control leader or, failing that, from the newest replica.
func (s *Survey) readMap(ctx context.Context, reader *hostReader) {
	readFrom := func(ctx context.Context, host *controlpb.HostStatus, method rpc.Method) error {
		var changes controlpb.Changes
		err := reader.callHost(ctx, host, method, &controlpb.Position{HistoryId: s.Map.HistoryID, MapVersion: s.Map.Version}, control.ChangesReply{Changes: &changes})
		if err == nil && changes.MapDelta.GetVersion() > s.Map.Version {
			s.Map = s.Map.WithDelta(changes.MapDelta)
		}
		return err
	}
	leaderContext, cancel := context.WithTimeout(ctx, control.SurveyTimeout)
	defer cancel()
	if host, _ := s.FindLeader(control.GroupID); host != nil && readFrom(leaderContext, host, control.MethodReadChanges) == nil {
		var reports controlpb.NodeReports
		s.IsStale = reader.callHost(leaderContext, host, control.MethodListNodeReports, &controlpb.Empty{}, &reports) != nil
		s.Reports, s.MapError, s.GrowthBytesPerSecond = reports.ByNode, reports.MapError, reports.GrowthBytesPerSecond
	} else if len(s.Hosts) > 0 {
		newest := slices.MaxFunc(s.Hosts, func(a, b *controlpb.HostStatus) int { return cmp.Compare(a.MapVersion, b.MapVersion) })
		// A leader without a quorum exhausts leaderContext, so this read has its own timeout.
		replicaContext, cancel := context.WithTimeout(ctx, control.SurveyTimeout)
		defer cancel()
		_ = readFrom(replicaContext, newest, control.MethodReadLocalMap) // On failure the cached map is the best available.
	}
}

// FindReplica returns the replica of groupID on host, or nil.
func FindReplica(host *controlpb.HostStatus, groupID uint32) *controlpb.ReplicaStatus {
	for _, replica := range host.Replicas {
		if replica.Group == groupID {
			return replica
		}
	}
	return nil
}

// FindLeader returns the replica that leads groupID in the newest term and its host, or nils.
func (s *Survey) FindLeader(groupID uint32) (leaderHost *controlpb.HostStatus, leader *controlpb.ReplicaStatus) {
	for _, host := range s.Hosts {
		if replica := FindReplica(host, groupID); replica.GetRole() == string(group.RoleLeader) && replica.Term > leader.GetTerm() {
			leaderHost, leader = host, replica
		}
	}
	return leaderHost, leader
}

// RunRecoverySurvey asks the nodes at addresses, and every metadata node that a seed, a map or an answer names.
// It includes only the nodes that this one can call, which a recovery then does.
func RunRecoverySurvey(ctx context.Context, pool *rpc.Pool, cached *clustermap.Map, seeds, addresses []string) *Survey {
	s, reader := &Survey{Map: cached, IsStale: true}, &hostReader{pool: pool}
	addresses = slices.Concat(control.ListGroupAddresses(cached, control.GroupID, seeds), seeds, addresses)
	s.Hosts = discoverHosts(ctx, reader, nil, addresses)
	s.readMap(ctx, reader)
	mapAddresses := s.Map.ListAddresses(clustermap.RoleMetadata)
	if slices.ContainsFunc(mapAddresses, func(address string) bool { return !slices.Contains(addresses, address) }) {
		s.Hosts = discoverHosts(ctx, reader, s.Hosts, mapAddresses)
	}
	addresses = append(addresses, mapAddresses...)
	for _, host := range s.Hosts {
		addresses = append(addresses, host.PeerAddresses...)
	}
	for host, path := range reader.paths {
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == path.address || address == host.Address })
	}
	s.AbsentAddresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	return s
}
