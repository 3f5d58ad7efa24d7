package split_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/split"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

const (
	historyID        = "history"
	movedNamespace   = math.MaxUint64
	stayingNamespace = 7
)

var testSplit = routing.Split{ID: 5, Parent: 0, Child: 1, First: 100, Last: math.MaxUint64}

// fixture is a parent with two namespaces and a child, whose split has begun. It implements split.Environment and shard.Transport.
type fixture struct {
	shard.Transport
	t        *testing.T
	now      time.Time
	states   [2]*kv.Memory
	machines [2]*journal.Machine
	driver   split.Driver
	client   *shard.Client

	steps          []*journalpb.SplitCommand
	throttledRange *journalpb.ChildRecord
	fileCount      int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Unix(1_800_000_000, 0)}
	f.driver = split.Driver{Environment: f, Limits: journal.ChunkLimits{KeyCount: 32, ByteCount: 1024}}
	f.client = shard.NewClientWithTransport(f, func() shard.Cluster {
		return shard.Cluster{ShardCount: 1, HistoryID: historyID, Version: api.LatestClusterVersion}
	})
	for index := range f.states {
		var err error
		f.states[index] = kv.NewMemory()
		f.machines[index], err = journal.NewMachine(f.states[index])
		require.NoError(t, err)
		history := &journalpb.History{Id: historyID, MapVersion: 1, IsChild: index == 1}
		require.Empty(t, f.applyCommand(index, &journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: history}}))
	}
	for _, namespace := range []api.NamespaceID{movedNamespace, stayingNamespace} {
		_, err := f.client.CreateNamespace(t.Context(), shard.Scope{Namespace: namespace, User: "olga"}, "project")
		require.NoError(t, err)
	}
	_, err := f.client.BeginSplit(t.Context(), historyID, testSplit)
	require.NoError(t, err)
	return f
}

func (f *fixture) Execute(_ context.Context, shardIndex int, command *journalpb.Command) (*journalpb.Result, error) {
	if step := command.GetSplit(); step != nil {
		f.steps = append(f.steps, step)
	}
	encoded, err := command.MarshalVT()
	results, _ := f.machines[shardIndex].Apply(f.states[shardIndex], journal.EncodeBatch(journal.FormatVersion, f.now.UnixNano(), 0, [][]byte{encoded}))
	return results[0], err
}

func (f *fixture) Query(_ context.Context, shardIndex int, query *journalpb.Query) (*journalpb.Answer, error) {
	return journal.AnswerQuery(f.states[shardIndex], query), nil
}

func (f *fixture) QueryVoters(ctx context.Context, shardIndex int, query *journalpb.Query) ([]*journalpb.Answer, error) {
	answer, err := f.Query(ctx, shardIndex, query)
	return []*journalpb.Answer{answer}, err
}

func (f *fixture) ProposeInParent(ctx context.Context, command *journalpb.Command) (*journalpb.Result, error) {
	return f.Execute(ctx, 0, command)
}

func (f *fixture) ViewParent(read func(kv.Reader) error) error       { return read(f.states[0]) }
func (f *fixture) ThrottleRange(child *journalpb.ChildRecord, _ int) { f.throttledRange = child }
func (f *fixture) Now() time.Time                                    { return f.now }

// applyCommand returns the code of the refusal, or "".
func (f *fixture) applyCommand(shardIndex int, command *journalpb.Command) api.Code {
	result, err := f.Execute(f.t.Context(), shardIndex, command)
	require.NoError(f.t, err)
	return api.Code(result.Refusal.GetCode())
}

func (f *fixture) newCommit(namespace uint64) *journalpb.Command {
	f.fileCount++
	name := fmt.Sprint("file-", f.fileCount)
	put := &journalpb.Operation{Op: string(api.OpPut), Path: name, Blocks: block.New([]byte(name)).AppendPacked(nil)}
	commit := &journalpb.Commit{Operations: []*journalpb.Operation{put}}
	return &journalpb.Command{Namespace: namespace, User: "olga", IdempotencyId: []byte(name), Action: &journalpb.Command_Commit{Commit: commit}}
}

