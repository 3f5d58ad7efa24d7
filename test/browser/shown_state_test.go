//go:build browser

package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestActionsApplyToWhatWasShown(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	f := fixture{Cluster: cluster, alice: cluster.CreateDevice("alice", "laptop"), bob: cluster.CreateDevice("bob", "laptop")}
	t.Run("failed uploads come first, stay and can be retried", f.testFailedUploads)
	t.Run("another file of the same name is not replaced without a question", f.testSameNameUpload)
	t.Run("an upload after one's own change is no conflict", f.testUploadAfterOwnChange)
	t.Run("a double click affects one row", f.testDoubleClick)
	t.Run("keeping a deletion removes only the files that were shown", f.testKeepDeletedDirectory)
	t.Run("only the lock that was shown is broken", f.testBreakReplacedLock)
	t.Run("a dialog shares and locks only its own file", f.testDialogAfterPathReuse)
	t.Run("links show their current path and whether they work", f.testLinkStates)
	t.Run("a conflict with a deletion names both authors", f.testDeletionConflictAuthors)
	t.Run("uploads and the page follow a renamed folder", f.testRenamedDirectory)
	t.Run("a new name keeps the folder", f.testRenameInSubdirectory)
	t.Run("adding an existing member keeps the role", f.testAddExistingMember)
}

func (p project) statRemoteFile(path string) api.FileInfo {
	p.t.Helper()
	file, err := p.bob.Stat(p.t.Context(), p.namespace, client.Query{Path: path})
	require.NoError(p.t, err)
	return file
}

func (p project) applyOperations(author *client.Client, operations ...api.Operation) {
	p.t.Helper()
	_, err := author.Apply(p.t.Context(), p.namespace, operations...)
	require.NoError(p.t, err)
}

func (p project) moveRemoteFile(author *client.Client, path, destination string, conflictOf api.FileID) {
	p.t.Helper()
	file := p.statRemoteFile(path)
	p.applyOperations(author, api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: destination, ConflictOf: conflictOf})
}

// markDeletionConflict does what the sync client of deleter does when its deletion of path loses.
func (p project) markDeletionConflict(deleter *client.Client, path string) {
	p.t.Helper()
	p.moveRemoteFile(deleter, path, path, p.statRemoteFile(path).FileID)
}

func (p project) listRemotePaths(directory string) (paths []string) {
	p.t.Helper()
	for file, err := range p.bob.List(p.t.Context(), p.namespace, client.Children, client.Query{Path: directory}) {
		require.NoError(p.t, err)
		paths = append(paths, file.Path)
	}
	return paths
}

// writeLocalFiles returns the paths of count new files in one directory called card.
func (p *page) writeLocalFiles(count int) (paths []string) {
	directory := filepath.Join(p.t.TempDir(), "card")
	require.NoError(p.t, os.Mkdir(directory, 0o700))
	for index := range count {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("C%04d.MP4", index)))
		require.NoError(p.t, os.WriteFile(paths[index], []byte(paths[index]), 0o600))
	}
	return paths
}

func (p *page) pickFiles(paths ...string) {
	p.runActions(chromedp.SetUploadFiles(chromedp.CSS("input[type=file]"), paths))
}

// holdUploads delays each upload after the first passedCount until the page calls releaseUploads().
func (p *page) holdUploads(passedCount int) {
	evaluateScript[bool](p, fmt.Sprintf(`{
		const send = XMLHttpRequest.prototype.send, released = new Promise((resolve) => { window.releaseUploads = () => (resolve(), true); });
		window.uploadCount = 0;
		XMLHttpRequest.prototype.send = function(body) { (++uploadCount > %d ? released : Promise.resolve()).then(() => send.call(this, body)); };
	} true`, passedCount))
}

func (p *page) blockURLs(patterns ...string) {
	parameters := network.SetBlockedURLsParams{URLPatterns: []*network.BlockPattern{}}
	for _, pattern := range patterns {
		parameters.URLPatterns = append(parameters.URLPatterns, &network.BlockPattern{URLPattern: pattern, Block: true})
	}
	_, err := chromedp.Call(p.ctx, network.SetBlockedURLs, parameters)
	require.NoError(p.t, err)
}

