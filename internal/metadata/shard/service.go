package shard

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// maxGroupCount bounds the per-group state that requests can make a node allocate.
const maxGroupCount = 1 << 16

// leadershipCheckInterval is the longest time before a new leader resumes a split.
const leadershipCheckInterval = 50 * time.Millisecond

// Service serves the shards of which this metadata node has a replica.
type Service struct {
	// Clock gives entries their time. It may be replaced before Run.
	Clock *clock.Clock
	// SplitNetwork must be set before Run, unless no shard splits.
	SplitNetwork SplitNetwork

	logger    *slog.Logger
	server    *rpc.Server
	histories HistorySource
	metrics   *serviceMetrics
	// These queues hold the queries of all shards that read many keys and have passed
	// their read barrier. Each has its own workers, so that listings cannot delay saves or watchers.
	saveReads, journalReads, scans, searches chan pendingQuery
	workers                                  sync.WaitGroup
	nameIndexes                              *nameIndexes
	// feedSelections maps the filter ID of each open feed to its *feedSelection.
	feedSelections sync.Map

	mutex     sync.RWMutex
	isStopped bool
	replicas  map[multiraft.GroupID]*replica
	endpoints map[multiraft.GroupID]*endpoint
}

// endpoint holds the request queues of one shard. It outlives replicas.
type endpoint struct {
	clock    *clock.Clock
	group    *multiraft.Group
	proposer *proposer
	queries  chan pendingQuery
	// getFormatVersion returns the higher of the shard's version and that of this node's map.
	getFormatVersion func() uint32
	isDrivingSplit   atomic.Bool
}

func (e *endpoint) encodeBatch(batch []pendingCommand) []byte {
	formatVersion, encodedCommands := e.getFormatVersion(), make([][]byte, len(batch))
	for index, command := range batch {
		formatVersion, encodedCommands[index] = max(formatVersion, command.formatVersion), command.encoded
	}
	return journal.EncodeBatch(formatVersion, e.clock.Now().UnixNano(), e.group.Status().RecoveryEpoch, encodedCommands)
}

// proposeWithoutResult bypasses the admission queue. The command may be lost.
func (e *endpoint) proposeWithoutResult(command *journalpb.Command) {
	if encoded, err := command.MarshalVT(); err == nil && journal.CheckCommandVersion(encoded, e.getFormatVersion()) == nil {
		e.group.ProposeAsync(e.encodeBatch([]pendingCommand{{encoded: encoded}}), func(any, error) {})
	}
}

// NewService returns a service that answers requests while Run runs.
func NewService(runtime *node.Runtime, histories HistorySource) *Service {
	return &Service{
		Clock:        new(clock.Clock),
		histories:    histories,
		logger:       runtime.Logger,
		server:       runtime.Server,
		metrics:      newServiceMetrics(runtime.Metrics),
		scans:        make(chan pendingQuery, maxQueuedQueries),
		saveReads:    make(chan pendingQuery, maxQueuedQueries),
		journalReads: make(chan pendingQuery, maxQueuedQueries),
		searches:     make(chan pendingQuery, maxQueuedSearches),
		nameIndexes:  newNameIndexes(),
		replicas:     map[multiraft.GroupID]*replica{},
		endpoints:    map[multiraft.GroupID]*endpoint{},
	}
}

// NewStateMachine is the multiraft.StateMachineFactory for shard groups.
func (s *Service) NewStateMachine(id multiraft.GroupID, state kv.Reader) (multiraft.StateMachine, error) {
	machine, err := journal.NewMachine(state)
	if err != nil {
		return nil, err
	}
	created := newReplica(machine)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[id] = created
	return created, nil
}

// Run serves requests until ctx ends.
func (s *Service) Run(ctx context.Context, host *multiraft.Host) error {
	getEndpoint := func(group uint32) (*endpoint, error) { return s.getEndpoint(ctx, host, multiraft.GroupID(group)) }
	s.server.Handle(methodExecute, func(request *rpc.Request) {
		host.RecordCommand()
		if err := enqueueCommand(request, getEndpoint); err != nil {
			s.refuseRequest(request, err)
		}
	})
	s.server.Handle(methodQuery, func(request *rpc.Request) {
		if err := s.enqueueQuery(request, getEndpoint); err != nil {
			s.refuseRequest(request, err)
		}
	})
	rpc.HandleUnary(s.server, methodUpdateFilter, s.updateFeedFilter)
	rpc.HandleStream(s.server, methodFeed, func(ctx context.Context, request *shardpb.FeedRequest, send func(*shardpb.FeedMessage) error) error {
		target, err := getEndpoint(request.Group)
		if err != nil {
			return err
		}
		return s.serveFeed(ctx, host, target.proposer, request, send)
	})
	rpc.HandleUnary(s.server, methodGetStatistics, func(requestContext context.Context, request *shardpb.StatisticsRequest) (*shardpb.Statistics, error) {
		source, err := getEndpoint(request.Group)
		if err != nil {
			return nil, err
		}
		return s.readStatistics(requestContext, source, request)
	})
	s.startScanWorkers(ctx)
	s.workers.Go(func() { s.nameIndexes.refreshPeriodically(ctx) })
	s.workers.Go(func() { s.followLeadership(ctx, getEndpoint) })
	s.workers.Go(func() { s.recordHistories(ctx, getEndpoint) })
	s.workers.Go(func() { s.runMigrations(ctx, getEndpoint) })
	s.workers.Go(func() { s.removeExpiredMembersPeriodically(ctx, getEndpoint) })
	s.workers.Go(func() { s.finishPurgesPeriodically(ctx, getEndpoint) })
	s.advanceAgesPeriodically(ctx, getEndpoint)
	s.mutex.Lock()
	s.isStopped = true
	s.mutex.Unlock()
	s.workers.Wait()
	return nil
}