// runUntil runs steps of the driver until it has sent one that isLast selects. It calls beforeStep before each.
func (f *fixture) runUntil(isLast func(*journalpb.SplitCommand) bool, beforeStep func()) {
	for stepCount := 0; !isLast(f.steps[len(f.steps)-1]); stepCount++ {
		require.Less(f.t, stepCount, 1000)
		beforeStep()
		_, err := f.driver.RunStep(f.t.Context())
		require.NoError(f.t, err)
	}
}

func (f *fixture) runUntilFrozen() {
	f.runUntil((*journalpb.SplitCommand).GetFreeze, func() { require.Empty(f.t, f.applyCommand(0, f.newCommit(movedNamespace))) })
}

func (f *fixture) runUntilCut() {
	f.runUntil(func(*journalpb.SplitCommand) bool { return journal.ReadSplitStatus(f.states[0]).IsCut(testSplit.ID) }, func() {})
}

func (f *fixture) runUntilFinished() {
	f.runUntil(func(*journalpb.SplitCommand) bool { return !f.machines[0].GetSplitSummary().HasUnfinishedSplit }, func() {})
}

func TestFreezeHoldsOnlyTheRangeAndEndsWithoutItsLeader(t *testing.T) {
	for name, elapsed := range map[string]time.Duration{"timeout": journal.FreezeDuration, "leader with an earlier clock": -time.Second} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runUntilFrozen()
			require.Nil(t, f.throttledRange)
			held := f.newCommit(movedNamespace)
			require.Equal(t, journal.CodeFrozen, f.applyCommand(0, held))
			require.Equal(t, journal.CodeFrozen, f.applyCommand(0, &journalpb.Command{Action: &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{}}}))
			require.Empty(t, f.applyCommand(0, f.newCommit(stayingNamespace)))
			_, err := f.client.GetNamespace(t.Context(), shard.Scope{Namespace: movedNamespace, User: "olga"})
			require.NoError(t, err, "reads continue")

			f.now = f.now.Add(elapsed)
			require.Empty(t, f.applyCommand(0, held), "the refusal was not recorded")
		})
	}
}

func TestRangeAcceptsCommandsBetweenTwoFreezes(t *testing.T) {
	f := newFixture(t)
	f.runUntilFrozen()
	freeze := &journalpb.Command{HistoryId: historyID, Action: &journalpb.Command_Split{Split: f.steps[len(f.steps)-1]}}
	for _, expected := range []api.Code{"", journal.CodeFrozen} {
		f.now = f.now.Add(journal.FreezeDuration)
		require.Empty(t, f.applyCommand(0, freeze))
		require.Equal(t, expected, f.applyCommand(0, f.newCommit(movedNamespace)))
	}
}

func TestPauseTakesOneChunkTheCutAndTheActivation(t *testing.T) {
	f := newFixture(t)
	f.driver.Limits = split.DefaultLimits
	f.runUntilFrozen()
	frozenStepCount := len(f.steps)
	f.runUntil(func(step *journalpb.SplitCommand) bool { return step.GetActivate() != nil }, func() { require.Nil(t, f.throttledRange) })
	require.Len(t, f.steps, frozenStepCount+3)
	require.Empty(t, f.applyCommand(1, f.newCommit(movedNamespace)))
}

func TestOwnershipIsCheckedBeforeIdempotencyAndRole(t *testing.T) {
	f := newFixture(t)
	accepted, foreign := f.newCommit(movedNamespace), f.newCommit(movedNamespace)
	foreign.User = "stranger"
	require.Empty(t, f.applyCommand(0, accepted))
	f.runUntilCut()
	for _, command := range []*journalpb.Command{accepted, foreign} {
		require.Equal(t, journal.CodeWrongOwner, f.applyCommand(0, command))
		require.Equal(t, journal.CodeFrozen, f.applyCommand(1, command))
	}
	f.runUntilFinished()
	result, err := f.Execute(t.Context(), 1, accepted)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Seq)
	require.Equal(t, api.CodeNamespaceNotFound, f.applyCommand(1, foreign))
	require.Equal(t, journal.CodeWrongOwner, f.applyCommand(1, f.newCommit(stayingNamespace)))
}

