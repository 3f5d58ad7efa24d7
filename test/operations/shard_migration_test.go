package operations

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// countMigratedShards reads a backup, whose export also verifies every checksum.
func (f *fixture) countMigratedShards() (count int) {
	require.NoError(f.t, f.Admin.DownloadBackup(f.t.Context(), func(file io.Reader) error {
		count = 0
		_, err := backup.ReadFile(file, func(chunk *backup.Chunk) error {
			var state journalpb.ShardState
			if chunk.Group > 0 && len(chunk.Keys) > 0 && string(chunk.Keys[0]) == "A" && state.UnmarshalVT(chunk.Values[0]) == nil && state.IsMigrated {
				count++
			}
			return nil
		})
		return err
	}))
	return count
}

func TestLeadersFinishTheMigrationAfterTheFinalization(t *testing.T) {
	const shardCount = 2
	f := startFixture(t, localcluster.Options{ClusterVersion: api.BaseClusterVersion, ShardCount: shardCount})
	operations := make([]api.Operation, 3000)
	for index := range operations {
		operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprint("empty/", index)}
	}
	_, err := f.Admin.Commit(t.Context(), f.namespace, client.Commit{Operations: operations})
	require.NoError(t, err)
	require.Zero(t, f.countMigratedShards())

	f.runUnderLoad(func() {
		f.runCommand("cluster", "finalize")
		wiped := f.ListNodes(node.RoleMetadata)[0]
		require.NoError(t, wiped.Kill())
		require.NoError(t, wiped.Wipe())
		f.StartNodes(wiped)
		f.WaitUntilHealthy()
		testcluster.WaitUntil(t, "every shard is migrated", func() bool { return f.countMigratedShards() == shardCount })
	})
}
