package journal

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// batchFixture applies batches to a machine in which "ana" owns the namespaces 1 and 2.
type batchFixture struct {
	state   *kv.Memory
	machine *Machine
	version uint32
}

func newBatchFixture(t *testing.T, version uint32) *batchFixture {
	state := kv.NewMemory()
	machine, err := NewMachine(state)
	require.NoError(t, err)
	f := &batchFixture{state: state, machine: machine, version: version}
	action := &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: "films"}}
	f.applyCommands(&journalpb.Command{Namespace: 1, User: "ana", Action: action}, &journalpb.Command{Namespace: 2, User: "ana", Action: action})
	return f
}

func (f *batchFixture) applyCommands(commands ...*journalpb.Command) []*journalpb.Result {
	batch := &journalpb.Batch{FormatVersion: f.version, TimeUnixNano: 1}
	for _, command := range commands {
		batch.Commands = append(batch.Commands, encodeRecord(command))
	}
	results, _ := f.machine.Apply(f.state, encodeRecord(batch))
	return results
}

func newCommitCommand(namespace uint64, steps ...*operation) *journalpb.Command {
	return &journalpb.Command{Namespace: namespace, User: "ana", Action: &journalpb.Command_Commit{Commit: &journalpb.Commit{Operations: steps}}}
}

func (f *batchFixture) commitOperations(steps ...*operation) *journalpb.Result {
	return f.applyCommands(newCommitCommand(1, steps...))[0]
}

func TestCommitWithTooManyLookupsIsRefused(t *testing.T) {
	f, mkdir := newBatchFixture(t, FormatVersion), &operation{Op: "mkdir", Path: strings.Repeat("d/", api.MaxPathDepth-1) + "d"}
	require.EqualValues(t, api.CodeTooLarge, f.commitOperations(slices.Repeat([]*operation{mkdir}, api.MaxOperationsPerCommit)...).Refusal.GetCode())

	mkdir = &operation{Op: "mkdir", FileId: f.commitOperations(mkdir).FileIds[0]}
	require.Nil(t, f.commitOperations(slices.Repeat([]*operation{mkdir}, api.MaxOperationsPerCommit)...).Refusal, "operations share their ancestors")
}

// countingState counts the point reads that reach the storage engine.
type countingState struct {
	kv.Reader
	readCount int
}

func (s *countingState) Get(key []byte) ([]byte, bool) {
	s.readCount++
	return s.Reader.Get(key)
}

func TestOperationsBeneathARenamedDirectoryShareTheirSearch(t *testing.T) {
	f, steps := newBatchFixture(t, FormatVersion), make([]*operation, 100)
	for index := range steps {
		steps[index] = &operation{Op: "put", Path: fmt.Sprint("top/", strings.Repeat("d/", 250), index)}
	}
	require.Nil(t, f.commitOperations(steps...).Refusal)
	require.Nil(t, f.commitOperations(&operation{Op: "move", Path: "top", BaseRevision: 1, Destination: "Top"}).Refusal)
	for _, step := range steps {
		step.Op, step.BaseRevision = "delete", 1
	}
	state := &countingState{Reader: f.state}
	require.Nil(t, AnswerQuery(state, &journalpb.Query{Type: journalpb.Query_PREVIEW_COMMIT, Command: newCommitCommand(1, steps...)}).Refusal)
	require.Less(t, state.readCount, 10_000)
}

func TestBatchDefersTheCommandsOfANamespaceThatHasUsedItsBudget(t *testing.T) {
	for version, expectedCode := range map[uint32]string{1: "", 2: "deferred"} {
		f := newBatchFixture(t, version)
		parentID := f.commitOperations(&operation{Op: "mkdir", Path: strings.Repeat(strings.Repeat("d", 255)+"/", 13) + "d"}).FileIds[0]
		var steps []*operation
		for index := range 3 {
			steps = append(steps, &operation{Op: "mkdir", ParentId: parentID, Path: fmt.Sprint(index, strings.Repeat("/d", 239))})
		}
		put := newCommitCommand(1, &operation{Op: "put", Path: "note"})
		put.IdempotencyId = []byte("key")
		results := f.applyCommands(newCommitCommand(1, steps...), put, newCommitCommand(2, &operation{Op: "put", Path: "note"}))
		require.Nil(t, results[0].Refusal)
		require.Equal(t, expectedCode, results[1].Refusal.GetCode())
		require.Nil(t, results[2].Refusal)
		require.EqualValues(t, 3, f.applyCommands(put)[0].Seq)
	}
}

