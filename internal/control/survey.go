package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/multiraft/group"
	"github.com/tessera-drive/tessera/internal/rpc"
)

// surveyTimeout bounds each of the two phases of a survey.
const surveyTimeout = time.Second

// Survey is what the reachable metadata nodes report about the cluster. It needs no quorum.
type Survey struct {
	// Map is empty if no reachable node has one.
	Map *Map
	// IsStale is true if Map was not read linearizably.
	IsStale bool
	// Hosts holds the metadata nodes that answered.
	Hosts []*controlpb.HostStatus
	// reports is empty if IsStale is true.
	reports map[string]*controlpb.NodeReport
}

// RunSurvey surveys the cluster for a process that is not a node.
func RunSurvey(ctx context.Context, pool *rpc.Pool, seeds []string) *Survey {
	return runSurvey(ctx, pool, &Map{}, seeds)
}

// RunSurvey surveys the cluster.
func (c *Client) RunSurvey(ctx context.Context) *Survey {
	return runSurvey(ctx, c.pool, c.Map(), c.runtime.Seeds)
}

func runSurvey(ctx context.Context, pool *rpc.Pool, cached *Map, seeds []string) *Survey {
	s := &Survey{Map: cached, IsStale: true}
	if cached.Version > 0 {
		s.Hosts = readHostStatuses(ctx, pool, cached.listGroupAddresses(GroupID, seeds))
	} else {
		s.Hosts = discoverHosts(ctx, pool, seeds)
	}
	s.readMap(ctx, pool)
	if cached.Version == 0 && !s.IsStale {
		// The map also lists the metadata nodes that share no group with a discovered one.
		return runSurvey(ctx, pool, s.Map, seeds)
	}
	return s
}

// discoverHosts reads the seeds and, transitively, their peers. It needs no map: after a restart
// the map may exist only in a Raft log that cannot be applied without a quorum.
func discoverHosts(ctx context.Context, pool *rpc.Pool, seeds []string) []*controlpb.HostStatus {
	hostsByID, knownAddresses := make(map[string]*controlpb.HostStatus), slices.Clone(seeds)
	for readCount := 0; readCount < len(knownAddresses); {
		unread := knownAddresses[readCount:]
		readCount = len(knownAddresses)
		for _, host := range readHostStatuses(ctx, pool, unread) {
			hostsByID[host.NodeId] = host
			for _, address := range host.PeerAddresses {
				if !slices.Contains(knownAddresses, address) {
					knownAddresses = append(knownAddresses, address)
				}
			}
		}
	}
	return slices.Collect(maps.Values(hostsByID))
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

func readHostStatuses(ctx context.Context, pool *rpc.Pool, addresses []string) []*controlpb.HostStatus {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	hosts := make([]*controlpb.HostStatus, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			if host := new(controlpb.HostStatus); pool.Call(ctx, address, MethodGetHostStatus, &controlpb.Empty{}, host) == nil {
				hosts[index] = host
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(hosts, func(host *controlpb.HostStatus) bool { return host == nil })
}

// readMap updates s.Map from the control leader or, failing that, from the newest replica.
func (s *Survey) readMap(ctx context.Context, pool *rpc.Pool) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	readFrom := func(host *controlpb.HostStatus, method rpc.Method) error {
		var changes controlpb.Changes
		err := pool.Call(ctx, host.Address, method, &controlpb.Position{HistoryId: s.Map.HistoryID, MapVersion: s.Map.Version}, changesReply{&changes})
		if err == nil && changes.MapDelta.GetVersion() > s.Map.Version {
			s.Map = s.Map.WithDelta(changes.MapDelta)
		}
		return err
	}
	if host, _ := s.FindLeader(GroupID); host != nil && readFrom(host, methodReadChanges) == nil {
		var reports controlpb.NodeReports
		s.IsStale = pool.Call(ctx, host.Address, methodListNodeReports, &controlpb.Empty{}, &reports) != nil
		s.reports = reports.ByNode
	} else if len(s.Hosts) > 0 {
		newest := slices.MaxFunc(s.Hosts, func(a, b *controlpb.HostStatus) int { return cmp.Compare(a.MapVersion, b.MapVersion) })
		_ = readFrom(newest, methodReadLocalMap) // On failure the cached map is the best available.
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

// ForceRecover asks a reachable metadata node to rebuild every group that has no leader from the
// replicas that survive. force changes the history ID even if there is no such group.
func ForceRecover(ctx context.Context, pool *rpc.Pool, addresses []string, force bool) (api.ForceRecoverResult, error) {
	hosts := readHostStatuses(ctx, pool, addresses)
	if len(hosts) == 0 {
		return api.ForceRecoverResult{}, rpc.Errorf(rpc.FailedPrecondition, "none of the metadata nodes at %v answers", addresses)
	}
	// Concurrent requests pick the same node, which runs them one at a time.
	host := slices.MinFunc(hosts, func(a, b *controlpb.HostStatus) int { return cmp.Compare(a.NodeId, b.NodeId) })
	var result controlpb.ForceRecoverResult
	err := pool.Call(ctx, host.Address, MethodForceRecover, &controlpb.ForceRecoverRequest{Force: force}, &result)
	return api.ForceRecoverResult{HistoryID: result.HistoryId, Groups: append([]uint32{}, result.Groups...)}, err
}

// ForceRecover is the function ForceRecover for the client's cluster.
func (c *Client) ForceRecover(ctx context.Context, force bool) (api.ForceRecoverResult, error) {
	return ForceRecover(ctx, c.pool, c.ListGroupAddresses(GroupID), force)
}
