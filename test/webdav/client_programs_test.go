package webdav

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// startUpload returns once the gateway reads the body of a PUT of filePath, of which it has sent no byte.
func (a *agent) startUpload(filePath string) *net.TCPConn {
	authorization := a.requireStatus(200, "HEAD", filePath, "").Request.Header.Get("Authorization")
	connection, err := net.Dial("tcp", strings.TrimPrefix(a.gateways[0], "http://"))
	require.NoError(a.t, err)
	a.t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "PUT /dav/campaign/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\n", filePath, authorization)
	require.NoError(a.t, err)
	const expected = "HTTP/1.1 100 Continue\r\n\r\n"
	response := make([]byte, len(expected))
	_, err = io.ReadFull(connection, response)
	require.NoError(a.t, err)
	require.Equal(a.t, expected, string(response))
	return connection.(*net.TCPConn)
}

// It is the regression test of X596.
func testDisconnectedUploadOfOwnFile(t *testing.T, f fixture) {
	f.ana.createFile("cut", "old")
	connection := f.ana.startUpload("cut")
	require.NoError(t, connection.CloseWrite())
	_, err := io.ReadAll(connection)
	require.NoError(t, err)
	f.ana.requireStatus(403, "DELETE", "cut", "")
}

// It is the regression test of X605. The revision is protected before its upload ends, so the gateway may stop.
func testUnfinishedUploadOfOwnFile(t *testing.T, f fixture) {
	var connections []*net.TCPConn
	var index int
	// A deletion that precedes the record removes its file. The next one tries an upload that has lasted longer.
	testcluster.WaitUntil(t, "the deletion of a file is refused during its upload", func() bool {
		for index = len(connections) / 2; len(connections) < 2*index+2; {
			f.ana.createFile(fmt.Sprint(len(connections)), "old")
			connections = append(connections, f.ana.startUpload(fmt.Sprint(len(connections))))
		}
		received, err := f.ana.trySend("DELETE", fmt.Sprint(index), nil)
		return err == nil && received.StatusCode == 403
	})
	_, err := io.WriteString(connections[index], "old")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connections[index]), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, 204, response.StatusCode)
	f.ana.requireStatus(204, "DELETE", fmt.Sprint(index), "")
}

// It is the regression test of X595.
func testRepeatedFileSystemSaves(t *testing.T, f fixture) {
	saveFile := func(expectedStatus int, filePath, content, etag string) string {
		return f.ben.requireStatus(expectedStatus, "PUT", filePath, content, "If-Match", etag, "User-Agent", "davfs2/1.6.1 neon/0.32.5").Header.Get("ETag")
	}
	firstETag := f.ana.createFile("cut", "old")
	saveFile(201, "cut", "second", saveFile(201, "cut", "first", firstETag))
	assert.Equal(t, contentByPath{"cut": "old", "cut!": "second"}, f.ana.readFiles(""))

	f.ana.requireStatus(204, "PUT", "cut", "by ana")
	saveFile(201, "cut", "stale", firstETag)
	f.ben.createFile("own", "own")
	saveFile(412, "own", "stale", firstETag)
	assert.Equal(t, contentByPath{"cut": "by ana", "cut!": "stale", "own": "own"}, f.ana.readFiles(""))
}

// It is the regression test of X615.
func testPackageCreatedAtVacatedName(t *testing.T, f fixture) {
	f.ben.requireStatus(201, "MKCOL", "template", "")
	f.ben.createFile("template/index", "new")
	for name, author := range map[string]*agent{"created.key": f.ana, "copied.key": f.ana, "own.key": f.ben} {
		author.requireStatus(201, "MKCOL", name, "")
		author.createFile(name+"/index", "old")
		f.ben.requireTransfer(201, "MOVE", name, name+".bak")
		if name == "copied.key" {
			f.ben.requireTransfer(201, "COPY", "template", name)
		} else {
			f.ben.requireStatus(201, "MKCOL", name, "")
			f.ben.createFile(name+"/index", "new")
		}
		assert.Equal(t, contentByPath{"index": "new"}, f.ana.readFiles(name+"/"))
		assert.Equal(t, contentByPath{"index": "old"}, f.ana.readFiles(name+".bak/"))
	}
	conflicts, err := f.ana.ListConflictsAndMarks(t.Context(), f.namespace)
	require.NoError(t, err)
	originalByCopy := map[string]string{}
	for _, conflict := range conflicts {
		originalByCopy[conflict.Copy.Path] = conflict.Original.Path
	}
	assert.Equal(t, map[string]string{"created.key.bak": "created.key", "copied.key.bak": "copied.key"}, originalByCopy)
	assert.NotContains(t, f.ana.requireStatus(207, "PROPFIND", "", "").body, "moved", "a temporary directory remains")
}

// It is the regression test of X820. rclone deletes the source of a move if it finds an equal destination.
func testMoveToAnotherNormalization(t *testing.T, f fixture) {
	const decomposed = "Cafe%CC%81/"
	f.ana.requireStatus(201, "MKCOL", decomposed, "")
	f.ana.createFile(decomposed+"clip", "clip")
	f.ana.requireStatus(404, "PROPFIND", "Caf%C3%A9/clip", "")
	assert.Equal(t, contentByPath{decomposed + "clip": "clip"}, f.ana.readFiles(""))
}
