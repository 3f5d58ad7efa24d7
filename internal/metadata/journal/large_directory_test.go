package journal

import (
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestLargeDirectoryMovesAfterItsDeepSubtreeIsDeleted(t *testing.T) {
	f := newBatchFixture(t, FormatVersion)
	require.Nil(t, f.commitOperations(&operation{Op: "mkdir", Path: "shot" + strings.Repeat("/d", 255)}).Refusal)
	for commitIndex := range 5 {
		steps := make([]*operation, 3400)
		for index := range steps {
			steps[index] = &operation{Op: "put", Path: fmt.Sprint("shot/", commitIndex, "-", index)}
		}
		require.Nil(t, f.commitOperations(steps...).Refusal)
	}
	move := &operation{Op: "move", Path: "shot", BaseRevision: 6, Destination: "archive/shot"}
	require.NotNil(t, f.commitOperations(move).Refusal)
	require.Nil(t, f.commitOperations(&operation{Op: "delete", Path: "shot/d", BaseRevision: 6}).Refusal)
	require.Nil(t, f.commitOperations(move).Refusal)
}

// scanCountingState counts scans, each of which may step over any number of tombstones.
type scanCountingState struct {
	kv.Reader
	scanCount int
}

func (s *scanCountingState) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	s.scanCount++
	return s.Reader.Scan(lower, upper)
}

func TestCommitScansOnlyADirectoryOfVersion1AndOnlyOnce(t *testing.T) {
	for version, expectedCount := range map[uint32]int{1: 1, 2: 0} {
		f := newBatchFixture(t, version)
		fileIDs := f.commitOperations(&operation{Op: "mkdir", Path: "a"}, &operation{Op: "mkdir", Path: "deep"},
			&operation{Op: "mkdir", Path: "deep" + strings.Repeat("/d", 254)}).FileIds
		var steps []*operation
		addMove := func(fileID uint64, destination string) {
			steps = append(steps, &operation{Op: "move", FileId: fileID, BaseRevision: 1, Destination: destination})
		}
		for range 3 {
			if version == 2 {
				addMove(fileIDs[1], "a/deep")
				addMove(fileIDs[1], "deep")
			}
			addMove(fileIDs[0], "b/a")
			addMove(fileIDs[0], "a")
		}
		state := &scanCountingState{Reader: f.state}
		require.Nil(t, AnswerQuery(state, &journalpb.Query{Type: journalpb.Query_PREVIEW_COMMIT, Command: newCommitCommand(1, steps...)}).Refusal)
		require.Equal(t, expectedCount, state.scanCount)
	}
}

func TestDeletingAFileOfVersion1DoesNotUncountAnother(t *testing.T) {
	f := newBatchFixture(t, 1)
	directoryID := f.commitOperations(&operation{Op: "mkdir", Path: "a"}, &operation{Op: "put", Path: "a/b/old"}).FileIds[0]
	f.version = FormatVersion
	require.Nil(t, f.commitOperations(&operation{Op: "put", Path: "a/b/new"}, &operation{Op: "delete", Path: "a/b/old", BaseRevision: 1}).Refusal)
	execution := newTransaction(nil, &writeBuffer{Reader: newCheckedReader(f.state)}, nil, newCommitCommand(1), 0)
	counts, _ := execution.getChildCounts(&node{FileId: directoryID})
	require.Equal(t, subtreeBound{pathLength{2, len("/b/new")}, true}, counts.getBound())
}

func TestRemovalOfANonMemberIsNotAudited(t *testing.T) {
	for omitsAudit, expectedCount := range map[bool]int{false: 1, true: 0} {
		f := newBatchFixture(t, FormatVersion)
		removal := &journalpb.Command_SetMember{SetMember: &journalpb.SetMember{User: "ann", OmitsRedundantAudit: omitsAudit}}
		require.Nil(t, f.applyCommands(&journalpb.Command{Namespace: 1, User: "ana", Action: removal})[0].Refusal)
		require.Len(t, AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_LIST_AUDIT_RECORDS}).AuditRecords, expectedCount)
	}
}
