package webdav

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const propertyBody = `<propertyupdate xmlns="DAV:"><set><prop><label xmlns="urn:test">%s</label></prop></set></propertyupdate>`

func testAccess(t *testing.T, f fixture) {
	f.ana.createFile("cut.txt", "old")
	assert.Contains(t, f.ana.requireStatus(401, "GET", "cut.txt", "", "Authorization", "").Header.Get("WWW-Authenticate"), "Basic ")
	f.ana.requireStatus(401, "GET", "/v1/me", "")
	misnamed := *f.ana
	misnamed.user = f.ben.user
	misnamed.requireStatus(401, "GET", "cut.txt", "")

	outsider := newAgent(t, f.cluster, "outsider")
	outsider.requireStatus(404, "PROPFIND", "", "")
	outsider.requireStatus(404, "PROPFIND", "/dav/"+f.namespace.String(), "")
	assert.NotContains(t, outsider.requireStatus(207, "PROPFIND", "/dav", "", "Depth", "1").body, "campaign")

	limited, bearer := *f.ben, "Bearer "+f.ben.Token
	var created api.Device
	request := fmt.Sprintf(`{"name": "phone", "namespace": %q}`, f.namespace)
	require.NoError(t, json.Unmarshal([]byte(f.ben.requireStatus(201, "POST", "/v1/users/"+f.ben.user+"/devices", request, "Authorization", bearer).body), &created))
	limited.Token = created.Token
	limited.requireStatus(200, "GET", "cut.txt", "")
	limited.requireStatus(404, "PUT", "/dav/"+api.DeriveHomeNamespaceID(f.ben.user).String()+"/new.txt", "new")
	assert.NotContains(t, limited.requireStatus(207, "PROPFIND", "/dav/", "", "Depth", "1").body, f.ben.user)

	require.NoError(t, f.ana.SetMember(t.Context(), f.namespace, f.ben.user, api.RoleViewer))
	f.ben.requireStatus(403, "PUT", "new.txt", "new")
	f.ben.requireStatus(403, "DELETE", "cut.txt", "")
	f.ben.requireStatus(403, "MKCOL", "new", "")
	f.ben.requireStatus(403, "LOCK", "cut.txt", lockBody)
	f.ben.requireStatus(403, "PROPPATCH", "cut.txt", fmt.Sprintf(propertyBody, "red"))
	f.ben.requireTransfer(403, "COPY", "cut.txt", "copy.txt")
	assert.Equal(t, contentByPath{"cut.txt": "old"}, f.ben.readFiles(""))

	require.NoError(t, f.cluster.Admin.RevokeDevice(t.Context(), f.ben.user, f.ben.ID))
	for range f.cluster.Gateways {
		f.ben.requireStatus(401, "GET", "cut.txt", "")
	}
}

func testReads(t *testing.T, f fixture) {
	etag := f.ana.requireStatus(201, "PUT", "a%20%3Cb%3E&%23.svg", "<svg><script/></svg>", "X-OC-Mtime", "1700000000").Header.Get("ETag")
	received := f.ben.requireStatus(206, "GET", "a%20%3Cb%3E&%23.svg?preview=true", "", "Range", "bytes=1-3")
	assert.Equal(t, "svg", received.body)
	for name, expected := range map[string]string{
		"ETag": etag, "Last-Modified": "Tue, 14 Nov 2023 22:13:20 GMT", "Content-Type": "application/octet-stream",
		"X-Content-Type-Options": "nosniff", "Content-Security-Policy": "sandbox; default-src 'none'",
	} {
		assert.Equal(t, expected, received.Header.Get(name), name)
	}
	f.ben.requireStatus(304, "GET", "a%20%3Cb%3E&%23.svg", "", "If-None-Match", etag)
	listing := f.ben.requireStatus(207, "PROPFIND", "/dav/"+f.namespace.String(), "", "Depth", "1").body
	assert.Contains(t, listing, "/dav/"+f.namespace.String()+"/a%20%3Cb%3E&amp;%23.svg<")
	assert.Contains(t, listing, strings.Trim(etag, `"`))

	// Ben's own namespace takes the name, and the other one is listed under its ID.
	f.cluster.CreateNamespace(f.ben.Client, "campaign")
	listing = f.ben.requireStatus(207, "PROPFIND", "/dav/", "", "Depth", "1").body
	for _, name := range []string{f.ben.user, "campaign", f.namespace.String()} {
		assert.Contains(t, listing, "<D:href>/dav/"+name+"/</D:href>")
	}
}

func testLargeDirectory(t *testing.T, f fixture) {
	const fileCount = 1100 // More than one page of a listing.
	operations := []api.Operation{{Op: api.OpSymlink, Path: "source/link", Attributes: api.Attributes{Target: "0"}}}
	for index := range fileCount {
		operations = append(operations, api.Operation{Op: api.OpPut, Path: fmt.Sprint("source/", index)})
	}
	_, err := f.ana.Commit(t.Context(), f.namespace, client.Commit{Operations: operations})
	require.NoError(t, err)
	f.ben.requireTransfer(201, "COPY", "source", "copy")
	assert.Len(t, fileHrefPattern.FindAllString(f.ben.requireStatus(207, "PROPFIND", "copy", "", "Depth", "1").body, -1), fileCount)
	f.ben.requireStatus(404, "GET", "copy/link", "")
	f.ben.requireStatus(409, "PUT", "copy/link", "new")
}

func testInvalidRequests(t *testing.T, f fixture) {
	f.ana.requireStatus(201, "MKCOL", "d", "")
	f.ana.createFile("d/cut.txt", "old")
	f.ana.requireStatus(400, "PUT", "d/cut.txt", "x", "Content-Range", "bytes 0-0/3")
	f.ana.requireStatus(400, "PUT", "d/cut.txt", "x", "If", "(<unclosed")
	f.ana.requireStatus(400, "PUT", "d/cut.txt", "x", "X-OC-Mtime", "NaN")
	f.ana.requireStatus(400, "PUT", "d/../cut.txt", "x")
	f.ana.requireStatus(412, "PUT", "d/cut.txt", "x", "If-None-Match", "*")
	f.ana.requireStatus(412, "PUT", "d/cut.txt", "x", "If-Match", "")
	f.ana.requireStatus(405, "PUT", "d", "x")
	f.ana.requireStatus(405, "PUT", "/dav/", "x")
	f.ana.requireStatus(409, "PUT", "absent/cut.txt", "x")
	f.ana.requireStatus(403, "DELETE", "", "")
	f.ana.requireTransfer(403, "MOVE", "d", "D/inner")
	f.ana.requireTransfer(403, "MOVE", "d/cut.txt", "d")
	f.ana.requireTransfer(400, "MOVE", "d/cut.txt", "d/../../other")
	f.ana.requireStatus(502, "MOVE", "d", "", "Destination", "/dav/"+f.ana.user+"/d")
	f.ana.requireStatus(413, "PROPFIND", "d", string(testcluster.GenerateContent(1, 1<<20)))
	f.ana.requireStatus(413, "PROPPATCH", "d", fmt.Sprintf(propertyBody, strings.Repeat("x", 40<<10)))
	f.ana.requireTransfer(201, "MOVE", "d/cut.txt", "d/Cut.txt")
	assert.Equal(t, contentByPath{"d/Cut.txt": "old"}, f.ana.readFiles(""))
}