func TestChunksAreBoundedWhateverTheValuesAndTheNeighbours(t *testing.T) {
	f, scope := newFixture(t), shard.Scope{Namespace: movedNamespace, User: "olga"}
	link := api.Operation{Op: api.OpSymlink, Path: "link", Attributes: api.Attributes{Target: strings.Repeat("x", api.MaxPathBytes)}}
	_, err := f.client.Commit(t.Context(), scope, shard.Commit{Operations: []api.Operation{link}})
	require.NoError(t, err)
	const neighbourBlockCount = 2000
	for range neighbourBlockCount {
		commit := f.newCommit(stayingNamespace)
		commit.IdempotencyId = nil
		require.Empty(t, f.applyCommand(0, commit))
	}
	f.runUntilFinished()
	emptyChunkCount, pruneCount := 0, 0
	for _, step := range f.steps {
		if chunk := step.GetImportChunk(); chunk != nil && len(chunk.Keys) == 0 {
			emptyChunkCount++
		}
		pruneCount += min(int(step.GetPrune()), 1)
		require.Less(t, step.SizeVT(), f.driver.Limits.ByteCount+512)
	}
	require.Greater(t, emptyChunkCount, 1, "the scan of the neighbour's references takes several chunks")
	require.Greater(t, pruneCount, neighbourBlockCount/f.driver.Limits.KeyCount)
	file, err := f.client.StatFile(t.Context(), scope, shard.Selector{Path: "link"})
	require.NoError(t, err)
	require.Equal(t, link.Target, file.Target)
}

func TestParentHasNoTraceOfAFinishedSplitButItsRecordsOfIdempotency(t *testing.T) {
	f := newFixture(t)
	f.runUntilFrozen()
	f.runUntilFinished()
	for key := range f.states[0].Scan(nil, nil) {
		require.NotEqual(t, byte('c'), key[0], "change log")
		require.NotContains(t, string(key), strings.Repeat("\xff", 8))
	}
	for index, expected := range []api.NamespaceID{stayingNamespace, movedNamespace} {
		namespaces, err := journal.ListExportedNamespaces(f.states[index])
		require.NoError(t, err)
		require.Len(t, namespaces, 1)
		require.Equal(t, expected, namespaces[0].ID)
	}
}

func TestExportHasEachReferenceInItsOwnerOnly(t *testing.T) {
	f := newFixture(t)
	countReferences := func() (counts [2]int) {
		for index, state := range f.states {
			var parser journal.ExportedReferenceParser
			for key, value := range state.Scan(nil, nil) {
				_, isReference, err := parser.ParseReference(key, value)
				if require.NoError(t, err); isReference {
					counts[index]++
				}
			}
		}
		return counts
	}
	require.Empty(t, f.applyCommand(0, f.newCommit(movedNamespace)))
	f.runUntil(func(step *journalpb.SplitCommand) bool { return step.GetImportChunk().GetEnd().GetIsScanComplete() }, func() {})
	require.Equal(t, [2]int{1, 0}, countReferences())
	f.runUntil(func(step *journalpb.SplitCommand) bool { return step.GetActivate() != nil }, func() {})
	require.Equal(t, [2]int{0, 1}, countReferences())
	require.Error(t, journal.WalkExportedTree(f.states[0], movedNamespace, nil))
}

func TestAbortIsFinalBeforeTheCutAndHasNoEffectAfterIt(t *testing.T) {
	f := newFixture(t)
	f.runUntilFrozen()
	status, err := f.client.AbortSplit(t.Context(), historyID, testSplit)
	require.NoError(t, err)
	require.Empty(t, status.Splits)
	require.Empty(t, f.applyCommand(0, f.newCommit(movedNamespace)))
	_, err = f.client.BeginSplit(t.Context(), historyID, testSplit)
	require.Equal(t, api.CodeInvalidState, api.GetCode(err))

	f = newFixture(t)
	f.runUntilCut()
	status, err = f.client.AbortSplit(t.Context(), historyID, testSplit)
	require.NoError(t, err)
	require.True(t, status.IsCut(testSplit.ID))
	f.runUntilFinished()
}

