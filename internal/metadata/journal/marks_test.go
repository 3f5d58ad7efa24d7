package journal_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

// saveOver replaces the file at path as the editor, with a mark on the revision that it replaces.
func (f *fixture) saveOver(path string, revision api.Seq) api.Seq {
	f.Helper()
	put := newPut(path, revision, newBlocks(fmt.Sprint(path, revision), 1))
	put.SupersededRevision = revision
	result, err := f.tryCommit(f.editor, "", put)
	require.NoError(f, err)
	return result.Seq
}

// listConflictsAndMarks uses pages of two conflicts.
func (f *fixture) listConflictsAndMarks() (conflicts []api.Conflict) {
	f.Helper()
	for pagination := (shard.Pagination{Limit: 2}); ; {
		page, err := f.client.ListConflictsAndMarks(f.ctx, f.viewer, pagination)
		require.NoError(f, err)
		require.LessOrEqual(f, len(page.Conflicts), 2)
		if conflicts, pagination.Token = append(conflicts, page.Conflicts...), page.NextPageToken; pagination.Token == "" {
			return conflicts
		}
	}
}

func (f *fixture) getOnlyMark() *api.Conflict {
	f.Helper()
	conflicts := f.listConflictsAndMarks()
	require.Len(f, conflicts, 1)
	require.Equal(f, api.ConflictSuperseded, conflicts[0].Kind)
	return &conflicts[0]
}

func TestMarkNamesBothAuthorsAndAppearsInTheJournalWithItsEnd(t *testing.T) {
	f := newFixture(t)
	created := f.mustCommit(newPut("cut.txt", 0, newBlocks("first", 1))).Files[0]
	saved := f.saveOver("cut.txt", created.Revision)
	moved := f.mustCommit(newMove("cut.txt", saved, "final.txt")).Seq
	last := f.mustCommit(newPut("final.txt", moved, newBlocks("last", 1))).Seq

	mark := f.getOnlyMark()
	require.Equal(t, []string{"final.txt@4", "cut.txt@1"}, summarizeFiles([]api.FileInfo{mark.Copy, mark.Original}))
	require.Equal(t, []string{"eric", "olga"}, []string{mark.Copy.User, mark.Original.User})
	require.Equal(t, created.Revision, mark.SupersededRevision)
	copies, err := f.client.ListConflicts(f.ctx, f.viewer, shard.Pagination{})
	require.NoError(t, err)
	require.Empty(t, copies.Conflicts, "a program that does not know marks would take the file for a conflict copy")

	_, err = f.tryCommit(f.viewer, "", mark.NewEndOperation(last))
	f.requireProblem(err, api.CodeForbidden)
	require.Equal(t, last, f.mustCommit(mark.NewEndOperation(last)).Files[0].Revision, "the end of a mark is not a revision")
	require.Empty(t, f.listConflictsAndMarks())
	f.requireRefusal(api.CodeConflict, mark.NewEndOperation(last))

	var summaries []string
	for _, entry := range f.readJournal() {
		if change := entry.Changes[0]; change.SupersededRevision != 0 {
			require.Equal(t, created.FileID, change.SupersededFileID)
			summaries = append(summaries, fmt.Sprintf("%d: %s %s over %d", entry.Seq, change.Op, change.Path, change.SupersededRevision))
		}
	}
	require.Equal(t, []string{"2: update cut.txt over 1", "5: resolve final.txt over 1"}, summaries)
}

func TestEndOfAMarkConflictsWithAChangeSinceItsListing(t *testing.T) {
	f := newFixture(t)
	saved := f.saveOver("cut.txt", f.mustCommit(newPut("cut.txt", 0, nil)).Seq)
	listedWhileExisting := f.getOnlyMark()
	f.mustCommit(newDelete("cut.txt", saved))
	f.requireRefusal(api.CodeConflict, listedWhileExisting.NewEndOperation(saved))

	listedWhileDeleted := f.getOnlyMark()
	f.mustCommit(api.Operation{Op: api.OpRestore, Path: "cut.txt", SourceRevision: saved})
	f.requireRefusal(api.CodeConflict, listedWhileDeleted.NewEndOperation(saved))
	f.requireRefusal(api.CodeConflict, listedWhileExisting.NewEndOperation(saved))
	f.mustCommit(f.getOnlyMark().NewEndOperation(0))
}

func TestMarkOutlivesTheDeletionOfItsFileOrDirectory(t *testing.T) {
	for _, deletedPath := range []string{"film/cut.txt", "film"} {
		f := newFixture(t)
		saved := f.saveOver("film/cut.txt", f.mustCommit(newPut("film/cut.txt", 0, nil)).Seq)
		f.mustCommit(newDelete(deletedPath, saved))
		mark := f.getOnlyMark()
		require.Equal(t, []string{"delete film/cut.txt@3", "film/cut.txt@1"}, summarizeFiles([]api.FileInfo{mark.Copy, mark.Original}))
		f.mustCommit(mark.NewEndOperation(0))
		require.Empty(t, f.listConflictsAndMarks())
	}
}

func TestPurgeEndsTheMarksOfItsRevisionsOnly(t *testing.T) {
	f := newFixture(t)
	former := f.mustCommit(newPut("former.txt", 0, newBlocks("former", 1))).Files[0]
	put := newPut("cut.txt", 0, newBlocks("cut", 1))
	put.SupersededFileID, put.SupersededRevision = former.FileID, former.Revision
	f.saveOver("cut.txt", f.mustCommit(put).Seq)
	marks := f.listConflictsAndMarks()
	require.Len(t, marks, 2)

	_, err := f.client.Purge(f.ctx, f.owner, "", "cut.txt")
	require.NoError(t, err)
	mark := f.getOnlyMark()
	require.Equal(t, []string{"purge cut.txt@4", "former.txt@1"}, summarizeFiles([]api.FileInfo{mark.Copy, mark.Original}))
	require.NoError(t, f.client.FinishPurges(f.ctx, 0))
	f.mustCommit(f.getOnlyMark().NewEndOperation(0))
	require.Empty(t, f.listConflictsAndMarks())

	put.SupersededFileID, put.SupersededRevision = marks[1].Original.FileID, marks[1].SupersededRevision
	f.mustCommit(put)
	require.Empty(t, f.listConflictsAndMarks(), "a purged revision gets no mark")
}

