package backup_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/backup"
)

// recordingSource lists the groups that are downloaded. It fails those for which beforeGroup does.
type recordingSource struct {
	*client.Client
	beforeGroup func(group int) error

	mutex  sync.Mutex
	groups []int
}

func (s *recordingSource) DownloadBackupGroup(ctx context.Context, historyID string, group int, save func(io.Reader) error) error {
	s.mutex.Lock()
	s.groups = append(s.groups, group)
	s.mutex.Unlock()
	if err := s.beforeGroup(group); err != nil {
		return err
	}
	return s.Client.DownloadBackupGroup(ctx, historyID, group, save)
}

func TestBackupResumesFromItsFinishedGroupsAfterALeaderDies(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.writeRevision(1))
	errInterrupted := errors.New("interrupted")
	runDownload := func(isResumed bool, beforeControlGroup func() error) (groups []int, summary backup.Summary, err error) {
		source := &recordingSource{Client: f.Admin, beforeGroup: func(group int) error {
			if group == 0 {
				return beforeControlGroup()
			}
			return nil
		}}
		summary, err = (&backup.Download{Source: source, Path: f.backupPath}).Run(t.Context(), isResumed)
		return slices.Sorted(slices.Values(source.groups)), summary, err
	}
	allGroups, _, err := runDownload(true, func() error { return errInterrupted })
	require.ErrorIs(t, err, errInterrupted)
	require.NoFileExists(t, f.backupPath)
	groups, _, err := runDownload(false, func() error { return errInterrupted })
	require.ErrorIs(t, err, errInterrupted)
	require.Equal(t, allGroups, groups, "a backup that is not resumed reuses no group")

	damaged, err := filepath.Glob(f.backupPath + ".partial/*-1.group")
	require.NoError(t, err)
	require.Len(t, damaged, 1)
	require.NoError(t, os.Truncate(damaged[0], 10))
	status, err := f.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	groups, summary, err := runDownload(true, f.FindNode(status.Groups[0].Leader).Kill)
	require.NoError(t, err)
	require.Equal(t, []int{0, 1}, groups)
	require.NoDirExists(t, f.backupPath+".partial")
	file, err := os.Open(f.backupPath)
	require.NoError(t, err)
	defer file.Close()
	verified, err := backup.ReadFile(file, nil)
	require.NoError(t, err)
	require.Equal(t, summary, verified)

	discard := func(io.Reader) error { return nil }
	require.Equal(t, api.CodeHistoryMismatch, api.GetCode(f.Admin.DownloadBackupGroup(t.Context(), "other", 0, discard)))
	require.Equal(t, api.CodeNotFound, api.GetCode(f.Admin.DownloadBackupGroup(t.Context(), status.HistoryID, len(allGroups), discard)))
}
