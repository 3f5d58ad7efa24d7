package webdav

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

type contentByPath = map[string]string

// testUnseenRevisions saves "new" to d/cut.txt, which another device wrote, in each way that programs have.
func testUnseenRevisions(t *testing.T, f fixture) {
	ben := f.ben
	saves := map[string]func(d string){
		"put": func(d string) { ben.createFile(d+"cut.txt", "new") },
		"put-case": func(d string) {
			ben.requireStatus(409, "PUT", d+"CUT.TXT", "other")
			ben.createFile(d+"cut.txt", "new")
		},
		"put-any-match": func(d string) { ben.requireStatus(201, "PUT", d+"cut.txt", "new", "If-Match", "*") },
		"put-twice":     func(d string) { ben.createFile(d+"cut.txt", ""); ben.createFile(d+"cut.txt", "new") },
		"copy": func(d string) {
			ben.createFile(d+"tmp", "new")
			ben.requireTransfer(201, "COPY", d+"tmp", d+"cut.txt")
			ben.requireStatus(204, "DELETE", d+"tmp", "")
		},
		"move": func(d string) {
			ben.createFile(d+"tmp", "new")
			ben.requireTransfer(201, "MOVE", d+"tmp", d+"cut.txt")
		},
		"delete-put": func(d string) {
			ben.requireStatus(403, "DELETE", d+"cut.txt", "")
			ben.requireStatus(412, "PUT", d+"cut.txt", "first", "If-None-Match", "*")
			ben.createFile(d+"cut.txt", "new")
			ben.requireStatus(403, "DELETE", d+"cut.txt", "")
		},
		"lock-put": func(d string) {
			token := ben.requireStatus(200, "LOCK", d+"cut.txt", lockBody).Header.Get("Lock-Token")
			ben.requireStatus(403, "DELETE", d+"cut.txt", "", "If", "("+token+")")
			ben.requireStatus(201, "PUT", d+"cut.txt", "new", "If", "("+token+")")
		},
		"delete-parent-put": func(d string) {
			ben.requireStatus(403, "DELETE", d, "")
			ben.createFile(d+"cut.txt", "new")
		},
		"davfs2": func(d string) {
			etag := ben.requireStatus(200, "HEAD", d+"cut.txt", "").Header.Get("ETag")
			ben.requireStatus(201, "PUT", d+"cut.txt", "new", "If-Match", etag, "User-Agent", "davfs2/1.6.1 neon/0.32.5")
		},
		"move-back-put": func(d string) {
			ben.requireTransfer(201, "MOVE", d+"cut.txt", d+"bak")
			ben.requireTransfer(201, "MOVE", d+"bak", d+"cut.txt")
			ben.createFile(d+"cut.txt", "new")
		},
		"move-over-own-put": func(d string) {
			ben.createFile(d+"own", "own")
			ben.requireTransfer(204, "MOVE", d+"cut.txt", d+"own")
			ben.requireTransfer(201, "MOVE", d+"own", d+"cut.txt")
			ben.createFile(d+"cut.txt", "new")
		},
	}
	for name, save := range saves {
		f.ana.requireStatus(201, "MKCOL", name, "")
		f.ana.createFile(name+"/cut.txt", "old")
		save(name + "/")
		assert.Equal(t, contentByPath{"cut.txt": "old", "cut!.txt": "new"}, f.ana.readFiles(name+"/"), name)
	}
	assert.Equal(t, len(saves), f.countConflicts(t))
}