func TestInvalidMarkRefusesItsCommit(t *testing.T) {
	f := newFixture(t)
	file := f.mustCommit(newPut("film/cut.txt", 0, nil)).Files[0]
	other := f.mustCommit(newPut("other.txt", 0, nil)).Files[0]
	deletionSeq := f.mustCommit(newDelete("other.txt", other.Revision)).Seq
	put := newPut("film/cut.txt", file.Revision, nil)
	for name, current := range map[string]struct {
		operation api.Operation
		fileID    api.FileID
		revision  api.Seq
	}{
		"revision of another file": {put, 0, other.Revision},
		"seq of this commit":       {put, 0, deletionSeq + 1},
		"highest seq":              {put, 0, 1<<64 - 1},
		"deletion":                 {put, other.FileID, deletionSeq},
		"directory":                {put, file.FileID - 1, file.Revision},
		"root directory":           {put, api.RootID, file.Revision},
		"unassigned ID":            {put, 99, file.Revision},
		"ID without a revision":    {put, file.FileID, 0},
		"new file":                 {newPut("new.txt", 0, nil), 0, file.Revision},
		"delete":                   {newDelete("film/cut.txt", file.Revision), 0, file.Revision},
		"move to the same path":    {newMove("film/cut.txt", file.Revision, "film/cut.txt"), 0, file.Revision},
	} {
		current.operation.SupersededFileID, current.operation.SupersededRevision = current.fileID, current.revision
		require.Equal(t, new(0), f.requireRefusal(api.CodeInvalidRequest, current.operation).OperationIndex, name)
	}
	require.Len(t, f.readJournal(), int(deletionSeq))
}

func TestSupersededSeqIsTheLastOneAtWhichTheRevisionWasCurrent(t *testing.T) {
	f := newFixture(t)
	member := f.mustCommit(newPut("old/a", 0, nil)).Files[0]
	lastSeq := f.mustCommit(newPut("old/b", 0, nil)).Seq
	f.mustCommit(newDelete("old", lastSeq))
	staged := f.mustCommit(newPut("staged/a", 0, nil)).Seq
	move := newMove("staged", staged, "old")
	move.SupersededFileID, move.SupersededRevision = member.FileID, member.Revision
	movedSeq := f.mustCommit(move).Seq
	mark := f.getOnlyMark()
	require.Equal(t, lastSeq, mark.SupersededSeq)
	f.mustCommit(mark.NewEndOperation(movedSeq))

	lastSeq = f.mustCommit(newPut("old/c", 0, nil)).Seq
	put := newPut("old/a", f.mustCommit(newPut("old/a", staged, nil)).Seq, nil)
	put.SupersededRevision = staged
	f.mustCommit(put)
	require.Equal(t, lastSeq, f.getOnlyMark().SupersededSeq)
}

func TestMarkWaitsForTheClusterVersion(t *testing.T) {
	f := newFixture(t)
	f.transport = shardtest.NewTransportAtVersion(api.BaseClusterVersion, 1, time.Now)
	f.client = f.transport.NewClient()
	_, err := f.client.CreateNamespace(f.ctx, f.owner, "project")
	require.NoError(t, err)
	put := newPut("cut.txt", f.mustCommit(newPut("cut.txt", 0, nil)).Seq, nil)
	put.SupersededRevision = put.BaseRevision
	f.requireRefusal(api.CodeUpgradePending, put)
	f.transport.ClusterVersion.Store(api.MarksClusterVersion)
	f.mustCommit(put)
	f.viewer = f.owner
	require.Equal(t, put.BaseRevision, f.getOnlyMark().SupersededRevision)
}

func TestRandomChangesEndNoMark(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		openRevisions, copyCount := map[api.Seq]bool{}, 0
		for step := range 60 {
			files, newPath := f.listTree(0, 100), fmt.Sprintf("file-%d", step)
			if len(files) == 0 {
				f.mustCommit(newPut(newPath, 0, nil))
				continue
			}
			switch file := files[random.IntN(len(files))]; random.IntN(7) {
			case 0:
				put := newPut(newPath, 0, nil)
				put.ConflictOf, copyCount = file.FileID, copyCount+1
				f.mustCommit(put)
			case 1:
				f.mustCommit(newMove(file.Path, file.Revision, newPath))
			case 2:
				if f.mustCommit(newDelete(file.Path, file.Revision)); file.ConflictOf != 0 {
					copyCount--
				}
			case 3:
				if marks := f.listConflictsAndMarks()[copyCount:]; len(marks) > 0 {
					mark := marks[random.IntN(len(marks))]
					f.mustCommit(mark.NewEndOperation(0))
					delete(openRevisions, mark.SupersededRevision)
				}
			case 4:
				f.mustCommit(newPut(file.Path, file.Revision, nil))
			default:
				f.saveOver(file.Path, file.Revision)
				openRevisions[file.Revision] = true
			}
			marks := f.listConflictsAndMarks()[copyCount:]
			require.Len(t, marks, len(openRevisions), "seed %d", seed)
			for _, mark := range marks {
				require.True(t, openRevisions[mark.SupersededRevision], "seed %d", seed)
			}
		}
	}
}
