package webdav

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// testTrash deletes another device's entries as a file manager can.
func testTrash(t *testing.T, f fixture) {
	ana, ben := f.ana, f.ben
	for _, directory := range []string{"Trash", "deck.key", "day", "day/inner", "late"} {
		ana.requireStatus(201, "MKCOL", directory, "")
	}
	for _, path := range []string{"cut.txt", "deck.key/index", "deck.key/image", "day/inner/a", "day/b", "late/c", "Trash/of-ana"} {
		ana.createFile(path, "old")
	}
	for _, name := range []string{"cut.txt", "deck.key", "day"} {
		ben.requireStatus(403, "DELETE", name, "")
		ben.requireTransfer(201, "MOVE", name, "Trash/"+name)
	}
	ben.createFile("cut.txt", "new")
	for _, path := range []string{"cut.txt", "deck.key/index", "deck.key"} {
		ben.requireStatus(204, "DELETE", "Trash/"+path, "")
	}

	// What another device has put or saved there stays protected.
	ana.requireStatus(204, "PUT", "Trash/day/b", "later")
	ana.requireTransfer(201, "MOVE", "late", "Trash/day/late")
	for _, path := range []string{"", "of-ana", "day", "day/b", "day/late", "day/late/c"} {
		ben.requireStatus(403, "DELETE", "Trash/"+path, "")
	}
	ben.requireStatus(204, "DELETE", "Trash/day/inner", "")
	assert.Equal(t, contentByPath{"of-ana": "old", "day/b": "later", "day/late/c": "old"}, ana.readFiles("Trash/"))
	for _, name := range []string{"of-ana", "day"} {
		ben.requireTransfer(201, "MOVE", "Trash/"+name, "Trash/"+name+"2")
	}
	ben.requireStatus(204, "DELETE", "Trash", "")
	assert.Equal(t, contentByPath{"cut.txt": "new"}, ana.readFiles(""))
	assert.Zero(t, f.countConflicts(t))
}

// createEmptyFiles commits more files than a shard examines in one query, named 0000 and up.
func (f fixture) createEmptyFiles(t *testing.T, author *agent, directory string) {
	var operations []api.Operation
	for index := range 600 {
		operations = append(operations, api.Operation{Op: api.OpPut, Path: fmt.Sprintf("%s/%04d", directory, index)})
	}
	_, err := author.Commit(t.Context(), f.namespace, client.Commit{Operations: operations})
	require.NoError(t, err)
}

func testLargeDeletion(t *testing.T, f fixture) {
	f.createEmptyFiles(t, f.ben, "large")
	f.ana.createFile("cut.txt", "old")
	f.ben.requireTransfer(201, "MOVE", "cut.txt", "large/last")
	assert.Contains(t, f.ben.requireStatus(403, "DELETE", "large", "").body, "large/last")
	f.ben.requireTransfer(201, "MOVE", "large/last", "cut.txt")
	f.ben.requireStatus(204, "DELETE", "large", "")
}

// testSaveAfterRename saves as editors do that keep the old file under a backup name meanwhile.
func testSaveAfterRename(t *testing.T, f fixture) {
	ben := f.ben
	saves := map[string]func(path string){
		"put": func(path string) { ben.createFile(path, "new") },
		"lock": func(path string) {
			token := ben.requireStatus(201, "LOCK", path, lockBody).Header.Get("Lock-Token")
			ben.requireStatus(204, "PUT", path, "new", "If", "("+token+")")
		},
		"move": func(path string) {
			ben.createFile("tmp", "new")
			ben.requireTransfer(201, "MOVE", "tmp", path, "Overwrite", "F")
		},
	}
	for name, save := range saves {
		d := name + "/"
		f.ana.requireStatus(201, "MKCOL", d, "")
		f.ana.createFile(d+"cut.txt", "old")
		ben.requireTransfer(201, "MOVE", d+"cut.txt", d+"bak")
		save(d + "cut.txt")
		ben.requireStatus(403, "DELETE", d+"bak", "")
		assert.Equal(t, contentByPath{"cut.txt": "new", "bak": "old"}, f.ana.readFiles(d), name)
	}
	assert.Equal(t, len(saves), f.countConflicts(t))
}

func testNewDirectoryAtVacatedName(t *testing.T, f fixture) {
	f.ana.requireStatus(201, "MKCOL", "current", "")
	f.ana.createFile("current/a.mov", "old")
	f.ben.requireTransfer(201, "MOVE", "current", "archive")
	f.ben.requireStatus(201, "MKCOL", "untitled", "")
	f.ben.requireTransfer(201, "MOVE", "untitled", "current", "Overwrite", "F")
	f.ben.createFile("current/a.mov", "new")
	assert.Equal(t, contentByPath{"archive/a.mov": "old", "current/a.mov": "new"}, f.ana.readFiles(""))
	assert.Zero(t, f.countConflicts(t))
}

// testRcloneKeepsFilesThatItCannotReplace covers the deletions that rclone sends before a move and after a refused upload.
func testRcloneKeepsFilesThatItCannotReplace(t *testing.T, f fixture) {
	f.ana.createFile("cut.txt", "old")
	f.ben.createFile("/dav/"+f.ben.user+"/cut.txt", "newer")
	output, err := f.ben.runRclone("move", "--retries=1", "tessera:"+f.ben.user, "tessera:campaign")
	require.Error(t, err, output)

	source := t.TempDir()
	writeFiles(t, source, contentByPath{"cut.txt": "beyond the quota"})
	_, err = f.cluster.Admin.UpdateNamespace(t.Context(), f.namespace, api.UpdateNamespaceRequest{QuotaBytes: new(int64(4))})
	require.NoError(t, err)
	output, err = f.ben.runRclone("copy", "--retries=1", source, "tessera:campaign")
	require.Error(t, err, output)
	assert.Contains(t, output, "507")
	assert.Equal(t, contentByPath{"cut.txt": "old"}, f.ana.readFiles(""))
}
