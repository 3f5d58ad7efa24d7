package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const testFileID = 7

// newValidHistory creates a file and updates it twice. Commit n runs from 10n to 10n+5.
func newValidHistory() *History {
	h := &History{}
	for index, op := range []api.ChangeOp{api.ChangeCreate, api.ChangeUpdate, api.ChangeUpdate} {
		seq, contentID := api.Seq(index+1), block.Hash{byte(index + 1)}
		h.Commits = append(h.Commits, &Commit{
			Device: "a", Operations: []Operation{{Op: op, FileID: testFileID, Base: seq - 1, ContentID: contentID}},
			Start: time.Duration(10 * seq), End: time.Duration(10*seq + 5), Outcome: Acknowledged, Seq: seq,
		})
		h.Journal = append(h.Journal, &api.JournalEntry{
			Seq: seq, Device: "a", Changes: []api.Change{{Op: op, FileState: api.FileState{FileID: testFileID, ContentID: contentID}}},
		})
	}
	return h
}

func addConflict(base api.Seq, end time.Duration) func(*History) {
	return func(h *History) {
		h.Commits = append(h.Commits, &Commit{
			Device: "b", Operations: []Operation{{Op: api.ChangeDelete, FileID: testFileID, Base: base}}, End: end, Outcome: Conflict,
		})
	}
}

// addUnknownDeletes adds one timed-out delete for each of bases, and one entry.
func addUnknownDeletes(bases ...api.Seq) func(*History) {
	return func(h *History) {
		for _, base := range bases {
			addConflict(base, 50)(h)
			h.Commits[len(h.Commits)-1].Outcome = Unknown
		}
		h.Journal = append(h.Journal, &api.JournalEntry{
			Seq: 4, Device: "b", Changes: []api.Change{{Op: api.ChangeDelete, FileState: api.FileState{FileID: testFileID}}},
		})
	}
}

func setReads(reads ...Read) func(*History) { return func(h *History) { h.Reads = reads } }

func TestCheck(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify   func(*History)
		expected Promise
	}{
		"unknown outcome that was applied":           {modify: func(h *History) { h.Commits[1].Outcome = Unknown }},
		"unknown outcome that was not applied":       {modify: func(h *History) { h.Commits[2].Outcome, h.Journal = Unknown, h.Journal[:2] }},
		"timed-out deletes, one with a current base": {modify: addUnknownDeletes(1, 3, 2)},
		"conflict with a replaced base":              {modify: addConflict(1, 22)},
		"reads concurrent with a write":              {modify: setReads(Read{testFileID, 1, 21, 22}, Read{testFileID, 2, 23, 24})},

		"acknowledged commit is lost":       {func(h *History) { h.Journal = h.Journal[:2] }, DurableCommit},
		"acknowledged commit is replaced":   {func(h *History) { h.Journal[1].Changes[0].ContentID[1] = 9 }, DurableCommit},
		"one seq is acknowledged twice":     {func(h *History) { h.Commits = append(h.Commits, new(*h.Commits[2])) }, DurableCommit},
		"retry is applied twice":            {func(h *History) { h.Journal = append(h.Journal, h.Journal[2]) }, RevisionRetention},
		"refused commit is applied":         {func(h *History) { h.Commits[2].Outcome = Conflict }, RevisionRetention},
		"stale base is accepted":            {func(h *History) { h.Commits[2].Operations[0].Base = 1 }, BaseCheck},
		"timed-out deletes, all stale":      {addUnknownDeletes(1, 2), BaseCheck},
		"current base is refused":           {addConflict(3, 50), BaseCheck},
		"base is refused before it changes": {addConflict(1, 19), BaseCheck},
		"order contradicts real time":       {func(h *History) { h.Commits[1].Start, h.Commits[1].End = 40, 45 }, TotalOrder},
		"one of several reads is stale":     {setReads(Read{testFileID, 1, 16, 40}, Read{testFileID, 1, 26, 27}, Read{testFileID, 1, 17, 18}), TotalOrder},
		"read precedes its write":           {setReads(Read{testFileID, 2, 5, 26}, Read{testFileID, 2, 17, 18}, Read{testFileID, 2, 26, 27}), TotalOrder},
		"read is stale":                     {setReads(Read{testFileID, 1, 26, 27}), TotalOrder},
		"reads move backward":               {setReads(Read{testFileID, 2, 21, 22}, Read{testFileID, 1, 23, 24}), TotalOrder},
	} {
		t.Run(name, func(t *testing.T) {
			h := newValidHistory()
			testCase.modify(h)
			if violations := h.Check(); testCase.expected == "" {
				require.Empty(t, violations)
			} else {
				require.NotEmpty(t, violations)
				require.Equal(t, testCase.expected, violations[0].Promise, violations[0].Detail)
			}
		})
	}
}

func TestTombstoneIsAcceptedOnlyForAPurgedFile(t *testing.T) {
	delivered, stored := newValidHistory().Journal[0], newValidHistory().Journal[0]
	isNeverPurged := func(api.FileID) bool { return false }
	require.True(t, AreEntriesEqual(delivered, stored, isNeverPurged))
	stored.Changes[0].Op = api.ChangePurge
	require.False(t, AreEntriesEqual(delivered, stored, isNeverPurged))
	require.True(t, AreEntriesEqual(delivered, stored, func(api.FileID) bool { return true }))
}

func TestUptimeExcludesOutages(t *testing.T) {
	var outages Outages
	outages.Begin(time.Unix(10, 0))
	outages.End(time.Unix(20, 0))
	outages.Begin(time.Unix(30, 0))
	for _, testCase := range []struct{ start, end, expected int64 }{{1, 8, 7}, {3, 22, 7}, {9, 24, 4}, {12, 18, 0}, {22, 50, 8}, {31, 50, 0}} {
		require.Equal(t, time.Duration(testCase.expected)*time.Second,
			outages.MeasureLongestUptime(time.Unix(testCase.start, 0), time.Unix(testCase.end, 0)), "%+v", testCase)
	}
}
