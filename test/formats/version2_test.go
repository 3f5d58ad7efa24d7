package formats

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// keyKindsOfVersion2 are the key prefixes that version 2 adds, except that of lost blocks.
	keyKindsOfVersion2 = "af ao aq ax nr nn xd jj jv mf W"
	// methodUpdateMap is control.methodUpdateMap.
	methodUpdateMap rpc.Method = 203
	// punchedBlockSize is above segment.minPunchedRecordSize.
	punchedBlockSize = 64 << 10
)

var shapesOfVersion2 = slices.Concat(
	prefixWords("table key ", keyKindsOfVersion2),
	prefixWords("backup key ", keyKindsOfVersion2+" Z"),
	prefixWords("client key ", "s t"),
	prefixWords("Join.", "time_unix_nano is_creator"),
	prefixWords("unapplied control command: ", "oidc_identity reserve_namespace delta_fragment start_job update_job"),
	prefixWords("file ", "disk+* scrub.json segments/index.manifest segments/*.run state/log-archive/*.entries"),
	[]string{
		"unapplied shard command: record_lost_blocks", "unapplied operation: check", "unapplied purge by file ID", "unapplied replacement of a database",
		"unapplied map change with losses", "Raft log with incarnations", "punched segment", "mount record",
	},
)

// addNodeFiles adds the shapes that are the presence of a file.
func (s shapeSet) addNodeFiles(t *testing.T, directory string) {
	hasMatch := func(pattern string) bool {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		return len(paths) > 0
	}
	for _, pattern := range []string{
		"disk+*", "scrub.json", "segments/index.manifest", "segments/*.run", "state/log-archive/*.entries", "revocations", "segments/trash+*",
		"identity+4+*", "identity+5+*", "gateways.json", "map-floor.json",
	} {
		s.addIf(hasMatch("nodes/*/"+pattern), "file "+pattern)
	}
	s.addIf(hasMatch("nodes/storage-*/revocations"), "revocations of a storage node")
	for path, content := range readFiles(t, filepath.Join(directory, "nodes")) {
		s.addIf(strings.HasPrefix(filepath.Base(path), "trash+") && len(content) > 0, "trash log")
	}
	s.addIf(hasMatch(authorityName+"/mount-*.json"), "mount record")
}

// writeCommandsOfVersion2 performs the changes that version 1 lacks.
func (w *workload) writeCommandsOfVersion2() {
	t, ctx := w.t, w.t.Context()
	purged := w.writeFile("purged by ID", 0, 17)
	_, err := w.Admin.PurgeByID(ctx, w.namespace, purged.FileID)
	require.NoError(t, err)
	database := w.writeFile("catalog.db", 0, 19)
	log := w.writeFile("catalog.db-wal", 0, 21)
	w.applyOperations(
		api.Operation{Op: api.OpCheck, Path: "catalog.db-wal", BaseRevision: log.Revision},
		api.Operation{Op: api.OpMkdir, Path: "checked"},
	)
	_, err = w.Admin.WriteFile(ctx, w.namespace, "catalog.db", database.Revision, []byte("SQLite format 3\x00"))
	require.Equal(t, api.CodeConflict, api.GetCode(err))

	// The HTTP API produces these only with an identity provider, after accounts.RetentionPeriod, and for a map of several MiB.
	router, _ := w.connectToGroups()
	user, token, now := w.name+"-owner", accounts.NewToken(), time.Now()
	for _, command := range []*controlpb.Command{
		{
			UnixMs:       now.Add(-2 * accounts.RetentionPeriod).UnixMilli(),
			RevokeDevice: &controlpb.Device{User: user, Id: w.CreateDevice(user, "deleted").ID},
		},
		{UnixMs: now.UnixMilli(), CreateDevice: accounts.NewDevice(user, "linked", token), OidcIdentity: &accounts.OIDCIdentity{Issuer: "https://issuer.example", Subject: user}},
		{UnixMs: now.UnixMilli(), DeltaFragment: &controlpb.DeltaFragment{DeltaId: 1, Data: []byte("abandoned")}},
	} {
		require.NoError(t, router.Call(ctx, control.GroupID, methodExecuteControlCommand, command, nil))
	}
	// The commands bypassed the gateway, so it may not have the new device yet.
	testcluster.WaitUntil(t, "the gateway accepts the token of the linked device", func() bool {
		response, _ := newExchange(token, http.MethodGet, "/v1/me", nil).sendRequest(t, w.httpClient, w.Gateways[0])
		return response["status"] == http.StatusOK
	})
	w.recordQueries(token, http.StatusOK, "/v1/me")
	runCLI(t, w.Cluster, "fsck")
}

