// Package metadata assembles a metadata node from the Raft host, the control service and the
// journal shards, and forms a new cluster from empty nodes.
package metadata

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/audit"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/diskhealth"
	"github.com/tessera-drive/tessera/internal/gc"
	"github.com/tessera-drive/tessera/internal/multiraft"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/route"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/shard"
)

// server is a running metadata node.
type server struct {
	runtime        *node.Runtime
	host           *multiraft.Host
	controlService *control.Service
	controlClient  *control.Client
	shardService   *shard.Service
	// recoveryMutex serializes forced recoveries.
	recoveryMutex sync.Mutex
}

// Run serves the groups assigned to this node until ctx ends.
func Run(ctx context.Context, runtime *node.Runtime) error {
	s := &server{runtime: runtime, controlService: control.NewService(runtime), controlClient: control.NewClient(runtime)}
	s.shardService = shard.NewService(runtime, historySource{s.controlClient})
	watchdog := diskhealth.NewWatchdog(runtime, s.controlClient)
	var err error
	if s.host, err = multiraft.NewHost(runtime, backup.WrapFactory(s.newStateMachine)); err != nil {
		return err
	}
	s.host.GetOldestReadAge, s.host.ProbeDisk = watchdog.GetOldestReadAge, watchdog.ProbeDisk
	if err := runtime.Metrics.Register(control.NewCollector(s.controlClient, s.isControlLeader)); err != nil {
		return err
	}
	s.controlClient.OnChange(s.updatePlacements)
	s.controlClient.HandleRelayRequests()
	backup.HandleRequests(runtime.Server, s.host)
	route.HandleProbes(runtime.Server, s.listLeaders)
	rpc.HandleUnary(runtime.Server, methodCreateGroups, s.createGroups)
	rpc.HandleUnary(runtime.Server, control.MethodGetHostStatus, s.getHostStatus)
	rpc.HandleUnary(runtime.Server, control.MethodForceRecover, s.forceRecover)

	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.host.Run(taskContext) })
	tasks.Go(func() error { return s.shardService.Run(taskContext, s.host) })
	tasks.Go(func() error { return s.controlClient.Run(taskContext) })
	tasks.Go(func() error { return watchdog.Run(taskContext, nil) })
	tasks.Go(func() error {
		s.controlService.Run(taskContext, controlReplica{s.host.Group(control.GroupID)})
		return nil
	})
	tasks.Go(func() error { return s.runAfterRegistration(taskContext) })
	if err := tasks.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *server) newStateMachine(id multiraft.GroupID, state kv.Reader) (multiraft.StateMachine, error) {
	if id == control.GroupID {
		return s.controlService.NewStateMachine(state)
	}
	return s.shardService.NewStateMachine(id, state)
}

func (s *server) isControlLeader() bool {
	return s.host.Group(control.GroupID).Status().Role == multiraft.RoleLeader
}

func (s *server) isShardLeader(shardIndex int) bool {
	return s.host.Group(multiraft.GroupID(shardIndex+1)).Status().Role == multiraft.RoleLeader
}

// runAfterRegistration reports readiness once the node has a map, and then runs periodic GC and the audit relay.
func (s *server) runAfterRegistration(ctx context.Context) error {
	if _, err := s.controlClient.WaitForChange(ctx, 0); err != nil {
		return err
	}
	s.runtime.SetReady(true)
	defer s.runtime.SetReady(false)
	if err := s.controlClient.WaitReady(ctx); err != nil {
		return err
	}
	pool := s.runtime.NewPool()
	shards := shard.NewClient(pool, s.controlClient.Router(), func() shard.Cluster {
		current := s.controlClient.Map()
		return shard.Cluster{ShardCount: current.ShardCount(), HistoryID: current.HistoryID}
	})
	var relay sync.WaitGroup
	defer relay.Wait()
	relay.Go(func() {
		audit.Relay{Shards: shards, Log: s.controlClient}.RunPeriodically(ctx, s.runtime.Logger, s.isShardLeader)
	})
	gc.Collector{Control: s.controlClient, Shards: shards, Pool: pool}.RunPeriodically(ctx, s.runtime, s.isControlLeader)
	return nil
}
