package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestLinksAndInvitationsRefuseAReusedIdempotencyKey(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	for _, path := range []string{prefix + "/links", "/v1/users/" + owner.createUser().user + "/invitations"} {
		created := owner.send("POST", path, object{"lifetime_s": 600}, "Idempotency-Key", "create").requireJSON(201)
		require.Equal(t, created, owner.send("POST", path, object{"lifetime_s": 600}, "Idempotency-Key", "create").requireJSON(201))
		owner.send("POST", path, object{"lifetime_s": 601}, "Idempotency-Key", "create").requireProblem(422, "idempotency_key_reused")
	}
	owner.send("POST", prefix+"/links", object{}).requireStatus(201)
	linkIDs := collectField(owner.send("GET", prefix+"/links", nil).requireJSON(200)["links"], "id")
	require.Len(t, linkIDs, 2)
	for index, status := range []int{204, 422} {
		owner.send("DELETE", prefix+"/links/"+linkIDs[index].(string), nil, "Idempotency-Key", "revoke").requireStatus(status)
	}
}

func TestRetriedRequestsAddOneAuditRecord(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}}))
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "cut", "content")
	editor := owner.createUser()
	listActions := func() []any {
		return collectField(owner.send("GET", "/v1/audit", nil).requireJSON(200)["events"], "action")
	}
	expected := listActions()
	sendTwice := func(action, key, method, path string, body any) {
		for range 2 {
			require.Less(t, owner.send(method, path, body, "Idempotency-Key", key).StatusCode, 300)
		}
		expected = append(expected, action)
	}
	membership := prefix + "/members/" + editor.user
	sendTwice("namespace.share", "1", "PUT", membership, object{"role": "editor"})
	editor.send("PUT", prefix+"/locks/cut", nil).requireStatus(200)
	sendTwice("lock.break", "2", "DELETE", prefix+"/locks/cut?force=true", nil)
	sendTwice("namespace.unshare", "3", "DELETE", membership, nil)
	sendTwice("namespace.share", "4", "PUT", membership, object{"role": "editor"})
	sendTwice("file.purge", "5", "POST", prefix+"/purge", object{"path": "cut", "confirm": true})
	sendTwice("device.revoke", "6", "DELETE", "/v1/users/"+editor.user+"/devices/"+editor.id, nil)
	require.Equal(t, expected, listActions())
}
