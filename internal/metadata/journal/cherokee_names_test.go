package journal

import (
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

type scanCounter struct {
	kv.Reader
	scanCount int
}

func (c *scanCounter) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	c.scanCount++
	return c.Reader.Scan(lower, upper)
}

// A scan steps over the tombstones of deleted names, which no limit of a commit counts.
func TestCreationOfACherokeeNameScansNothing(t *testing.T) {
	state := &scanCounter{Reader: newBatchFixture(t, FormatVersion).state}
	command := newCommitCommand(1, &operation{Op: "put", Path: strings.Repeat("Ꮳ", 80)})
	require.Nil(t, AnswerQuery(state, &journalpb.Query{Type: journalpb.Query_PREVIEW_COMMIT, Command: command}).Refusal)
	require.Zero(t, state.scanCount)
}

func TestCherokeeNamesAreUniqueInAnyCase(t *testing.T) {
	names := []string{"ᏣᎳᎩ.txt", "ꮳꮃꭹ.TXT", "Ꮳꮃꭹ.txt", "ꮳᎳꭹ.txt"}
	for firstIndex, first := range names {
		for _, second := range names {
			f := newBatchFixture(t, []uint32{2, 2, 3, 3}[firstIndex])
			require.Nil(t, f.commitOperations(&operation{Op: "put", Path: first}, &operation{Op: "put", Path: "other"}).Refusal)
			f.version = FormatVersion
			move := &operation{Op: "move", Path: "other", BaseRevision: 1, Destination: second}
			require.Equal(t, "conflict", f.commitOperations(&operation{Op: "put", Path: second}).Refusal.GetCode())
			require.Equal(t, "conflict", f.commitOperations(move).Refusal.GetCode())
			require.Nil(t, f.commitOperations(&operation{Op: "delete", Path: first, BaseRevision: 1}, move).Refusal)
			require.Nil(t, f.commitOperations(&operation{Op: "move", Path: second, BaseRevision: 2, Destination: first}).Refusal)
		}
	}
}

func TestCherokeePairOfVersion2StaysUsable(t *testing.T) {
	f := newBatchFixture(t, 2)
	fileIDs := f.commitOperations(&operation{Op: "put", Path: "ᏣᎳᎩ"}, &operation{Op: "put", Path: "ꮳꮃꭹ"}).FileIds
	f.version = FormatVersion
	for index, name := range []string{"ᏣᎳᎩ", "ꮳꮃꭹ"} {
		result := f.commitOperations(
			&operation{Op: "move", Path: name, BaseRevision: 1, Destination: "temporary"}, &operation{Op: "move", FileId: fileIDs[index], BaseRevision: 1, Destination: name})
		require.Equal(t, []uint64{fileIDs[index], fileIDs[index]}, result.FileIds)
	}
}
