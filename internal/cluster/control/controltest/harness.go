package control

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
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const administratorToken = "test-administrator-token"

var metadataIDs = []string{"metadata-0", "metadata-1", "metadata-2"}

// harness runs real services and clients on a fake clock and network. In place of Raft it applies
// each command to every replica under one lock. A node's ID is also its address.
type harness struct {
	t       *testing.T
	network *simnet.Network
	storage []*process
	gateway *process

	mutex           sync.Mutex
	replicas        []*fakeReplica
	leaderID        string
	term            uint64
	recoveryEpoch   uint64
	statusChanged   chan struct{}
	maxCommandBytes int
}

// process is a running Client.
type process struct {
	*Client
	stop context.CancelFunc
	// exit receives the result of Run.
	exit chan error
}

type fakeReplica struct {
	*harness
	nodeID  string
	service *Service
	store   kv.ReadWriter
	machine *stateMachine
}

func (r *fakeReplica) Propose(_ context.Context, command []byte) (result any, err error) {
	if r.Status().Role != group.RoleLeader {
		return nil, r.service.newNotLeaderError()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(command) > r.maxCommandBytes {
		return nil, rpc.Errorf(rpc.InvalidArgument, "command has %d bytes; the limit is %d", len(command), r.maxCommandBytes)
	}
	for _, replica := range r.replicas {
		result = replica.machine.Apply(replica.store, 0, command)
		replica.machine.Publish(0)
	}
	return result, nil
}

func (r *fakeReplica) ReadIndex(context.Context) error { return nil }

func (r *fakeReplica) View(read func(kv.Reader) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return read(r.store)
}

func (r *fakeReplica) Status() group.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := group.Status{Role: group.RoleFollower, Term: r.term, Leader: group.Peer{NodeID: r.leaderID, Address: r.leaderID}}
	status.RecoveryEpoch = r.recoveryEpoch
	if r.nodeID == r.leaderID {
		status.Role = group.RoleLeader
	}
	return status
}

func (r *fakeReplica) StatusChanged() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.statusChanged
}

// runCluster runs test against a cluster with a gateway and storage nodes that are all registered.
func runCluster(t *testing.T, storageCount, domainCount int, test func(t *testing.T, h *harness)) {
	runClusterAtVersion(t, formatVersion, storageCount, domainCount, test)
}

// runClusterAtVersion is runCluster with the given Map.FinalizedVersion.
func runClusterAtVersion(t *testing.T, finalizedVersion uint32, storageCount, domainCount int, test func(t *testing.T, h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{t: t, network: simnet.New(), statusChanged: make(chan struct{}), maxCommandBytes: 4 << 20}
		first := clustermap.Map{Nodes: map[string]*clustermap.Node{}, Groups: []clustermap.Group{{Voters: metadataIDs}}, ExpectedStorageNodes: storageCount, PartitionCount: 64}
		first.FinalizedVersion, first.TargetVersion = finalizedVersion, finalizedVersion
		for _, nodeID := range metadataIDs {
			runtime := h.newRuntime(node.RoleMetadata, nodeID, nodeID)
			h.replicas = append(h.replicas, &fakeReplica{harness: h, nodeID: nodeID, service: NewService(runtime), store: kv.NewMemory()})
			first.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleMetadata, Address: nodeID}
		}
		h.electLeader(metadataIDs[0])
		for _, replica := range h.replicas {
			go replica.service.runtime.Server.Serve(t.Context(), h.network.Listen(replica.nodeID))
			go replica.service.Run(t.Context(), replica)
			h.startProcess(replica.service.runtime)
		}
		h.gateway = h.startProcess(h.newRuntime(node.RoleGateway, "gateway-0", ""))
		require.NoError(t, Initialize(t.Context(), h.gateway.Router(), first, administratorToken))
		for index := range storageCount {
			runtime := h.newRuntime(node.RoleStorage, fmt.Sprintf("storage-%d", index), fmt.Sprintf("rack-%d", index%domainCount))
			h.storage = append(h.storage, h.startProcess(runtime))
		}
		require.NoError(t, h.gateway.WaitReady(t.Context()))
		h.reconcilePartitions()
		test(t, h)
	})
}

func (h *harness) newRuntime(role node.Role, nodeID, domain string) *node.Runtime {
	return &node.Runtime{
		NodeID: nodeID, Role: role, Domain: domain, Address: nodeID, Seeds: metadataIDs,
		Server: rpc.NewServer(rpc.ServerOptions{}), Settings: new(settings.Store), Logger: slog.New(slog.DiscardHandler),
		NewPool: func() *rpc.Pool {
			pool := rpc.NewPool(rpc.PoolOptions{Dial: h.network.NewDialer(nodeID)})
			h.t.Cleanup(pool.Close)
			return pool
		},
	}
}

func (h *harness) startProcess(runtime *node.Runtime, statsSources ...func(*NodeStats)) *process {
	ctx, stop := context.WithCancel(h.t.Context())
	started := &process{Client: NewClient(runtime), stop: stop, exit: make(chan error, 1)}
	started.statsSources = statsSources
	if runtime.Role == node.RoleStorage {
		started.ServeProbes()
		started.ServeDiskChecks(func() bool { return false })
		go runtime.Server.Serve(ctx, h.network.Listen(runtime.Address))
	}
	go func() { started.exit <- started.Run(ctx) }()
	return started
}

// electLeader starts a new term, without a leader if nodeID is empty. It also reloads every state
// machine from its store, as a restart would.
func (h *harness) electLeader(nodeID string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, replica := range h.replicas {
		var err error
		replica.machine, err = loadStateMachine(replica.store, replica.service.publishState)
		require.NoError(h.t, err)
	}
	close(h.statusChanged)
	h.leaderID, h.term, h.statusChanged = nodeID, h.term+1, make(chan struct{})
}

// reconcilePartitions sends the reports of completed repairs and moves from every running storage node.
func (h *harness) reconcilePartitions() {
	time.Sleep(time.Second)
	for round, isMoving := 0, true; isMoving && round < 20; round++ {
		isMoving = slices.ContainsFunc(h.getMap().Table, (*placement.Partition).IsMoving)
		for _, storage := range h.storage {
			for _, partition := range storage.Map().Table {
				switch nodeID := storage.runtime.NodeID; {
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

func (h *harness) getMap() *clustermap.Map { return h.replicas[0].service.LocalMap() }

func (h *harness) requireStateAfter(delay time.Duration, expected placement.NodeState, nodeIDs ...string) {
	h.t.Helper()
	time.Sleep(delay)
	for _, nodeID := range nodeIDs {
		require.Equal(h.t, expected.String(), h.getMap().Nodes[nodeID].State.String(), nodeID)
	}
}

func requireCode(t *testing.T, expected rpc.Code, err error) {
	t.Helper()
	require.Equal(t, expected, rpc.GetCode(err), "error: %v", err)
}
