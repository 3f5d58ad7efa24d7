package httpapi

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// readArchive maps each name in encoded to its content, whose CRC it checks.
func readArchive(t *testing.T, encoded []byte) map[string]string {
	reader, err := zip.NewReader(bytes.NewReader(encoded), int64(len(encoded)))
	require.NoError(t, err)
	contents := map[string]string{}
	for _, file := range reader.File {
		source, err := file.Open()
		require.NoError(t, err)
		content, err := io.ReadAll(source)
		require.NoError(t, err)
		require.NotContains(t, contents, file.Name)
		contents[file.Name] = string(content)
	}
	return contents
}

func TestArchive(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1, Settings: map[string]string{
		"block.size": "65536", "block.chunker": "fixed", "purge.enabled": "true", "gateway.archive_index_size": "1200000",
	}})
	t.Run("contents", func(t *testing.T) { testArchiveContents(t, cluster) })
	t.Run("selected children", func(t *testing.T) { testArchiveSelection(t, newAdministrator(t, cluster)) })
	t.Run("pages and the entry limit", func(t *testing.T) { testArchiveLimit(t, newAdministrator(t, cluster)) })
	t.Run("changes during the download", func(t *testing.T) { testChangesDuringArchives(t, newAdministrator(t, cluster)) })
}

func testArchiveContents(t *testing.T, cluster *testcluster.Cluster) {
	owner := newAdministrator(t, cluster)
	id, prefix := owner.createNamespace()
	require.Empty(t, readArchive(t, owner.send("GET", prefix+"/archive", nil).body))
	large := strings.Repeat("0123456", 40_000)
	original := owner.createFile(prefix, "job/a.shp", "original")
	owner.createFile(prefix, "job/losing.shp", "losing")
	owner.commit(prefix, object{"op": "move", "path": "job/losing.shp", "destination": "job/copy.shp", "base_revision": 2, "conflict_of": original["file_id"]},
		newPut(`job/..\..\escape`), newPut("job/copy.dbf"), object{"op": "mkdir", "path": "job/empty"}, object{"op": "symlink", "path": "job/link", "target": "a.shp"}).requireStatus(200)
	owner.createFile(prefix, "job/b/large", large)
	owner.createFile(prefix, "outside", "secret")
	shared := map[string]string{".._.._escape": "", "a.shp": "original", "b/": "", "b/large": large, "empty/": ""}

	response := owner.send("GET", prefix+"/archive?path=job", nil)
	require.Equal(t, "attachment; filename=job.zip", response.Header.Get("Content-Disposition"))
	require.EqualValues(t, len(response.body), owner.send("HEAD", prefix+"/archive?path=job", nil).ContentLength)
	contents := readArchive(t, response.body)
	require.Subset(t, contents, shared)
	require.Subset(t, contents, map[string]string{"copy.shp": "losing", "copy.dbf": "", "link": "a.shp"})
	require.Len(t, contents, len(shared)+3)

	var output bytes.Buffer
	namespace, err := api.ParseNamespaceID(id)
	require.NoError(t, err)
	require.NoError(t, cluster.Admin.DownloadArchive(t.Context(), client.Location{Namespace: namespace, Seq: 1}, &output))
	require.Equal(t, map[string]string{"job/": "", "job/a.shp": "original"}, readArchive(t, output.Bytes()))

	token, visitor := owner.send("POST", prefix+"/links", object{"path": "job"}).requireJSON(201)["token"].(string), cluster.Connect("", cluster.Gateways[0])
	for path, expected := range map[string]map[string]string{"": shared, "b": {"large": large}} {
		output.Reset()
		require.NoError(t, visitor.DownloadSharedArchive(t.Context(), token, path, &output))
		require.Equal(t, expected, readArchive(t, output.Bytes()))
	}
	owner.send("GET", "/v1/shared/"+token+"/archive?path=..", nil).requireProblem(400, "invalid_path")
	owner.send("GET", "/v1/shared/"+token+"/archive?path=absent&file_id=1", nil).requireProblem(404, "not_found")
	owner.send("GET", "/v1/shared/"+token+"/archive?seq=1", nil).requireProblem(400, "invalid_request")
	owner.send("GET", prefix+"/archive?path=outside", nil).requireProblem(400, "invalid_request")
	owner.send("GET", prefix+"/archive?path=absent", nil).requireProblem(404, "not_found")
	owner.createUser().send("GET", prefix+"/archive", nil).requireProblem(404, "namespace_not_found")
}

