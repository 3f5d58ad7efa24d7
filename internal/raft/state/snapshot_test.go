package state_test

import (
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/pebbleengine"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

func TestSnapshotResumesInItsViewUntilTheViewIsIdle(t *testing.T) {
	sender, destination := openFixture(t), openFixture(t)
	sender.applyCommands(1, "a", "b", "c", "d")
	require.NoError(t, sender.Flush())
	sender.applyCommands(1, "e", "f", "g", "h")
	source, expected := sender.newSource(), sender.computeHash(1)
	resumed, abandoned := destination.NewSnapshotReceiver(1, 1), destination.NewSnapshotReceiver(1, 2)
	destination.copyChunks(source, resumed, 1)
	destination.copyChunks(source, abandoned, 1)
	sender.applyCommands(1, "clear", "z")
	for !resumed.IsComplete() {
		source.CloseIdleViews()
		destination.copyChunks(source, resumed, 1)
	}
	applied, err := resumed.Finish()
	require.NoError(t, err)
	require.NoError(t, destination.RunTask(&state.Task{Group: 1, Replacement: applied}))
	require.Equal(t, expected, destination.computeHash(1))

	_, err = source.ReadChunk(abandoned.BuildRequest())
	require.ErrorIs(t, err, state.ErrViewExpired)
	applied, err = abandoned.Finish()
	require.NoError(t, err)
	require.Nil(t, applied)
}

// unsyncedLoadFS is the deliberate defect that ingests a snapshot's tables without syncing them.
type unsyncedLoadFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (f unsyncedLoadFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if strings.Contains(name, "load-") {
		file = unsyncedFile{file}
	}
	return file, err
}

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }

// checkPowerLossDuringSnapshot requires the old or the new state after a power loss before each write, and the new one at the end.
func checkPowerLossDuringSnapshot(t *testing.T, wrapDisk func(vfs.FS) vfs.FS) error {
	source, disk := openFixture(t), vfs.NewCrashableMem()
	source.applyCommands(1, "a", "b", "c", "d", "e", "f", "g")
	var mutex sync.Mutex
	var images []*vfs.MemFS
	destination := openFixtureOn(t, errorfs.Wrap(wrapDisk(disk), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if images != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})))
	takeImage := func() []*vfs.MemFS {
		mutex.Lock()
		defer mutex.Unlock()
		images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
		return images
	}
	destination.applyCommands(1, "stale")
	require.NoError(t, destination.Flush())
	oldHash, newHash := string(destination.computeHash(1)), string(source.computeHash(1))
	takeImage()
	require.NoError(t, destination.RunTask(&state.Task{Group: 1, Replacement: destination.receiveSnapshot(source, math.MaxInt)}))
	survivors := takeImage()
	for index, image := range survivors {
		hash, err := hashStoredGroup(image)
		if err != nil || hash != newHash && (hash != oldHash || index == len(survivors)-1) {
			return fmt.Errorf("image %d of %d has hash %x: %w", index, len(survivors), hash, err)
		}
		names, err := image.List("/state")
		require.NoError(t, err)
		require.NotContains(t, strings.Join(names, " "), "load-")
	}
	return nil
}

func hashStoredGroup(disk vfs.FS) (string, error) {
	engine, err := pebbleengine.Open(disk, "/state", slog.New(slog.DiscardHandler), func(error) {})
	if err != nil {
		return "", err
	}
	defer engine.Close()
	store, _, err := state.Open(engine, newMachine)
	if err != nil {
		return "", err
	}
	view, _, err := store.OpenView(1)
	if err != nil {
		return "", err
	}
	defer view.Close()
	hash, err := state.ComputeHash(view, nil, func() error { return nil })
	return string(hash), err
}

func TestPowerLossDuringSnapshotKeepsTheOldOrTheNewState(t *testing.T) {
	require.NoError(t, checkPowerLossDuringSnapshot(t, func(disk vfs.FS) vfs.FS { return disk }))
}

func TestPowerLossDetectsUnsyncedSnapshotTables(t *testing.T) {
	require.Error(t, checkPowerLossDuringSnapshot(t, func(disk vfs.FS) vfs.FS { return unsyncedLoadFS{disk} }))
}

func TestHashChecksCoverTheStateInBoundedRanges(t *testing.T) {
	store := openFixture(t)
	store.applyCommands(1, "a", "b", "c", "d", "e")
	var bounds []string
	for range 4 {
		view, applied, err := store.OpenView(1)
		require.NoError(t, err)
		keys, err := state.FindKeyRange(view, applied.HashCursor, 150<<10, func() error { return nil })
		require.NoError(t, err)
		view.Close()
		bounds = append(bounds, string(keys.Lower)+"-"+string(keys.Upper))
		entry := &raftpb.Entry{Index: new(applied.Index + 1), Data: replicapb.EncodeHashCheck(keys)}
		require.NoError(t, store.RunTask(&state.Task{Group: 1, Entries: []state.CommittedEntry{{Entry: entry}}}))
	}
	require.Equal(t, []string{"-c", "c-e", "e-", "-c"}, bounds)

	hashRange := func() []byte {
		view, _, err := store.OpenView(1)
		require.NoError(t, err)
		defer view.Close()
		hash, err := state.ComputeHash(view, &replicapb.KeyRange{Lower: []byte("c"), Upper: []byte("e")}, func() error { return nil })
		require.NoError(t, err)
		return hash
	}
	original := hashRange()
	store.applyCommands(1, "bb", "ee")
	require.Equal(t, original, hashRange())
	store.applyCommands(1, "dd")
	require.NotEqual(t, original, hashRange())
}

func FuzzSnapshotChunk(f *testing.F) {
	f.Add([]byte("\x01a\x01b\x01c\x00"))
	f.Add([]byte("\x01b\x00\x01a\x00"))
	f.Add([]byte("\x01a\x05b"))
	f.Fuzz(func(t *testing.T, pairs []byte) {
		destination := openFixture(t)
		receiver := destination.NewSnapshotReceiver(1, 1)
		chunkError := receiver.AddChunk(&replicapb.SnapshotChunk{
			State: &replicapb.AppliedState{Membership: new(replicapb.Membership)}, Pairs: s2.Encode(nil, pairs),
		})
		applied, err := receiver.Finish()
		require.NoError(t, err, "a bad chunk must not stop the engine")
		require.Equal(t, chunkError == nil, applied != nil)
	})
}
