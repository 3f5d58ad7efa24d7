package httpapi

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const linkBlockSize = 4096

// linkCase is a namespace with the file inbox/brief.txt, an editor who creates links, and a visitor without a token.
type linkCase struct {
	*testing.T
	owner, editor, visitor *device
	prefix                 string
}

func TestLinkPasswordsAndUploads(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, Settings: map[string]string{"block.size": fmt.Sprint(linkBlockSize)}})
	for name, test := range map[string]func(linkCase){
		"a password covers every endpoint":             linkCase.testPassword,
		"guesses are rate-limited":                     linkCase.testRateLimit,
		"invalid options are refused":                  linkCase.testInvalidOptions,
		"each kind of link has only its own right":     linkCase.testKinds,
		"a used name keeps both files":                 linkCase.testUsedNames,
		"a hash without a token reveals nothing":       linkCase.testClaims,
		"an invalid name or size stores nothing":       linkCase.testRefusals,
		"the quota applies to known bytes too":         linkCase.testQuota,
		"uncommitted bytes are capped":                 linkCase.testUncommittedCap,
		"the end of the right stops an upload":         linkCase.testEndedRight,
		"a revocation stops a request in progress":     linkCase.testRevocationDuringBody,
		"the SDK sends a file of several pages":        linkCase.testSDKUpload,
		"the retry of a PUT returns its result":        linkCase.testPutRetry,
		"parallel files cannot exceed the total limit": linkCase.testParallelLimit,
	} {
		t.Run(name, func(t *testing.T) {
			owner := newAdministrator(t, cluster).createUser()
			_, prefix := owner.createNamespace()
			owner.createFile(prefix, "inbox/brief.txt", "secret brief")
			test(linkCase{t, owner, owner.createMember(prefix, "editor"), owner.withToken(""), prefix})
		})
	}
}

// createLink returns the prefix of the endpoints of a new link to inbox, and its ID.
func (c linkCase) createLink(request object) (shared, linkID string) {
	request["path"] = "inbox"
	link := c.editor.send("POST", c.prefix+"/links", request).requireJSON(201)
	return fmt.Sprint("/v1/shared/", link["token"]), link["id"].(string)
}

func (c linkCase) requireFile(name, expected string) {
	c.Helper()
	received := c.owner.send("GET", c.prefix+"/files/inbox/"+url.PathEscape(name), nil)
	received.requireStatus(200)
	require.True(c, expected == string(received.body), "content of %s", name)
}

func (c linkCase) sendBlock(shared string, data []byte) reply {
	return c.visitor.send("POST", shared+"/blocks", append(block.New(data).AppendPacked(nil), data...), "Content-Type", api.MediaTypeBlocks)
}

func (c linkCase) uploadClaim(shared, content string) object {
	tokens := c.sendBlock(shared, []byte(content)).requireJSON(200)["tokens"].([]any)
	return object{"hash": block.Sum([]byte(content)).String(), "size": len(content), "token": tokens[0]}
}

func (c linkCase) testPassword() {
	request := object{"password": "correct horse", "label": "For Acme"}
	shared, _ := c.createLink(request)
	other, _ := c.createLink(request)
	upload, _ := c.createLink(object{"password": "correct horse", "upload": true})
	unlocked := c.visitor.send("POST", shared+"/unlock", object{"password": "correct horse"})
	key, cookie := unlocked.requireJSON(200)["key"].(string), unlocked.Cookies()[0]
	require.True(c, cookie.HttpOnly && cookie.Secure && cookie.Path == shared)
	for _, suffix := range []string{"", "/content?path=brief.txt", "/content?path=brief.txt&preview=true", "/archive"} {
		c.visitor.send("GET", shared+suffix, nil, "Range", "bytes=0-1").requireProblem(403, "password_required")
		c.visitor.send("HEAD", shared+suffix, nil).requireStatus(403)
		c.owner.send("GET", shared+suffix, nil).requireStatus(403)
		c.visitor.send("GET", other+suffix, nil, api.HeaderLinkKey, key).requireStatus(403)
		c.visitor.send("GET", shared+suffix, nil, api.HeaderLinkKey, key).requireStatus(200)
		c.visitor.withGateway(1).send("GET", shared+suffix, nil, "Cookie", cookie.Name+"="+cookie.Value).requireStatus(200)
	}
	for _, endpoint := range []string{"GET /upload", "POST /upload", "POST /blocks", "POST /pages", "POST /commits", "PUT /files/a"} {
		method, suffix, _ := strings.Cut(endpoint, " ")
		c.visitor.send(method, upload+suffix, "{}", api.HeaderLinkKey, key).requireProblem(403, "password_required")
	}
	listed := c.owner.send("GET", c.prefix+"/links", nil).requireJSON(200)["links"]
	require.ElementsMatch(c, []any{"For Acme", "For Acme", nil}, collectField(listed, "label"))
	require.Equal(c, []any{true, true, true}, collectField(listed, "has_password"))

	created := c.editor.send("POST", c.prefix+"/links", request, "Idempotency-Key", "key").requireJSON(201)
	require.Equal(c, created, c.editor.send("POST", c.prefix+"/links", request, "Idempotency-Key", "key").requireJSON(201))
	c.editor.send("POST", c.prefix+"/links", object{"path": "inbox"}, "Idempotency-Key", "plain").requireStatus(201)
	c.editor.send("POST", c.prefix+"/links", request, "Idempotency-Key", "plain").requireProblem(422, "idempotency_key_reused")
}

