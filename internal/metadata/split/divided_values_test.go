package split_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/split"
)

// commitLargeEntry returns the file IDs of a journal entry that spans several chunks.
func (f *fixture) commitLargeEntry() []uint64 {
	command := f.newCommit(movedNamespace)
	commit := command.GetCommit()
	for index := range 60 {
		name := fmt.Sprint(f.fileCount, "-", index, strings.Repeat("x", 240))
		commit.Operations = append(commit.Operations, &journalpb.Operation{Op: string(api.OpPut), Path: name, Blocks: block.New([]byte(name)).AppendPacked(nil)})
	}
	result, err := f.Execute(f.t.Context(), 0, command)
	require.NoError(f.t, err)
	require.Nil(f.t, result.Refusal)
	return result.FileIds
}

// readMovedPairs returns the stored pairs of movedNamespace.
func (f *fixture) readMovedPairs(shardIndex int) map[string]string {
	pairs := map[string]string{}
	for key, value := range f.states[shardIndex].Scan(nil, nil) {
		if strings.Contains(string(key), strings.Repeat("\xff", 8)) {
			pairs[string(key)] = string(value)
		}
	}
	return pairs
}

func TestChildEqualsItsParentAlthoughDividedValuesChangeBetweenChunks(t *testing.T) {
	for seed := range uint64(40) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.driver.Limits = journal.ChunkLimits{KeyCount: 8 << random.IntN(5), ByteCount: 8 << 10}
		fileIDs := append(f.commitLargeEntry(), f.commitLargeEntry()...)
		random.Shuffle(len(fileIDs), func(i, j int) { fileIDs[i], fileIDs[j] = fileIDs[j], fileIDs[i] })
		fileIDs = fileIDs[:2+random.IntN(8)]
		laterPurgeCount := len(fileIDs) / 2 // These follow the scan.
		f.runUntil(func(step *journalpb.SplitCommand) bool { return step.GetActivate() != nil }, func() {
			end := f.steps[len(f.steps)-1].GetImportChunk().GetEnd()
			if f.now = f.now.Add(journal.FreezeDuration); end.GetValueOffset() == 0 || random.IntN(2) == 0 {
				return
			} else if len(fileIDs) == 0 || len(fileIDs) <= laterPurgeCount && !end.IsScanComplete {
				return
			}
			purge := &journalpb.Command_Purge{Purge: &journalpb.Purge{FileId: fileIDs[0]}}
			if f.applyCommand(0, &journalpb.Command{Namespace: movedNamespace, User: "olga", Action: purge}) == "" {
				fileIDs = fileIDs[1:]
				require.Empty(t, f.applyCommand(0, &journalpb.Command{Action: &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{}}}))
			}
		})
		require.Equal(t, f.readMovedPairs(0), f.readMovedPairs(1), "seed %d", seed)
		f.runUntilFinished()
	}
}

func TestParentKeepsItsCopyIfTheChildImportedAnother(t *testing.T) {
	f := newFixture(t)
	f.commitLargeEntry()
	entryKey := "J" + strings.Repeat("\xff", 8) + "\x00\x00\x00\x00\x00\x00\x00\x01"
	f.runUntilCut()
	position := f.sendToChild(f.steps[1]).Position
	chunk := &journalpb.ImportChunk{Start: position, End: position, Keys: [][]byte{[]byte(entryKey)}, Values: [][]byte{[]byte("wrong")}}
	f.sendToChild(&journalpb.SplitCommand{SplitId: testSplit.ID, Attempt: f.steps[1].Attempt, Action: &journalpb.SplitCommand_ImportChunk{ImportChunk: chunk}})

	expected := f.readMovedPairs(0)
	require.Contains(t, expected, entryKey)
	var err error
	for range 100 {
		_, err = f.driver.RunStep(t.Context())
	}
	require.ErrorIs(t, err, split.ErrCopyDiffers)
	require.Equal(t, expected, f.readMovedPairs(0))
}
