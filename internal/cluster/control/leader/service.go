// Package leader serves the control group's RPC methods on a metadata node. While that node leads the group,
// it also detects failed nodes and commits the changes of the cluster map.
//
// One goroutine per Raft term writes the map. An edit is acknowledged only after its entry is committed.
// The failure detector starts anew in each term, from the checkpoints in the map, so an election marks no node down.
package leader

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Replica is the local replica of the control group. Its errors must carry RPC codes.
type Replica interface {
	Propose(ctx context.Context, command []byte) (any, error)
	ReadIndex(ctx context.Context) error
	View(read func(kv.Reader) error) error
	Status() group.Status
	StatusChanged() <-chan struct{}
}

// Service serves the control group's RPC methods on a metadata node, and maintains the map while
// that node leads the group.
type Service struct {
	// Clock gives changes of the map their time. It may be replaced before Run.
	Clock *clock.Clock
	// GetShardVersion, which may be set before Run, returns the highest format version of the shards on this node.
	GetShardVersion func() uint32

	runtime *node.Runtime
	replica Replica
	state   observable.Value[*statemachine.State]
	// mapVersion follows state.Version, for waiters that ignore account changes.
	mapVersion observable.Value[uint64]
	// leader is nil unless this node leads the group.
	leader atomic.Pointer[leader]
	// probePool serves the leaders of all terms.
	probePool *rpc.Pool
}

// NewService returns a service without state. The caller must call Run.
func NewService(runtime *node.Runtime) *Service {
	s := &Service{Clock: new(clock.Clock), runtime: runtime}
	s.state.Store(&statemachine.State{Map: &clustermap.Map{}})
	s.mapVersion.Store(0)
	rpc.HandleUnary(runtime.Server, control.MethodReadClock, s.readClock)
	return s
}

// NewStateMachine creates the control group's state machine over its stored state.
func (s *Service) NewStateMachine(stored kv.Reader) (group.StateMachine, error) {
	return statemachine.Load(stored, s.publishState)
}

func (s *Service) publishState(state *statemachine.State) {
	if previous := s.state.Load(); state != previous {
		s.state.Store(state)
		if state.Map != previous.Map {
			s.mapVersion.Store(state.Version)
		}
	}
}

// LocalState returns the state of the local replica, which may be stale or empty.
func (s *Service) LocalState() *statemachine.State { return s.state.Load() }

// LocalMap returns the map in the local replica, which may be stale or empty.
func (s *Service) LocalMap() *clustermap.Map { return s.LocalState().Map }

// getServedHistoryID returns the history of the local replica's state. Between a forced recovery and the new history, it matches none.
func (s *Service) getServedHistoryID() string {
	if current := s.LocalMap(); current.RecoveryEpoch == s.replica.Status().RecoveryEpoch {
		return current.HistoryID
	}
	return "recovering"
}

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context, replica Replica) {
	s.replica, s.probePool = replica, s.runtime.NewPool()
	server := s.runtime.Server
	rpc.HandleUnary(server, control.MethodHeartbeat, s.handleHeartbeat)
	rpc.HandleUnary(server, control.MethodReadChanges, s.readChanges)
	rpc.HandleUnary(server, control.MethodExecute, s.executeCommand)
	rpc.HandleUnary(server, control.MethodExecuteUserCommand, s.executeUserCommand)
	rpc.HandleUnary(server, control.MethodUpdateMap, s.updateMap)
	accounts.HandleQueries(server, replica, s.getServedHistoryID)
	rpc.HandleUnary(server, control.MethodListNodeReports, s.ListNodeReports)
	rpc.HandleUnary(server, control.MethodReadLocalMap, s.selectChanges)
	rpc.HandleUnary(server, control.MethodCheckDisks, s.checkDisks)
	rpc.HandleUnary(server, control.MethodListJobs, s.listJobs)
	for ctx.Err() == nil {
		status := s.waitForStatus(ctx, func(status group.Status) bool { return status.Role == group.RoleLeader })
		termContext, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			s.waitForStatus(ctx, func(next group.Status) bool { return next.Role != group.RoleLeader || next.Term != status.Term })
		}()
		current := newLeader(termContext, s, status.RecoveryEpoch)
		s.leader.Store(current)
		current.run()
		s.leader.Store(nil)
	}
}

