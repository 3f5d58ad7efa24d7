package journal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// failableState records a reported corruption, as the storage engine does.
type failableState struct {
	*kv.Memory
	err error
}

func (s *failableState) ReportCorruption(err error) { s.err = err }

func (s *failableState) Err() error { return s.err }

func newPutOperation(path string, baseRevision uint64) *operation {
	return &operation{Op: "put", Path: path, BaseRevision: baseRevision, Blocks: block.New(fmt.Append(nil, path, baseRevision)).AppendPacked(nil)}
}

func (f *batchFixture) createFiles(t *testing.T, count int) {
	steps := make([]*operation, count)
	for index := range steps {
		steps[index] = newPutOperation(fmt.Sprint("bulk/", index), 0)
	}
	require.Nil(t, f.commitOperations(steps...).Refusal)
}

// finishMigration restarts the machine before each step, and returns the number of steps.
func (f *batchFixture) finishMigration(t *testing.T, afterStep func()) (stepCount int) {
	for f.version = FormatVersion; stepCount == 0 || f.machine.NeedsMigrationStep(); stepCount++ {
		var err error
		f.machine, err = NewMachine(f.state)
		require.NoError(t, err)
		f.applyCommands()
		afterStep()
	}
	return stepCount
}

func readValues(state kv.Reader) map[string]string {
	values := map[string]string{}
	for key, value := range newCheckedReader(state).Scan([]byte{prefixShardState + 1}, nil) {
		values[string(key)] = string(value)
	}
	return values
}

func TestMigrationKeepsEveryValueWhileCommitsContinue(t *testing.T) {
	migrated, unmigrated := newBatchFixture(t, 3), newBatchFixture(t, 3)
	migrated.createFiles(t, 3000)
	unmigrated.createFiles(t, 3000)
	random := rand.New(rand.NewPCG(1, 2))
	order := random.Perm(3000)
	stepCount := migrated.finishMigration(t, func() {
		for _, index := range order[:20] {
			step := newPutOperation(fmt.Sprint("bulk/", index), 1)
			require.Nil(t, migrated.commitOperations(step).Refusal)
			require.Nil(t, unmigrated.commitOperations(step).Refusal)
		}
		order = order[20:]
		require.Equal(t, readValues(unmigrated.state), readValues(migrated.state))
	})
	require.Greater(t, stepCount, 5)
	require.False(t, unmigrated.machine.NeedsMigrationStep())
	for key, value := range readValues(unmigrated.state) {
		stored, _ := unmigrated.state.Get([]byte(key))
		require.Equal(t, value, string(stored), "version 3 stores no checksum")
	}
}

func TestEveryChangedOrMisplacedValueFails(t *testing.T) {
	for _, version := range []uint32{1, 3, FormatVersion} {
		f := newBatchFixture(t, version)
		f.createFiles(t, 3)
		require.Nil(t, f.commitOperations(newPutOperation("bulk/0", 1), &operation{Op: "delete", Path: "bulk/1", BaseRevision: 1}).Refusal)
		f.finishMigration(t, func() {})
		var previous []byte
		for key, stored := range f.state.Scan([]byte{prefixShardState + 1}, nil) {
			if key[0] == prefixBlockReference {
				continue
			}
			changed := bytes.Clone(stored)
			changed[0] ^= 1
			for _, wrong := range [][]byte{changed, previous, stored[:len(stored)-checksumSize]} {
				state := &failableState{Memory: f.state.Clone()}
				state.Set(key, wrong)
				_, found := newCheckedReader(state).Get(key)
				require.False(t, found, "key %q", key)
				require.Error(t, state.Err())
				state.err = nil
				for copiedKey := range NewCopyReader(state).Scan(nil, nil) {
					require.Negative(t, bytes.Compare(copiedKey, key))
				}
				require.Error(t, state.Err())
			}
			previous = bytes.Clone(stored)
		}
	}
}

func TestQueriesAndCommitsFailOnTheHashOfAnotherFile(t *testing.T) {
	f, first, second := newBatchFixture(t, FormatVersion), newPutOperation("first", 0), newPutOperation("second", 0)
	require.Nil(t, f.commitOperations(first, second).Refusal)
	state := &failableState{Memory: f.state}
	for key, stored := range state.Scan(nil, nil) {
		state.Set(key, bytes.ReplaceAll(stored, first.Blocks, second.Blocks))
	}
	AnswerQuery(state, &journalpb.Query{Type: journalpb.Query_OPEN_FILE, Namespace: 1, User: "ana", Path: "first"})
	require.ErrorContains(t, state.Err(), "does not match its checksum")

	state.err = nil
	machine, err := NewMachine(state)
	require.NoError(t, err)
	machine.Apply(state, EncodeBatch(FormatVersion, 1, 0, [][]byte{encodeRecord(newCommitCommand(1, &operation{Op: "delete", Path: "first", BaseRevision: 1}))}))
	require.ErrorContains(t, state.Err(), "does not match its checksum")
}

func TestEarlierCherokeeNamesGetNoOtherSpelling(t *testing.T) {
	names := []string{"Ꮳꮃꭹ", "ꮳᎳꭹ", "ꮳꮃᎩ"}
	f := newBatchFixture(t, 1)
	require.Nil(t, f.commitOperations(&operation{Op: "put", Path: names[0]}, &operation{Op: "put", Path: names[1]}).Refusal)
	f.createFiles(t, 1500)
	f.finishMigration(t, func() {})
	for _, name := range names[:2] {
		require.Equal(t, "conflict", f.commitOperations(&operation{Op: "put", Path: names[2]}).Refusal.GetCode())
		require.Nil(t, f.commitOperations(&operation{Op: "delete", Path: name, BaseRevision: 1}).Refusal)
	}
	require.Nil(t, f.commitOperations(&operation{Op: "put", Path: names[2]}).Refusal)
	require.Equal(t, "conflict", f.commitOperations(&operation{Op: "put", Path: names[0]}).Refusal.GetCode())
}

func TestUndeletionReturnsEverySpellingOfACherokeeName(t *testing.T) {
	f := newBatchFixture(t, 2)
	require.Nil(t, f.commitOperations(newPutOperation("job/Ꮳꮃ.txt", 0), newPutOperation("job/ꮳᎳ.txt", 0),
		newPutOperation("job/Ꭹ/first", 0), newPutOperation("job/ꭹ/second", 0)).Refusal)
	require.Nil(t, f.commitOperations(&operation{Op: "delete", Path: "job", BaseRevision: 1}).Refusal)
	f.finishMigration(t, func() {})
	planUndeletion := func() (paths []string, steps []*operation) {
		for _, step := range AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_PLAN_UNDELETION, Namespace: 1, User: "ana", Path: "job", Seq: 1}).UndeletionSteps {
			require.NotNil(t, step.Operation, step.Path)
			paths, steps = append(paths, step.Path), append(steps, step.Operation)
		}
		return paths, steps
	}
	paths, steps := planUndeletion()
	require.ElementsMatch(t, []string{"job", "job/Ꮳꮃ.txt", "job/ꮳᎳ (4).txt", "job/Ꭹ", "job/Ꭹ/first", "job/ꭹ (7)", "job/ꭹ (7)/second"}, paths)
	command, pins := newCommitCommand(1, steps...), &journalpb.Pins{}
	command.GetCommit().Pins = pins
	for _, source := range AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_PREVIEW_COMMIT, Command: command}).Contents {
		pins.ContentIds = append(pins.ContentIds, source.ContentId...)
	}
	require.Nil(t, f.applyCommands(command)[0].Refusal)
	paths, _ = planUndeletion()
	require.Empty(t, paths)
}
