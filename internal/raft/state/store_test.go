package state_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/pebbleengine"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

// machine stores 100 KiB under each command. The command "clear" deletes all keys.
type machine struct{}

func (machine) Apply(batch kv.ReadWriter, _ uint64, command []byte) any {
	if string(command) == "clear" {
		batch.DeleteRange(nil, nil)
	} else {
		batch.Set(command, bytes.Repeat(command[:1], 100<<10))
	}
	return nil
}

func newMachine(group.ID, kv.Reader) (group.StateMachine, error) { return machine{}, nil }

type fixture struct {
	*state.Store
	t      *testing.T
	engine state.Engine
}

// openFixture returns a store with the empty groups 0 to 2.
func openFixture(t *testing.T) fixture { return openFixtureOn(t, vfs.NewMem()) }

func openFixtureOn(t *testing.T, disk vfs.FS) fixture {
	engine, err := pebbleengine.Open(disk, "/state", slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	store, _, err := state.Open(engine, newMachine)
	require.NoError(t, err)
	for id := range group.ID(3) {
		require.NoError(t, store.RunTask(&state.Task{Group: id, Replacement: &replicapb.AppliedState{ReplicaId: 1, Index: 1, Membership: &replicapb.Membership{Version: 1}}}))
	}
	return fixture{Store: store, t: t, engine: engine}
}

func (f fixture) applyCommands(id group.ID, commands ...string) {
	view, applied, err := f.OpenView(id)
	require.NoError(f.t, err)
	view.Close()
	task := &state.Task{Group: id}
	for offset, command := range commands {
		entry := &raftpb.Entry{Index: new(applied.Index + 1 + uint64(offset)), Data: append([]byte{replicapb.KindCommand}, command...)}
		task.Entries = append(task.Entries, state.CommittedEntry{Entry: entry})
	}
	require.NoError(f.t, f.RunTask(task))
}

func (f fixture) computeHash(id group.ID) []byte {
	view, _, err := f.OpenView(id)
	require.NoError(f.t, err)
	return f.hashAndClose(view)
}

func (f fixture) hashAndClose(view state.View) []byte {
	defer view.Close()
	hash, err := state.ComputeHash(view, nil, func() error { return nil })
	require.NoError(f.t, err)
	return hash
}

func (f fixture) newSource() *state.SnapshotSource {
	source := &state.SnapshotSource{Store: f.Store, ChunkBytes: 256 << 10}
	f.t.Cleanup(source.Close)
	return source
}

func (f fixture) copyChunks(source *state.SnapshotSource, receiver *state.SnapshotReceiver, maxChunkCount int) {
	for ; maxChunkCount > 0 && !receiver.IsComplete(); maxChunkCount-- {
		chunk, err := source.ReadChunk(receiver.BuildRequest())
		require.NoError(f.t, err)
		require.NoError(f.t, receiver.AddChunk(chunk))
	}
}

// receiveSnapshot copies up to maxChunkCount chunks of group 1.
func (f fixture) receiveSnapshot(source fixture, maxChunkCount int) *replicapb.AppliedState {
	receiver := f.NewSnapshotReceiver(1, 1)
	f.copyChunks(source.newSource(), receiver, maxChunkCount)
	applied, err := receiver.Finish()
	require.NoError(f.t, err)
	return applied
}

func TestUnboundedOperationsStayWithinTheirGroup(t *testing.T) {
	store := openFixture(t)
	emptyHash := store.computeHash(1)
	for id := range group.ID(3) {
		store.applyCommands(id, "\x00", "\xff")
	}
	fullHash := store.computeHash(1)
	store.applyCommands(1, "clear")
	require.NotEqual(t, emptyHash, fullHash)
	require.Equal(t, [][]byte{fullHash, emptyHash, fullHash}, [][]byte{store.computeHash(0), store.computeHash(1), store.computeHash(2)})
}

func TestSnapshotIsInvisibleUntilItReplacesTheWholeState(t *testing.T) {
	source, destination := openFixture(t), openFixture(t)
	source.applyCommands(1, "a", "b", "c", "d", "e", "f", "g")
	destination.applyCommands(1, "stale")
	staleHash := destination.computeHash(1)

	applied := destination.receiveSnapshot(source, math.MaxInt)
	require.EqualValues(t, 8, applied.Index)
	require.Equal(t, staleHash, destination.computeHash(1))
	require.NoError(t, destination.RunTask(&state.Task{Group: 1, Replacement: applied}))
	require.Equal(t, source.computeHash(1), destination.computeHash(1))

	require.NoError(t, destination.RunTask(&state.Task{Group: 1, Replacement: new(replicapb.AppliedState)}))
	_, err := destination.newSource().ReadChunk(&replicapb.SnapshotRequest{Group: 1})
	require.ErrorIs(t, err, state.ErrNoReplica)
}

func TestUnusedSnapshotLeavesNoKeys(t *testing.T) {
	source, destination := openFixture(t), openFixture(t)
	source.applyCommands(1, "a", "b", "c", "d")
	expected := destination.hashAndClose(destination.engine.NewView())

	require.Nil(t, destination.receiveSnapshot(source, 1))
	require.Equal(t, expected, destination.hashAndClose(destination.engine.NewView()))

	require.NotNil(t, destination.receiveSnapshot(source, math.MaxInt))
	_, states, err := state.Open(destination.engine, newMachine)
	require.NoError(t, err)
	require.Len(t, states, 3)
	require.Equal(t, expected, destination.hashAndClose(destination.engine.NewView()))
}

type failedReader struct {
	kv.Reader
	err error
}

func (r failedReader) Err() error { return r.err }

func TestPanicIsRecoveredOnlyAfterAStorageError(t *testing.T) {
	readMissingRow := func(reader kv.Reader) (err error) {
		defer state.RecoverFromStorageError(reader, &err)
		panic(fmt.Sprintf("row %d is missing", 7))
	}
	storageError := errors.New("read failed")
	require.ErrorIs(t, readMissingRow(failedReader{err: storageError}), storageError)
	require.Panics(t, func() { _ = readMissingRow(failedReader{}) })
}
