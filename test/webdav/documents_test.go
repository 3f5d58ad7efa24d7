package webdav

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

const databaseHeader = "SQLite format 3\x00"

func testUnseenDatabases(t *testing.T, f fixture) {
	ben, oldDatabase, newDatabase := f.ben, databaseHeader+"old", databaseHeader+"new"
	for name, removeOriginal := range map[string]func(d string){
		"overwrite":     func(d string) { ben.requireStatus(403, "DELETE", d+"c.db-wal", "") },
		"delete":        func(d string) { ben.requireStatus(403, "DELETE", d+"c.db", "") },
		"delete-parent": func(d string) { ben.requireStatus(403, "DELETE", d, "") },
		"move-log":      func(d string) { ben.requireTransfer(409, "MOVE", d+"c.db-wal", "old.db-wal") },
	} {
		d := name + "/"
		f.ana.requireStatus(201, "MKCOL", d, "")
		f.ana.createFile(d+"c.db", oldDatabase)
		f.ana.createFile(d+"c.db-wal", "old log")
		removeOriginal(d)
		ben.requireStatus(409, "PUT", d+"c.db-journal", "new log")
		ben.createFile(d+"c.db", newDatabase)
		ben.requireStatus(409, "PUT", d+"c.db-wal", "new log")
		assert.Equal(t, contentByPath{"c.db": oldDatabase, "c.db-wal": "old log", "c!.db": newDatabase}, f.ana.readFiles(d), name)
	}

	// A database whose log another device wrote is unseen too, and the names of unrelated files stay usable.
	ben.requireStatus(201, "MKCOL", "own", "")
	etag := ben.createFile("own/c.db", oldDatabase)
	ben.createFile("own/tmp", "other log")
	f.ana.requireTransfer(409, "COPY", "own/tmp", "own/c.db-wal")
	f.ana.requireStatus(201, "PUT", "own/c.db-wal", "old log", "If", "</dav/campaign/own/c.db> (["+etag+"])")
	ben.createFile("own/c.db", newDatabase)
	f.ana.createFile("own/tmp-journal", "text")
	assert.Equal(t, contentByPath{"c.db": oldDatabase, "c.db-wal": "old log", "c!.db": newDatabase, "tmp": "other log", "tmp-journal": "text"}, f.ana.readFiles("own/"))
}

func testUnseenPackages(t *testing.T, f fixture) {
	ben := f.ben
	for name, removeOriginal := range map[string]func(d string){
		"overwrite":     func(string) {},
		"delete":        func(d string) { ben.requireStatus(403, "DELETE", d+"deck.key", "") },
		"delete-parent": func(d string) { ben.requireStatus(403, "DELETE", d, "") },
	} {
		d := name + "/"
		f.ana.requireStatus(201, "MKCOL", d, "")
		f.ana.requireStatus(201, "MKCOL", d+"deck.key", "")
		f.ana.createFile(d+"deck.key/index", "old")
		f.ana.createFile(d+"deck.key/image", "old")
		removeOriginal(d)
		ben.requireStatus(405, "MKCOL", d+"deck.key", "")
		ben.requireStatus(409, "PUT", d+"deck.key/index", "new")
		ben.requireStatus(409, "PUT", d+"deck.key/added", "new")
		ben.requireStatus(409, "MKCOL", d+"deck.key/added", "")
		ben.requireStatus(409, "LOCK", d+"deck.key/added", lockBody)
		ben.requireStatus(403, "DELETE", d+"deck.key/image", "")
		ben.requireTransfer(409, "MOVE", d+"deck.key/image", d+"image")
		ben.requireStatus(201, "MKCOL", d+"new.key", "")
		ben.createFile(d+"new.key/index", "new")
		ben.requireTransfer(409, "COPY", d+"new.key/index", d+"deck.key/added")
		ben.requireTransfer(201, "MOVE", d+"new.key", d+"deck.key")
		assert.Equal(t, contentByPath{"deck.key/index": "old", "deck.key/image": "old", "deck!.key/index": "new"}, f.ana.readFiles(d), name)
	}

	// Doubling gives the device's own package more entries than a shard examines.
	ben.requireStatus(201, "MKCOL", "large.key", "")
	ben.createFile("large.key/index", "first")
	for index := range 8 {
		ben.requireTransfer(201, "COPY", "large.key", "half")
		ben.requireTransfer(201, "MOVE", "half", fmt.Sprint("large.key/", index))
	}
	etag := ben.requireStatus(204, "PUT", "large.key/index", "second").Header.Get("ETag")
	f.ana.requireStatus(204, "PUT", "large.key/index", "third", "If-Match", etag)
	ben.requireStatus(409, "PUT", "large.key/added", "new")
}

