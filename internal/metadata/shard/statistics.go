package shard

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodGetStatistics rpc.Method = 304

	// loadWindow is the period over which a leader measures the load of its shard.
	loadWindow = 5 * time.Second
	// maxListedNamespaceCount bounds the lists in shardpb.Statistics.
	maxListedNamespaceCount = 16
)

type namespaceLoad struct{ commandCount, cost uint64 }

// loadPeriod is the time in which one leader serves one set of namespaces. A window counts only if it lies within one.
type loadPeriod struct {
	term       uint64
	childCount int
}

// loadMeter measures the commands that a leader has applied.
type loadMeter struct {
	mutex sync.Mutex
	// loads is nil while this node does not lead the shard.
	loads          map[uint64]namespaceLoad
	period         loadPeriod
	startTime      time.Time
	startApplyTime time.Duration
	lastWindow     *shardpb.Statistics
}

func (m *loadMeter) recordBatch(batch []pendingCommand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, command := range batch {
		if m.loads != nil && command.namespace > auditQueue {
			load := m.loads[command.namespace]
			m.loads[command.namespace] = namespaceLoad{load.commandCount + 1, load.cost + uint64(command.cost)}
		}
	}
}

// updateWindow starts a new window if the last one is complete or period has changed. period is zero unless this
// node leads the shard. applyTime is the total time for which the replica has applied entries.
func (m *loadMeter) updateWindow(period loadPeriod, now time.Time, applyTime time.Duration) {
	m.mutex.Lock()
	loads, elapsed, busyTime, isSamePeriod := m.loads, now.Sub(m.startTime), applyTime-m.startApplyTime, period == m.period
	if isSamePeriod && (loads == nil || elapsed < loadWindow) {
		m.mutex.Unlock()
		return
	}
	m.loads, m.period, m.startTime, m.startApplyTime = nil, period, now, applyTime
	if period.term != 0 {
		m.loads = map[uint64]namespaceLoad{}
	}
	m.mutex.Unlock()
	var window *shardpb.Statistics
	if isSamePeriod {
		window = summarizeLoads(loads, elapsed, busyTime) // It sorts, so commands must not wait for it.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastWindow = window
}

// getLastWindow returns a copy, which is empty if period has no complete window.
func (m *loadMeter) getLastWindow(period loadPeriod) *shardpb.Statistics {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastWindow == nil || period != m.period {
		return &shardpb.Statistics{}
	}
	return proto.CloneOf(m.lastWindow)
}

func summarizeLoads(loads map[uint64]namespaceLoad, elapsed, busyTime time.Duration) *shardpb.Statistics {
	namespaces := slices.Sorted(maps.Keys(loads))
	costs := summarizeWeights(func(yield func(namespace, cost uint64) bool) {
		for _, namespace := range namespaces {
			if !yield(namespace, loads[namespace].cost) {
				return
			}
		}
	})
	window := &shardpb.Statistics{WindowNs: int64(elapsed), Utilization: busyTime.Seconds() / elapsed.Seconds(), MedianIdByLoad: costs.medianID}
	for _, load := range loads {
		window.CommandsPerSecond += float64(load.commandCount) / elapsed.Seconds()
	}
	for _, busiest := range costs.heaviest {
		window.BusiestNamespaces = append(window.BusiestNamespaces, &shardpb.NamespaceStatistics{
			Namespace: busiest.namespace, LoadShare: float64(busiest.weight) / float64(max(costs.totalWeight, 1)),
			CommandsPerSecond: float64(loads[busiest.namespace].commandCount) / elapsed.Seconds(),
		})
	}
	return window
}

type weightedNamespace struct{ namespace, weight uint64 }

type weightSummary struct {
	namespaceCount, totalWeight uint64
	// heaviest is in descending order of weight.
	heaviest []weightedNamespace
	// medianID starts the upper part of the most even division. It is nil unless both parts have some weight.
	medianID *uint64
}

// summarizeWeights reads weights twice, in constant memory. They must be in the order of namespace IDs.
func summarizeWeights(weights iter.Seq2[uint64, uint64]) (summary weightSummary) {
	for namespace, weight := range weights {
		summary.namespaceCount, summary.totalWeight = summary.namespaceCount+1, summary.totalWeight+weight
		index, _ := slices.BinarySearchFunc(summary.heaviest, weight, func(listed weightedNamespace, weight uint64) int { return cmp.Compare(weight, listed.weight) })
		summary.heaviest = slices.Insert(summary.heaviest, index, weightedNamespace{namespace, weight})
		summary.heaviest = summary.heaviest[:min(len(summary.heaviest), maxListedNamespaceCount)]
	}
	var lowerWeight, bestLighterPart uint64
	for namespace, weight := range weights {
		if lighterPart := min(lowerWeight, summary.totalWeight-lowerWeight); lighterPart > bestLighterPart {
			bestLighterPart, summary.medianID = lighterPart, new(namespace)
		}
		if 2*lowerWeight > summary.totalWeight {
			break
		}
		lowerWeight += weight
	}
	return summary
}

// getLoadPeriod returns the zero value unless this node leads group.
func (r *replica) getLoadPeriod(group *multiraft.Group) loadPeriod {
	if status := group.Status(); r != nil && status.Role == multiraft.RoleLeader {
		return loadPeriod{term: status.Term, childCount: len(r.splits.Load().Children)}
	}
	return loadPeriod{}
}

func (s *Service) readStatistics(ctx context.Context, source *endpoint, request *shardpb.StatisticsRequest) (*shardpb.Statistics, error) {
	id := multiraft.GroupID(request.Group)
	period := s.getReplica(id).getLoadPeriod(source.group)
	if period.term == 0 {
		return nil, multiraft.ToRPCError(&multiraft.NotLeaderError{Group: id, Leader: source.group.Status().Leader})
	}
	statistics := source.proposer.load.getLastWindow(period)
	statistics.DiskBytes = source.group.EstimateDiskBytes()
	if !request.IncludesSizes {
		return statistics, nil
	}
	err := source.group.Read(ctx, func(state kv.Reader) error {
		sizes := summarizeWeights(journal.EstimateNamespaceSizes(state))
		statistics.NamespaceCount, statistics.EstimatedBytes, statistics.MedianIdBySize = sizes.namespaceCount, sizes.totalWeight, sizes.medianID
		for _, largest := range sizes.heaviest {
			statistics.LargestNamespaces = append(statistics.LargestNamespaces, &shardpb.NamespaceStatistics{Namespace: largest.namespace, EstimatedBytes: largest.weight})
		}
		return nil
	})
	return statistics, multiraft.ToRPCError(err)
}

// GetStatistics returns the load of shard, as its leader has measured it. With includesSizes the leader reads each namespace's head.
func (c *Client) GetStatistics(ctx context.Context, shard int, includesSizes bool) (*shardpb.Statistics, error) {
	transport, isRPC := c.transport.(*rpcTransport)
	if !isRPC {
		return nil, rpc.Errorf(rpc.Unavailable, "the transport to shard %d has no statistics", shard)
	}
	statistics := &shardpb.Statistics{}
	request := &shardpb.StatisticsRequest{Group: getGroup(shard), IncludesSizes: includesSizes}
	return statistics, transport.router.Call(ctx, request.Group, methodGetStatistics, request, statistics)
}
