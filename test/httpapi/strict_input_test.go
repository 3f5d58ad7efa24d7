package httpapi

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestUnknownFieldsAndParametersAreRefusedByName(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	id, prefix := owner.createNamespace()
	owner.createFile(prefix, "a", "content")
	for _, request := range []struct{ method, path, body, name string }{
		{"POST", prefix + "/commits", `{"operations": [{"op": "put", "path": "b", "block": []}]}`, "block"},
		{"POST", prefix + "/commits", `{"operations": [{"op": "put", "path": "c", "Blocks": []}]}`, "Blocks"},
		{"POST", prefix + "/commits", `{"operations": [{"op": "put", "path": "d", "path": "e"}]}`, "path"},
		{"POST", prefix + "/commits", `{"operations": [{"op": "put", "path": "\ud800"}]}`, "path"},
		{"POST", prefix + "/commits", `{"operations": [{"op": "put", "path": "f", "source": "a"}]}`, "source"},
		{"POST", prefix + "/commits", `{"operations": [{"op": "mkdir", "path": "g", "destination": "h"}]}`, "destination"},
		{"POST", prefix + "/blocks/missing", `{"block": []}`, "block"},
		{"POST", "/v1/gc/runs", `{"dry_run": true}`, "dry_run"},
		{"POST", "/v1/gc/resume", `{"dry_run": true}`, "dry_run"},
		{"POST", "/v1/users", `{"name": "carol", "admin": true}`, "admin"},
		{"POST", "/v1/sign-in", `{"username": "carol"}`, "username"},
		{"PUT", prefix + "/locks/a", `{"timeout": 60}`, "timeout"},
		{"DELETE", prefix + "/locks/a", `{"force": true}`, "force"},
		{"POST", "/v1/gc/runs?dry_run=true", "", "dry_run"},
		{"GET", prefix + "/files/a?rev=1", "", "rev"},
		{"GET", prefix + "/files/a?revision=1&revision=2", "", "revision"},
		{"GET", prefix + "/files/a?preview=maybe", "", "preview"},
		{"GET", prefix + "/tree?depth=1", "", "depth"},
		{"GET", prefix + "/journal?since=1", "", "since"},
		{"GET", "/v1/watch?cursors=" + id + ":0", "", "cursors"},
		{"GET", "/v1/shared/token?file=a", "", "file"},
		{"DELETE", "/v1/cluster/nodes/absent?force=yes", "", "force"},
	} {
		received := owner.send(request.method, request.path, request.body)
		if assert.Equal(t, 400, received.StatusCode, "%v", request) {
			assert.Contains(t, received.requireProblem(400, "invalid_request")["detail"], request.name, "%v", request)
		}
	}
	owner.requireHeadSeq(prefix, 1)
	owner.send("PUT", prefix+"/locks/a", "{}").requireStatus(200)
	owner.send("GET", "/?utm_source=mail", nil).requireStatus(200)
}