func testArchiveLimit(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	for directory, fileCount := range map[string]int{"a": 2100, "b": 400} {
		var operations []object
		for index := range fileCount {
			operations = append(operations, newPut(fmt.Sprint(directory, "/", index)))
		}
		owner.commit(prefix, operations...).requireStatus(200)
	}
	require.Len(t, readArchive(t, owner.send("GET", prefix+"/archive?path=a", nil).body), 2100)
	owner.send("GET", prefix+"/archive", nil).requireProblem(413, "too_large")
}

// testChangesDuringArchives stalls each download in job/b, and changes the namespace.
func testChangesDuringArchives(t *testing.T, owner *device) {
	type download struct {
		prefix, linkID string
		reader         *device
	}
	moveEntry := func(source, destination string, baseRevision int) func(download) {
		return func(d download) {
			owner.commit(d.prefix, object{"op": "move", "path": source, "destination": destination, "base_revision": baseRevision}).requireStatus(200)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	var checks []func()
	for name, test := range map[string]struct {
		isShared, isAborted bool
		change              func(download)
	}{
		"removal":        {false, true, func(d download) { owner.send("DELETE", d.prefix+"/members/"+d.reader.user, nil).requireStatus(204) }},
		"revoked device": {false, true, func(d download) { owner.revokeDevice(d.reader).requireStatus(204) }},
		"purge": {false, true, func(d download) {
			owner.send("POST", d.prefix+"/purge", object{"path": "job/c/d", "confirm": true}).requireStatus(200)
		}},
		"move":            {false, false, moveEntry("job/c", "c", 3)},
		"revoked link":    {true, true, func(d download) { owner.send("DELETE", d.prefix+"/links/"+d.linkID, nil).requireStatus(204) }},
		"move from link":  {true, true, moveEntry("job/c", "c", 3)},
		"move in link":    {true, false, moveEntry("job/c", "job/e", 3)},
		"move after sent": {true, false, moveEntry("job/a", "a", 1)},
	} {
		var current download
		_, current.prefix = owner.createNamespace()
		owner.createFile(current.prefix, "job/a", "first")
		owner.createFile(current.prefix, "job/b", make([]byte, 1<<20))
		owner.createFile(current.prefix, "job/c/d", "last")
		link := owner.send("POST", current.prefix+"/links", object{"path": "job"}).requireJSON(201)
		current.linkID, current.reader = link["id"].(string), owner.createMember(current.prefix, "viewer").withHTTP2()
		current.reader.transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
		url := current.prefix + "/archive?path=job"
		if test.isShared {
			url = fmt.Sprint("/v1/shared/", link["token"], "/archive")
		}
		response, err := current.reader.startRequest(ctx, "GET", url, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, 200, response.StatusCode)
		test.change(current)
		checks = append(checks, func() {
			body, err := io.ReadAll(response.Body)
			if test.isAborted {
				require.ErrorContains(t, err, "stream error", name)
				require.Less(t, len(body), 1<<20, name)
			} else {
				require.NoError(t, err, name)
				require.Equal(t, "last", readArchive(t, body)["c/d"], name)
			}
		})
	}
	time.Sleep(accessCheckInterval)
	for _, check := range checks {
		check()
	}
}

func testArchiveSelection(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	var fileIDs []any
	for _, path := range []string{"first", "omitted", "job/nested/a", "last"} {
		fileIDs = append(fileIDs, owner.createFile(prefix, path, path)["file_id"])
	}
	response := owner.send("GET", fmt.Sprintf("%s/archive?children=%s,4-%s", prefix, fileIDs[0], fileIDs[3]), nil)
	require.Equal(t, map[string]string{"first": "first", "job/": "", "job/nested/": "", "job/nested/a": "job/nested/a", "last": "last"}, readArchive(t, response.body))
	require.Equal(t, map[string]string{"first": "first"}, readArchive(t, owner.send("GET", prefix+"/archive?children=1-99&seq=1", nil).body))
	owner.send("GET", fmt.Sprintf("%s/archive?children=%s", prefix, fileIDs[2]), nil).requireStatus(404) // It is no direct child.
	owner.send("GET", prefix+"/archive?children=", nil).requireStatus(400)
}