func (s *Service) waitForStatus(ctx context.Context, condition func(group.Status) bool) group.Status {
	for {
		changed := s.replica.StatusChanged()
		status := s.replica.Status()
		if condition(status) {
			return status
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return status
		}
	}
}

func (s *Service) getLeader() (*leader, error) {
	if current := s.leader.Load(); current != nil {
		return current, nil
	}
	return nil, s.newNotLeaderError()
}

func (s *Service) newNotLeaderError() error {
	return &rpc.Error{Code: rpc.NotLeader, Message: "this node does not lead the control group", Hint: s.replica.Status().Leader.Address}
}

func (s *Service) handleHeartbeat(ctx context.Context, heartbeat *controlpb.Heartbeat) (*controlpb.Changes, error) {
	if heartbeat.Node == nil || heartbeat.Position == nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "the heartbeat has no node or no position")
	}
	if err := node.CheckCallerIdentity(ctx, heartbeat.Node.Id, node.Role(heartbeat.Node.Role)); err != nil {
		return nil, err
	}
	current, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	if err := current.recordHeartbeat(ctx, heartbeat); err != nil {
		return nil, err
	}
	hold, cancel := context.WithTimeout(ctx, control.HeartbeatHoldTime)
	defer cancel()
	defer context.AfterFunc(current.term, cancel)()
	s.waitForChanges(hold, heartbeat.Position)
	if ctx.Err() != nil {
		current.detector.recordDisconnect(heartbeat.Node.Id, heartbeat.Stats)
		return nil, ctx.Err()
	}
	return s.selectChanges(ctx, heartbeat.Position)
}

// waitForChanges returns when the state is ahead of position or ctx ends. Account changes wake only
// the gateways.
func (s *Service) waitForChanges(ctx context.Context, position *controlpb.Position) {
	if position.AccountVersion == nil {
		_, _ = s.mapVersion.WaitUntil(ctx, func(version uint64) bool { return version > position.MapVersion })
		return
	}
	_, _ = s.state.WaitUntil(ctx, func(state *statemachine.State) bool {
		return state.Version > position.MapVersion || state.AccountVersion > *position.AccountVersion
	})
}

func (s *Service) readChanges(ctx context.Context, position *controlpb.Position) (*controlpb.Changes, error) {
	if _, err := s.readMap(ctx); err != nil {
		return nil, err
	}
	return s.selectChanges(ctx, position)
}

// readMap returns the map linearizably.
func (s *Service) readMap(ctx context.Context) (*clustermap.Map, error) {
	if err := s.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if current := s.LocalMap(); current.Version > 0 {
		return current, nil
	}
	return nil, rpc.Errorf(rpc.Unavailable, "the cluster is not bootstrapped")
}

// selectChanges returns what the local replica has applied beyond position. A storage node gets no key and no accounts.
func (s *Service) selectChanges(ctx context.Context, position *controlpb.Position) (*controlpb.Changes, error) {
	state := s.state.Load()
	isStorage, err := isStorageCertificate(rpc.GetPeerCertificate(ctx), state.Map)
	if err != nil {
		return nil, err
	}
	mapVersion, accountVersion := position.MapVersion, position.GetAccountVersion()
	if position.HistoryId != state.HistoryID {
		mapVersion, accountVersion = 0, 0
	}
	delta, err := state.GetPackedDelta(statemachine.DeltaKey{BaseVersion: mapVersion, OmitsKey: isStorage})
	if err != nil {
		return nil, err
	}
	changes := &controlpb.Changes{HistoryId: state.HistoryID, MapDelta: delta.Plain, CompressedMapDelta: delta.Compressed}
	if isStorage || position.AccountVersion == nil || accountVersion >= state.AccountVersion {
		return changes, nil
	}
	if position.AllowsAccountGap && state.AccountVersion-accountVersion > accounts.MaxRecentChanges {
		accountVersion = state.AccountVersion - accounts.MaxRecentChanges
	}
	return changes, s.replica.View(func(stored kv.Reader) error {
		changes.AccountDelta = accounts.ReadDelta(stored, accountVersion)
		return stored.Err()
	})
}