// locateControl returns a function that clicks where the control with label is now.
func (p *page) locateControl(label string) (click func(clickCount int64)) {
	p.focusControl(label)
	center := evaluateScript[[]float64](p, "{ const box = document.activeElement.getBoundingClientRect(); [box.x + box.width / 2, box.y + box.height / 2] }")
	return func(clickCount int64) {
		for _, eventType := range []input.DispatchMouseEventType{"mousePressed", "mouseReleased"} {
			_, err := chromedp.Call(p.ctx, input.DispatchMouseEvent,
				input.DispatchMouseEventParams{Type: eventType, X: center[0], Y: center[1], Button: "left", ClickCount: clickCount})
			require.NoError(p.t, err)
		}
	}
}

func (f fixture) testFailedUploads(t *testing.T) {
	p := f.openProject(t, "Outage")
	p.skipRetryDelays()
	p.blockURLs("https://127.0.0.1:*/*C0038.MP4", "https://127.0.0.1:*/*C0039.MP4")
	p.pickFiles(p.writeLocalFiles(40)...)
	p.waitForText("38 saved")
	p.waitForText("2 failed")
	require.Contains(t, evaluateScript[string](p.page, "document.getElementById('uploads').innerText.match(/C\\d+/)[0]"), "C003")
	p.checkLayout("uploads")
	p.activateControl("Clear finished")
	p.waitUntil("document.getElementById('uploads').innerText.match(/C\\d+/g).length === 2")
	p.blockURLs()
	p.activateControl("Retry all")
	p.waitForText("2 saved")
	require.Len(t, p.listRemotePaths(""), 40)
}

func (f fixture) testSameNameUpload(t *testing.T) {
	p := f.openProject(t, "Cards")
	paths := p.writeLocalFiles(5)
	p.pickFiles(paths...)
	testcluster.WaitUntil(t, "the first card is saved", func() bool { return len(p.listRemotePaths("")) == 5 })
	p.waitUntil("!document.querySelector('progress')")
	p.pickFiles(p.writeLocalFiles(5)...)
	p.waitForText("already exists")
	evaluateScript[bool](p.page, "document.querySelector('dialog [type=checkbox]').checked = true")
	p.activateControl("Keep both")
	testcluster.WaitUntil(t, "both cards are saved", func() bool { return len(p.listRemotePaths("")) == 10 })
	require.Equal(t, paths[0], p.readRemoteFile("C0000.MP4"))
}

func (f fixture) testUploadAfterOwnChange(t *testing.T) {
	p := f.openProject(t, "Own changes")
	first := p.writeRemoteFile("scene.txt", 0, "first")
	p.writeRemoteFile("scene.txt", first, "second")
	p.waitForText("6\u00a0B")
	p.activateControl("scene.txt")
	p.activateControl("Download")
	p.readDownload("scene.txt")
	p.activateControl("Restore revision 1")
	p.waitForText("Restored revision 1")
	replaceFile := func(name, content string) {
		p.dropFile(name, content)
		p.activateControl("Replace")
		p.waitForText("Saved")
		p.activateControl("Clear finished")
		require.Equal(t, content, p.readRemoteFile(name))
	}
	replaceFile("scene.txt", "after a restore")
	p.moveRemoteFile(p.bob, "scene.txt", "final.txt", 0)
	replaceFile("final.txt", "after a rename")

	p.writeRemoteFile("final.txt", p.statRemoteFile("final.txt").Revision, "edited by bob")
	p.dropFile("final.txt", "edited by alice")
	p.waitForText("Saved as a conflict copy")
	p.activateControl("Clear finished")
	p.openTab("conflicts")
	p.activateControl("Download")
	require.Equal(t, "edited by bob", p.readDownload("final.txt"))
	p.openTab("files")
	replaceFile("final.txt", "merged")
}