func TestLocatingLocksCountsAgainstTheBudget(t *testing.T) {
	f := newBatchFixture(t, FormatVersion)
	for index := range 600 {
		path := fmt.Sprint("locked/", index)
		lock := &journalpb.Command_AcquireLock{AcquireLock: &journalpb.AcquireLock{Path: path}}
		f.applyCommands(newCommitCommand(1, &operation{Op: "put", Path: path}), &journalpb.Command{Namespace: 1, User: "ana", Action: lock})
	}
	seq := f.commitOperations(&operation{Op: "move", Path: "locked", BaseRevision: 1, Destination: strings.Repeat("d/", 250) + "d"},
		&operation{Op: "mkdir", Path: "a"}, &operation{Op: "mkdir", Path: "b"}).Seq
	results := f.applyCommands(newCommitCommand(1, &operation{Op: "delete", Path: "a", BaseRevision: seq}),
		newCommitCommand(1, &operation{Op: "delete", Path: "b", BaseRevision: seq}))
	require.Nil(t, results[0].Refusal)
	require.Equal(t, "deferred", results[1].Refusal.GetCode())
}

// nestDirectory moves the directory "0" beneath levelCount paths of 3.8 KB, and returns the last seq.
func (f *batchFixture) nestDirectory(t *testing.T, levelCount int) (seq uint64) {
	for level := range levelCount {
		destination := fmt.Sprint(level+1, strings.Repeat("/"+strings.Repeat("d", 255), 15))
		result := f.commitOperations(&operation{Op: "move", Path: fmt.Sprint(level), BaseRevision: uint64(level + 1), Destination: destination})
		require.Nil(t, result.Refusal)
		seq = result.Seq
	}
	return seq
}

func TestVersion1TreeBeyondThePathLimitsCanOnlyShrink(t *testing.T) {
	f := newBatchFixture(t, 1)
	directoryID := f.commitOperations(&operation{Op: "mkdir", Path: "0"}, &operation{Op: "put", Path: "0/f"}).FileIds[0]
	seq := f.nestDirectory(t, 2)

	f.version = FormatVersion
	require.EqualValues(t, api.CodeInvalidPath, f.commitOperations(&operation{Op: "move", Path: "2", BaseRevision: seq, Destination: "longer"}).Refusal.GetCode())
	require.Nil(t, f.commitOperations(&operation{Op: "move", Path: "2", BaseRevision: seq, Destination: "3"}).Refusal)
	require.Nil(t, f.commitOperations(&operation{Op: "move", FileId: directoryID, BaseRevision: seq, Destination: "0"}).Refusal)
	require.Nil(t, f.commitOperations(&operation{Op: "move", Path: "0", BaseRevision: seq + 2, Destination: "longer"}).Refusal)
}

func TestOversizedEntryOfVersion1IsReadable(t *testing.T) {
	f, steps := newBatchFixture(t, 1), make([]*operation, 1000)
	for index := range steps {
		steps[index] = &operation{Op: "put", Path: fmt.Sprint("0/", index)}
	}
	for index, fileID := range f.commitOperations(steps...).FileIds {
		steps[index] = &operation{Op: "move", FileId: fileID, BaseRevision: 1, Destination: fmt.Sprint("f", index)}
	}
	seq := f.nestDirectory(t, 10)
	require.Nil(t, f.commitOperations(steps...).Refusal)

	encoded := AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_READ_JOURNAL, Namespace: 1, User: "ana", Seq: seq}).Entries[0]
	require.Less(t, len(encoded), MaxEntryBytes)
	require.Len(t, decodeRecord[wire.JournalEntry](encoded).Changes, len(steps))
}
