package webdav

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func testSpellings(t *testing.T, f fixture) {
	const composed, decomposed = "caf%C3%A9", "cafe%CC%81"
	f.ana.requireStatus(201, "MKCOL", "Renders", "")
	f.ana.createFile("Renders/"+composed, "old")
	f.ana.createFile("other", "other")
	for _, path := range []string{"Renders/CAF%C3%A9", "Renders/" + decomposed, "renders/" + composed, "renders"} {
		for _, method := range []string{"GET", "PROPFIND", "DELETE"} {
			f.ana.requireStatus(404, method, path, "")
		}
		f.ana.requireTransfer(404, "MOVE", path, "moved")
		f.ana.requireStatus(409, "PUT", path, "new")
		f.ana.requireStatus(409, "MKCOL", path, "")
		f.ana.requireStatus(409, "LOCK", path, lockBody)
		f.ana.requireTransfer(409, "MOVE", "other", path)
	}
	f.ana.requireStatus(409, "PUT", "renders/new", "new")
	f.ben.requireTransfer(201, "MOVE", "Renders/"+composed, "Renders/"+decomposed)
	f.ben.requireTransfer(201, "MOVE", "Renders", "renders")
	assert.Equal(t, contentByPath{"renders/" + decomposed: "old", "other": "other"}, f.ana.readFiles(""))
}

func testRcloneRenamesByCase(t *testing.T, f fixture) {
	f.ana.createFile("cut.MOV", "old")
	f.ana.requireRclone("moveto", "tessera:campaign/cut.MOV", "tessera:campaign/cut.mov")
	source := t.TempDir()
	writeFiles(t, source, contentByPath{"Cut.mov": "old"})
	output, err := f.ana.runRclone("sync", "--retries=1", source, "tessera:campaign")
	require.Error(t, err, output)
	assert.Contains(t, output, "another spelling")
	assert.Equal(t, contentByPath{"cut.mov": "old"}, f.ana.readFiles(""))
}

func testUnescapedDestination(t *testing.T, f fixture) {
	f.ana.createFile("Take", "first")
	f.ana.createFile("new", "second")
	f.ana.requireTransfer(400, "MOVE", "new", "Take#2")
	f.ana.requireTransfer(400, "COPY", "new", "Take?2")
	f.ana.requireTransfer(201, "MOVE", "new", "Take%232")
	assert.Equal(t, contentByPath{"Take": "first", "Take%232": "second"}, f.ana.readFiles(""))
}

func testETagOfAnotherNamespace(t *testing.T, f fixture) {
	formerETag := f.ben.createFile("budget", "former")
	_, err := f.ana.UpdateNamespace(t.Context(), f.namespace, api.UpdateNamespaceRequest{Name: new("former campaign")})
	require.NoError(t, err)
	namespace := f.cluster.CreateNamespace(f.ana.Client, "campaign", f.ben.user)
	f.ben.createFile("/dav/"+namespace.String()+"/budget", "current")
	testcluster.WaitUntil(t, "the name selects the new namespace", func() bool { return f.ana.requireStatus(200, "GET", "budget", "").body == "current" })
	f.ana.requireStatus(412, "PUT", "budget", "stale", "If-Match", formerETag)
	f.ana.requireStatus(200, "GET", "budget", "", "If-None-Match", formerETag)
}

func testUnmodifiedSince(t *testing.T, f fixture) {
	f.ana.requireStatus(201, "PUT", "notes", "first", "X-OC-Mtime", "1700000000")
	condition := []string{"If-Unmodified-Since", f.ana.requireStatus(200, "HEAD", "notes", "").Header.Get("Last-Modified")}
	for _, mtime := range []string{"1700003600", "1600000000"} {
		f.ana.requireStatus(204, "PUT", "notes", "first", "X-OC-Mtime", "1700000000")
		f.ana.requireStatus(204, "PUT", "notes", "second", append(condition, "X-OC-Mtime", mtime)...)
		f.ana.requireStatus(412, "PUT", "notes", "stale", condition...)
		f.ana.requireStatus(412, "DELETE", "notes", "", condition...)
		f.ana.requireStatus(412, "GET", "notes", "", append(condition, "Range", "bytes=2-")...)
		f.ana.requireTransfer(412, "MOVE", "notes", "moved", condition...)
	}
	f.ana.requireStatus(200, "GET", "notes", "", "If-Unmodified-Since", "no date")
	f.ana.requireStatus(204, "DELETE", "notes", "", "If-Unmodified-Since", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
}
