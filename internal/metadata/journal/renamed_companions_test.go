package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestUndeletionReportsARenamedCompanionWhoseNameIsInUse(t *testing.T) {
	f := newBatchFixture(t, FormatVersion)
	require.Nil(t, f.commitOperations(&operation{Op: "put", Path: "map.shp"}, &operation{Op: "put", Path: "map.dbf"}, &operation{Op: "put", Path: "map.shx"}).Refusal)
	require.Nil(t, f.commitOperations(&operation{Op: "delete", Path: "map.shp", BaseRevision: 1}).Refusal)
	require.Nil(t, f.commitOperations(&operation{Op: "move", Path: "map.dbf", BaseRevision: 1, Destination: "old.dbf"}, &operation{Op: "mkdir", Path: "map.dbf"}).Refusal)

	isOmittedByPath := map[string]bool{}
	for _, step := range f.readPages(t, &journalpb.Query{Type: journalpb.Query_PLAN_UNDELETION, Path: "map.shp", Seq: 1})[0].UndeletionSteps {
		isOmittedByPath[step.Path] = step.Operation == nil
	}
	require.Equal(t, map[string]bool{"map.shp": false, "map.dbf": true}, isOmittedByPath)
}
