// Package controltest runs the control group's services and agents in one synctest bubble, for the tests of their packages.
// A package that uses it needs a TestMain that calls racedetector.LimitThreads.
package controltest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/control/leader"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const AdministratorToken = "test-administrator-token"

var MetadataIDs = []string{"metadata-0", "metadata-1", "metadata-2"}

// Harness runs real services and clients on a fake clock and network. In place of Raft it applies
// each command to every replica under one lock. A node's ID is also its address.
type Harness struct {
	T        *testing.T
	Network  *simnet.Network
	Storage  []*Process
	Gateway  *Process
	Replicas []*Replica

	mutex           sync.Mutex
	leaderID        string
	term            uint64
	recoveryEpoch   uint64
	statusChanged   chan struct{}
	maxCommandBytes int
}

// Process is a running agent.Client.
type Process struct {
	*agent.Client
	Admin   *admin.Client
	Runtime *node.Runtime
	Stop    context.CancelFunc
	// Exit receives the result of Run.
	Exit chan error
}

// NewProcess returns a process that is not running yet.
func NewProcess(runtime *node.Runtime, stop context.CancelFunc) *Process {
	client := agent.NewClient(runtime)
	return &Process{Client: client, Admin: admin.NewClient(runtime, client), Runtime: runtime, Stop: stop, Exit: make(chan error, 1)}
}

// Replica implements leader.Replica.
type Replica struct {
	*Harness
	nodeID  string
	Service *leader.Service
	runtime *node.Runtime
	store   kv.ReadWriter
	machine *statemachine.Machine
}

func (r *Replica) Propose(_ context.Context, command []byte) (result any, err error) {
	if status := r.Status(); status.Role != group.RoleLeader {
		return nil, &rpc.Error{Code: rpc.NotLeader, Message: "this node does not lead the control group", Hint: status.Leader.Address}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(command) > r.maxCommandBytes {
		return nil, rpc.Errorf(rpc.InvalidArgument, "command has %d bytes; the limit is %d", len(command), r.maxCommandBytes)
	}
	for _, replica := range r.Replicas {
		result = replica.machine.Apply(replica.store, 0, command)
		replica.machine.Publish(0)
	}
	return result, nil
}

func (r *Replica) ReadIndex(context.Context) error { return nil }

func (r *Replica) View(read func(kv.Reader) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return read(r.store)
}

func (r *Replica) Status() group.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := group.Status{Role: group.RoleFollower, Term: r.term, Leader: group.Peer{NodeID: r.leaderID, Address: r.leaderID}}
	status.RecoveryEpoch = r.recoveryEpoch
	if r.nodeID == r.leaderID {
		status.Role = group.RoleLeader
	}
	return status
}

func (r *Replica) StatusChanged() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.statusChanged
}

// RunCluster runs test against a cluster with a gateway and storage nodes that are all registered.
func RunCluster(t *testing.T, storageCount, domainCount int, test func(t *testing.T, h *Harness)) {
	RunClusterAtVersion(t, statemachine.FormatVersion, storageCount, domainCount, test)
}

// RunClusterAtVersion is RunCluster with the given Map.FinalizedVersion.
func RunClusterAtVersion(t *testing.T, finalizedVersion uint32, storageCount, domainCount int, test func(t *testing.T, h *Harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &Harness{T: t, Network: simnet.New(), statusChanged: make(chan struct{}), maxCommandBytes: 4 << 20}
		first := clustermap.Map{Nodes: map[string]*clustermap.Node{}, Groups: []clustermap.Group{{Voters: MetadataIDs}}, ExpectedStorageNodes: storageCount, PartitionCount: 64}
		first.FinalizedVersion, first.TargetVersion = finalizedVersion, finalizedVersion
		for _, nodeID := range MetadataIDs {
			runtime := h.NewRuntime(node.RoleMetadata, nodeID, nodeID)
			h.Replicas = append(h.Replicas, &Replica{Harness: h, nodeID: nodeID, Service: leader.NewService(runtime), runtime: runtime, store: kv.NewMemory()})
			first.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleMetadata, Address: nodeID}
		}
		h.ElectLeader(MetadataIDs[0])
		for _, replica := range h.Replicas {
			go replica.runtime.Server.Serve(t.Context(), h.Network.Listen(replica.nodeID))
			go replica.Service.Run(t.Context(), replica)
			h.StartProcess(replica.runtime)
		}
		h.Gateway = h.StartProcess(h.NewRuntime(node.RoleGateway, "gateway-0", ""))
		require.NoError(t, admin.Initialize(t.Context(), h.Gateway.Router(), first, AdministratorToken))
		for index := range storageCount {
			runtime := h.NewRuntime(node.RoleStorage, fmt.Sprintf("storage-%d", index), fmt.Sprintf("rack-%d", index%domainCount))
			h.Storage = append(h.Storage, h.StartProcess(runtime))
		}
		require.NoError(t, h.Gateway.WaitReady(t.Context()))
		h.ReconcilePartitions()
		test(t, h)
	})
}

