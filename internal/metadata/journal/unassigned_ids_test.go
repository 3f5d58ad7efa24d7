package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestConflictOfAnUnassignedIDIsRefusedOrListed(t *testing.T) {
	for _, version := range []uint32{2, FormatVersion} {
		f := newBatchFixture(t, version)
		f.machine.shard.FileIdFloor = 1 << 32
		require.Nil(t, f.commitOperations(&operation{Op: "put", Path: "other"}).Refusal)
		result := f.commitOperations(&operation{Op: "put", Path: "copy", ConflictOf: 7})
		if version == FormatVersion {
			require.Equal(t, "invalid_request", result.Refusal.GetCode())
			continue
		}
		conflict := f.listChanges(t, journalpb.Query_LIST_CONFLICTS, 0)
		require.Equal(t, []string{"copy", "copy"}, []string{conflict[0].Path, conflict[1].Path})
	}
}