func (c linkCase) testRateLimit() {
	shared, _ := c.createLink(object{"password": "correct horse"})
	key := c.visitor.send("POST", shared+"/unlock", object{"password": "correct horse"}).requireJSON(200)["key"].(string)
	testcluster.WaitUntil(c.T, "the gateway refuses further guesses", func() bool {
		return bytes.Contains(c.visitor.send("POST", shared+"/unlock", object{"password": "guess"}).body, []byte("too_many_attempts"))
	})
	c.visitor.send("GET", shared, nil, api.HeaderLinkKey, key).requireStatus(200)
}

func (c linkCase) testInvalidOptions() {
	for _, request := range []object{
		{"password": "short"}, {"password": strings.Repeat("a", 1025)}, {"label": "a\nb"}, {"label": strings.Repeat("a", 101)},
		{"upload_limit_bytes": 1}, {"upload": true, "upload_limit_bytes": -1}, {"upload": true, "path": "inbox/brief.txt"},
	} {
		c.editor.send("POST", c.prefix+"/links", request).requireProblem(400, "invalid_request")
	}
	c.owner.createMember(c.prefix, "viewer").send("POST", c.prefix+"/links", object{"upload": true}).requireStatus(403)
}

func (c linkCase) testKinds() {
	upload, linkID := c.createLink(object{"upload": true})
	for _, suffix := range []string{"", "/content?path=brief.txt", "/archive"} {
		c.visitor.send("GET", upload+suffix, nil).requireProblem(404, "not_found")
	}
	info := c.visitor.send("GET", upload+"/upload", nil).requireJSON(200)
	require.Equal(c, object{"id": linkID, "expires_at": info["expires_at"], "limit_bytes": 100e9, "block_size": float64(linkBlockSize)}, info)
	shared, _ := c.createLink(object{})
	c.visitor.send("PUT", shared+"/files/a", "content").requireProblem(404, "not_found")
	c.sendBlock(shared, []byte("content")).requireProblem(404, "not_found")
}

func (c linkCase) testUsedNames() {
	upload, linkID := c.createLink(object{"upload": true, "label": "Day 1: stills"})
	fileSetByName := map[string]string{"brief.txt": "brief", "brief.txt-wal": "brief"}
	for _, name := range []string{"new.txt", "BRIEF.txt", "brief.txt", "brief.txt-wal"} {
		for range 2 {
			c.visitor.send("PUT", upload+"/files/"+name+"?sender=Ana&file_set="+fileSetByName[name], "sent "+name, "Idempotency-Key", name).requireStatus(204)
		}
	}
	c.owner.requireHeadSeq(c.prefix, 5)
	c.requireFile("brief.txt", "secret brief")
	c.requireFile("BRIEF (2).txt", "sent BRIEF.txt")
	c.requireFile("brief (3).txt", "sent brief.txt")
	c.requireFile("brief (3).txt-wal", "sent brief.txt-wal")
	file := c.owner.send("GET", c.prefix+"/stat?path=inbox/new.txt", nil).requireJSON(200)
	origin, _ := api.ParseLinkOrigin(file["device"].(string))
	require.Equal(c, api.LinkOrigin{LinkID: linkID, Label: "Day 1: stills", Sender: "Ana"}, origin)
	require.Equal(c, c.editor.user, file["user"])
}