func testSeenRevisions(t *testing.T, f fixture) {
	ben := f.ben
	for name, save := range map[string]func(d, etag string){
		"put": func(d, etag string) {
			ben.requireStatus(204, "PUT", d+"cut.txt", "first", "If-Match", etag)
			ben.requireStatus(412, "PUT", d+"cut.txt", "stale", "If-Match", etag)
			ben.requireStatus(204, "PUT", d+"cut.txt", "new")
		},
		"put-if": func(d, etag string) { ben.requireStatus(204, "PUT", d+"cut.txt", "new", "If", "(["+etag+"])") },
		"put-same-bytes": func(d, _ string) {
			ben.requireStatus(204, "PUT", d+"cut.txt", "old")
			ben.requireStatus(204, "PUT", d+"cut.txt", "new")
		},
		"move": func(d, etag string) {
			ben.createFile(d+"tmp", "new")
			ben.requireTransfer(204, "MOVE", d+"tmp", d+"cut.txt", "If", "</dav/campaign/"+d+"cut.txt> (["+etag+"])")
		},
		"move-if-match": func(d, etag string) {
			ben.createFile(d+"tmp", "new")
			ben.requireTransfer(204, "MOVE", d+"tmp", d+"cut.txt", "If-Match", etag)
		},
		"delete-put": func(d, etag string) {
			ben.requireStatus(204, "DELETE", d+"cut.txt", "", "If-Match", etag)
			ben.createFile(d+"cut.txt", "new")
		},
		"backup-put": func(d, etag string) {
			ben.requireTransfer(201, "MOVE", d+"cut.txt", d+"bak", "If-Match", etag)
			ben.createFile(d+"cut.txt", "new")
			ben.requireStatus(204, "DELETE", d+"bak", "")
		},
		"deleted-by-author": func(d, _ string) {
			f.ana.requireStatus(204, "DELETE", d+"cut.txt", "")
			ben.createFile(d+"cut.txt", "new")
		},
		"own-backup-move": func(d, _ string) {
			f.ana.createFile(d+"tmp", "new")
			f.ana.requireTransfer(201, "MOVE", d+"cut.txt", d+"bak")
			f.ana.requireTransfer(201, "MOVE", d+"tmp", d+"cut.txt")
			f.ana.requireStatus(204, "DELETE", d+"bak", "")
		},
	} {
		f.ana.requireStatus(201, "MKCOL", name, "")
		save(name+"/", f.ana.createFile(name+"/cut.txt", "old"))
		assert.Equal(t, contentByPath{"cut.txt": "new"}, f.ana.readFiles(name+"/"), name)
	}
	assert.Zero(t, f.countConflicts(t))
}

func testUnseenDirectories(t *testing.T, f fixture) {
	for name, removeOriginal := range map[string]func(d string){
		"overwrite": func(string) {},
		"delete":    func(d string) { f.ben.requireStatus(403, "DELETE", d+"deck", "") },
		"empty":     func(d string) { f.ben.requireStatus(403, "DELETE", d+"deck/slide", "") },
		"empty-delete": func(d string) {
			f.ben.requireStatus(403, "DELETE", d+"deck/slide", "")
			f.ben.requireStatus(403, "DELETE", d+"deck", "")
		},
		"empty-file": func(d string) {
			f.ben.requireStatus(403, "DELETE", d+"deck/slide", "")
			f.ben.requireStatus(403, "DELETE", d+"deck", "")
			f.ben.requireStatus(405, "PUT", d+"deck", "own")
		},
		"move": func(d string) { f.ben.requireTransfer(201, "MOVE", d+"deck", d+"bak") },
		"move-out-delete": func(d string) {
			f.ben.requireTransfer(201, "MOVE", d+"deck/slide", d+"backup")
			f.ben.requireStatus(204, "DELETE", d+"deck", "")
			f.ben.requireStatus(403, "DELETE", d+"backup", "")
		},
		"move-back": func(d string) {
			f.ben.requireTransfer(201, "MOVE", d+"deck", d+"bak")
			f.ben.requireStatus(403, "DELETE", d+"bak", "")
			f.ben.requireTransfer(201, "MOVE", d+"bak", d+"deck")
		},
	} {
		d, conflictCount := name+"/", f.countConflicts(t)
		for _, directory := range []string{d, d + "deck", d + "tmp"} {
			f.ben.requireStatus(201, "MKCOL", directory, "")
		}
		f.ana.createFile(d+"deck/slide", "old")
		f.ben.createFile(d+"tmp/slide", "new")
		removeOriginal(d)
		f.ben.requireTransfer(201, "MOVE", d+"tmp", d+"deck")
		expected, isMoved := map[string]contentByPath{
			"move": {"bak/slide": "old", "deck/slide": "new"}, "move-out-delete": {"backup": "old", "deck/slide": "new"},
		}[name] // An acknowledged move is never undone.
		if !isMoved {
			expected = contentByPath{"deck/slide": "old", "deck!/slide": "new"}
		}
		assert.Equal(t, expected, f.ana.readFiles(d), name)
		if name != "move-out-delete" { // Its directory is another one, and the colleague's file is where Ben has put it.
			assert.Equal(t, conflictCount+1, f.countConflicts(t), name)
		}
	}
	assert.Equal(t, 7, f.countConflicts(t))

	// A second conflict copy does not replace the first.
	f.ben.requireStatus(201, "MKCOL", "tmp", "")
	f.ben.requireTransfer(201, "MOVE", "tmp", "overwrite/deck")
	assert.Equal(t, contentByPath{"deck/slide": "old", "deck!/slide": "new"}, f.ana.readFiles("overwrite/"))
}

