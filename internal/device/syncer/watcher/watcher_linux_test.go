package watcher

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMovedDirectoryReportsItsNewPath(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "old/inner"), 0o755))
	var requested sync.Map
	watcher := Start(root, func(path string, _ bool) { requested.Store(path, true) })
	defer watcher.Close()
	watcher.WatchDirectory("old/inner", 1)
	require.NoError(t, os.Rename(filepath.Join(root, "old"), filepath.Join(root, "new")))
	watcher.WatchDirectory("new/inner", 1)
	require.NoError(t, os.WriteFile(filepath.Join(root, "new/inner/f"), nil, 0o644))
	require.Eventually(t, func() bool { _, isRequested := requested.Load("new/inner/f"); return isRequested }, time.Minute, time.Millisecond)
}

func TestFailedWatchIsReportedAndFlushRequestsAFullScan(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, ".tessera"), 0o755))
	var requestedPath string
	watcher := Start(root, func(path string, _ bool) { requestedPath = path })
	watcher.WatchDirectory("absent", 1)
	require.NoError(t, watcher.GetFailure())
	watcher.Close() // Makes adding a watch fail.
	watcher.WatchDirectory(".", 2)
	require.ErrorContains(t, watcher.GetFailure(), "max_user_watches")
	watcher.FlushEvents(t.Context())
	require.Equal(t, ".", requestedPath)
}

func TestWatchIsRenewedAfterItsPathResolvedToAnotherWatchedDirectory(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "current/inner"), 0o755))
	require.NoError(t, os.MkdirAll(filepath.Join(root, "next/inner"), 0o755))
	var requested sync.Map
	watcher := Start(root, func(path string, _ bool) { requested.Store(path, true) })
	defer watcher.Close()
	watcher.WatchDirectory("current/inner", 1)
	watcher.WatchDirectory("next/inner", 2)
	require.NoError(t, os.Rename(filepath.Join(root, "current"), filepath.Join(root, "previous")))
	require.NoError(t, os.Rename(filepath.Join(root, "next"), filepath.Join(root, "current")))
	watcher.WatchDirectory("current/inner", 1) // The scanner read this identity before the renames.

	watcher.WatchDirectory("current/inner", 2)
	watcher.WatchDirectory("previous/inner", 1)
	for _, path := range []string{"current/inner/f", "previous/inner/f"} {
		require.NoError(t, os.WriteFile(filepath.Join(root, path), nil, 0o644))
		require.Eventually(t, func() bool { _, isRequested := requested.Load(path); return isRequested }, time.Minute, time.Millisecond, path)
	}
}

func TestSharedVolumeIsPolled(t *testing.T) {
	watcher := Start(t.TempDir(), func(string, bool) {})
	defer watcher.Close()
	watcher.failure = nil // The state directory is absent.
	watcher.isOnSharedVolume = func(path string) bool { return filepath.Base(path) == "nas" }
	watcher.WatchDirectory(".", 1)
	require.NoError(t, watcher.GetFailure())
	watcher.WatchDirectory("nas", 2)
	require.ErrorContains(t, watcher.GetFailure(), `"nas" is on a network`)
	require.False(t, isOnSharedVolume("/proc"))
}
