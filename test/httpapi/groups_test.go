package httpapi

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestGroupsExpiryAndLimitedDevices(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, Settings: map[string]string{"block.size": "4194304"}})
	cluster.WaitUntilHealthy()
	for name, test := range map[string]func(*testing.T, *device){
		"administration of a group":                   testGroupAdministration,
		"each loss of access ends every path":         testLossOfGroupAccess,
		"a stream resumes through another membership": testRemainingMembership,
		"an expiry ends a stream and is audited":      testMembershipExpiry,
		"a split keeps groups and expiries":           testGroupsAfterSplit,
		"a limited device can do nothing else":        testLimitedDevice,
		"the list of all namespaces follows groups":   testNamespaceListWithGroups,
		"a device shows its last use":                 testLastUse,
	} {
		t.Run(name, func(t *testing.T) { test(t, newAdministrator(t, cluster)) })
	}
	t.Run("announcements reach the users of a group", func(t *testing.T) { testGroupAnnouncements(t, cluster) })
	t.Run("a resumed gateway refuses a user who was removed during its pause", func(t *testing.T) { testRemovalDuringPause(t, cluster) })
}

// createGroup returns the ID of a new group of members.
func (d *device) createGroup(members ...*device) string {
	id := d.send("POST", "/v1/groups", object{"name": rand.Text()}).requireJSON(201)["id"].(string)
	for _, member := range members {
		d.send("POST", "/v1/groups/"+id+"/members", object{"users": []string{member.user}}).requireStatus(200)
	}
	return id
}

func (d *device) listAuditDetails(action string) (details []any) {
	for _, event := range d.send("GET", "/v1/audit?limit=1000", nil).requireJSON(200)["events"].([]any) {
		if event.(object)["action"] == action {
			details = append(details, event.(object)["detail"])
		}
	}
	return details
}

func testGroupAdministration(t *testing.T, administrator *device) {
	user, other := administrator.createUser(), administrator.createUser()
	user.send("POST", "/v1/groups", object{"name": "Sound"}).requireProblem(403, "forbidden")
	created := administrator.send("POST", "/v1/groups", object{"name": "Sound"}, "Idempotency-Key", "create").requireJSON(201)
	require.Equal(t, created, administrator.withGateway(1).send("POST", "/v1/groups", object{"name": "Sound"}, "Idempotency-Key", "create").requireJSON(201))
	administrator.send("POST", "/v1/groups", object{"name": "SOUND"}).requireProblem(409, "already_exists")
	administrator.send("POST", "/v1/groups", object{"name": "a\nb"}).requireProblem(400, "invalid_request")
	group, both := "/v1/groups/"+created["id"].(string), object{"users": []string{user.user, other.user, user.user}}
	listUsers := func() any { return user.send("GET", group+"/members", nil).requireJSON(200)["users"] }

	user.send("POST", group+"/members", both).requireProblem(403, "forbidden")
	administrator.send("POST", group+"/members", object{"users": []string{user.user, "misspelled"}}).requireProblem(404, "not_found")
	require.Empty(t, listUsers())
	require.EqualValues(t, 2, administrator.send("POST", group+"/members", both, "Idempotency-Key", "add").requireJSON(200)["member_count"])
	administrator.send("POST", group+"/members/remove", object{"users": []string{other.user}}).requireStatus(200)
	administrator.send("POST", group+"/members", both, "Idempotency-Key", "add").requireStatus(200)
	require.Equal(t, []any{user.user}, listUsers(), "the retry of an addition must not undo a later removal")
	require.Contains(t, administrator.listAuditDetails("group.remove"), other.user)

	administrator.send("PATCH", group, object{"name": "Sound/Music"}).requireStatus(200)
	for _, query := range []string{"name=sound/MUSIC", "query=D/m", "member=" + user.user} {
		require.Equal(t, []any{created["id"]}, collectField(other.send("GET", "/v1/groups?"+query, nil).requireJSON(200)["groups"], "id"), query)
	}
	for range 2 {
		administrator.send("DELETE", group, nil).requireStatus(204)
	}
	user.send("GET", group, nil).requireProblem(404, "not_found")
	require.NotEqual(t, created["id"], administrator.send("POST", "/v1/groups", object{"name": "Sound/Music"}).requireJSON(201)["id"])
}

