// Package server assembles a metadata node from the Raft host, the control service and the
// journal shards, and forms a new cluster from empty nodes.
package server

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/accounts/audit"
	"github.com/tessera-drive/tessera/internal/accounts/revocations"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/leader"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/cluster/diskhealth"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/resharding"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/storage/fsck"
	"github.com/tessera-drive/tessera/internal/storage/gc"
	"github.com/tessera-drive/tessera/internal/storage/references"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// server is a running metadata node.
type server struct {
	runtime        *node.Runtime
	host           *multiraft.Host
	controlService *leader.Service
	controlClient  *agent.Client
	adminClient    *admin.Client
	shardService   *shard.Service
	balancer       resharding.Balancer
	// recoveryMutex serializes forced recoveries, and guards lastRecovery.
	recoveryMutex   sync.Mutex
	lastRecovery    finishedRecovery
	requestedVoters requestedVoters
}

// Run serves the groups assigned to this node until ctx ends.
func Run(ctx context.Context, runtime *node.Runtime) error {
	s := &server{runtime: runtime, controlService: leader.NewService(runtime), controlClient: agent.NewClient(runtime)}
	s.adminClient = admin.NewClient(runtime, s.controlClient)
	runtime.Peers.SetRegistry(s.controlClient.NewReplicaRegistry(s.controlService.LocalMap))
	s.shardService = shard.NewService(runtime, historySource{s})
	s.shardService.Clock, s.controlService.Clock, s.controlClient.ListRaftPeers = &s.controlClient.Clock, &s.controlClient.Clock, s.listRaftPeers
	s.shardService.SplitNetwork = s.newSplitNetwork()
	s.controlService.GetShardVersion = s.shardService.GetHighestFormatVersion
	watchdog := diskhealth.NewWatchdog(runtime, s.controlClient)
	var err error
	if s.host, err = multiraft.NewHost(runtime, backup.WrapFactory(s.newStateMachine)); err != nil {
		return err
	}
	s.host.GetOldestReadAge, s.host.ProbeDisk = watchdog.GetOldestReadAge, watchdog.ProbeDisk
	s.host.DeriveLineage, s.host.VerifyCopy = deriveLineage, verifyCopy
	if err := runtime.Metrics.Register(clusterstatus.NewCollector(s.controlClient.RunSurvey, s.isControlLeader)); err != nil {
		return err
	}
	s.controlClient.OnChange(s.updatePlacements)
	s.controlClient.Router().AddAddressSource(s.host.ListPeerAddresses)
	s.controlClient.AddStatsSource(func(stats *control.NodeStats) { stats.Alarms = append(stats.Alarms, s.host.ListDuplicateAlarms()...) })
	s.controlClient.AddStatsSource(func(stats *control.NodeStats) {
		stats.Alarms = append(stats.Alarms, s.shardService.ListDamageAlarms()...)
	})
	s.controlClient.AddStatsSource(s.reportSlowNodes)
	s.controlClient.HandleRelayRequests()
	s.controlClient.HandleCachedMapRequests(s.controlService.LocalMap)
	s.controlClient.AddStatsSource(s.newBalancerStatsSource(backup.HandleRequests(runtime, s.host, checkExport, statemachine.OmitSecret)))
	route.HandleForwardRequests(runtime.Server, runtime.NewPool(), s.host.ListPeerAddresses, slices.Concat(shard.ForwardedMethods, control.ForwardedMethods))
	route.HandleProbes(runtime.Server, s.listLeaders)
	rpc.HandleUnary(runtime.Server, methodCreateGroups, s.createGroups)
	rpc.HandleUnary(runtime.Server, control.MethodGetHostStatus, s.getHostStatus)
	rpc.HandleUnary(runtime.Server, control.MethodForceRecover, s.forceRecover)
	rpc.HandleUnary(runtime.Server, control.MethodRemoveDestroyed, s.removeDestroyedNode)

	// The node keeps serving after ctx ends, until other nodes lead its groups.
	servingContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		s.host.HandOverLeadership()
		stopServing()
	})()
	tasks, taskContext := errgroup.WithContext(servingContext)
	tasks.Go(func() error {
		s.host.MonitorLatency(taskContext, s.listAddresses)
		return nil
	})
	tasks.Go(func() error { return s.host.Run(taskContext) })
	tasks.Go(func() error { return s.shardService.Run(taskContext, s.host) })
	tasks.Go(func() error { return s.controlClient.Run(taskContext) })
	tasks.Go(func() error { return watchdog.Run(taskContext, nil) })
	tasks.Go(func() error {
		s.controlService.Run(taskContext, controlReplica{s.host.Group(control.GroupID)})
		return nil
	})
	tasks.Go(func() error { return s.flushAfterGatewayChanges(taskContext) })
	tasks.Go(func() error { return s.bootstrapChildrenPeriodically(taskContext) })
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

