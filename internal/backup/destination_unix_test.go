//go:build unix

package backup

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupFollowsASymlinkAndRefusesAPipe(t *testing.T) {
	directory, errInterrupted := t.TempDir(), errors.New("interrupted")
	runDownload := func(name string) error {
		_, err := (&Download{Source: callbackSource{"backup", func() error { return errInterrupted }}, Path: filepath.Join(directory, name)}).Run(t.Context(), false)
		return err
	}
	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "pipe"), 0o600))
	require.ErrorContains(t, runDownload("pipe"), "not a regular file")
	require.NoError(t, os.Symlink("target", filepath.Join(directory, "link")))
	require.ErrorContains(t, runDownload("link"), "without a target")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "target"), nil, 0o600))
	require.ErrorIs(t, runDownload("link"), errInterrupted)
	require.DirExists(t, filepath.Join(directory, "target.partial"))
}