func testLossOfGroupAccess(t *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	owner.createFile(prefix, "still", make([]byte, 4_000_000))
	type access struct {
		user           *device
		group, link    string
		stream         *eventStream
		download       *http.Response
		revoke, regain func()
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	accesses := make([]access, 3)
	for index := range accesses {
		current := &accesses[index]
		current.user = owner.createUser().withGateway(1)
		current.group = owner.createGroup(current.user)
		users, share := object{"users": []string{current.user.user}}, func() { owner.send("PUT", prefix+"/groups/"+current.group, object{}).requireStatus(200) }
		share()
		current.revoke, current.regain = [...]func(){
			func() { owner.send("POST", "/v1/groups/"+current.group+"/members/remove", users).requireStatus(200) },
			func() { owner.send("DELETE", prefix+"/groups/"+current.group, nil).requireStatus(204) },
			func() { owner.send("DELETE", "/v1/groups/"+current.group, nil).requireStatus(204) },
		}[index], [...]func(){
			func() { owner.send("POST", "/v1/groups/"+current.group+"/members", users).requireStatus(200) },
			share,
			func() { owner.send("PUT", prefix+"/members/"+current.user.user, object{}).requireStatus(200) },
		}[index]
		testcluster.WaitUntil(t, "the user has access", func() bool { return current.user.send("GET", prefix, nil).StatusCode == 200 })
		require.Contains(t, collectField(current.user.send("GET", "/v1/namespaces", nil).requireJSON(200)["namespaces"], "id"), id)
		current.user.createFile(prefix, current.user.user, "content")
		current.link = "/v1/shared/" + current.user.send("POST", prefix+"/links", object{}).requireJSON(201)["token"].(string)
		current.user.send("GET", current.link, nil).requireStatus(200)
		reader := current.user.withHTTP2()
		reader.transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
		var err error
		current.download, err = reader.startRequest(ctx, "GET", prefix+"/files/still", nil) //nolint:bodyclose // The next statement closes it.
		require.NoError(t, err)
		defer current.download.Body.Close()
	}
	require.Equal(t, []any{nil, nil, nil}, collectField(owner.send("GET", prefix+"/links", nil).requireJSON(200)["links"], "inactive_reason"))
	for index := range accesses {
		accesses[index].stream = accesses[index].user.openWatch(map[string]int{id: 4})
		accesses[index].revoke()
		accesses[index].stream.requireEnd(t, "overloaded")
	}
	require.Len(t, owner.send("GET", prefix+"/members", nil).requireJSON(200)["groups"], 1)
	time.Sleep(accessCheckInterval)
	for _, lost := range accesses {
		_, err := io.Copy(io.Discard, lost.download.Body)
		require.ErrorContains(t, err, "stream error")
		for _, path := range []string{prefix + "/files/still", "/v1/watch?cursor=" + id + ":0", "/v1/search?query=still&namespace=" + id} {
			lost.user.send("GET", path, nil).requireProblem(404, "namespace_not_found")
		}
		lost.user.send("PUT", prefix+"/files/later", "content", "If-None-Match", "*").requireProblem(404, "namespace_not_found")
		lost.user.send("PUT", prefix+"/locks/still", nil).requireProblem(404, "namespace_not_found")
		require.NotContains(t, collectField(lost.user.send("GET", "/v1/namespaces", nil).requireJSON(200)["namespaces"], "id"), id)
		lost.user.send("GET", lost.link, nil).requireStatus(404)
		lost.regain()
		testcluster.WaitUntil(t, "the user has access again", func() bool { return lost.user.send("GET", prefix, nil).StatusCode == 200 })
		lost.user.send("GET", lost.link, nil).requireStatus(404)
	}
}

func testRemainingMembership(t *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	user := owner.createMember(prefix, "editor")
	owner.send("PUT", prefix+"/groups/"+owner.createGroup(user), object{"role": "viewer"}).requireStatus(200)
	stream := user.openWatch(map[string]int{id: 0})
	owner.send("DELETE", prefix+"/members/"+user.user, nil).requireStatus(204)
	stream.requireEnd(t, "overloaded")
	stream = user.openWatch(map[string]int{id: 0})
	owner.createFile(prefix, "file", "content")
	stream.readUntilSeq(t, id, 1)
	user.send("PUT", prefix+"/files/other", "content", "If-None-Match", "*").requireProblem(403, "forbidden")
}

func testMembershipExpiry(t *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	user, groupUser := owner.createMember(prefix, "editor"), owner.createUser()
	member, group := prefix+"/members/"+user.user, prefix+"/groups/"+owner.createGroup(groupUser)
	owner.send("PUT", member, object{"lifetime_s": -1}).requireProblem(400, "invalid_request")
	owner.send("PUT", member, object{"lifetime_s": 1 << 40}).requireProblem(400, "invalid_request")
	require.Contains(t, owner.send("PUT", group, object{"lifetime_s": 3600}).requireJSON(200), "expires_at")
	stream, groupStream := user.openWatch(map[string]int{id: 0}), groupUser.openWatch(map[string]int{id: 0})
	owner.send("PUT", member, object{"lifetime_s": 1}).requireStatus(200)
	owner.send("PUT", group, object{"lifetime_s": 1}).requireStatus(200)
	stream.requireEnd(t, "namespace_not_found")
	groupStream.requireEnd(t, "overloaded")
	user.send("GET", prefix, nil).requireProblem(404, "namespace_not_found")
	groupUser.send("GET", prefix, nil).requireProblem(404, "namespace_not_found")
	require.Equal(t, object{"members": []any{object{"user": owner.user, "role": "owner"}}}, owner.send("GET", prefix+"/members", nil).requireJSON(200))
	testcluster.WaitUntil(t, "the expiry is audited", func() bool {
		return slices.Contains(owner.listAuditDetails("namespace.unshare"), any(user.user+" expired"))
	})
}

func testGroupsAfterSplit(t *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	user, groupUser := owner.createUser(), owner.createUser()
	owner.send("PUT", prefix+"/groups/"+owner.createGroup(groupUser), object{}).requireStatus(200)
	owner.send("PUT", prefix+"/members/"+user.user, object{"lifetime_s": 4}).requireStatus(200)
	owner.send("POST", "/v1/cluster/splits", object{"namespace": id}).requireStatus(200)
	groupUser.createFile(prefix, "file", "content")
	require.Contains(t, collectField(groupUser.send("GET", "/v1/namespaces", nil).requireJSON(200)["namespaces"], "id"), id)
	testcluster.WaitUntil(t, "a leader has removed the expired member", func() bool {
		return slices.Contains(owner.listAuditDetails("namespace.unshare"), any(user.user+" expired"))
	})
}

// testLimitedDevice sends every operation of openapi.yaml, so that it also covers endpoints that are added later.
func testLimitedDevice(t *testing.T, administrator *device) {
	id, prefix := administrator.createNamespace()
	otherID, otherPrefix := administrator.createNamespace()
	administrator.createFile(otherPrefix, "needle", "secret")
	devices := "/v1/users/" + administrator.user + "/devices"
	administrator.send("POST", devices, object{"name": "script", "namespace": "0000000000000000"}).requireProblem(404, "namespace_not_found")
	created := administrator.send("POST", devices, object{"name": "script", "namespace": id}).requireJSON(201)
	require.Equal(t, id, created["namespace"])
	limited := administrator.withGateway(1).withToken(created["token"].(string))
	limited.createFile(prefix, "needle", "content")
	require.Equal(t, false, limited.send("GET", "/v1/me", nil).requireJSON(200)["administrator"])
	for _, path := range []string{"/v1/namespaces", "/v1/namespaces?partial=true"} {
		require.Equal(t, []any{id}, collectField(limited.send("GET", path, nil).requireJSON(200)["namespaces"], "id"))
	}
	found := string(encodeJSON(limited.send("GET", "/v1/search?query=needle", nil).requireJSON(200)))
	require.Contains(t, found, id)
	require.NotContains(t, found, otherID)
	limited.send("GET", "/v1/search?query=needle&namespace="+otherID, nil).requireProblem(404, "namespace_not_found")
	limited.send("GET", "/v1/watch?cursor="+id+":0&cursor="+otherID+":0", nil).requireProblem(404, "namespace_not_found")
	limited.send("PUT", prefix+"/members/"+administrator.createUser().user, object{}).requireProblem(403, "forbidden")
	limited.send("PUT", prefix+"/groups/"+administrator.createGroup(), object{}).requireProblem(403, "forbidden")
	limited.send("POST", prefix+"/links", object{}).requireProblem(403, "forbidden")

	sendWebDAV := func(method, path, body string) reply {
		credential := base64.StdEncoding.EncodeToString([]byte(administrator.user + ":" + limited.token))
		response, err := limited.withToken("").startRequest(t.Context(), method, path, body, "Authorization", "Basic "+credential, "Depth", "0")
		require.NoError(t, err)
		received, err := readReply(t, response)
		require.NoError(t, err)
		return received
	}
	sendWebDAV("LOCK", "/dav/"+id+"/needle", `<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>`).requireStatus(200)
	for _, name := range []string{otherID, administrator.user} {
		sendWebDAV("PROPFIND", "/dav/"+name+"/", "").requireStatus(404)
	}
	sendWebDAV("GET", "/dav/"+otherID+"/needle", "").requireStatus(404)

	document, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	isAllowed := regexp.MustCompile(`^(GET /v1/(me|namespaces|search|watch|losses|channel)|DELETE /v1/session)$`).MatchString
	parameters := strings.NewReplacer("{namespace}", otherID, "{user}", administrator.user, "{", "", "}", "")
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			if isPublic := operation.Security != nil && len(*operation.Security) == 0; !isPublic && !isAllowed(method+" "+path) {
				response, err := limited.startRequest(t.Context(), method, parameters.Replace(path), nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				assert.Contains(t, []int{401, 403, 404}, response.StatusCode, "%s %s", method, path)
			}
		}
	}
	limited.send("DELETE", "/v1/session", nil).requireStatus(204)
	limited.send("GET", prefix, nil).requireProblem(401, "unauthenticated")
}