func (f fixture) testDoubleClick(t *testing.T) {
	p := f.openProject(t, "Clicks")
	for _, name := range []string{"a.txt", "b.txt", "c.txt"} {
		p.writeRemoteFile(name, 0, "content")
		p.markDeletionConflict(p.bob, name)
		_, err := f.alice.CreateShareLink(t.Context(), p.namespace, name, 0)
		require.NoError(t, err)
	}
	for _, view := range []struct{ tab, label, rowSelector string }{{"links", "Revoke", "tbody tr"}, {"conflicts", "Keep deleted", ".versions"}} {
		p.openTab(view.tab)
		click := p.locateControl(view.label)
		click(1)
		p.waitUntil("document.querySelectorAll(%q).length === 2", view.rowSelector)
		click(2)
		time.Sleep(2 * time.Second) // For the effect that the second click must not have.
		require.Equal(t, 2, evaluateScript[int](p.page, fmt.Sprintf("document.querySelectorAll(%q).length", view.rowSelector)), view.tab)
	}
}

func (f fixture) testKeepDeletedDirectory(t *testing.T) {
	p := f.openProject(t, "Deleted folder")
	p.writeRemoteFile("raw/old.mov", 0, "content")
	p.markDeletionConflict(f.alice.Client, "raw")
	p.writeRemoteFile("raw/day 2/new.mov", 0, "content")
	p.openTab("conflicts")
	p.activateControl("Keep deleted")
	p.waitForText("raw/day 2/new.mov")
	p.writeRemoteFile("raw/newest.mov", 0, "content")
	p.activateControl("Delete")
	p.waitForText("has changed")
	require.Len(t, p.listRemotePaths("raw"), 3)
	p.closeDialog()
	p.activateControl("Keep deleted")
	p.waitForText("raw/newest.mov")
	p.activateControl("Delete")
	p.waitForText("No unresolved conflicts")
	require.Empty(t, p.listRemotePaths(""))
}

