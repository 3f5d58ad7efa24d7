package formats

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// verifyStagedPagesAreGone follows a collection without a grace period. It reads a new backup, because no request lists staged pages.
func verifyStagedPagesAreGone(t *testing.T, cluster *testcluster.Cluster) {
	const pageKind, stagedPageKind = "P", "Q"
	countsByKeyKind := map[string]int{}
	visitBackupKeys(t, cluster, func(group uint32, key []byte) { countsByKeyKind[getKeyKind(group, key)]++ })
	require.Positive(t, countsByKeyKind[pageKind])
	require.Zero(t, countsByKeyKind[stagedPageKind], "neither a commit nor the collection removed the fixture's keys of staged pages")
}

// visitBackupKeys passes each key of a new backup to visit.
func visitBackupKeys(t *testing.T, cluster *testcluster.Cluster, visit func(group uint32, key []byte)) {
	require.NoError(t, cluster.Admin.DownloadBackup(t.Context(), func(file io.Reader) error {
		_, err := backup.ReadFile(file, func(chunk *backup.Chunk) error {
			for _, key := range chunk.Keys {
				visit(chunk.Group, key)
			}
			return nil
		})
		return err
	}))
}
