package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestLinkOmitsAWholeConflictCopyUntilItIsRenamed(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	original := owner.createFile(prefix, "job/roads.shp", "original")
	owner.createFile(prefix, "job/losing.shp", "losing save")
	owner.commit(prefix, object{"op": "move", "path": "job/losing.shp", "destination": "job/copy.shp", "base_revision": 2, "conflict_of": original["file_id"]}).requireStatus(200)
	owner.createFile(prefix, "job/copy.dbf", "losing table")
	token := owner.send("POST", prefix+"/links", object{"path": "job"}).requireJSON(201)["token"]
	requireNames := func(expected ...any) {
		for _, limit := range []int{1, 10} {
			var names []any
			for pageToken, hasMore := "", true; hasMore; {
				page := owner.send("GET", fmt.Sprint("/v1/shared/", token, "?limit=", limit, "&page_token=", pageToken), nil).requireJSON(200)
				names = append(names, collectField(page["children"], "name")...)
				pageToken, hasMore = page["next_page_token"].(string)
			}
			require.Equal(t, expected, names)
		}
	}
	requireNames("roads.shp")
	owner.commit(prefix,
		object{"op": "move", "path": "job/copy.shp", "destination": "job/kept.shp", "base_revision": 3},
		object{"op": "move", "path": "job/copy.dbf", "destination": "job/kept.dbf", "base_revision": 4}).requireStatus(200)
	requireNames("kept.dbf", "kept.shp", "roads.shp")
}