func (f fixture) testBreakReplacedLock(t *testing.T) {
	p := f.openProject(t, "Locks")
	carol := f.CreateDevice("carol", "laptop")
	require.NoError(t, f.alice.SetMember(t.Context(), p.namespace, "carol", api.RoleEditor))
	p.writeRemoteFile("cut.prproj", 0, "content")
	p.lockRemoteFile("cut.prproj")
	p.openTab("locks")
	p.activateControl("Break lock")
	p.waitForText("bob may still be editing")
	require.NoError(t, p.bob.Unlock(t.Context(), p.namespace, "cut.prproj", false))
	_, err := carol.Lock(t.Context(), p.namespace, "cut.prproj")
	require.NoError(t, err)
	p.activateControl("Break lock")
	p.waitForText("has changed")
	locks, err := p.bob.ListLocks(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Len(t, locks, 1)
}

func (f fixture) testDialogAfterPathReuse(t *testing.T) {
	p := f.openProject(t, "Reused path")
	p.writeRemoteFile("cut.txt", 0, "public")
	p.activateControl("cut.txt")
	p.waitForText("History")
	p.moveRemoteFile(p.bob, "cut.txt", "old.txt", 0)
	p.writeRemoteFile("cut.txt", 0, "confidential")
	p.activateControl("Lock")
	p.waitForText("has changed")
	p.activateControl("Share link")
	p.activateControl("Create link")
	p.readDisplayedLink()
	links, err := p.bob.ListShareLinks(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Equal(t, p.statRemoteFile("old.txt").FileID, links[0].FileID)
}

func (f fixture) testLinkStates(t *testing.T) {
	p := f.openProject(t, "Links")
	dana := f.CreateDevice("dana", "laptop")
	require.NoError(t, f.alice.SetMember(t.Context(), p.namespace, "dana", api.RoleEditor))
	for path, creator := range map[string]*client.Client{"review": p.bob, "drafts": p.bob, "stills": dana.Client} {
		p.applyOperations(p.bob, api.Operation{Op: api.OpMkdir, Path: path})
		_, err := creator.CreateShareLink(t.Context(), p.namespace, path, 0)
		require.NoError(t, err)
	}
	p.moveRemoteFile(p.bob, "review", "archive", 0)
	drafts := p.statRemoteFile("drafts")
	p.applyOperations(p.bob, api.Operation{Op: api.OpMkdir, Path: "review"}, api.NewDeleteOperation(drafts, drafts.Revision))
	require.Zero(t, f.RunCLI(f.AdminToken, "user", "disable", "dana").ExitCode)
	p.openTab("links")
	const rowsScript = "[...document.querySelectorAll('tbody tr')].map((row) => row.innerText).filter((text) => !text.includes('Not working'))"
	p.waitUntil("%s.length === 1", rowsScript)
	require.Contains(t, evaluateScript[[]string](p.page, rowsScript)[0], "archive")
	p.waitForText("its target is deleted")
	p.checkLayout("links")
}

func (f fixture) testDeletionConflictAuthors(t *testing.T) {
	p := f.openProject(t, "Authors")
	p.writeRemoteFile("scene.txt", 0, "edited by bob")
	p.writeRemoteFile("raw/clip.mov", 0, "added by bob")
	p.markDeletionConflict(f.alice.Client, "scene.txt")
	p.markDeletionConflict(f.alice.Client, "raw")
	output := f.RunCLI(f.alice.Token, "conflicts", p.namespace.String()).Stdout
	require.Regexp(t, `scene.txt +bob .*\(a deletion\) +alice`, output)
	require.Regexp(t, `raw +bob .*\(a deletion\) +alice`, output)
	p.openTab("conflicts")
	p.waitForText("Deleted by alice")
	p.waitForText("Changed by bob")
}

func (f fixture) testRenamedDirectory(t *testing.T) {
	p := f.openProject(t, "Renamed folder")
	p.applyOperations(p.bob, api.Operation{Op: api.OpMkdir, Path: "day 1"})
	p.openTab("files/day 1")
	p.holdUploads(2)
	p.dropPath(filepath.Dir(p.writeLocalFiles(10)[0]))
	p.waitUntil("uploadCount === 5")
	p.moveRemoteFile(p.bob, "day 1/card", "day 1/card A", 0)
	p.moveRemoteFile(p.bob, "day 1", "Monday", 0)
	evaluateScript[bool](p.page, "releaseUploads()")
	p.waitUntil("!document.querySelector('progress')")
	require.Equal(t, []string{"Monday"}, p.listRemotePaths(""))
	require.Len(t, p.listRemotePaths("Monday/card A"), 10)
	p.waitUntil("location.hash.endsWith('/Monday') && document.querySelector('.breadcrumbs').innerText.includes('Monday')")
	p.activateControl("New folder")
	p.submitField("name", "audio")
	p.waitForText("audio")
	require.Equal(t, []string{"Monday/audio", "Monday/card A"}, p.listRemotePaths("Monday"))
}

func (f fixture) testRenameInSubdirectory(t *testing.T) {
	p := f.openProject(t, "Rename")
	p.writeRemoteFile("edit/cut.txt", 0, "content")
	p.openTab("files/edit")
	p.activateControl("cut.txt")
	p.activateControl("Rename or move")
	p.submitField("destination", "final.txt")
	p.waitUntil("!document.querySelector('dialog')")
	require.Equal(t, []string{"edit/final.txt"}, p.listRemotePaths("edit"))
	p.activateControl("final.txt")
	p.activateControl("Rename or move")
	p.submitField("directory", "/")
	p.waitForText("This folder is empty")
	require.Equal(t, "content", p.readRemoteFile("final.txt"))
}

func (f fixture) testAddExistingMember(t *testing.T) {
	p := f.openProject(t, "Members")
	require.NoError(t, f.alice.SetMember(t.Context(), p.namespace, "bob", api.RoleViewer))
	p.openTab("members")
	p.activateControl("Add member")
	p.submitField("user", "bob")
	p.waitForText("already a member")
	namespace, err := p.bob.GetNamespace(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Equal(t, api.RoleViewer, namespace.Role)
}
