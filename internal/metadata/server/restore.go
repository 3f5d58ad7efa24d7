package server

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// stoppedNodeTimeout is how long a node must be silent to count as stopped.
const stoppedNodeTimeout = 2 * time.Second

// RestoreResult describes a completed restore.
type RestoreResult struct {
	Backup backup.Summary `json:"backup"`
	// HistoryID is the cluster's new history ID.
	HistoryID string `json:"history_id"`
}

// Restore forms the cluster with clusterID again from a backup file and empty
// metadata nodes, which need not be the original ones. It verifies the whole file
// before it changes anything, and the cluster serves nothing until the last step.
// After a failure it may be called again with the same arguments.
func Restore(ctx context.Context, pool *rpc.Pool, clusterID string, nodes []BootstrapNode, file io.ReadSeeker) (RestoreResult, error) {
	return restoreInLineage(ctx, pool, clusterID, nodes, file, func(backupLineage multiraft.Lineage) multiraft.Lineage {
		return backupLineage.NewSuccessor(time.Now(), rand.Uint32())
	})
}

func restoreInLineage(ctx context.Context, pool *rpc.Pool, clusterID string, nodes []BootstrapNode, file io.ReadSeeker,
	newLineage func(backupLineage multiraft.Lineage) multiraft.Lineage) (RestoreResult, error) {
	summary, backedUp, err := readBackupMap(file)
	if err != nil {
		return RestoreResult{}, err
	}
	if summary.ClusterID != clusterID {
		return RestoreResult{}, fmt.Errorf("the backup belongs to cluster %s, and the credentials to cluster %s", summary.ClusterID, clusterID)
	}
	// Only the nodes and groups of this map are used, so the token is never stored.
	planned, err := planRestoredGroups(BootstrapSpec{Nodes: nodes, VoterCount: len(backedUp.Groups[control.GroupID].Voters), AdministratorToken: accounts.NewToken()}, backedUp, summary.GroupCount)
	if err != nil {
		return RestoreResult{}, err
	}
	if err := checkNodesAreStopped(ctx, pool, backedUp); err != nil {
		return RestoreResult{}, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return RestoreResult{}, err
	}
	historyID, err := importBackup(ctx, pool, nodes, backup.NewFileSource(file), summary, backedUp, &planned, newLineage(multiraft.Lineage(backedUp.Lineage)))
	return RestoreResult{Backup: summary, HistoryID: historyID}, err
}

// planRestoredGroups returns the first map of spec, with groupCount groups and the version of backedUp.
func planRestoredGroups(spec BootstrapSpec, backedUp *clustermap.Map, groupCount int) (clustermap.Map, error) {
	spec.restoredGroupCount, spec.ClusterVersion = groupCount, max(backedUp.TargetVersion, backedUp.GetClusterVersion())
	planned, err := spec.buildMap()
	if err != nil {
		return planned, fmt.Errorf("the metadata nodes cannot host the backup's groups: %w", err)
	}
	return planned, nil
}

// importBackup creates the groups of planned in lineage, unless it resumes another, fills them from source, and commits the first map.
func importBackup(ctx context.Context, pool *rpc.Pool, nodes []BootstrapNode, source backup.ChunkSource, summary backup.Summary,
	backedUp, planned *clustermap.Map, lineage multiraft.Lineage) (historyID string, err error) {
	isResumable := func(existing multiraft.Lineage) bool { return existing.Supersedes(multiraft.Lineage(backedUp.Lineage)) }
	router, err := createEmptyGroups(ctx, pool, nodes, planned, lineage, isResumable)
	if err != nil {
		return "", fmt.Errorf("a restore requires running metadata nodes with empty data directories: %w", err)
	}
	if err := backup.Import(ctx, router, source, summary, isReplacedKey); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, bootstrapStepTimeout)
	defer cancel()
	return admin.InitializeFromBackup(ctx, router, backedUp, planned, summary.BackupID)
}

// isReplacedKey selects the keys that name the history of the backup. The restored cluster writes them again.
func isReplacedKey(group uint32, key []byte) bool {
	return isMapKey(group, key) || (group != control.GroupID && journal.IsHistoryKey(key))
}

func isMapKey(group uint32, key []byte) bool {
	return group == control.GroupID && statemachine.IsMapKey(key)
}

// readBackupMap verifies file and returns the cluster map in it, with the routes of its shards.
func readBackupMap(file io.Reader) (summary backup.Summary, backedUp *clustermap.Map, err error) {
	records := splitRecords{}
	backedUp, err = extractMap(func(receive func(*backup.Chunk) error) (err error) {
		summary, err = backup.ReadFile(file, func(chunk *backup.Chunk) error {
			_ = records.storeChunk(chunk) // The whole file is verified.
			return receive(chunk)
		})
		return err
	})
	if err == nil {
		err = records.rebuildRoutes(backedUp)
	}
	return summary, backedUp, err
}

// extractMap returns the cluster map in source, which must be sequential.
func extractMap(source backup.ChunkSource) (*clustermap.Map, error) {
	controlState := kv.NewMemory()
	if err := source(func(chunk *backup.Chunk) error {
		backup.StoreChunk(controlState, backup.FilterChunk(chunk, isMapKey))
		return nil
	}); err != nil {
		return nil, err
	}
	return statemachine.ReadStoredMap(controlState)
}

// checkNodesAreStopped refuses a restore while a node may have cached the lost
// map. Such a gateway would serve the restored journals under the old history ID.
func checkNodesAreStopped(ctx context.Context, pool *rpc.Pool, backedUp *clustermap.Map) error {
	ctx, cancel := context.WithTimeout(ctx, stoppedNodeTimeout)
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	for _, member := range backedUp.Nodes {
		probes.Go(func() error {
			if running, err := node.Describe(ctx, pool, member.Address); err == nil && running.Role != clustermap.RoleMetadata {
				return fmt.Errorf("node %s is running at %s; stop all gateways and storage nodes before a restore", running.NodeId, member.Address)
			}
			return nil
		})
	}
	return probes.Wait()
}