func TestVersion3HasNoSplitCommand(t *testing.T) {
	begin := &journalpb.SplitCommand{Action: &journalpb.SplitCommand_Begin{Begin: &journalpb.ChildRecord{SplitId: 1, Shard: 1}}}
	encoded, err := (&journalpb.Command{Action: &journalpb.Command_Split{Split: begin}}).MarshalVT()
	require.NoError(t, err)
	require.EqualValues(t, api.CodeUpgradePending, journal.CheckCommandVersion(encoded, 3).GetCode())
	state := kv.NewMemory()
	machine, err := journal.NewMachine(state)
	require.NoError(t, err)
	results, _ := machine.Apply(state, journal.EncodeBatch(3, 0, 0, [][]byte{encoded}))
	require.Equal(t, "command has no action", results[0].Refusal.GetDetail())
	require.Nil(t, journal.ReadSplitStatus(state))
}

// restartAttempt records the parent's history again, as a leader does that is slow to apply the first record.
func (f *fixture) restartAttempt() {
	history := &journalpb.History{Id: historyID, MapVersion: 2}
	require.Empty(f.t, f.applyCommand(0, &journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: history}}))
	_, err := f.client.BeginSplit(f.t.Context(), historyID, testSplit)
	require.NoError(f.t, err)
}

func (f *fixture) sendToChild(step *journalpb.SplitCommand) *journalpb.Origin {
	require.Empty(f.t, f.applyCommand(1, &journalpb.Command{HistoryId: historyID, Action: &journalpb.Command_Split{Split: step}}))
	return journal.ReadSplitStatus(f.states[1]).Origin
}

func (f *fixture) requireMovedSeq(expected api.Seq) {
	namespace, err := f.client.GetNamespace(f.t.Context(), shard.Scope{Namespace: movedNamespace, User: "olga"})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, namespace.Seq)
}

func isReset(step *journalpb.SplitCommand) bool { return step.GetResetImport() != nil }
func isChunk(step *journalpb.SplitCommand) bool { return step.GetImportChunk() != nil }

func TestDelayedChunkOfAnEarlierAttemptIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.runUntil(isChunk, func() {})
	delayedChunk := f.steps[len(f.steps)-1]
	require.Empty(t, f.applyCommand(0, f.newCommit(movedNamespace)))
	f.restartAttempt()
	f.runUntil(isReset, func() {})
	f.sendToChild(delayedChunk)
	f.runUntilFinished()
	f.requireMovedSeq(1)
}

func TestDelayedResetKeepsTheProgressOfItsAttempt(t *testing.T) {
	f := newFixture(t)
	f.runUntil(isReset, func() {})
	delayedReset := f.steps[len(f.steps)-1]
	f.runUntilCut()
	require.True(t, f.sendToChild(delayedReset).Position.IsScanComplete)
}

// The driver of the second attempt has found the child importing, and the activation of the first one overtakes its reset.
func TestDelayedResetKeepsAnActiveChild(t *testing.T) {
	f := newFixture(t)
	f.runUntil(func(step *journalpb.SplitCommand) bool { return step.GetActivate() != nil }, func() {})
	f.restartAttempt()
	require.Empty(t, f.applyCommand(1, f.newCommit(movedNamespace)))
	split := journal.ReadSplitStatus(f.states[0]).Splits[0]
	f.sendToChild(&journalpb.SplitCommand{SplitId: testSplit.ID, Attempt: split.Attempt, Action: &journalpb.SplitCommand_ResetImport{ResetImport: split.Child}})
	f.runUntilFinished()
	f.requireMovedSeq(1)
}
