package fusefs

import (
	"context"
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// startMoveDuringScan begins a scan, and then the rename of the directory "a" to "b".
func (f *fixture) startMoveDuringScan() (result chan fuse.Status, endScan func()) {
	f.lookUpNames("a")
	result, endScan = make(chan fuse.Status, 1), f.tracker.BeginScan()
	rename := fuse.RenameIn{InHeader: fuse.InHeader{NodeId: f.volume.root.id}, Newdir: f.volume.root.id}
	go func() { result <- f.Rename(nil, &rename, "a", "b") }()
	return result, endScan
}

func (f *fixture) requireEntry(path string) {
	_, err := f.engine.Stat(path)
	require.NoError(f.t, err)
}

func TestDirectoryMoveWaitsForAScanOfAnyDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "a/file")
		result, endScan := f.startMoveDuringScan()
		time.Sleep(10 * time.Minute)
		f.requireEntry("a/file")
		endScan()
		require.Equal(t, fuse.OK, <-result)
		f.requireEntry("b/file")
	})
}

func TestDirectoryMoveFailsIfTheScanIsStalled(t *testing.T) {
	for cause, expected := range map[syscall.Errno]fuse.Status{syscall.ENOSPC: fuse.Status(syscall.ENOSPC), syscall.ENOENT: fuse.EIO} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, "a/file")
			store := f.volume.store.(listedStore)
			store.stallError = &fs.PathError{Op: "write", Path: "state", Err: cause}
			f.volume.store = store
			result, _ := f.startMoveDuringScan()
			require.Equal(t, expected, <-result)
			f.requireEntry("a/file")
		})
	}
}

func TestDirectoryMoveStopsWaitingWhenTheDriveStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "a/file")
		var cancel context.CancelFunc
		f.ctx, cancel = context.WithCancel(f.ctx)
		result, _ := f.startMoveDuringScan()
		synctest.Wait()
		cancel()
		require.Equal(t, fuse.Status(syscall.ENOTCONN), <-result)
		f.requireEntry("a/file")
	})
}
