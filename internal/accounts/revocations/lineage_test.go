package revocations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

func newLineageMap(historyID, lineage string) clustermap.Map {
	return clustermap.Map{Version: 1, HistoryID: historyID, Settings: map[string]string{clustermap.RevocationLineage.Key: lineage}}
}

func TestHolderDiscardsItsGrantsOnlyInANewLineage(t *testing.T) {
	current := newLineageMap("bootstrap", "")
	holder := newUnconnectedLog(t, &current, maxCountPerKind).Holder
	for _, step := range []struct {
		historyID, lineage string
		isKept             bool
	}{
		{"forced recovery", "", true},
		{"repository restore", "first", false},
		{"metadata restore", "first", true},
		{"restore of an older metadata backup", "", true},
		{"restore of a newer metadata backup", "first", true},
		{"second repository restore", "second", false},
	} {
		holder.addRecord(record{Revoked: purgedFile})
		holder.addRecord(record{Revoked: revokedLink})
		holder.addRecord(record{RepeatedHistoryID: current.HistoryID})
		current = newLineageMap(step.historyID, step.lineage)
		page, err := holder.listGrants(t.Context(), listRequest{lineageField: newLineageField(&current)})
		require.NoError(t, err)
		require.Len(t, page.Grants, map[bool]int{true: 2, false: 1}[step.isKept], step.historyID)

		_, err = holder.store.flush()
		require.NoError(t, err)
		holder.store, err = openStore(holder.store.path, maxCountPerKind)
		require.NoError(t, err)
		require.Equal(t, step.isKept, holder.store.containsGrant(purgedFile), step.historyID)
		require.True(t, holder.store.containsGrant(revokedLink), step.historyID)
	}
}

func TestHolderKeepsTheGrantsThatAnEarlierReleaseStoredInItsLineage(t *testing.T) {
	current := newLineageMap("restored", "first")
	holder := newUnconnectedLog(t, &current, maxCountPerKind).Holder
	holder.addRecord(record{Revoked: purgedFile})
	holder.addRecord(record{RepeatedHistoryID: current.HistoryID})
	holder.enterLineage()
	require.True(t, holder.store.containsGrant(purgedFile))
}

func TestHolderExchangesNoGrantsWithAnotherLineage(t *testing.T) {
	former, restored := newLineageMap("bootstrap", ""), newLineageMap("restored", "first")
	formerHolder, restoredHolder := newUnconnectedLog(t, &former, maxCountPerKind).Holder, newUnconnectedLog(t, &restored, maxCountPerKind).Holder
	formerHolder.addRecord(record{Revoked: purgedFile})
	_, err := formerHolder.listGrants(t.Context(), listRequest{lineageField: restoredHolder.enterLineage()})
	require.ErrorContains(t, err, "revocation lineage")
	grants, _ := formerHolder.store.listGrants()
	_, err = restoredHolder.storeGrants(t.Context(), storeRequest{lineageField: formerHolder.enterLineage(), Grants: grants})
	require.ErrorContains(t, err, "revocation lineage")
	require.False(t, restoredHolder.store.containsGrant(purgedFile))
}