func testNamespaceListWithGroups(t *testing.T, administrator *device) {
	id, prefix := administrator.createNamespace()
	administrator.createNamespace()
	user := administrator.createUser()
	listIDs := func() []any {
		return collectField(administrator.send("GET", "/v1/cluster/namespaces?member="+user.user, nil).requireJSON(200)["namespaces"], "id")
	}
	expectedIDs, group := listIDs(), administrator.createGroup(user)
	administrator.send("PUT", prefix+"/groups/"+group, object{}).requireStatus(200)
	require.ElementsMatch(t, append(expectedIDs, id), listIDs())
	administrator.send("DELETE", "/v1/groups/"+group, nil).requireStatus(204)
	require.ElementsMatch(t, expectedIDs, listIDs())

	// The count and the limit of groups use the same records.
	administrator.send("PUT", prefix+"/groups/"+administrator.createGroup(), object{}, "Idempotency-Key", "share").requireStatus(200)
	require.EqualValues(t, 2, administrator.send("GET", prefix+"/summary", nil).requireJSON(200)["member_count"])
}

func testLastUse(t *testing.T, administrator *device) {
	user := administrator.createUser()
	devices := "/v1/users/" + user.user + "/devices"
	administrator.send("POST", devices, object{"name": "unused"}).requireStatus(201)
	user.withGateway(1).send("GET", "/v1/me", nil).requireStatus(200)
	listLastUses := func() []any {
		return collectField(administrator.send("GET", devices, nil).requireJSON(200)["devices"], "last_used_at")
	}
	testcluster.WaitUntil(t, "the other gateway has stored the use", func() bool { return listLastUses()[0] != nil })
	require.Nil(t, listLastUses()[1])
}

