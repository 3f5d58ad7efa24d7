package webdav

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// testLargePackages changes files beyond those that a shard examines.
func testLargePackages(t *testing.T, f fixture) {
	ana, ben := f.ana, f.ben
	requireWrites := func(expectedStatus int) {
		t.Helper()
		for range 2 * len(ben.gateways) { // The second request to each gateway uses its cached result.
			ben.requireStatus(expectedStatus, "PUT", "deck.key/0000", "new")
		}
	}
	saveLastFile := func(author *agent, directory, content string) {
		etag := author.requireStatus(200, "HEAD", directory+"/0599", "").Header.Get("ETag")
		author.requireStatus(204, "PUT", directory+"/0599", content, "If-Match", etag)
	}
	f.createEmptyFiles(t, ben, "deck.key")
	requireWrites(204)
	saveLastFile(ana, "deck.key", "ana")
	requireWrites(409)
	saveLastFile(ben, "deck.key", "ben")
	requireWrites(204)

	ben.requireTransfer(201, "MOVE", "deck.key", "elsewhere")
	saveLastFile(ana, "elsewhere", "ana")
	ben.requireTransfer(201, "MOVE", "elsewhere", "deck.key")
	requireWrites(409)
}

func testOwnDatabaseWithLog(t *testing.T, f fixture) {
	f.ana.createFile("c.db", databaseHeader+"old")
	f.ana.createFile("c.db-wal", "old log")
	f.ana.requireStatus(204, "PUT", "c.db", databaseHeader+"old")
	f.ana.requireStatus(204, "PUT", "c.db", databaseHeader+"new")
	f.ana.createFile("c.db-wal", "new log")
	assert.Equal(t, contentByPath{"c.db": databaseHeader + "new", "c.db-wal": "new log", "c!.db": databaseHeader + "old", "c!.db-wal": "old log"}, f.ana.readFiles(""))
	assert.Equal(t, 1, f.countConflicts(t))
}

func testFailedUploadOfOwnFile(t *testing.T, f fixture) {
	f.ana.createFile("placeholder", "")
	f.ana.createFile("cut.txt", "old")
	_, err := f.cluster.Admin.UpdateNamespace(t.Context(), f.namespace, api.UpdateNamespaceRequest{QuotaBytes: new(int64(8))})
	require.NoError(t, err)
	f.ana.requireStatus(507, "PUT", "placeholder", "beyond the quota")
	f.ana.requireStatus(204, "DELETE", "placeholder", "")

	source := t.TempDir()
	writeFiles(t, source, contentByPath{"cut.txt": "beyond the quota"})
	output, err := f.ana.runRclone("copy", "--retries=1", source, "tessera:campaign")
	require.Error(t, err, output)
	assert.Equal(t, contentByPath{"cut.txt": "old"}, f.ana.readFiles(""))

	f.ana.requireStatus(204, "PUT", "cut.txt", "new")
	f.ana.requireStatus(204, "DELETE", "cut.txt", "")
}
