package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func TestExtractedFileWithoutAnMtimeHasTheTimeOfItsCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, err := f.alice.Apply(t.Context(), f.namespace, api.Operation{Op: api.OpPut, Path: "render"})
	require.NoError(t, err)
	file, err := f.alice.Stat(t.Context(), f.namespace, client.Query{Path: "render"})
	require.NoError(t, err)
	offline, outputDirectory := newBackupHost(t, t.TempDir(), nil), filepath.Join(t.TempDir(), "output")
	offline.withCluster(&f.Manifest, f.createBackupToken()).runBackup()
	offline.requireExitCode(0, "backup", "extract", offline.location, "project", outputDirectory)
	info, err := os.Stat(filepath.Join(outputDirectory, "render"))
	require.NoError(t, err)
	require.WithinDuration(t, file.Time, info.ModTime(), 0)
}