func testGroupAnnouncements(t *testing.T, cluster *testcluster.Cluster) {
	ctx, receiver, namespace := t.Context(), cluster.CreateDevice("receiver", "laptop"), cluster.CreateNamespace(cluster.Admin, "rushes")
	group, err := cluster.Admin.CreateGroup(ctx, "receivers")
	require.NoError(t, err)
	_, err = cluster.Admin.AddGroupUsers(ctx, group.ID, "receiver")
	require.NoError(t, err)
	_, err = cluster.Admin.ShareWithGroup(ctx, namespace, group.ID, api.SetMemberRequest{})
	require.NoError(t, err)
	var isAnnounced atomic.Bool
	watchResult := make(chan error, 1)
	go func() {
		watchResult <- receiver.Watch(ctx, []api.Cursor{{Namespace: namespace}},
			client.WatchHandler{WillDownload: true, OnAnnouncement: func(api.NamespaceID, api.Announcement) { isAnnounced.Store(true) }})
	}()
	sent := block.New([]byte("first block"))
	tokens, err := cluster.Admin.UploadBlocks(ctx, namespace, []block.Block{sent})
	require.NoError(t, err)
	announcement := api.Announcement{UploadID: "upload", Path: "clip", Blocks: []api.AnnouncedBlock{{BlockClaim: api.BlockClaim{Ref: sent.Ref, Token: tokens[0]}}}}
	testcluster.WaitUntil(t, "the user of the group receives an announcement", func() bool {
		require.NoError(t, cluster.Admin.AnnounceBlocks(ctx, namespace, announcement))
		return isAnnounced.Load()
	})
	_, err = cluster.Admin.RemoveGroupUsers(ctx, group.ID, "receiver")
	require.NoError(t, err)
	require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(<-watchResult), "the subscription on the channel must end")
}