// punchHole leaves a purged block to the periodic reclaimer, because "gc run" would compact its segment.
func (w *workload) punchHole() {
	for index := range 40 {
		large := block.New(bytes.Repeat([]byte{'0' + byte(index)}, punchedBlockSize))
		operation := api.Operation{Op: api.OpPut, Path: fmt.Sprint("punched-", index), Blocks: []api.BlockClaim{{Ref: large.Ref}}}
		_, err := w.owner.Commit(w.t.Context(), w.namespace, client.Commit{Operations: []api.Operation{operation}, Blocks: []block.Block{large}})
		require.NoError(w.t, err)
	}
	_, err := w.Admin.Purge(w.t.Context(), w.namespace, "punched-20")
	require.NoError(w.t, err)
	runCLI(w.t, w.Cluster, "cluster", "set", "gc.trash_period=1h")
	runCLI(w.t, w.Cluster, "gc", "run", "--grace-period", "0s")
	runCLI(w.t, w.Cluster, "cluster", "set", "gc.trash_period=0s")
	testcluster.WaitUntil(w.t, "a segment has a hole", func() bool {
		return slices.ContainsFunc(findPaths(w.t, w.Directory, "nodes/*/segments/*.seg"), func(path string) bool {
			content, _ := os.ReadFile(path) // A compaction may have removed it.
			return hasHole(content)
		})
	})
}

func hasHole(segmentContent []byte) bool {
	return bytes.Contains(bytes.TrimRight(segmentContent, "\x00"), make([]byte, punchedBlockSize/2))
}

// recordLoss records a stored block as lost, as if its disks had returned after the kill.
func (w *workload) recordLoss() {
	router, shards := w.connectToGroups()
	lost := block.New(bytes.Repeat([]byte{'A' + 1}, 1<<20)) // writeLargeBlocks has stored it.
	require.NoError(w.t, shards.RecordLostBlocks(w.t.Context(), shards.GetShard(w.namespace), block.List{lost.Ref}, true))
	update := &controlpb.MapUpdate_Suspects{Suspects: &controlpb.PartitionList{Partitions: []uint32{0}}}
	require.NoError(w.t, router.Call(w.t.Context(), control.GroupID, methodUpdateMap, &controlpb.MapUpdate{Update: update}, nil))
}

// truncateLogs fills the log archive of metadata-0. metadata-2 is paused, so that its log keeps every entry.
func (w *fixtureWriter) truncateLogs() {
	paused := w.FindNode("metadata-2")
	require.NoError(w.t, paused.Pause())
	// No reply to a held heartbeat may carry the small size to it.
	testcluster.WaitUntil(w.t, "the paused node is not up", func() bool {
		status, err := w.Admin.GetCluster(w.t.Context())
		return err == nil && slices.ContainsFunc(status.Nodes, func(member api.Node) bool { return member.ID == paused.ID && member.State != "up" })
	})
	runCLI(w.t, w.Cluster, "cluster", "set", "metadata.log_size=256KiB")
	testcluster.WaitUntil(w.t, "metadata-0 has a log archive", func() bool {
		paths, _ := filepath.Glob(filepath.Join(w.Directory, "nodes/metadata-0/state/log-archive/*.entries"))
		return len(paths) > 0
	})
	runCLI(w.t, w.Cluster, "cluster", "set", "metadata.log_size=")
	require.NoError(w.t, paused.Resume())
	w.WaitUntilHealthy()
}

// expireRecords deletes what the control group would delete in the next year, so that a new fixture is tested like an old one.
func expireRecords(t *testing.T, cluster *testcluster.Cluster) {
	router, _ := (&fixtureWriter{Cluster: cluster, t: t}).connectToGroups()
	for range 40 { // Each command deletes a few.
		command := &controlpb.Command{UnixMs: time.Now().AddDate(1, 0, 0).UnixMilli()}
		require.NoError(t, router.Call(t.Context(), control.GroupID, methodExecuteControlCommand, command, nil))
	}
}
