package journal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api/wire"
)

func TestReplayOfVersion1StoresNoOversizedOldPaths(t *testing.T) {
	f, steps := newBatchFixture(t, 1), make([]*operation, 4000)
	for index := range steps {
		steps[index] = &operation{Op: "put", Path: fmt.Sprint("0/", index)}
	}
	for index, fileID := range f.commitOperations(steps...).FileIds {
		steps[index] = &operation{Op: "move", FileId: fileID, BaseRevision: 1, Destination: fmt.Sprint("f", index)}
	}
	seq := f.nestDirectory(t, 10)
	require.Nil(t, f.commitOperations(steps...).Refusal)

	stored, _ := f.state.Get(newKey(prefixEntry, 1, seq+1))
	require.Less(t, len(stored), MaxEntryBytes)
	require.Len(t, decodeRecord[wire.JournalEntry](stored).Changes, len(steps))
}
