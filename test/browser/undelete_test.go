//go:build browser

package browser

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUndeletionAndConflicts(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	t.Run("a directory returns with its conflicts, and earlier deletions are reported", f.testUndeletionOfParts)
	t.Run("a reused path is merged or explained", f.testUndeletionAtReusedPath)
	t.Run("a directory larger than one commit returns", f.testUndeletionOfLargeDirectory)
	t.Run("a conflict shows its own files after a swap", f.testConflictAfterSwap)
}

func (p project) deleteRemoteEntry(path string) {
	p.t.Helper()
	namespace, err := p.bob.GetNamespace(p.t.Context(), p.namespace)
	require.NoError(p.t, err)
	p.applyOperations(p.bob, api.NewDeleteOperation(p.statRemoteFile(path), namespace.Seq))
}

func (p project) createConflict(originalPath, copyPath string) {
	p.writeRemoteFile(originalPath, 0, "first version")
	p.writeRemoteFile(copyPath, 0, "second version")
	p.moveRemoteFile(p.bob, copyPath, copyPath, p.statRemoteFile(originalPath).FileID)
}

func (f fixture) testUndeletionOfParts(t *testing.T) {
	p := f.openProject(t, "Parts")
	p.createConflict("edit/cut.txt", "edit/copy.txt")
	p.writeRemoteFile("edit/audio/mix.txt", 0, "mix")
	for _, path := range []string{"edit/audio/mix.txt", "edit/audio", "edit"} {
		p.deleteRemoteEntry(path)
	}
	p.openTab("deleted")
	for _, path := range []string{"edit", "edit/audio"} {
		p.activateControl("Restore " + path)
		p.waitForText("Restored " + path + ". Entries that were deleted from it earlier stay in this list: 1.")
	}
	p.activateControl("Restore edit/audio/mix.txt")
	p.waitForText("Restored edit/audio/mix.txt.")
	require.Equal(t, "mix", p.readRemoteFile("edit/audio/mix.txt"))

	p.deleteRemoteEntry("edit/cut.txt")
	p.writeRemoteFile("edit/cut.txt", 0, "another file")
	p.openTab("conflicts")
	p.activateControl("Keep copy")
	p.waitForText("Another entry is now called edit/cut.txt")
	p.deleteRemoteEntry("edit/cut.txt")
	p.activateControl("Keep copy")
	p.waitForText("No unresolved conflicts")
	require.Equal(t, "second version", p.readRemoteFile("edit/cut.txt"))
}

func (f fixture) testUndeletionAtReusedPath(t *testing.T) {
	p := f.openProject(t, "Reuse")
	p.writeRemoteFile("notes.txt", 0, "first")
	p.writeRemoteFile("job/a", 0, "a")
	revision := p.writeRemoteFile("job/b", 0, "b")
	p.deleteRemoteEntry("job")
	p.deleteRemoteEntry("notes.txt")
	p.applyOperations(p.bob, api.Operation{Op: api.OpRestore, Path: "job/a", SourceRevision: revision})
	revision = p.writeRemoteFile("notes.txt", 0, "second")
	p.openTab("deleted")
	p.activateControl("Restore job")
	p.waitForText("Restored job.")
	require.Equal(t, []string{"job/a", "job/b"}, p.listRemotePaths("job"))
	p.activateControl("Restore notes.txt")
	p.waitForText("Another entry is now called notes.txt")

	p.moveRemoteFile(p.bob, "notes.txt", "renamed.txt", 0)
	p.openTab("files")
	p.activateControl("renamed.txt")
	p.activateControl(fmt.Sprint("Restore revision ", revision))
	p.waitForText("already has the content")
}

func (f fixture) testUndeletionOfLargeDirectory(t *testing.T) {
	p := f.openProject(t, "Frames")
	operations := make([]api.Operation, api.MaxOperationsPerCommit+1)
	for index := range operations {
		operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprintf("frames/%04d.exr", index)}
	}
	for batch := range slices.Chunk(operations, 1000) {
		p.applyOperations(p.bob, batch...)
	}
	p.deleteRemoteEntry("frames")
	p.openTab("deleted")
	p.activateControl("Restore frames")
	p.waitForText("Restored frames.")
	require.Len(t, p.listRemotePaths("frames"), len(operations))
}

func (f fixture) testConflictAfterSwap(t *testing.T) {
	p := f.openProject(t, "Swap")
	p.createConflict("new/cut.txt", "new/copy.txt")
	p.writeRemoteFile("edit/cut.txt", 0, "unrelated")
	p.openRoute("devices")
	// Requests for conflicts wait. The second one follows the response that has the namespace's seq.
	evaluateScript[string](p.page, fmt.Sprintf(`{
		const send = fetch, released = new Promise((resolve) => { window.releaseRequests = () => (resolve(), true); });
		window.heldCount = 0;
		window.fetch = (url, options) => url.includes('/conflicts?') ? (heldCount++, released.then(() => send(url, options))) : send(url, options);
	} location.hash = '#/n/%s/conflicts'`, p.namespace))
	p.waitUntil("heldCount >= 2")
	p.moveRemoteFile(p.bob, "edit", "old", 0)
	p.moveRemoteFile(p.bob, "new", "edit", 0)
	evaluateScript[bool](p.page, "releaseRequests()")
	p.waitForText("first version")
	p.waitForText("second version")
}