func (c linkCase) testClaims() {
	upload, _ := c.createLink(object{"upload": true})
	other, _ := c.createLink(object{"upload": true})
	for _, content := range []string{"secret brief", "absent brief"} {
		claim := c.uploadClaim(other, content)
		for _, claim["token"] = range []any{claim["token"], ""} {
			c.visitor.send("POST", upload+"/commits", object{"name": "a", "blocks": []any{claim}}).requireProblem(409, "missing_blocks")
			c.visitor.send("POST", upload+"/pages", object{"blocks": []any{claim}}).requireProblem(409, "missing_blocks")
		}
	}
	page := c.visitor.send("POST", other+"/pages", object{"blocks": []any{c.uploadClaim(other, "paged")}}).requireJSON(200)["page"].(string)
	for _, reference := range []string{page, page[:2*block.HashSize]} {
		c.visitor.send("POST", upload+"/commits", object{"name": "a", "pages": []any{reference}}).requireProblem(409, "missing_blocks")
	}
	c.owner.requireHeadSeq(c.prefix, 1)
	c.visitor.send("POST", other+"/commits", object{"name": "a", "pages": []any{page}}).requireStatus(204)
	c.requireFile("a", "paged")
}

func (c linkCase) testRefusals() {
	upload, _ := c.createLink(object{"upload": true, "upload_limit_bytes": 10})
	for _, name := range []string{"", "..", "../a", "a/b", "/a", `..\a`, `a\b`, ".tesseraignore", "a\u202egpj.exe", "a\n", strings.Repeat("a", 256)} {
		c.visitor.send("POST", upload+"/upload", object{"name": name, "size": 1}).requireProblem(400, "invalid_path")
		c.visitor.send("POST", upload+"/commits", object{"name": name}).requireProblem(400, "invalid_path")
		c.visitor.send("PUT", upload+"/files/"+url.PathEscape(name), "a").requireProblem(400, "invalid_path")
	}
	c.visitor.send("POST", upload+"/upload", object{"name": "a", "size": 11}).requireProblem(413, "too_large")
	c.visitor.send("PUT", upload+"/files/a", io.MultiReader(strings.NewReader("chunked"))).requireProblem(400, "invalid_request")
	c.visitor.sendRaw("PUT "+upload+"/files/a HTTP/1.1\r\nContent-Length: 50000000000\r\nExpect: 100-continue", nil).requireProblem(413, "too_large")
	c.sendBlock(upload, []byte("eleven byte")).requireProblem(413, "too_large")
	claim := c.uploadClaim(upload, "sixsix")
	c.visitor.send("POST", upload+"/commits", object{"name": "a", "blocks": []any{claim, claim}}).requireProblem(413, "too_large")
	c.visitor.send("PUT", upload+"/files/a?file_set=a:b", "a").requireProblem(400, "invalid_request")
	c.owner.requireHeadSeq(c.prefix, 1)
	for range 2 {
		c.visitor.send("PUT", upload+"/files/a?file_set=set-1", "ten bytes.", "Idempotency-Key", "key").requireStatus(204)
	}
	c.visitor.send("PUT", upload+"/files/b", "a").requireProblem(413, "too_large")
}

func (c linkCase) testPutRetry() {
	upload, _ := c.createLink(object{"upload": true})
	for index, size := range []int{1 << 19, 1<<20 + 1, linkBlockSize*block.PageLength + 1} {
		name, content := fmt.Sprint(size), testcluster.GenerateContent(size, size)
		for range 2 {
			c.visitor.send("PUT", upload+"/files/"+name, content, "Idempotency-Key", name).requireStatus(204)
		}
		c.requireFile(name, string(content))
		content[0]++
		c.visitor.send("PUT", upload+"/files/"+name, content, "Idempotency-Key", name).requireProblem(422, "idempotency_key_reused")
		c.owner.requireHeadSeq(c.prefix, 2+index)
	}
}

func (c linkCase) testQuota() {
	upload, _ := c.createLink(object{"upload": true})
	claims := []object{c.uploadClaim(upload, "secret brief"), c.uploadClaim(upload, "absent brief")}
	administrator := newAdministrator(c.T, c.owner.cluster)
	administrator.send("PATCH", c.prefix, object{"quota_bytes": 20}).requireStatus(200)
	expected := c.visitor.send("POST", upload+"/upload", object{"name": "a", "size": 12}).requireProblem(507, "quota_exceeded")
	require.NotContains(c, expected["detail"], "20")
	for _, claim := range claims {
		require.Equal(c, expected, c.visitor.send("POST", upload+"/commits", object{"name": "a", "blocks": []any{claim}}).requireJSON(507))
	}
	c.visitor.send("PUT", upload+"/files/a", "8 bytes.").requireStatus(204)
	c.visitor.send("PUT", upload+"/files/b", "1").requireStatus(507)
	administrator.send("PATCH", c.prefix, object{"quota_bytes": 0, "archived": true}).requireStatus(200)
	c.sendBlock(upload, []byte("content")).requireProblem(409, "namespace_archived")
	c.visitor.send("POST", upload+"/commits", object{"name": "empty"}).requireProblem(409, "namespace_archived")
	links := c.owner.send("GET", c.prefix+"/links", nil).requireJSON(200)["links"]
	require.Equal(c, []any{"its namespace is archived"}, collectField(links, "inactive_reason"))
}

