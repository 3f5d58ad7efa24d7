package webdav

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func testDatabaseInTrash(t *testing.T, f fixture) {
	f.ana.createFile("c.db", databaseHeader+"old")
	f.ana.createFile("c.db-wal", "log")
	f.ben.requireStatus(201, "MKCOL", "Trash", "")
	f.ben.requireTransfer(201, "MOVE", "c.db", "Trash/c.db")
	f.ben.requireStatus(403, "DELETE", "Trash/c.db-wal", "")
	f.ben.requireStatus(204, "DELETE", "Trash/c.db", "")
	f.ben.requireStatus(204, "DELETE", "Trash/c.db-wal", "")
}

func testTrashOfAnotherDevice(t *testing.T, f fixture) {
	f.ana.requireStatus(201, "MKCOL", "Trash", "")
	f.ana.createFile("Trash/cut.txt", "old")
	assert.Contains(t, f.ben.requireStatus(403, "DELETE", "Trash/cut.txt", "").body, "Trash/DEVICE")
}

func testPackageSaveAfterRename(t *testing.T, f fixture) {
	savePackage := func(name string, author *agent) {
		author.requireStatus(201, "MKCOL", name, "")
		author.createFile(name+"/index", "old")
		f.ben.requireStatus(201, "MKCOL", "tmp", "")
		f.ben.createFile("tmp/index", "new")
		f.ben.requireTransfer(201, "MOVE", name, name+".bak")
		f.ben.requireTransfer(201, "MOVE", "tmp", name, "Overwrite", "F")
	}
	savePackage("own.key", f.ben)
	f.ben.requireStatus(204, "DELETE", "own.key.bak", "")
	assert.Zero(t, f.countConflicts(t))

	savePackage("deck.key", f.ana)
	f.ben.requireStatus(403, "DELETE", "deck.key.bak", "")
	assert.Equal(t, contentByPath{"own.key/index": "new", "deck.key/index": "new", "deck.key.bak/index": "old"}, f.ana.readFiles(""))
	assert.Equal(t, 1, f.countConflicts(t))
}
