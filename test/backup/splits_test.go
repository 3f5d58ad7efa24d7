package backup_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// splittingSource splits a namespace off before the first download of a group.
type splittingSource struct {
	*client.Client
	namespacesByGroup map[int]api.NamespaceID
}

func (s splittingSource) PlanBackup(ctx context.Context) (api.BackupPlan, error) {
	plan, err := s.Client.PlanBackup(ctx)
	plan.ParallelCount = 1
	return plan, err
}

func (s splittingSource) DownloadBackupGroup(ctx context.Context, historyID string, group int, save func(io.Reader) error) error {
	if namespace, isDue := s.namespacesByGroup[group]; isDue {
		delete(s.namespacesByGroup, group)
		if _, err := s.SplitShard(ctx, namespace); err != nil {
			return err
		}
	}
	return s.Client.DownloadBackupGroup(ctx, historyID, group, save)
}

// createNamespacesWithFiles returns namespaces that each have one file, whose content is its namespace's ID.
func (f *fixture) createNamespacesWithFiles(count int) (namespaces []api.NamespaceID) {
	for index := range count {
		namespace := f.CreateNamespace(f.alice.Client, fmt.Sprint("project-", index))
		_, err := f.alice.WriteFile(f.t.Context(), namespace, "file", 0, []byte(namespace.String()))
		require.NoError(f.t, err)
		namespaces = append(namespaces, namespace)
	}
	return namespaces
}

func requireFilesAreCurrent(t *testing.T, device *client.Client, namespaces []api.NamespaceID) {
	listed, err := device.ListNamespaces(t.Context())
	require.NoError(t, err)
	require.Len(t, listed, len(namespaces)+2, "with the home namespace and that of the fixture")
	for _, namespace := range namespaces {
		content, err := device.ReadFile(t.Context(), namespace, "file", 0)
		require.NoError(t, err)
		require.Equal(t, namespace.String(), string(content))
		_, err = device.WriteFile(t.Context(), namespace, "later", 0, content)
		require.NoError(t, err)
	}
}

func TestBackupDuringSplitsRestoresEveryNamespace(t *testing.T) {
	f := newFixtureWithOptions(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3})
	namespaces := f.createNamespacesWithFiles(3)
	// The first split follows the plan and precedes its parent's export. The second follows that export, so the backup lacks it.
	download := backup.Download{Source: splittingSource{f.Admin, map[int]api.NamespaceID{1: namespaces[0], 0: namespaces[1]}}, Path: f.backupPath}
	summary, err := download.Run(t.Context(), false)
	require.NoError(t, err)
	require.Equal(t, 3, summary.GroupCount)
	status, err := f.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	require.Equal(t, status.HistoryID, summary.HistoryID)

	f.emptyMetadataNodes()
	f.restoreCluster()
	status, err = f.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Groups, 3)
	require.Equal(t, namespaces[0], status.Groups[2].Split.FirstNamespace)
	result, err := f.Admin.SplitShard(t.Context(), namespaces[1])
	require.NoError(t, err)
	require.Equal(t, 3, result.Group)
	f.requireExitCode(0, f.AdminToken, "gc", "resume")
	f.requireExitCode(0, f.AdminToken, "gc", "run", "--grace-period", "0s")
	requireFilesAreCurrent(t, f.alice.Client, namespaces)
}

func TestRepositoryRestoresAndExtractsSplitNamespaces(t *testing.T) {
	f := newFixtureWithOptions(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3})
	namespaces := f.createNamespacesWithFiles(2)
	f.requireExitCode(0, f.AdminToken, "cluster", "split", namespaces[0].String())
	device, err := f.Admin.CreateBackupDevice(t.Context(), "admin", "backup-host")
	require.NoError(t, err)
	offline := newBackupHost(t, filepath.Join(t.TempDir(), "repository"), nil)
	require.NotContains(t, offline.withCluster(&f.Manifest, device.Token).runBackup().HistoryID, ".")
	require.NoError(t, f.Kill())

	outputDirectory := t.TempDir()
	offline.requireExitCode(0, "backup", "extract", offline.location, "project-0", outputDirectory)
	content, err := os.ReadFile(filepath.Join(outputDirectory, "file"))
	require.NoError(t, err)
	require.Equal(t, namespaces[0].String(), string(content))
	restored := offline.restoreLocally(t.TempDir())
	restored.waitUntilUndamaged()
	testcluster.WaitUntil(t, "the revocations are repeated", func() bool {
		_, err := restored.connect(f.alice.Token).ListNamespaces(t.Context())
		return err == nil
	})
	requireFilesAreCurrent(t, restored.connect(f.alice.Token), namespaces)
}
