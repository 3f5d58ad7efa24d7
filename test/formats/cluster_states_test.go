package formats

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	drainedNodeID = "metadata-3"
	planName      = authorityName + "/bootstrap.json"
	// The audit outbox holds the removals of these users. The audit log has the first already.
	relayedUser, unrelayedUser = "relayed", "unrelayed"
	// methodExecuteShardCommand is shard.methodExecute.
	methodExecuteShardCommand rpc.Method = 300
)

// connectToGroups returns clients that bypass the gateway.
func (w *fixtureWriter) connectToGroups() (*route.Router, *shard.Client) {
	pool, err := w.NewPool()
	require.NoError(w.t, err)
	w.t.Cleanup(pool.Close)
	home, err := w.Admin.GetNamespace(w.t.Context(), homeNamespace)
	require.NoError(w.t, err)
	router := route.New(pool, func(uint32) []string { return listSeeds(w.Cluster) })
	version, err := w.Admin.GetClusterVersion(w.t.Context())
	require.NoError(w.t, err)
	return router, shard.NewClient(pool, router, func() shard.Cluster {
		return shard.Cluster{ShardCount: shardCount, Splits: w.splits, HistoryID: home.HistoryID, Version: version}
	})
}

// drainNodeAndForceRecovery leaves tombstones on drainedNodeID, and a recovery epoch in every group.
func (w *fixtureWriter) drainNodeAndForceRecovery() {
	runCLI(w.t, w.Cluster, "node", "drain", drainedNodeID, "--wait")
	w.WaitUntilHealthy()
	killed := []*localcluster.Node{w.FindNode("metadata-0"), w.FindNode("metadata-1")}
	require.NoError(w.t, localcluster.ForEachNode(killed, (*localcluster.Node).Kill))
	testcluster.WaitUntil(w.t, "no group has a leader", func() bool {
		status, err := w.Admin.GetCluster(w.t.Context())
		return err == nil && !slices.ContainsFunc(status.Groups, func(group api.Group) bool { return group.Leader != "" })
	})
	runCLI(w.t, w.Cluster, "cluster", "force-recover", "--yes")
	w.StartNodes(killed...)
	w.WaitUntilHealthy()
}

func verifyDrainedNode(t *testing.T, cluster *testcluster.Cluster) {
	status, err := cluster.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	draining := slices.DeleteFunc(status.Nodes, func(member api.Node) bool { return !member.IsDraining })
	require.Len(t, draining, 1)
	require.Equal(t, drainedNodeID, draining[0].ID)
	require.Zero(t, draining[0].AssignmentCount)
}

// advanceAge sends the command that a leader proposes only after journal.AgeInterval.
func (w *fixtureWriter) advanceAge(expectedAge uint64) {
	router, _ := w.connectToGroups()
	encoded, err := (&journalpb.Command{Action: &journalpb.Command_AdvanceAge{AdvanceAge: &journalpb.AdvanceAge{ExpectedAge: expectedAge}}}).MarshalVT()
	require.NoError(w.t, err)
	require.NoError(w.t, router.Call(w.t.Context(), 1, methodExecuteShardCommand, &shardpb.ExecuteRequest{Group: 1, Command: encoded}, nil))
}

// verifyShardAges reads a new backup, because no request reports an age.
func verifyShardAges(t *testing.T, cluster *testcluster.Cluster) {
	agesByGroup := map[uint32]uint64{}
	require.NoError(t, cluster.Admin.DownloadBackup(t.Context(), func(file io.Reader) error {
		_, err := backup.ReadFile(file, func(chunk *backup.Chunk) error {
			if chunk.Group <= shardCount && len(chunk.Keys) > 0 && string(chunk.Keys[0]) == "A" {
				var state journalpb.ShardState
				require.NoError(t, state.UnmarshalVT(chunk.Values[0]))
				agesByGroup[chunk.Group] = state.Age
			}
			return nil
		})
		return err
	}))
	require.Equal(t, map[uint32]uint64{1: 2, 2: 0}, agesByGroup)
}

