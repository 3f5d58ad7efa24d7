package httpapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type requestCase struct {
	method, path string
	body         any
}

func (c requestCase) sendAs(sender *device) reply {
	return sender.send(c.method, c.path, c.body, "If-Match", `"1"`)
}

func testRoles(_ *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	content := []byte("content")
	owner.createFile(prefix, "file", content)
	owner.createFile(prefix, "directory/file", content)
	editor, viewer, former := owner.createMember(prefix, "editor"), owner.createMember(prefix, "viewer"), owner.createMember(prefix, "owner")
	owner.send("DELETE", prefix+"/members/"+former.user, nil).requireStatus(204)

	query := object{"blocks": []object{newRef(content)}}
	reads := []requestCase{{"POST", prefix + "/blocks/missing", query}, {"POST", prefix + "/blocks/fetch", query}}
	for _, suffix := range []string{
		"", "/members", "/files/file", "/files/file?revision=1", "/stat?path=file", "/block-list?path=file", "/children", "/tree",
		"/deleted", "/history?path=file", "/seq?time=2030-01-01T00:00:00Z", "/journal", "/locks", "/conflicts", "/undeletion?path=directory",
	} {
		reads = append(reads, requestCase{"GET", prefix + suffix, nil})
	}
	sharing := []requestCase{{"PUT", prefix + "/members/" + viewer.user, object{"role": "owner"}}, {"DELETE", prefix + "/members/" + owner.user, nil}}
	writes := append([]requestCase{
		{"PUT", prefix + "/files/file", "x"}, {"PUT", prefix + "/files/file", make([]byte, 3<<20)}, {"DELETE", prefix + "/files/file", nil},
		{"POST", prefix + "/commits", object{"operations": []object{{"op": "copy", "source": "file", "path": "copy"}}}},
		{"POST", prefix + "/blocks", encodeFrame(content)}, {"POST", prefix + "/pages", query},
		{"PUT", prefix + "/locks/file", nil}, {"DELETE", prefix + "/locks/file", nil},
	}, sharing...)

	for _, read := range reads {
		read.sendAs(viewer).requireStatus(200)
	}
	for _, write := range writes {
		write.sendAs(viewer).requireProblem(403, "forbidden")
	}
	for _, change := range sharing {
		change.sendAs(editor).requireProblem(403, "forbidden")
	}
	for _, request := range append(reads, writes...) {
		request.sendAs(former).requireProblem(404, "namespace_not_found")
		// TestAdministration covers what an administrator may do without a membership.
		if isAdministrable := strings.HasPrefix(request.path, prefix+"/members") || request.path == prefix+"/locks"; !isAdministrable {
			request.sendAs(owner.withToken(owner.cluster.AdminToken)).requireProblem(404, "namespace_not_found")
		}
		request.sendAs(owner.withToken("")).requireProblem(401, "unauthenticated")
		request.sendAs(owner.withToken(owner.token+"X")).requireProblem(401, "unauthenticated")
	}
	owner.send("DELETE", prefix+"/members/"+owner.user, nil).requireProblem(409, "invalid_state")
	owner.send("GET", "/v1/cluster", nil).requireProblem(403, "forbidden")
	owner.send("POST", "/v1/users", object{"name": "another"}).requireProblem(403, "forbidden")
	owner.send("POST", "/v1/users/admin/devices", object{"name": "another"}).requireProblem(403, "forbidden")
	owner.requireHeadSeq(prefix, 2)
	owner.requireAuditRecord("namespace.share", id)
	owner.requireAuditRecord("namespace.unshare", id)
}

func testHomeNamespace(t *testing.T, owner *device) {
	home := owner.send("GET", "/v1/me", nil).requireJSON(200)["home_namespace"].(string)
	owner.createUser().send("GET", "/v1/namespaces/"+home, nil).requireProblem(404, "namespace_not_found")
	owner.createFile("/v1/namespaces/"+home, "notes", "text")
	require.Equal(t, []any{home}, collectField(owner.withGateway(1).send("GET", "/v1/namespaces", nil).requireJSON(200)["namespaces"], "id"))
}

func testRetriesRepeatNoChange(t *testing.T, owner *device) {
	const key = "Idempotency-Key"
	_, prefix := owner.createNamespace()
	member := owner.createUser()
	share := func(role string) reply {
		return owner.send("PUT", prefix+"/members/"+member.user, object{"role": role}, key, "share")
	}
	for range 2 {
		share("editor").requireStatus(200)
		member.send("PUT", prefix+"/files/file", make([]byte, pageSize+1), "If-None-Match", "*", key, "save").requireStatus(201)
		member.send("PUT", prefix+"/locks/file", nil, key, "lock").requireStatus(200)
		member.send("DELETE", prefix+"/locks/file", nil, key, "unlock").requireStatus(204)
		owner.send("DELETE", prefix+"/members/"+member.user, nil, key, "unshare").requireStatus(204)
		member.send("GET", prefix, nil).requireProblem(404, "namespace_not_found")
		owner.requireHeadSeq(prefix, 3)
	}
	share("owner").requireProblem(422, "idempotency_key_reused")
	member.send("PUT", prefix+"/files/file", make([]byte, pageSize), "If-None-Match", "*", key, "save").requireProblem(422, "idempotency_key_reused")

	administrator := owner.withToken(owner.cluster.AdminToken)
	for _, path := range []string{"/v1/users", "/v1/users/" + member.user + "/devices"} {
		create := func(suffix string) reply {
			return administrator.send("POST", path, object{"name": member.user + suffix}, key, "create")
		}
		require.Equal(t, create("-a").requireJSON(201), create("-a").requireJSON(201))
		create("-b").requireProblem(422, "idempotency_key_reused")
	}
}