// followLeadership measures the load and drives the splits of the shards that this node leads, until ctx ends.
func (s *Service) followLeadership(ctx context.Context, getEndpoint func(group uint32) (*endpoint, error)) {
	for wait.Sleep(ctx, leadershipCheckInterval) == nil {
		s.mutex.RLock()
		replicas := maps.Clone(s.replicas)
		s.mutex.RUnlock()
		for id, replica := range replicas {
			if target, err := getEndpoint(uint32(id)); err == nil {
				target.proposer.load.updateWindow(replica.getLoadPeriod(target.group), time.Now(), time.Duration(replica.applyTime.Load()))
				s.startSplitDriver(ctx, id, target)
			}
		}
	}
}

// requester receives the outcome of a request. *rpc.Request implements it.
type requester interface {
	Reply(response rpc.Marshaler, err error)
	Release()
}

// finishRequest replies and recycles the request's body, which nothing may reference afterwards.
func finishRequest(request requester, response rpc.Marshaler, err error) {
	request.Reply(response, err)
	request.Release()
}

func (s *Service) refuseRequest(request *rpc.Request, err error) {
	if rpc.GetCode(err) == rpc.Overloaded {
		s.metrics.shedRequests.Inc()
	}
	request.Reply(nil, err)
}

func (s *Service) getReplica(id multiraft.GroupID) *replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.replicas[id]
}

func (s *Service) getEndpoint(ctx context.Context, host *multiraft.Host, id multiraft.GroupID) (*endpoint, error) {
	s.mutex.RLock()
	found := s.endpoints[id]
	s.mutex.RUnlock()
	if found != nil {
		return found, nil
	}
	if id == 0 || id >= maxGroupCount {
		return nil, rpc.Errorf(rpc.InvalidArgument, "group %d is not a shard", id)
	}
	group := host.Group(id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return nil, rpc.Errorf(rpc.Unavailable, "the shard service has stopped")
	}
	if s.endpoints[id] == nil {
		created := &endpoint{clock: s.Clock, group: group, queries: make(chan pendingQuery, maxQueuedQueries)}
		created.getFormatVersion = func() uint32 { return max(s.getReplica(id).getFormatVersion(), s.histories.GetCachedClusterVersion()) }
		created.proposer = newProposer(group.ProposeDeferred, created.encodeBatch, s.metrics)
		s.endpoints[id] = created
		s.workers.Go(func() { s.answerQueries(ctx, created) })
	}
	return s.endpoints[id], nil
}

func enqueueCommand(request *rpc.Request, getEndpoint func(group uint32) (*endpoint, error)) error {
	var input shardpb.ExecuteRequest
	if err := input.UnmarshalVTUnsafe(request.Body); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "execute request does not decode: %v", err)
	}
	if err := (route.Stamp{SendUnixNano: input.SendUnixNano, LifetimeNs: input.LifetimeNs}).CheckArrival(); err != nil {
		return err
	}
	if len(input.Command) > maxBatchBytes {
		return rpc.Errorf(rpc.InvalidArgument, "command has %d bytes, the limit is %d", len(input.Command), maxBatchBytes)
	}
	target, err := getEndpoint(input.Group)
	if err != nil {
		return err
	}
	if !target.clock.IsCompared() && len(target.group.Status().Members) > 1 {
		return rpc.Errorf(rpc.Unavailable, "this node has not yet compared its clock with another voter's")
	}
	formatVersion := max(target.getFormatVersion(), input.ClusterVersion)
	if formatVersion > journal.FormatVersion {
		return rpc.Errorf(rpc.Unavailable, "the cluster version is %d, and this node supports up to %d", formatVersion, journal.FormatVersion)
	}
	if refusal := journal.CheckCommandVersion(input.Command, formatVersion); refusal != nil {
		request.Reply(&journalpb.Result{Refusal: refusal}, nil)
		return nil
	}
	return target.proposer.submitCommand(input.Namespace, pendingCommand{
		encoded: input.Command, cost: int(input.Cost), class: workclass.Class(min(input.WorkClass, uint32(workclass.Background))), isCommit: input.IsCommit,
		requester: request, formatVersion: formatVersion,
	})
}

// advanceAgesPeriodically expires idempotency records in the shards that this node leads, until ctx ends.
func (s *Service) advanceAgesPeriodically(ctx context.Context, getEndpoint func(group uint32) (*endpoint, error)) {
	for {
		observedAges := map[multiraft.GroupID]uint64{}
		s.mutex.RLock()
		for id, replica := range s.replicas {
			observedAges[id] = replica.age.Load()
		}
		s.mutex.RUnlock()
		select {
		case <-ctx.Done():
			return
		case <-time.After(journal.AgeInterval):
		}
		if s.histories.GetCachedHistoryID() == "" {
			continue // An interrupted restore needs its shards empty.
		}
		for id, age := range observedAges {
			target, err := getEndpoint(uint32(id))
			if err != nil || target.group.Status().Role != multiraft.RoleLeader {
				continue
			}
			command := &journalpb.Command{Action: &journalpb.Command_AdvanceAge{AdvanceAge: &journalpb.AdvanceAge{ExpectedAge: age}}}
			target.proposeWithoutResult(command) // A lost command only lengthens the retention of the records.
		}
	}
}