func (h *Harness) NewRuntime(role node.Role, nodeID, domain string) *node.Runtime {
	return &node.Runtime{
		NodeID: nodeID, Role: role, Domain: domain, Address: nodeID, Seeds: MetadataIDs,
		Server: rpc.NewServer(rpc.ServerOptions{}), Settings: new(settings.Store), Logger: slog.New(slog.DiscardHandler),
		NewPool: func() *rpc.Pool {
			pool := rpc.NewPool(rpc.PoolOptions{Dial: h.Network.NewDialer(nodeID)})
			h.T.Cleanup(pool.Close)
			return pool
		},
	}
}

func (h *Harness) StartProcess(runtime *node.Runtime, statsSources ...func(*control.NodeStats)) *Process {
	ctx, stop := context.WithCancel(h.T.Context())
	started := NewProcess(runtime, stop)
	for _, source := range statsSources {
		started.AddStatsSource(source)
	}
	if runtime.Role == node.RoleStorage {
		started.ServeProbes()
		started.ServeDiskChecks(func() bool { return false })
		go runtime.Server.Serve(ctx, h.Network.Listen(runtime.Address))
	}
	go func() { started.Exit <- started.Run(ctx) }()
	return started
}

// ElectLeader starts a new term, without a leader if nodeID is empty. It also reloads every state
// machine from its store, as a restart would.
func (h *Harness) ElectLeader(nodeID string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, replica := range h.Replicas {
		machine, err := replica.Service.NewStateMachine(replica.store)
		require.NoError(h.T, err)
		replica.machine = machine.(*statemachine.Machine)
	}
	close(h.statusChanged)
	h.leaderID, h.term, h.statusChanged = nodeID, h.term+1, make(chan struct{})
}

// ReconcilePartitions sends the reports of completed repairs and moves from every running storage node.
func (h *Harness) ReconcilePartitions() {
	time.Sleep(time.Second)
	for round, isMoving := 0, true; isMoving && round < 20; round++ {
		isMoving = slices.ContainsFunc(h.GetMap().Table, (*placement.Partition).IsMoving)
		for _, storage := range h.Storage {
			for _, partition := range storage.Map().Table {
				switch nodeID := storage.Runtime.NodeID; {
				case partition.IsMember(nodeID):
					storage.ReportReconciled(partition.ID, partition.Version)
				case partition.IsIncoming(nodeID):
					storage.ReportCopied(partition.ID, partition.Version)
				case partition.IsFormerMember(nodeID):
					storage.ReportEmpty(partition.ID, partition.Version)
				}
			}
		}
		time.Sleep(time.Second)
	}
}

func (h *Harness) GetMap() *clustermap.Map { return h.Replicas[0].Service.LocalMap() }

func (h *Harness) RequireStateAfter(delay time.Duration, expected placement.NodeState, nodeIDs ...string) {
	h.T.Helper()
	time.Sleep(delay)
	for _, nodeID := range nodeIDs {
		require.Equal(h.T, expected.String(), h.GetMap().Nodes[nodeID].State.String(), nodeID)
	}
}

func RequireCode(t *testing.T, expected rpc.Code, err error) {
	t.Helper()
	require.Equal(t, expected, rpc.GetCode(err), "error: %v", err)
}

// SetMaxCommandBytes sets the size above which Propose refuses a command.
func (h *Harness) SetMaxCommandBytes(byteCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.maxCommandBytes = byteCount
}

// SetRecoveryEpoch sets the epoch that every replica reports, as a forced recovery does.
func (h *Harness) SetRecoveryEpoch(epoch uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recoveryEpoch = epoch
}