func testRestart(t *testing.T, f fixture) {
	f.ana.createFile("cut.txt", "old")
	token := f.ben.requireStatus(201, "LOCK", "locked", lockBody).Header.Get("Lock-Token")
	f.ben.requireStatus(207, "PROPPATCH", "", fmt.Sprintf(propertyBody, "red"))
	nodes := slices.Concat(f.cluster.ListNodes(node.RoleGateway), f.cluster.ListNodes(node.RoleMetadata))
	require.NoError(t, localcluster.ForEachNode(nodes, (*localcluster.Node).Kill))
	f.cluster.StartNodes(nodes...)
	f.cluster.WaitUntilHealthy()
	for _, gateway := range f.cluster.Gateways {
		restarted := *f.ben
		restarted.gateways = []string{gateway}
		testcluster.WaitUntil(t, "the gateway serves the stored property", func() bool {
			received, err := restarted.trySend("PROPFIND", "", nil, "Depth", "0")
			return err == nil && strings.Contains(received.body, ">red<")
		})
	}
	f.ben.requireStatus(403, "DELETE", "cut.txt", "")
	f.ben.createFile("cut.txt", "new")
	f.ben.requireStatus(423, "PUT", "locked", "no token")
	f.ben.requireStatus(204, "PUT", "locked", "token", "If", "("+token+")")
	assert.Equal(t, contentByPath{"cut.txt": "old", "cut!.txt": "new", "locked": "token"}, f.ana.readFiles(""))
}

// testSaveDuringUpload sends more than one page of blocks.
func testSaveDuringUpload(t *testing.T, f fixture) {
	content := string(testcluster.GenerateContent(1, 3<<20))
	f.ben.createFile("cut.txt", "first")
	reader, writer := io.Pipe()
	go func() {
		// This write returns once the client has received "100 Continue", and so after the gateway's first decision.
		_, _ = writer.Write([]byte(content[:len(content)/2]))
		etag := f.ana.requireStatus(200, "HEAD", "cut.txt", "").Header.Get("ETag")
		_, err := f.ana.trySend("PUT", "cut.txt", strings.NewReader("concurrent"), "If-Match", etag)
		_, _ = writer.Write([]byte(content[len(content)/2:]))
		writer.CloseWithError(err)
	}()
	received, err := f.ben.trySend("PUT", "cut.txt", reader, "Expect", "100-continue")
	require.NoError(t, err)
	require.Equal(t, 201, received.StatusCode, received.body)
	f.ben.requireStatus(412, "PUT", "cut.txt", "stale", "If-Match", received.Header.Get("ETag"))
	assert.Equal(t, "concurrent", f.ana.requireStatus(200, "GET", "cut.txt", "").body)
	assert.True(t, content == f.ana.requireStatus(200, "GET", received.Header.Get("Location"), "").body, "content of the conflict copy")
}

func testInterruptedUpload(t *testing.T, f fixture) {
	f.ana.createFile("own", "old")
	f.ben.createFile("unseen", "old")
	authorization := f.ana.requireStatus(200, "HEAD", "own", "").Request.Header.Get("Authorization")
	for _, path := range []string{"own", "unseen", "absent"} {
		for _, remainder := range []string{"Content-Length: 10\r\n\r\nhalf", "Content-Length: 9000000\r\n\r\n" + strings.Repeat("x", 1500000), "Transfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n"} {
			connection, err := net.Dial("tcp", strings.TrimPrefix(f.cluster.Gateways[0], "http://"))
			require.NoError(t, err)
			_, err = fmt.Fprintf(connection, "PUT /dav/campaign/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\n%s", path, authorization, remainder)
			require.NoError(t, err)
			require.NoError(t, connection.(*net.TCPConn).CloseWrite())
			response, err := io.ReadAll(connection)
			require.NoError(t, err)
			require.NoError(t, connection.Close())
			assert.Regexp(t, `^HTTP/1.1 (400|503) `, string(response))
		}
	}
	assert.Equal(t, contentByPath{"own": "old", "unseen": "old"}, f.ana.readFiles(""))
}
