package localfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileUnderAWriteLeaseIsOpen(t *testing.T) {
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "cut"))
	require.NoError(t, err)
	defer file.Close()
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	root, err := OpenRoot(directory, false)
	require.NoError(t, err)
	defer root.Close()
	require.True(t, root.IsOpen("cut", OpenForWriting))
	require.True(t, root.IsOpen("cut", OpenForReading))
	require.False(t, root.IsOpen("absent", OpenForReading))
}

func TestPortableRenameNeverReplacesAConcurrentlyCreatedFile(t *testing.T) {
	root, err := openPortableRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	for attempt := range 500 {
		require.NoError(t, root.root.WriteFile("draft", []byte("draft"), 0o600))
		result := make(chan error)
		go func() { result <- root.Rename("draft", "final") }()
		for range attempt % 50 { // Varies the interleaving.
			_, _ = root.Stat("final")
		}
		saved, saveErr := root.root.OpenFile("final", os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
		if renameErr := <-result; saveErr == nil {
			require.ErrorIs(t, renameErr, fs.ErrExist)
			require.NoError(t, errors.Join(saved.Close(), root.RemoveFile("draft")))
		} else {
			require.NoError(t, renameErr)
		}
		require.NoError(t, root.RemoveFile("final"))
	}
}