// writeLargeEntry commits a journal entry that is larger than a backup chunk, and records a read of it.
func (w *fixtureWriter) writeLargeEntry() {
	namespace, operations := w.CreateNamespace(w.Admin, "large entry"), make([]api.Operation, 260)
	for index := range operations {
		operations[index] = api.Operation{Op: api.OpSymlink, Path: fmt.Sprint(index), Attributes: api.Attributes{Target: strings.Repeat("t", api.MaxPathBytes)}}
	}
	_, err := w.Admin.Apply(w.t.Context(), namespace, operations...)
	require.NoError(w.t, err)
	w.recordExchange(&w.Revisions, http.StatusOK, newExchange(w.AdminToken, http.MethodGet, formatNamespacePath(namespace)+"/journal?after=0", nil))
	delete(w.Revisions[len(w.Revisions)-1].Response["json"].(map[string]any), "history_id") // A restore changes it.
}

// fillAuditOutbox returns just after a periodic flush, so its records remain for almost a second.
// verifyFixture refuses an archive that was written too late to contain them.
func (w *fixtureWriter) fillAuditOutbox() {
	t, ctx := w.t, w.t.Context()
	router, shards := w.connectToGroups()
	listRecords := func() []*journalpb.AuditRecord {
		records, _, err := shards.ListAuditRecords(ctx, shards.GetShard(homeNamespace), nil)
		require.NoError(t, err)
		return records
	}
	scope := shard.Scope{Namespace: homeNamespace, User: "admin"}
	require.NoError(t, shards.RemoveMember(ctx, scope, "flushed"))
	testcluster.WaitUntil(t, "the audit outbox is empty", func() bool { return len(listRecords()) == 0 })
	require.NoError(t, errors.Join(shards.RemoveMember(ctx, scope, relayedUser), shards.RemoveMember(ctx, scope, unrelayedUser)))
	// The audit log forgets an ID one accounts.RetentionPeriod after the event's time.
	event := &accounts.AuditEvent{Id: listRecords()[0].Id, Detail: relayedUser, UnixMs: time.Now().Add(lifetime).UnixMilli()}
	command := &controlpb.Command{AuditEvents: []*accounts.AuditEvent{event}}
	require.NoError(t, router.Call(ctx, control.GroupID, methodExecuteControlCommand, command, nil))
}

func verifyAuditOutbox(t *testing.T, cluster *testcluster.Cluster) {
	countsByDetail := map[string]int{}
	testcluster.WaitUntil(t, "the audit log has the last record of the outbox", func() bool {
		page, err := cluster.Admin.ReadAudit(t.Context(), 0, 0)
		require.NoError(t, err)
		clear(countsByDetail)
		for _, event := range page.Events {
			countsByDetail[event.Detail]++
		}
		return countsByDetail[unrelayedUser] > 0
	})
	require.Equal(t, []int{1, 1}, []int{countsByDetail[relayedUser], countsByDetail[unrelayedUser]})
}

func (w *fixtureWriter) writeBootstrapPlan() {
	directory := filepath.Join(w.t.TempDir(), "plan")
	runCLI(w.t, w.Cluster, "init", directory, "--storage-nodes", "5", "--shards", "1", "--voters", "3", "--partitions", "32", "--set", "purge.enabled=true")
	require.NoError(w.t, os.Rename(filepath.Join(directory, filepath.Base(planName)), filepath.Join(w.Directory, planName)))
}

// verifyBootstrapPlan replaces the metadata of cluster by that of a new cluster.
func verifyBootstrapPlan(t *testing.T, cluster *testcluster.Cluster) {
	var expected, actual map[string]any
	require.NoError(t, atomicfile.ReadJSON(filepath.Join(cluster.Directory, planName), &expected))
	expected["bootstrapped"] = true
	directory := filepath.Join(cluster.Directory, authorityName)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "admin-token"), []byte(cluster.AdminToken+"\n"), 0o600))
	startEmptyMetadataNodes(t, cluster)
	result := cluster.RunCLI("", "cluster", "bootstrap", directory, "--seeds", strings.Join(listSeeds(cluster), ","), "--json")
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &actual), result.Stderr)
	requireJSONSubset(t, expected, actual, planName)
}