func (c linkCase) testUncommittedCap() {
	const limitBytes = 1 << 20
	upload, _ := c.createLink(object{"upload": true, "upload_limit_bytes": limitBytes})
	for index := range 3 {
		for range 2 {
			c.sendBlock(upload, testcluster.GenerateContent(index, limitBytes)).requireStatus(200)
		}
	}
	c.visitor.withGateway(1).send("POST", upload+"/upload", object{"name": "a", "size": 1}).requireProblem(413, "too_large")
	c.sendBlock(upload, testcluster.GenerateContent(3, limitBytes)).requireProblem(413, "too_large")
}

func (c linkCase) testEndedRight() {
	member := c.prefix + "/members/" + c.editor.user
	for _, endRight := range []func(linkID string){
		func(linkID string) { c.owner.send("DELETE", c.prefix+"/links/"+linkID, nil).requireStatus(204) },
		func(string) {
			c.owner.send("PUT", member, object{"role": "viewer"}).requireStatus(200)
			c.owner.send("PUT", member, object{"role": "editor"}).requireStatus(200)
		},
		func(string) {
			c.owner.commit(c.prefix, object{"op": "delete", "path": "inbox", "base_revision": 1}).requireStatus(200)
		},
	} {
		upload, linkID := c.createLink(object{"upload": true})
		claim := c.uploadClaim(upload, "content")
		endRight(linkID)
		c.visitor.withGateway(1).send("POST", upload+"/commits", object{"name": "a", "blocks": []any{claim}}).requireProblem(404, "not_found")
		c.sendBlock(upload, []byte("further content")).requireProblem(404, "not_found")
		c.visitor.send("GET", upload+"/upload", nil).requireProblem(404, "not_found")
	}
	c.owner.requireHeadSeq(c.prefix, 2)
}

func (c linkCase) testRevocationDuringBody() {
	upload, linkID := c.createLink(object{"upload": true})
	connection, err := tls.Dial("tcp", strings.TrimPrefix(c.visitor.gateway, "https://"), c.visitor.transport.TLSClientConfig)
	require.NoError(c, err)
	defer connection.Close()
	responses := bufio.NewReader(connection)
	exchange := func(text string) int {
		_, err := io.WriteString(connection, text)
		require.NoError(c, err)
		response, err := http.ReadResponse(responses, nil)
		require.NoError(c, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(c, 100, exchange("PUT "+upload+"/files/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 7\r\nExpect: 100-continue\r\n\r\n"))
	c.owner.withGateway(1).send("DELETE", c.prefix+"/links/"+linkID, nil).requireStatus(204)
	require.Equal(c, 404, exchange("content"))
	c.owner.requireHeadSeq(c.prefix, 1)
}

func (c linkCase) testSDKUpload() {
	upload, _ := c.createLink(object{"upload": true, "password": "correct horse"})
	visit, err := c.owner.cluster.Admin.OpenShareLink(c.Context(), upload, "correct horse")
	require.NoError(c, err)
	for name, size := range map[string]int{"empty": 0, "short": 5000, "paged": linkBlockSize*block.PageLength + 1} {
		content := testcluster.GenerateContent(size, size)
		require.NoError(c, visit.UploadFile(c.Context(), api.LinkUploadCheck{Name: name, Size: int64(size)}, bytes.NewReader(content)))
		c.requireFile(name, string(content))
	}
}

func (c linkCase) testParallelLimit() {
	upload, _ := c.createLink(object{"upload": true, "upload_limit_bytes": 12})
	statuses := make([]int, 6)
	var group errgroup.Group
	for index := range statuses {
		group.Go(func() error {
			received, err := c.visitor.withGateway(index%2).trySend("PUT", upload+"/files/a", fmt.Sprint("abc", index))
			if err == nil {
				statuses[index] = received.StatusCode
			}
			return err
		})
	}
	require.NoError(c, group.Wait())
	slices.Sort(statuses)
	require.Equal(c, []int{204, 204, 204, 413, 413, 413}, statuses)
}
