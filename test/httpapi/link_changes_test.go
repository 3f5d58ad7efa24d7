package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestShareLinkAfterChanges(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	runCase := func(name string, test func(t *testing.T, owner *device, prefix string, link, file object)) {
		t.Run(name, func(t *testing.T) {
			owner := newAdministrator(t, cluster)
			_, prefix := owner.createNamespace()
			file := owner.createFile(prefix, "review/cut", "content")
			test(t, owner, prefix, owner.send("POST", prefix+"/links", object{"path": "review"}, "Idempotency-Key", "key").requireJSON(201), file)
		})
	}
	runCase("the retry of a revoked link has its result", func(t *testing.T, owner *device, prefix string, link, _ object) {
		owner.send("DELETE", fmt.Sprint(prefix, "/links/", link["id"]), nil).requireStatus(204)
		owner.commit(prefix, object{"op": "move", "path": "review", "destination": "renamed", "base_revision": 1}).requireStatus(200)
		require.Equal(t, link, owner.send("POST", prefix+"/links", object{"path": "review"}, "Idempotency-Key", "key").requireJSON(201))
	})
	runCase("a conflict copy beside its original is not listed", func(t *testing.T, owner *device, prefix string, link, file object) {
		listNames := func(limit int) (names []any) {
			for _, child := range owner.send("GET", fmt.Sprint("/v1/shared/", link["token"], "?limit=", limit), nil).requireJSON(200)["children"].([]any) {
				names = append(names, child.(object)["name"])
			}
			return names
		}
		owner.createFile(prefix, fmt.Sprint("review/copy?conflict_of=", file["file_id"]), "losing save")
		require.Equal(t, []any{"cut"}, listNames(2))
		require.Empty(t, listNames(1))
		owner.send("DELETE", prefix+"/files/review/cut", nil, "If-Match", `"1"`).requireStatus(200)
		require.Empty(t, listNames(2))
	})
	runCase("a file ID follows a move only within the link", func(_ *testing.T, owner *device, prefix string, link, file object) {
		url := fmt.Sprint("/v1/shared/", link["token"], "/content?path=cut&file_id=", file["file_id"])
		owner.commit(prefix, object{"op": "move", "file_id": file["file_id"], "destination": "review/day/final", "base_revision": 1}).requireStatus(200)
		owner.send("GET", url, nil).requireStatus(200)
		owner.commit(prefix, object{"op": "move", "file_id": file["file_id"], "destination": "review-private/final", "base_revision": 2}).requireStatus(200)
		owner.send("GET", url, nil).requireProblem(404, "not_found")
	})
}
