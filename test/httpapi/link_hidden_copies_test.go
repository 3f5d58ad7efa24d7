package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestLinkNeverServesAnUnresolvedConflictCopy(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	original := owner.createFile(prefix, "job/roads.shp", "original")
	draft := owner.createFile(prefix, fmt.Sprint("job/copy.shp?conflict_of=", original["file_id"]), "draft")
	owner.createFile(prefix, "job/copy.dbf", "table of the draft")
	owner.commit(prefix, object{"op": "mkdir", "path": "job/copy.logicx", "conflict_of": original["file_id"]}).requireStatus(200)
	owner.createFile(prefix, "job/copy.logicx/media/take.wav", "member of the draft")
	url := fmt.Sprint("/v1/shared/", owner.send("POST", prefix+"/links", object{"path": "job"}).requireJSON(201)["token"])
	requireListing := func(expectedNames ...any) {
		t.Helper()
		require.ElementsMatch(t, expectedNames, collectField(owner.send("GET", url, nil).requireJSON(200)["children"], "name"))
		for _, suffix := range []string{
			"/content?path=copy.shp", "/content?path=copy.dbf", "?path=copy.shp", fmt.Sprint("/content?path=absent&file_id=", draft["file_id"]),
			"?path=copy.logicx", "/archive?path=copy.logicx/media", "/content?path=copy.logicx/media/take.wav",
		} {
			owner.send("GET", url+suffix, nil).requireStatus(404)
		}
	}
	requireListing("roads.shp")
	owner.commit(prefix, object{"op": "move", "path": "job/roads.shp", "destination": "roads.shp", "base_revision": 1}).requireStatus(200)
	requireListing()
	owner.send("DELETE", prefix+"/files/roads.shp", nil, "If-Match", `"6"`).requireStatus(200)
	requireListing()

	// An edit of the deleted file is the only version of its name.
	owner.createFile(prefix, fmt.Sprint("job/roads.shp?conflict_of=", original["file_id"]), "edit")
	requireListing("roads.shp")
	owner.commit(prefix, object{"op": "move", "path": "job/copy.shp", "destination": "job/kept/copy.shp", "base_revision": 2}).requireStatus(200)
	owner.send("GET", url+"/content?path=kept/copy.shp", nil).requireStatus(200)

	// A copy that moves together with its original is not kept.
	brief := owner.createFile(prefix, "job/brief.txt", "original")
	briefDraft := owner.createFile(prefix, fmt.Sprint("job/draft.txt?conflict_of=", brief["file_id"]), "draft")
	owner.commit(prefix, object{"op": "move", "path": "job/brief.txt", "destination": "job/kept/brief.txt", "base_revision": brief["revision"]}).requireStatus(200)
	owner.commit(prefix, object{"op": "move", "path": "job/draft.txt", "destination": "job/kept/draft.txt", "base_revision": briefDraft["revision"]}).requireStatus(200)
	owner.send("GET", url+"/content?path=kept/draft.txt", nil).requireStatus(404)
}