func (s *Service) executeUserCommand(ctx context.Context, command *controlpb.Command) (*controlpb.Receipt, error) {
	if command.MapDelta != nil || command.DeltaFragment != nil {
		return nil, rpc.Errorf(rpc.PermissionDenied, "method %d does not accept map_delta or delta_fragment", control.MethodExecuteUserCommand)
	}
	if err := (route.Stamp{SendUnixNano: command.SendUnixNano, LifetimeNs: command.LifetimeNs}).CheckArrival(); err != nil {
		return nil, err
	}
	command.SendUnixNano, command.LifetimeNs = 0, 0
	return s.executeCommand(ctx, command)
}

func (s *Service) executeCommand(ctx context.Context, command *controlpb.Command) (*controlpb.Receipt, error) {
	if command.MapDelta != nil || command.DeltaFragment != nil {
		if err := node.CheckCallerHoldsAuthority(ctx); err != nil {
			return nil, err
		}
		if err := s.checkFirstMap(command); err != nil {
			return nil, err
		}
	}
	if err := s.stampCommand(ctx, command); err != nil {
		return nil, err
	}
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	result, err := s.replica.Propose(ctx, encoded)
	if refusal, isRefused := result.(error); isRefused {
		return nil, refusal
	}
	receipt, _ := result.(*controlpb.Receipt)
	return receipt, err
}

func (s *Service) updateMap(ctx context.Context, update *controlpb.MapUpdate) (*controlpb.Empty, error) {
	if err := s.authorizeMapUpdate(ctx, update); err != nil {
		return nil, err
	}
	if err := (route.Stamp{SendUnixNano: update.SendUnixNano, LifetimeNs: update.LifetimeNs}).CheckArrival(); err != nil {
		return nil, err
	}
	current, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	queue := current.edits
	if update.GetReports() != nil {
		queue = current.reports
	}
	return &controlpb.Empty{}, current.submitEdit(ctx, queue, func(next *mapedit.Builder) error {
		if err := current.checkAdministrationVersion(update); err != nil {
			return err
		}
		return next.ApplyUpdate(update)
	}, update.AuditEvents...)
}

// ListNodeReports returns the latest heartbeat of each node. It fails unless this node leads the group.
func (s *Service) ListNodeReports(context.Context, *controlpb.Empty) (*controlpb.NodeReports, error) {
	current, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	return current.listReports(), nil
}

func (s *Service) readClock(context.Context, *controlpb.Empty) (*controlpb.ClockReading, error) {
	return &controlpb.ClockReading{NodeId: s.runtime.NodeID, UnixNano: time.Now().UnixNano()}, nil
}

// stampCommand sets the format version of command to the cluster version, and refuses a command that needs a later one.
func (s *Service) stampCommand(ctx context.Context, command *controlpb.Command) error {
	stamp := func() error {
		command.FormatVersion = max(s.LocalMap().GetClusterVersion(), command.MapDelta.GetCluster().GetFinalizedVersion())
		if command.FormatVersion > statemachine.FormatVersion {
			return api.NewProblem(api.CodeInvalidState, "the cluster version is %d, and this node supports up to %d", command.FormatVersion, statemachine.FormatVersion)
		}
		return control.CheckCommandFields(command, command.FormatVersion)
	}
	if stamp() == nil {
		return nil
	}
	// This replica may lag the map of the sender.
	if err := s.replica.ReadIndex(ctx); err != nil {
		return err
	}
	if err := stamp(); err != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "%v", err)
	}
	return nil
}

// authorizeMapUpdate restricts a storage node to its own reports.
func (s *Service) authorizeMapUpdate(ctx context.Context, update *controlpb.MapUpdate) error {
	if reports := update.GetReports(); reports != nil && len(update.AuditEvents) == 0 {
		return node.CheckCallerIdentity(ctx, reports.NodeId, node.RoleStorage)
	}
	if nodeID := update.GetSuspects().GetDamagedNodeId(); nodeID != "" && len(update.AuditEvents) == 0 {
		return node.CheckCallerIdentity(ctx, nodeID, node.RoleStorage)
	}
	if update.HistoryId != "" {
		return node.CheckCallerHoldsAuthority(ctx)
	}
	if update.GetSuspects() != nil && len(update.AuditEvents) == 0 {
		return nil // Any node may ask for a check.
	}
	return s.runtime.Peers.CheckCallerIsNotStorage(ctx)
}
