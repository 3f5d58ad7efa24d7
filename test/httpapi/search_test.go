package httpapi

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestSearchAndThumbnails(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1, Settings: map[string]string{"purge.enabled": "true"}})
	t.Run("search", func(t *testing.T) { testSearch(t, newAdministrator(t, cluster)) })
}

// searchPaths follows the pages of one match each.
func (d *device) searchPaths(query, parameters string) (paths []any) {
	for token := ""; ; {
		page := d.send("GET", "/v1/search?limit=1&query="+url.QueryEscape(query)+"&page_token="+token+parameters, nil).requireJSON(200)
		paths = append(paths, collectField(page["matches"], "path")...)
		if token, _ = page["next_page_token"].(string); token == "" {
			return paths
		}
	}
}

func testSearch(t *testing.T, owner *device) {
	sharedID, shared := owner.createNamespace()
	privateID, private := owner.createNamespace()
	viewer := owner.createMember(shared, "viewer")
	owner.createFile(shared, "day1/A001_C003_0412.mov", "first")
	owner.createFile(shared, "day1/B001_C003_0412.mov", "second")
	owner.createFile(private, "C003 budget.xlsx", "private")
	require.Len(t, owner.searchPaths("c003", ""), 3)
	require.Equal(t, []any{"C003 budget.xlsx"}, owner.searchPaths("c003", "&namespace="+privateID))
	require.Equal(t, []any{"day1/B001_C003_0412.mov", "day1/A001_C003_0412.mov"}, viewer.searchPaths("c003", ""))
	require.Equal(t, []any{sharedID}, collectField(viewer.send("GET", "/v1/search?query=MOV+a001", nil).requireJSON(200)["matches"], "namespace"))
	viewer.send("GET", "/v1/search?query=c003&namespace="+privateID, nil).requireProblem(404, "namespace_not_found")
	for _, parameters := range []string{"", "?query=+", "?query=a/b", "?query=%ff", "?query=a&page_token=1"} {
		viewer.send("GET", "/v1/search"+parameters, nil).requireProblem(400, "invalid_request")
	}

	owner.commit(shared, object{"op": "move", "path": "day1", "destination": "selects", "base_revision": 2}).requireStatus(200)
	owner.send("POST", shared+"/purge", object{"path": "selects/B001_C003_0412.mov", "confirm": true}).requireStatus(200)
	require.Equal(t, []any{"selects/A001_C003_0412.mov"}, viewer.searchPaths("c003", ""))
	require.Equal(t, []any{"selects"}, viewer.searchPaths("select", ""))
	require.Empty(t, viewer.searchPaths("day1", ""))

	owner.send("DELETE", shared+"/members/"+viewer.user, nil).requireStatus(204)
	require.Empty(t, viewer.searchPaths("c003", ""))
}