func testSaveToBackupName(t *testing.T, f fixture) {
	f.ana.createFile("cut.txt", "old")
	f.ben.requireTransfer(201, "MOVE", "cut.txt", "bak")
	f.ana.requireStatus(204, "PUT", "bak", "concurrent", "If-Match", f.ana.requireStatus(200, "HEAD", "bak", "").Header.Get("ETag"))
	f.ben.createFile("cut.txt", "new")
	f.ben.requireStatus(403, "DELETE", "bak", "")
	assert.Equal(t, contentByPath{"cut.txt": "new", "bak": "concurrent"}, f.ana.readFiles(""))
	f.ana.requireStatus(204, "DELETE", "bak", "")
}

func testCreationDuringSave(t *testing.T, f fixture) {
	cy := newAgent(t, f.cluster, "cy")
	require.NoError(t, f.ana.SetMember(t.Context(), f.namespace, cy.user, api.RoleEditor))
	f.ana.createFile("cut.txt", "old")
	f.ben.requireTransfer(201, "MOVE", "cut.txt", "bak")
	cy.createFile("cut.txt", "concurrent")
	f.ben.createFile("tmp", "new")
	f.ben.requireTransfer(201, "MOVE", "tmp", "cut.txt")
	f.ben.requireStatus(403, "DELETE", "bak", "")
	assert.Equal(t, contentByPath{"bak": "old", "cut.txt": "concurrent", "cut!.txt": "new"}, f.ana.readFiles(""))
}

// testMovedDatabases moves the files of another device's database one by one.
func testMovedDatabases(t *testing.T, f fixture) {
	for _, name := range []string{"a", "b"} {
		f.ana.createFile(name+".db", databaseHeader+name)
	}
	f.ana.createFile("a.db-wal", "log of a")
	f.ana.createFile("orphan.db-wal", "orphaned log")
	f.ben.requireTransfer(409, "MOVE", "orphan.db-wal", "b.db-wal")
	f.ben.requireTransfer(409, "MOVE", "a.db", "orphan.db")
	f.ben.requireTransfer(201, "MOVE", "a.db", "c.db")
	f.ben.requireTransfer(404, "MOVE", "a.db-wal", "b.db-wal")
	f.ben.requireTransfer(201, "MOVE", "a.db-wal", "c.db-wal")
	f.ben.requireTransfer(201, "MOVE", "c.db", "b.db")
	assert.Equal(t, contentByPath{"b.db": databaseHeader + "b", "b!.db": databaseHeader + "a", "b!.db-wal": "log of a", "orphan.db-wal": "orphaned log"}, f.ana.readFiles(""))
}

func testExpectedLength(t *testing.T, f fixture) {
	f.ana.createFile("own", "old")
	for _, body := range []io.Reader{nil, strings.NewReader("half"), io.MultiReader(strings.NewReader("half"))} {
		received, err := f.ana.trySend("PUT", "own", body, "X-Expected-Entity-Length", "8")
		require.NoError(t, err)
		assert.Equal(t, 400, received.StatusCode, received.body)
	}
	f.ana.requireStatus(201, "PUT", "whole", "complete", "X-Expected-Entity-Length", "8")
	assert.Equal(t, contentByPath{"own": "old", "whole": "complete"}, f.ana.readFiles(""))
}
