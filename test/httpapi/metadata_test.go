package httpapi

import (
	"encoding/json"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (d *device) commit(prefix string, operations ...object) reply {
	return d.send("POST", prefix+"/commits", object{"operations": operations})
}

func (d *device) requireAuditRecord(action, target string) {
	d.t.Helper()
	events := newAdministrator(d.t, d.cluster).send("GET", "/v1/audit", nil).requireJSON(200)["events"]
	var actions []any
	for index, recorded := range collectField(events, "target") {
		if recorded == target {
			actions = append(actions, collectField(events, "action")[index])
		}
	}
	require.Contains(d.t, actions, action)
}

func testJournal(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	require.Equal(t, []any{}, owner.send("GET", prefix+"/journal?after=0", nil).requireJSON(200)["entries"])
	created := owner.createFile(prefix, "a/b", "12345")
	owner.send("PUT", prefix+"/files/a/b", "1", "If-Match", `"1"`).requireStatus(200)
	owner.commit(prefix, object{"op": "move", "path": "a/b", "base_revision": 2, "destination": "c"}).requireStatus(200)

	page := owner.send("GET", prefix+"/journal?after=0&limit=2", nil).requireJSON(200)
	require.Equal(t, true, page["has_more"])
	require.Equal(t, []any{1.0, 2.0}, collectField(page["entries"], "seq"))
	require.Subset(t, page["entries"].([]any)[0], object{"user": owner.user, "device": owner.id})
	changes := collectField(page["entries"], "changes")
	require.Equal(t, []any{"mkdir", "create"}, collectField(changes[0], "op"))
	require.Subset(t, changes[0].([]any)[1], object{"file_id": created["file_id"], "path": "a/b", "size": 5.0})
	require.Equal(t, []any{"update"}, collectField(changes[1], "op"))

	page = owner.send("GET", prefix+"/journal?after=2&history_id="+page["history_id"].(string), nil).requireJSON(200)
	require.Equal(t, false, page["has_more"])
	require.Subset(t, collectField(page["entries"], "changes")[0].([]any)[0], object{"op": "move", "old_path": "a/b", "path": "c"})
	lastTime := url.QueryEscape(collectField(page["entries"], "time")[0].(string))
	require.EqualValues(t, 3, owner.send("GET", prefix+"/seq?time="+lastTime, nil).requireJSON(200)["seq"])
	owner.send("GET", prefix+"/journal?after=4", nil).requireProblem(409, "future_cursor")
	owner.send("GET", prefix+"/journal?history_id=foreign", nil).requireProblem(409, "history_mismatch")
}

func testListings(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	listField := func(suffix, field string) []any {
		return collectField(owner.send("GET", prefix+suffix, nil).requireJSON(200)["files"], field)
	}
	require.Empty(t, listField("/tree", "path"))
	original := owner.createFile(prefix, "d/one", "1")
	owner.createFile(prefix, "d/two", "2")
	owner.send("DELETE", prefix+"/files/d/two", nil, "If-Match", `"2"`).requireStatus(200)
	require.Equal(t, []any{"d"}, listField("/children", "path"))
	require.Equal(t, []any{"d/one", "d/two"}, listField("/children?path=d&seq=2", "path"))
	require.Equal(t, []any{"d/two"}, listField("/deleted", "path"))
	require.Equal(t, []any{"delete", "create"}, listField("/history?path=d/two", "op"))

	token := owner.send("GET", prefix+"/tree?limit=1", nil).requireJSON(200)["next_page_token"].(string)
	owner.commit(prefix, object{"op": "put", "path": "d/one (conflict)", "conflict_of": original["file_id"]}).requireStatus(200)
	require.Equal(t, []any{"d/one"}, listField("/tree?page_token="+url.QueryEscape(token), "path"), "all pages describe one seq")
	require.Len(t, owner.send("GET", prefix+"/conflicts", nil).requireJSON(200)["conflicts"], 1)
}

func testMoveCopyAndRestore(_ *testing.T, owner *device) {
	for _, size := range []int{100, pageSize + 100} {
		_, prefix := owner.createNamespace()
		content := testcluster.GenerateContent(3, size)
		owner.createFile(prefix, "a", content)
		owner.commit(prefix,
			object{"op": "copy", "source": "a", "path": "copy"},
			object{"op": "move", "path": "a", "base_revision": 1, "destination": "b"},
		).requireStatus(200)
		owner.send("PUT", prefix+"/files/b", "overwritten", "If-Match", `"2"`).requireStatus(200)
		owner.commit(prefix, object{"op": "restore", "path": "b", "base_revision": 2, "source_revision": 2}).requireConflict(3)
		owner.commit(prefix, object{"op": "restore", "path": "b", "base_revision": 3, "source_revision": 2}).requireStatus(200)
		owner.send("GET", prefix+"/files/a?revision=1", nil).requireContent(200, 1, content)
		owner.send("GET", prefix+"/files/copy", nil).requireContent(200, 2, content)
		owner.send("GET", prefix+"/files/b", nil).requireContent(200, 4, content)
	}
}

func testLocks(t *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	holder, editor := owner.createMember(prefix, "editor"), owner.createMember(prefix, "editor")
	owner.createFile(prefix, "d/cut", "1")
	holder.send("PUT", prefix+"/locks/d/cut", nil).requireStatus(200)
	require.Equal(t, []any{holder.user}, collectField(editor.send("GET", prefix+"/locks", nil).requireJSON(200)["locks"], "user"))
	problem := owner.send("PUT", prefix+"/files/d/cut", "2", "If-Match", `"1"`).requireProblem(423, "locked")
	require.Equal(t, holder.user, problem["lock"].(object)["user"])
	owner.send("DELETE", prefix+"/locks/d/cut", nil).requireProblem(423, "locked")
	editor.send("DELETE", prefix+"/locks/d/cut?force=true", nil).requireProblem(403, "forbidden")
	owner.send("DELETE", prefix+"/locks/d/cut?force=true", nil).requireStatus(204)
	owner.send("PUT", prefix+"/files/d/cut", "2", "If-Match", `"1"`).requireStatus(200)
	owner.requireAuditRecord("lock.break", id+":d/cut")
}

func testPurge(_ *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	owner.createFile(prefix, "secret", "text")
	administrator := owner.withToken(owner.cluster.AdminToken)
	owner.send("POST", prefix+"/purge", object{"path": "secret", "confirm": true}).requireProblem(403, "forbidden")
	administrator.send("POST", prefix+"/purge", object{"path": "secret"}).requireProblem(400, "invalid_request")
	owner.send("GET", prefix+"/files/secret", nil).requireStatus(200) // also fills the gateway's cache
	administrator.send("POST", prefix+"/purge", object{"path": "secret", "confirm": true}).requireStatus(200)
	owner.send("GET", prefix+"/files/secret", nil).requireProblem(410, "purged")
	owner.send("GET", prefix+"/files/secret?revision=1", nil).requireProblem(410, "purged")
	owner.send("POST", prefix+"/blocks/fetch", object{"blocks": []object{newRef([]byte("text"))}}).requireProblem(404, "not_found")
	owner.requireAuditRecord("file.purge", id+":secret")
}

func TestCompactListingsEqualTheirJSON(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	for _, path := range []string{"art/a", "art/b/c", "art/d"} {
		owner.createFile(prefix, path, path)
	}
	for _, path := range []string{"/tree", "/tree?seq=2&limit=2", "/children?path=art&limit=2"} {
		received := owner.send("GET", prefix+path, nil, "Accept", "application/vnd.tessera.listing.v1")
		require.Equal(t, "application/vnd.tessera.listing.v1", received.Header.Get("Content-Type"))
		var compact wire.Listing
		require.NoError(t, compact.UnmarshalVT(received.body))
		listing, err := compact.ToAPI()
		require.NoError(t, err)
		encoded, err := json.Marshal(listing)
		require.NoError(t, err)
		require.JSONEq(t, string(owner.send("GET", prefix+path, nil).body), string(encoded))
	}
}