func testRemovalDuringPause(t *testing.T, cluster *testcluster.Cluster) {
	owner := newAdministrator(t, cluster)
	id, prefix := owner.createNamespace()
	owner.createFile(prefix, "secret", "x")
	user := owner.createUser().withGateway(1)
	group := owner.createGroup(user)
	owner.send("PUT", prefix+"/groups/"+group, object{}).requireStatus(200)
	testcluster.WaitUntil(t, "the user has access", func() bool { return user.send("GET", prefix, nil).StatusCode == 200 })
	link := "/v1/shared/" + user.send("POST", prefix+"/links", object{}).requireJSON(201)["token"].(string)
	requestsByConnection := map[*openConnection][3]string{}
	for _, request := range slices.Repeat([][3]string{{"GET", link}, {"GET", prefix + "/files/secret"}, {"PUT", prefix + "/files/new", "x"}}, 4) {
		requestsByConnection[user.openConnection()] = request
	}
	stream := user.openWatch(map[string]int{id: 1})

	gateway := cluster.ListNodes(node.RoleGateway)[1]
	require.NoError(t, gateway.Pause())
	owner.createUser() // The reply to the gateway's last heartbeat carries this change, and so not the next.
	owner.send("POST", "/v1/groups/"+group+"/members/remove", object{"users": []string{user.user}}).requireStatus(200)
	time.Sleep(maxRevocationDelay)
	owner.createFile(prefix, "after the removal", "x")
	for connection, request := range requestsByConnection {
		connection.writeRequest(request[0], request[1], request[2])
	}
	require.NoError(t, gateway.Resume())
	for connection, request := range requestsByConnection {
		assert.Contains(t, []int{404, 503}, connection.readStatus(), request)
	}
	require.Equal(t, "error", stream.readUntil(t, func(received event) bool { return received.name != "heartbeat" }).name)
}
