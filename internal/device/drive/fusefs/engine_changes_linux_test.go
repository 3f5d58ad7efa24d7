package fusefs

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
)

// listedStore is a backing directory without an engine, in which everything is listed.
type listedStore struct {
	Store
	directory string
	stubs     *stub.Filesystem
	// stallError is the result of GetStallError.
	stallError error
}

func (s listedStore) GetDirectory() string { return s.directory }
func (s listedStore) GetStallError() error { return s.stallError }
func (s listedStore) IsReadOnly() bool     { return false }
func (s listedStore) IsListed(uint64) bool { return true }

func (s listedStore) WaitForSpace(context.Context, int64) error { return nil }

func (s listedStore) Acquire(context.Context) (*stub.Filesystem, func(), error) {
	return s.stubs, func() {}, nil
}

// fixture makes the calls of the kernel and of the engine.
type fixture struct {
	*Filesystem
	t       *testing.T
	volume  *Volume
	tracker *Tracker
	engine  localfs.Filesystem
}

func newFixture(t *testing.T, filePaths ...string) *fixture {
	store := listedStore{directory: t.TempDir()}
	for _, filePath := range filePaths {
		require.NoError(t, os.MkdirAll(filepath.Join(store.directory, filepath.Dir(filePath)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(store.directory, filePath), []byte(filePath), 0o644))
	}
	root, err := localfs.OpenRoot(store.directory, false)
	require.NoError(t, err)
	store.stubs, err = stub.Open(stub.Config{Filesystem: root})
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = store.stubs.Close(), root.Close() })
	f := &fixture{Filesystem: New(nil, nil, store.directory, slog.Default()), t: t}
	f.ctx, f.volume = t.Context(), f.AddVolume(store)
	f.tracker = f.volume.StartTracker(func(string, bool) {})
	f.engine = f.tracker.WrapFilesystem(store.stubs)
	return f
}

// lookUpNames returns the ID of each component.
func (f *fixture) lookUpNames(names ...string) (ids []uint64) {
	out := fuse.EntryOut{NodeId: f.volume.root.id}
	for _, name := range names {
		require.Equal(f.t, fuse.OK, f.Lookup(nil, &fuse.InHeader{NodeId: out.NodeId}, name, &out))
		ids = append(ids, out.NodeId)
	}
	return ids
}

func (f *fixture) openFile(id uint64) (handleID uint64, status fuse.Status) {
	var out fuse.OpenOut
	status = f.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: id}}, &out)
	return out.Fh, status
}

func (f *fixture) readFile(handleID uint64) string {
	result, status := f.Read(nil, &fuse.ReadIn{Fh: handleID}, make([]byte, 100))
	require.Equal(f.t, fuse.OK, status)
	data, _ := result.Bytes(nil)
	return string(data)
}

func TestNodesAreForgottenDuringMovesOfTheEngine(t *testing.T) {
	f := newFixture(t, "a/inner/file", "b/inner/other")
	for round := range 2000 {
		source, target := []string{"a", "b"}[round%2], []string{"b", "a"}[round%2]
		ids := f.lookUpNames(source, "inner", "file")
		var kernel sync.WaitGroup
		kernel.Go(func() {
			for _, id := range ids {
				f.Forget(id, 1)
			}
		})
		require.NoError(t, f.engine.Rename(source+"/inner/file", target+"/inner/file"))
		kernel.Wait()
		require.Len(t, f.table.nodes, 2, "only the top directory and the root remain")
		require.Len(t, f.table.identities, 1)
	}
}

func TestNodeFollowsAMoveToAnUnknownDirectory(t *testing.T) {
	f := newFixture(t, "a/file", "b/inner/other")
	id := f.lookUpNames("a", "file")[1]
	require.NoError(t, f.engine.Rename("a", "b/inner/moved"))
	handleID, status := f.openFile(id)
	require.Equal(t, fuse.OK, status)
	require.Equal(t, "a/file", f.readFile(handleID))
	require.Equal(t, id, f.lookUpNames("b", "inner", "moved", "file")[3])
}

func TestAnotherRevisionIsAnotherNode(t *testing.T) {
	const stagedPath = ".tessera/staged"
	f := newFixture(t, "file", stagedPath)
	id := f.lookUpNames("file")[0]
	handleID, _ := f.openFile(id)
	require.ErrorIs(t, f.engine.Exchange(stagedPath, "file"), staging.ErrInUse)
	f.Release(nil, &fuse.ReleaseIn{Fh: handleID})
	require.Empty(t, f.tracker.TakeEvents(), "an open without a read is no read")

	require.NoError(t, f.engine.Exchange(stagedPath, "file"))
	require.Contains(t, f.invalidations.pending, invalidation{f.volume.root.id, "file"})
	_, status := f.openFile(id)
	require.Equal(t, fuse.Status(syscall.ESTALE), status)
	handleID, _ = f.openFile(f.lookUpNames("file")[0])
	require.Equal(t, stagedPath, f.readFile(handleID))
	watchKey := f.volume.root.watchKey.Load()
	require.Equal(t, []readbase.Event{
		{Kind: readbase.Written, DirectoryIdentity: watchKey, Name: "file"}, {Kind: readbase.Read, DirectoryIdentity: watchKey, Name: "file"},
	}, f.tracker.TakeEvents())
}

func TestEngineAvoidsAMovedDirectoryUntilItsNextScan(t *testing.T) {
	const stagedPath = ".tessera/staged"
	f := newFixture(t, "a/file", "b/other", "ab/file", stagedPath)
	var requestedPaths []string
	f.tracker.requestScan = func(path string, _ bool) { requestedPaths = append(requestedPaths, path) }
	f.lookUpNames("a")
	f.lookUpNames("b")
	exchange := fuse.RenameIn{InHeader: fuse.InHeader{NodeId: f.volume.root.id}, Newdir: f.volume.root.id, Flags: unix.RENAME_EXCHANGE}
	require.Equal(t, fuse.OK, f.Rename(nil, &exchange, "a", "b"))
	require.ErrorIs(t, f.engine.Rename(stagedPath, "a/new"), localfs.ErrChanged)
	require.ErrorIs(t, f.engine.MakeDirectory("b/new"), localfs.ErrChanged)
	require.ErrorIs(t, f.engine.RemoveFile("b/file"), localfs.ErrChanged)
	require.NoError(t, f.engine.RemoveFile("ab/file"))

	f.tracker.BeginScan()()
	require.Subset(t, requestedPaths, []string{"a", "b"})
	require.NoError(t, f.engine.Rename(stagedPath, "a/new"))
}

func TestUnwrittenStubIsNotReportedAsReleased(t *testing.T) {
	f := newFixture(t, "complete")
	store := f.volume.store.(listedStore)
	require.NoError(t, os.WriteFile(filepath.Join(store.directory, "stub"), store.stubs.EncodeStub(localfs.Placeholder{Size: 1000}), 0o644))
	for name, isExpected := range map[string]bool{"complete": true, "stub": false} {
		var out fuse.OpenOut
		require.Equal(t, fuse.OK, f.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: f.lookUpNames(name)[0]}, Flags: unix.O_WRONLY}, &out))
		f.Release(nil, &fuse.ReleaseIn{Fh: out.Fh})
		released := readbase.Event{Kind: readbase.Released, DirectoryIdentity: f.volume.root.watchKey.Load(), Name: name}
		require.Equal(t, isExpected, slices.Contains(f.tracker.TakeEvents(), released), name)
	}
}
