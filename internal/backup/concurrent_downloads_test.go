package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// callbackSource has one group, whose download returns the result of downloadGroup.
type callbackSource struct {
	backupID      string
	downloadGroup func() error
}

func (s callbackSource) PlanBackup(context.Context) (api.BackupPlan, error) {
	return api.BackupPlan{BackupID: s.backupID, GroupCount: 1}, nil
}

func (s callbackSource) DownloadBackupGroup(context.Context, string, int, func(io.Reader) error) error {
	return s.downloadGroup()
}

func TestSecondBackupToOneFileIsRefusedWhileTheFirstRuns(t *testing.T) {
	path, errInterrupted := filepath.Join(t.TempDir(), "metadata.backup"), errors.New("interrupted")
	second := Download{Source: callbackSource{"second", func() error { return errInterrupted }}, Path: path}
	first := Download{Path: path, Source: callbackSource{"first", func() error {
		for _, isResumed := range []bool{false, true} {
			_, err := second.Run(t.Context(), isResumed)
			plan, readError := os.ReadFile(second.getPlanPath())
			require.NoError(t, readError)
			require.Contains(t, string(plan), "first")
			require.ErrorContains(t, err, "another backup")
		}
		return errInterrupted
	}}}
	for _, download := range []*Download{&first, &second} {
		_, err := download.Run(t.Context(), false)
		require.ErrorIs(t, err, errInterrupted)
	}
	paths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, []string{first.GetCheckpointDirectory()}, paths)
}