func verifyCopy(id multiraft.GroupID, state kv.Reader) kv.Reader {
	if id == control.GroupID || backup.IsImporting(state) {
		return state
	}
	return journal.NewCopyReader(state)
}

func (s *server) listRaftPeers() (addresses []string) {
	for _, status := range s.host.ListStatuses() {
		for _, member := range status.Members {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

func (s *server) isControlLeader() bool { return s.getControlLeaderTerm() != 0 }

// getControlLeaderTerm returns the term in which this node leads the control group, or 0.
func (s *server) getControlLeaderTerm() uint64 {
	if status := s.host.Group(control.GroupID).Status(); status.Role == multiraft.RoleLeader {
		return status.Term
	}
	return 0
}

func (s *server) isShardLeader(shardIndex int) bool {
	return s.host.Group(multiraft.GroupID(shardIndex+1)).Status().Role == multiraft.RoleLeader
}

// runAfterRegistration reports readiness once the node has a map, and then runs periodic GC, the audit relay and the check for lost blocks.
func (s *server) runAfterRegistration(ctx context.Context) error {
	if _, err := s.controlClient.WaitForChange(ctx, 0); err != nil {
		return err
	}
	s.runtime.AdvanceDiskGeneration()
	var readiness sync.WaitGroup
	defer readiness.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readiness.Go(func() { s.reportReadiness(ctx) })
	if err := s.controlClient.WaitReady(ctx); err != nil {
		return err
	}
	pool := s.runtime.NewPool()
	shards := shard.NewClient(pool, s.controlClient.Router(), func() shard.Cluster { return shard.NewCluster(s.controlClient.Map()) })
	var tasks sync.WaitGroup
	defer tasks.Wait()
	copier := revocations.Copier{Pool: pool, GetMap: s.controlClient.Map}
	tasks.Go(func() {
		copier.FlushAccountOutboxPeriodically(ctx, s.controlClient.Accounts, s.runtime.Logger, s.isControlLeader)
	})
	relay := audit.Relay{Shards: shards, Log: s.controlClient.Accounts, Copier: copier}
	tasks.Go(func() { relay.RunPeriodically(ctx, s.runtime.Logger, s.isShardLeader) })
	tasks.Go(func() { s.runResharding(ctx, relay) })
	reader := &references.Reader{GetMap: s.controlClient.Map, Shards: shards, Pool: pool, Settings: s.runtime.Settings}
	collector, checker := gc.NewCollector(s.controlClient, s.controlClient.Clock.Now, reader), fsck.NewChecker(s.controlClient, reader)
	rpc.HandleUnary(s.runtime.Server, gc.MethodCollectSlice, collector.NewSliceHandler())
	rpc.HandleUnary(s.runtime.Server, fsck.MethodCheckSlice, checker.NewSliceHandler())
	environment := jobs.NewEnvironment(s.controlClient.Map, pool)
	tasks.Go(func() {
		monitor := fsck.Monitor{Checker: checker, Environment: environment}
		monitor.Run(ctx, s.runtime.Logger, s.isControlLeader)
	})
	tasks.Go(func() {
		kinds := map[string]jobs.Kind{gc.JobKind: collector.RunJob, fsck.JobKind: checker.RunJob}
		jobs.Coordinator{Runtime: s.runtime, Control: s.controlClient, Environment: environment, Kinds: kinds, GetLeaderTerm: s.getControlLeaderTerm}.Run(ctx)
	})
	collector.RunPeriodically(ctx, s.runtime, s.controlClient, s.isControlLeader)
	return nil
}
