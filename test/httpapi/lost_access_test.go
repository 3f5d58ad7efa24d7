package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestLostAccessEndsWhatItStarted(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1, Settings: map[string]string{"block.size": "4194304"}})
	for name, test := range map[string]func(*testing.T, *device){
		"a download ends within a block":              testDownloadEndsWithinABlock,
		"an upload is not committed":                  testRevokedUpload,
		"a misspelled member is not removed":          testMisspelledRemoval,
		"a page token lists only current entries":     testSharedPageToken,
		"an expired session ends streams and invites": testSessionExpiry,
		"a revocation includes derived credentials":   testDerivedCredentials,
	} {
		t.Run(name, func(t *testing.T) { test(t, newAdministrator(t, cluster)) })
	}
}

func testDownloadEndsWithinABlock(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "still", make([]byte, 4_000_000))
	reader := owner.createMember(prefix, "viewer").withHTTP2()
	reader.transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	response, err := reader.startRequest(ctx, "GET", prefix+"/files/still", nil)
	require.NoError(t, err)
	defer response.Body.Close()

	owner.send("DELETE", prefix+"/members/"+reader.user, nil).requireStatus(204)
	time.Sleep(accessCheckInterval)
	_, err = io.Copy(io.Discard, response.Body)
	require.ErrorContains(t, err, "stream error")
}

func testRevokedUpload(_ *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	editor := owner.createMember(prefix, "editor")
	finishUpload, _ := editor.startUpload(prefix + "/files/cut")
	owner.revokeDevice(editor).requireStatus(204)
	finishUpload([]byte("content")).requireProblem(401, "unauthenticated")
	owner.requireHeadSeq(prefix, 0)
}

func testMisspelledRemoval(_ *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	owner.send("DELETE", prefix+"/members/"+strings.ToUpper(owner.createMember(prefix, "viewer").user), nil).requireProblem(404, "not_found")
}

func testSharedPageToken(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	owner.commit(prefix, newPut("review/a"), newPut("review/b"), newPut("review/c")).requireStatus(200)
	link := "/v1/shared/" + owner.send("POST", prefix+"/links", object{"path": "review"}).requireJSON(201)["token"].(string)
	pageToken := owner.send("GET", link+"?limit=1", nil).requireJSON(200)["next_page_token"].(string)
	owner.commit(prefix, object{"op": "move", "path": "review/b", "destination": "b", "base_revision": 1}).requireStatus(200)
	require.Equal(t, []any{"c"}, collectField(owner.send("GET", link+"?page_token="+pageToken, nil).requireJSON(200)["children"], "name"))
}

func testSessionExpiry(t *testing.T, administrator *device) {
	administrator.send("PATCH", "/v1/cluster/settings", object{"web.session_lifetime": "8s"}).requireStatus(200)
	user := administrator.createUser()
	id, prefix := user.createNamespace()
	invitationPath, browser := "/v1/users/"+user.user+"/invitations", user.withToken("")
	newSignIn := func(invitation object) object {
		return object{"user": user.user, "code": invitation["code"], "device_name": "browser"}
	}
	created := browser.send("POST", "/v1/session", newSignIn(user.send("POST", invitationPath, object{}).requireJSON(201)), "Tessera-Session", "new")
	session := created.requireJSON(201)
	headers := []string{"Cookie", created.Cookies()[0].Name + "=" + created.Cookies()[0].Value, "Tessera-Session", session["id"].(string)}
	invitation := browser.send("POST", invitationPath, object{}, headers...).requireJSON(201)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	stream, err := browser.startRequest(ctx, "GET", "/v1/watch?cursor="+id+":0", nil, headers...)
	require.NoError(t, err)
	defer stream.Body.Close()
	require.Equal(t, 200, stream.StatusCode)

	testcluster.WaitUntil(t, "the session expires", func() bool { return browser.send("GET", "/v1/me", nil, headers...).StatusCode == 401 })
	user.createFile(prefix, "later", "content")
	browser.send("POST", "/v1/sign-in", newSignIn(invitation)).requireStatus(403)
	events, err := io.ReadAll(stream.Body)
	require.NoError(t, err)
	require.NotContains(t, string(events), "later")
	require.Equal(t, session["expires_at"], invitation["expires_at"])
}

func testDerivedCredentials(t *testing.T, administrator *device) {
	createDevice := func(creator *device) *device {
		code := creator.send("POST", "/v1/users/"+creator.user+"/invitations", object{}).requireJSON(201)["code"]
		reply := creator.withToken("").send("POST", "/v1/sign-in", object{"user": creator.user, "code": code, "device_name": "phone"}).requireJSON(201)
		created := creator.withToken(reply["token"].(string))
		created.id = reply["id"].(string)
		return created
	}
	stolen := administrator.createUser()
	_, prefix := stolen.createNamespace()
	createLink := func(creator *device) string {
		return fmt.Sprint("/v1/shared/", creator.send("POST", prefix+"/links", object{}).requireJSON(201)["token"])
	}
	revoker, intermediate := createDevice(stolen), createDevice(stolen)
	hidden := intermediate.withToken(intermediate.send("POST", "/v1/users/"+stolen.user+"/devices", object{"name": "script"}).requireJSON(201)["token"].(string))
	devices, links := []*device{hidden, revoker, createDevice(revoker)}, []string{createLink(stolen), createLink(hidden), createLink(revoker)}
	listStatuses := func() (statuses []int) {
		for _, member := range devices {
			statuses = append(statuses, member.send("GET", "/v1/me", nil).StatusCode)
		}
		for _, link := range links {
			statuses = append(statuses, administrator.send("GET", link, nil).StatusCode)
		}
		return statuses
	}
	intermediate.revokeDevice(intermediate).requireStatus(204)
	require.Equal(t, []int{200, 200, 200, 200, 200, 200}, listStatuses())
	revoker.revokeDevice(stolen).requireStatus(204)
	require.Equal(t, []int{401, 200, 200, 404, 404, 200}, listStatuses())
}

func TestNonMemberDoesNotUseTheRequestShareOfANamespace(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{Settings: map[string]string{"gateway.max_requests": "4"}}))
	_, prefix := owner.createNamespace()
	outsider := owner.createUser()
	for range 2 {
		connection, err := outsider.startStalledRequest("POST "+prefix+"/commits HTTP/1.1\r\nContent-Length: 100\r\nExpect: 100-continue", nil)
		require.NoError(t, err)
		status := make([]byte, len("HTTP/1.1 100"))
		_, err = io.ReadFull(connection, status)
		require.NoError(t, err)
		require.Equal(t, "HTTP/1.1 100", string(status))
	}
	owner.createFile(prefix, "note", "content")
}
