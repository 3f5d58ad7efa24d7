package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestAccountVersionOnlyRisesWithinItsHistory(t *testing.T) {
	f := newBatchFixture(t, FormatVersion)
	raiseVersion := func(historyID string, version uint64) *refusal {
		return f.applyCommands(&journalpb.Command{HistoryId: historyID, Action: &journalpb.Command_RaiseAccountVersion{RaiseAccountVersion: version}})[0].Refusal
	}
	readVersion := func(historyID string) uint64 {
		return AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_GET_ACCOUNT_VERSION, HistoryId: historyID}).Seq
	}
	for index, historyID := range []string{"first", "second"} {
		require.NotNil(t, raiseVersion(historyID, 100))
		f.applyCommands(&journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: &journalpb.History{Id: historyID, MapVersion: uint64(index)}}})
		require.Zero(t, readVersion(historyID))
		require.Nil(t, raiseVersion(historyID, uint64(9-index)))
		require.Nil(t, raiseVersion(historyID, 3))
		require.EqualValues(t, 9-index, readVersion(historyID))
	}
}
