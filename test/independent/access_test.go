package independent

import (
	"context"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const privateText = "private bytes"

func buildClaims(text, token string) []object {
	claim := object{"hash": computeHash([]byte(text)), "size": len(text)}
	if token != "" {
		claim["token"] = token
	}
	return []object{claim}
}

func buildCommit(operation object) object { return object{"operations": []object{operation}} }

func (c *cluster) addMember(t *testing.T, owner *device, prefix, role string) *device {
	member := c.createUser(t)
	owner.requireStatus(t, 200, "PUT", prefix+"/members/"+member.user, object{"role": role})
	return member
}

// assertStatuses sends each request to each gateway.
func (d *device) assertStatuses(t *testing.T, expected int, requests []request) {
	t.Helper()
	for _, r := range requests {
		for range d.gateways {
			d.gatewayIndex.Add(1)
			result := d.sendWithRetries(r)
			assert.Equal(t, expected, result.status, "%s %s %.100q: %.300s", r.method, r.path, r.body, result.body)
		}
	}
}

// waitForStatus waits until each gateway has seen a change of the control group.
func (d *device) waitForStatus(t *testing.T, expected int, path string) {
	t.Helper()
	for index, gateway := range d.gateways {
		waitUntil(t, "the expected status of "+path, func() bool {
			d.gatewayIndex.Store(int64(index))
			result := d.sendOnce(newRequest("GET", path, nil), requestTimeout)
			return result.gateway == gateway && result.status == expected
		})
	}
}

func listReadRequests(id, prefix string) []request {
	requests := []request{
		newRequest("HEAD", prefix+"/files/a", nil),
		newRequest("POST", prefix+"/blocks/fetch", object{"blocks": buildClaims(privateText, "")}),
		newRequest("POST", prefix+"/blocks/missing", object{"blocks": buildClaims(privateText, "")}),
	}
	for _, suffix := range []string{
		"", "/members", "/files/a", "/files/a?revision=1", "/block-list?path=a", "/stat?path=a", "/stat?file_id=1", "/children",
		"/tree?seq=1", "/deleted", "/history?path=a", "/conflicts", "/seq?time=2100-01-01T00:00:00Z", "/journal", "/locks",
	} {
		requests = append(requests, newRequest("GET", prefix+suffix, nil))
	}
	return append(requests, newRequest("GET", "/v1/watch?cursor="+id+":0", nil))
}

func listWriteRequests(prefix string, owner, caller *device) []request {
	requests := []request{
		newRequest("PUT", prefix+"/files/new", "text", "If-None-Match", "*"),
		newRequest("PUT", prefix+"/files/a", nil, "If-Match", `"1"`),
		newRequest("PUT", prefix+"/files/a", "text", "If-Match", `"9"`),
		newRequest("DELETE", prefix+"/files/a", nil, "If-Match", `"1"`),
		newRequest("POST", prefix+"/blocks", encodeBlockFrame([]byte("text")), "Content-Type", blocksMediaType),
		newRequest("POST", prefix+"/pages", object{"blocks": buildClaims(privateText, "")}),
		newRequest("PUT", prefix+"/locks/a", nil),
		newRequest("DELETE", prefix+"/locks/a?force=true", nil),
		newRequest("PUT", prefix+"/members/"+caller.user, object{"role": "owner"}),
		newRequest("DELETE", prefix+"/members/"+owner.user, nil),
		newRequest("POST", prefix+"/links", object{"path": "a"}),
		newRequest("GET", prefix+"/links", nil),
	}
	for _, operation := range []object{
		{"op": "put", "path": "new", "blocks": buildClaims(privateText, "")},
		{"op": "mkdir", "path": "new"},
		{"op": "symlink", "path": "new", "target": "a"},
		{"op": "copy", "path": "new", "source": "a"},
		{"op": "move", "path": "a", "base_revision": 1, "destination": "new"},
		{"op": "restore", "path": "a", "base_revision": 1, "source_revision": 1},
		{"op": "resolve", "path": "a", "base_revision": 1},
	} {
		requests = append(requests, newRequest("POST", prefix+"/commits", buildCommit(operation)))
	}
	return requests
}

func (c *cluster) checkAccessByRole(t *testing.T) {
	owner := c.createUser(t)
	id, prefix := owner.createNamespace(t, "private")
	owner.createFile(t, prefix+"/files/a", privateText)
	reads := listReadRequests(id, prefix)
	viewer, removed := c.addMember(t, owner, prefix, "viewer"), c.addMember(t, owner, prefix, "editor")
	revoked, disabled := c.createDevice(t, owner.user), c.addMember(t, owner, prefix, "editor")
	for _, member := range []*device{viewer, removed, revoked, disabled} {
		member.assertStatuses(t, 200, reads[:len(reads)-1]) // The last request is an endless stream.
	}
	viewer.assertStatuses(t, 403, listWriteRequests(prefix, owner, viewer))

	owner.requireStatus(t, 204, "DELETE", prefix+"/members/"+removed.user, nil)
	for _, nonMember := range []*device{removed, c.createUser(t)} {
		nonMember.assertStatuses(t, 404, slices.Concat(reads, listWriteRequests(prefix, owner, nonMember)))
		require.NotContains(t, string(nonMember.requireStatus(t, 200, "GET", "/v1/namespaces", nil).body), id)
	}
	// docs/operators/administration.md lets an administrator without a membership list members and locks, and read nothing else here.
	for _, read := range reads {
		expected := 404
		if read.path == prefix+"/members" || read.path == prefix+"/locks" {
			expected = 200
		}
		c.admin.assertStatuses(t, expected, []request{read})
	}

	owner.requireStatus(t, 204, "DELETE", "/v1/users/"+owner.user+"/devices/"+revoked.id, nil)
	c.admin.requireStatus(t, 200, "PATCH", "/v1/users/"+disabled.user, object{"is_disabled": true})
	for _, caller := range []*device{revoked, disabled, c.newDevice(t, ""), c.newDevice(t, "unknown")} {
		caller.waitForStatus(t, 401, "/v1/me")
		caller.assertStatuses(t, 401, slices.Concat(reads, listWriteRequests(prefix, owner, viewer)))
	}
	require.Len(t, owner.readJournal(t, id), 1)
}

func (c *cluster) checkAccessByHash(t *testing.T) {
	owner, other := c.createUser(t), c.createUser(t)
	_, prefix := owner.createNamespace(t, "private")
	_, otherPrefix := other.createNamespace(t, "other")
	owner.createFile(t, prefix+"/files/a", privateText)
	owner.assertStatuses(t, 200, []request{newRequest("GET", prefix+"/files/a", nil)}) // Fills the block caches.
	token := owner.requireStatus(t, 200, "POST", prefix+"/blocks", encodeBlockFrame([]byte(privateText)), "Content-Type", blocksMediaType).fields.Tokens[0]
	query := object{"blocks": buildClaims(privateText, "")}
	page := owner.requireStatus(t, 200, "POST", prefix+"/pages", query).fields.Page

	require.Contains(t, string(other.requireStatus(t, 200, "POST", otherPrefix+"/blocks/missing", query).body), computeHash([]byte(privateText)))
	for _, claims := range [][]object{buildClaims(privateText, ""), buildClaims(privateText, token)} {
		other.requireStatus(t, 409, "POST", otherPrefix+"/commits", buildCommit(object{"op": "put", "path": "a", "blocks": claims}))
		other.requireStatus(t, 409, "POST", otherPrefix+"/pages", object{"blocks": claims})
	}
	other.requireStatus(t, 409, "POST", otherPrefix+"/commits", buildCommit(object{"op": "put", "path": "a", "pages": []string{page}}))
	wrongFrame := encodeBlockFrame([]byte(privateText))
	wrongFrame[len(wrongFrame)-1]++
	other.requireStatus(t, 400, "POST", otherPrefix+"/blocks", wrongFrame, "Content-Type", blocksMediaType)
	other.assertStatuses(t, 404, []request{newRequest("POST", otherPrefix+"/blocks/fetch", query)})
}

func (c *cluster) checkAccessByLink(t *testing.T) {
	owner, anonymous := c.createUser(t), c.newDevice(t, "")
	_, prefix := owner.createNamespace(t, "private")
	editor := c.addMember(t, owner, prefix, "editor")
	owner.createFile(t, prefix+"/files/public/b", privateText)
	owner.requireStatus(t, 200, "PUT", prefix+"/files/public/b", "current", "If-Match", `"1"`)
	outside := owner.createFile(t, prefix+"/files/a", privateText)
	owner.requireStatus(t, 200, "POST", prefix+"/commits", buildCommit(object{"op": "symlink", "path": "public/link", "target": "../a"}))
	createLink := func(lifetimeSeconds int) (responseFields, string) {
		link := editor.requireStatus(t, 201, "POST", prefix+"/links", object{"path": "public", "lifetime_s": lifetimeSeconds}).fields
		return link, "/v1/shared/" + link.Token + "/content?path="
	}
	link, contentPath := createLink(3600)
	anonymous.requireContent(t, "current", contentPath+"b")
	for _, query := range []string{"../a", "/a", "a", "link", "b/../../a", url.QueryEscape("%2e%2e/a"), "b&revision=1", "b&seq=1", "b&file_id=" + outside.FileID} {
		require.NotContains(t, string(anonymous.sendWithRetries(newRequest("GET", contentPath+query, nil)).body), privateText, query)
	}
	anonymous.requireStatus(t, 405, "PUT", contentPath+"b", "text", "If-Match", `"2"`)
	c.newDevice(t, link.Token).requireStatus(t, 401, "GET", prefix+"/files/a", nil)
	owner.requireStatus(t, 204, "DELETE", prefix+"/links/"+link.ID, nil)
	anonymous.waitForStatus(t, 404, contentPath+"b")

	_, contentPath = createLink(1)
	anonymous.waitForStatus(t, 404, contentPath+"b")
	_, contentPath = createLink(3600)
	owner.requireStatus(t, 200, "PUT", prefix+"/members/"+editor.user, object{"role": "viewer"})
	anonymous.requireStatus(t, 404, "GET", contentPath+"b", nil)
}

// checkAccessByStream ends a member's access while its stream is open, and then commits.
func (c *cluster) checkAccessByStream(t *testing.T) {
	owner := c.createUser(t)
	for _, isRevocation := range []bool{false, true} {
		id, prefix := owner.createNamespace(t, "private")
		member := c.addMember(t, owner, prefix, "viewer")
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		for hasAccess := true; hasAccess && ctx.Err() == nil; {
			member.readEvents(ctx, "cursor="+id+":0", recoveryTimeout, func(_ string, data responseFields) {
				require.Empty(t, data.Entries, "isRevocation=%t", isRevocation)
				if !hasAccess {
					return
				}
				if hasAccess = false; isRevocation {
					c.admin.requireStatus(t, 204, "DELETE", "/v1/users/"+member.user+"/devices/"+member.id, nil)
					member.waitForStatus(t, 401, "/v1/me")
				} else {
					owner.requireStatus(t, 204, "DELETE", prefix+"/members/"+member.user, nil)
				}
				owner.createFile(t, prefix+"/files/a", privateText)
			})
		}
		require.NoError(t, ctx.Err(), "the stream stayed open; isRevocation=%t", isRevocation)
	}
}

func (c *cluster) checkAdministratorEndpoints(t *testing.T) {
	user, other := c.createUser(t), c.createUser(t)
	_, prefix := user.createNamespace(t, "private")
	user.createFile(t, prefix+"/files/a", privateText)
	requests := []request{
		newRequest("POST", "/v1/users", object{"name": "new"}),
		newRequest("PATCH", "/v1/users/"+user.user, object{"is_administrator": true}),
		newRequest("POST", "/v1/users/"+other.user+"/devices", object{"name": "new"}),
		newRequest("POST", "/v1/users/"+other.user+"/invitations", object{}),
		newRequest("DELETE", "/v1/users/"+other.user+"/devices/"+other.id, nil),
		newRequest("POST", prefix+"/purge", object{"path": "a", "confirm": true}),
		newRequest("PATCH", "/v1/cluster/settings", object{"purge.enabled": "true"}),
		newRequest("PATCH", "/v1/cluster/nodes/storage-0", object{"is_draining": true}),
		newRequest("DELETE", "/v1/cluster/nodes/storage-0", nil),
		newRequest("POST", "/v1/cluster/force-recover", object{"accept_data_loss": true}),
		newRequest("POST", "/v1/cluster/finalize", nil),
		newRequest("POST", "/v1/cluster/splits", nil),
	}
	for _, path := range []string{"gc/runs", "gc/resume", "fsck"} {
		requests = append(requests, newRequest("POST", "/v1/"+path, nil))
	}
	for _, path := range []string{"users", "users/" + other.user + "/devices", "audit", "cluster", "cluster/partitions", "cluster/settings", "cluster/backup"} {
		requests = append(requests, newRequest("GET", "/v1/"+path, nil))
	}
	user.assertStatuses(t, 403, requests)
	user.requireStatus(t, 404, "DELETE", "/v1/users/"+user.user+"/devices/"+other.id, nil)
}
