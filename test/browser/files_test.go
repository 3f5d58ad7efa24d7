//go:build browser

package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (f fixture) testLiveUpdates(t *testing.T) {
	p := f.openProject(t, "Spring campaign")
	p.waitForText("Live")
	for index, path := range []string{"Audio/voice-over.wav", "Brief.pdf", "Footage/day 1.mov", "Hero cut.prproj", "Poster.png", "Script.txt", "Teaser.mp4"} {
		p.writeRemoteFile(path, 0, strings.Repeat("x", 41_300*(index*5%7+1)))
	}
	p.waitForText("Teaser.mp4")
	p.lockRemoteFile("Hero cut.prproj")
	p.waitForText("Locked by bob")
	p.dropFile("Script.txt", strings.Repeat("A second draft. ", 900))
	p.activateControl("Keep both")
	p.waitForText("Saved as a conflict copy")
	p.waitForText("Conflicts 1")
	p.waitUntil("document.querySelector('td .warning')")
	p.activateControl("Clear finished")
	p.checkLayout("files")

	gateway := f.ListNodes(node.RoleGateway)[0]
	require.NoError(t, gateway.Kill())
	p.waitForText("Reconnecting")
	f.StartNodes(gateway)
	p.writeRemoteFile("After restart.txt", 0, "content")
	p.waitForText("After restart.txt")
}

func (f fixture) testFocusDuringLiveUpdates(t *testing.T) {
	const focusedLabelScript = "document.activeElement.ariaLabel ?? document.activeElement.tagName"
	p := f.openProject(t, "Focus")
	revision := p.writeRemoteFile("scene.txt", 0, "draft")
	p.focusControl("Details of scene.txt")
	revision = p.writeRemoteFile("scene.txt", revision, "edited by bob")
	p.waitForText("13\u00a0B")
	require.Equal(t, "Details of scene.txt", evaluateScript[string](p.page, focusedLabelScript))

	_, err := p.bob.Apply(t.Context(), p.namespace,
		api.Operation{Op: api.OpDelete, Path: "scene.txt", BaseRevision: revision}, api.Operation{Op: api.OpPut, Path: "other.txt"})
	require.NoError(t, err)
	p.waitForText("other.txt")
	require.Equal(t, "BODY", evaluateScript[string](p.page, focusedLabelScript), "the focus must not move to another file")
}

func (f fixture) testLargeFolder(t *testing.T) {
	p := f.openProject(t, "Frames")
	operations := make([]api.Operation, 4000)
	for index := range operations {
		operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprintf("frame-%04d.exr", index)}
	}
	_, err := p.bob.Apply(t.Context(), p.namespace, operations...)
	require.NoError(t, err)
	p.waitForText("frame-0199.exr")
	require.Equal(t, 200, evaluateScript[int](p.page, "scrollTo(0, document.body.scrollHeight), document.querySelectorAll('tbody tr').length"))
	p.waitForText("frame-0399.exr")
}

func (f fixture) testUpload(t *testing.T) {
	const directory, name = "50% #1?", "take 1 & 2 é.mov"
	p := f.openProject(t, "Uploads")
	p.activateControl("New folder")
	p.submitField("name", directory)
	p.activateControl(directory)
	p.waitForText("This folder is empty")

	content := testcluster.GenerateContent(1, 5<<20)
	localPath := p.writeLocalFile("card/clips/"+name, string(content), time.Now())
	p.runActions(chromedp.SetUploadFiles(chromedp.CSS("input[type=file]"), []string{localPath}))
	p.waitForText("Saved")
	require.True(t, string(content) == p.readRemoteFile(directory+"/"+name), "the uploaded content differs")

	p.activateControl("Clear finished")
	p.dropFile(name, "a revision based on this browser's upload")
	p.activateControl("Replace")
	p.waitForText("Saved")
	p.dropPath(localPath)
	p.activateControl("Skip")
	p.waitForText("Skipped")
	p.activateControl(name)
	p.activateControl("Rename or move")
	p.waitUntil("document.querySelector('[name=directory]').value = '/'")
	p.submitField("destination", "final.mov")
	p.waitForText("This folder is empty")
	require.Equal(t, "a revision based on this browser's upload", p.readRemoteFile("final.mov"))

	p.activateControl("Clear finished")
	p.dropPath(filepath.Dir(filepath.Dir(localPath)))
	p.waitForText("Saved")
	require.Len(t, p.readRemoteFile(directory+"/card/clips/"+name), len(content))

	p.activateControl("Clear finished")
	p.dropPath(filepath.Dir(p.writeLocalFile("card/notes.txt", "in an existing directory", time.Now())))
	p.waitForText("Saved")
	require.Equal(t, "in an existing directory", p.readRemoteFile(directory+"/card/notes.txt"))
}

func (f fixture) testConflicts(t *testing.T) {
	p := f.openProject(t, "Screenplay")
	for choice, expectedContents := range map[string][]string{
		"Keep original": {"edited by bob"}, "Keep copy": {"edited by alice"}, "Keep both": {"edited by alice", "edited by bob"},
	} {
		name := choice + ".txt"
		revision := p.writeRemoteFile(choice+"/"+name, 0, "draft")
		p.openTab("files/" + choice)
		p.activateControl(name)
		p.activateControl("Download")
		require.Equal(t, "draft", p.readDownload(name))
		p.closeDialog()

		// The listing shows bob's revision before the upload, which is still based on the download.
		revision = p.writeRemoteFile(choice+"/"+name, revision, "edited by bob")
		p.waitForText("13\u00a0B")
		p.dropFile(name, "edited by alice")
		p.waitForText("Saved as a conflict copy")
		p.activateControl("Clear finished")
		require.Equal(t, "edited by bob", p.readRemoteFile(choice+"/"+name))
		conflicts, err := p.bob.ListConflicts(t.Context(), p.namespace)
		require.NoError(t, err)
		require.Len(t, conflicts, 1)
		require.Equal(t, revision+1, conflicts[0].Copy.Revision, "one commit must create the copy and set conflict_of")

		p.activateControl("Conflicts")
		p.waitForText("edited by bob")
		p.waitForText("edited by alice")
		p.checkLayout("conflicts")
		p.activateControl(choice)
		p.waitForText("No unresolved conflicts")
		var contents []string
		for file, err := range p.bob.List(t.Context(), p.namespace, client.Children, client.Query{Path: choice}) {
			require.NoError(t, err)
			contents = append(contents, p.readRemoteFile(file.Path))
		}
		require.Equal(t, expectedContents, contents, choice)
	}
}

func (f fixture) testUploadAfterDirectorySwap(t *testing.T) {
	p := f.openProject(t, "Swap")
	created, err := p.bob.Apply(t.Context(), p.namespace,
		api.Operation{Op: api.OpPut, Path: "final/poster.txt"}, api.Operation{Op: api.OpPut, Path: "draft/poster.txt"})
	require.NoError(t, err)
	p.openTab("files/final")
	p.activateControl("poster.txt")
	p.activateControl("Download")
	p.waitUntil("Object.keys(localStorage).some((key) => key.startsWith('base/'))")
	p.closeDialog()
	_, err = p.bob.Apply(t.Context(), p.namespace,
		api.Operation{Op: api.OpMove, Path: "final", Destination: "old", BaseRevision: created.Seq},
		api.Operation{Op: api.OpMove, Path: "draft", Destination: "final", BaseRevision: created.Seq})
	require.NoError(t, err)

	p.waitUntil("location.hash.endsWith('/old')")
	p.openTab("files/final")

	// The downloaded file has the same revision as the path's new file, but is not a base for it.
	p.dropFile("poster.txt", "edited by alice")
	p.activateControl("Replace")
	p.waitForText("Saved")
	require.Equal(t, "edited by alice", p.readRemoteFile("final/poster.txt"))
	require.Empty(t, p.readRemoteFile("old/poster.txt"))
}

func (f fixture) testUploadAfterTwoDownloads(t *testing.T) {
	p := f.openProject(t, "Two downloads")
	var revision api.Seq
	for _, content := range []string{"draft", "edited by bob"} {
		revision = p.writeRemoteFile("scene.txt", revision, content)
		p.activateControl("scene.txt")
		p.activateControl("Download")
		p.waitUntil("Object.keys(localStorage).some((key) => key.startsWith('base/') && JSON.parse(localStorage[key]).revision === %d)", revision)
		p.closeDialog()
	}

	// The edit of the first download is saved after the second download.
	p.dropFile("scene.txt", "draft edited by alice")
	p.activateControl("Keep both")
	p.waitForText("Saved as a conflict copy")
	require.Equal(t, "edited by bob", p.readRemoteFile("scene.txt"))
}

func (f fixture) testUploadAfterHistoryChange(t *testing.T) {
	p := f.openProject(t, "Recovered")
	p.writeRemoteFile("script.txt", 0, "current history")
	// A page replaces its history ID within a second, so the test passes an outdated one to the upload queue.
	evaluateScript[bool](p.page, fmt.Sprintf(`import(new URL('uploads.js', document.querySelector('script[type=module]').src)).then((uploads) =>
		uploads.enqueueUploads({id: %q, history_id: 'outdated'}, async () => 1, [{label: 'script.txt', openFile: async () => new File(['old history'], 'script.txt')}], {})), true`, p.namespace))
	p.activateControl("Replace")
	p.waitForText("The server has been restored from a backup, so nothing was done")
	require.Equal(t, "current history", p.readRemoteFile("script.txt"))
}

func (f fixture) testRestore(t *testing.T) {
	p := f.openProject(t, "Archive")
	p.writeRemoteFile("drafts/act 1/scene.txt", p.writeRemoteFile("drafts/act 1/scene.txt", 0, "first draft"), "second draft")
	p.openTab("files/drafts/act 1")
	p.activateControl("scene.txt")
	p.waitForText("second draft")
	p.waitForText("Current")
	p.checkLayout("history")
	p.activateControl("Restore revision 1")
	p.waitForText("Restored revision 1")
	require.Equal(t, "first draft", p.readRemoteFile("drafts/act 1/scene.txt"))

	p.activateControl("All files")
	p.activateControl("Details of drafts")
	p.waitForText("History")
	p.activateControl("Delete")
	p.waitForText("Delete drafts?")
	p.activateControl("Delete")
	p.waitForText("This folder is empty")
	p.activateControl("Deleted")
	p.activateControl("Restore drafts")
	p.waitForText("No deleted files")
	require.Equal(t, "first draft", p.readRemoteFile("drafts/act 1/scene.txt"))
}

func (f fixture) testPreviews(t *testing.T) {
	const script = "localStorage.hasRunScript=1"
	const markupName = "<img src=x onerror=" + script + ">.html"
	video, err := os.ReadFile("testdata/ten-seconds.webm")
	require.NoError(t, err)
	p := f.openProject(t, "Previews")
	p.writeRemoteFile("clip.webm", 0, string(video))
	p.writeRemoteFile(markupName, 0, "<script>"+script+"</script>")
	p.writeRemoteFile("logo.svg", 0, `<svg xmlns="http://www.w3.org/2000/svg" width="80" height="80"><script>`+script+`</script></svg>`)

	p.activateControl("clip.webm")
	p.waitUntil("(window.video = document.querySelector('video')).seekable.end(0) >= 9 && (video.currentTime = 8)")
	p.waitUntil("video.currentTime === 8 && !video.seeking")
	p.closeDialog()
	p.activateControl(markupName)
	p.waitForText("<script>" + script)
	p.closeDialog()
	p.activateControl("logo.svg")
	p.waitUntil("document.querySelector('.preview img').naturalWidth === 80")

	imageURL := evaluateScript[string](p.page, "document.querySelector('.preview img').src")
	p.runActions(chromedp.Navigate(imageURL), chromedp.Navigate(f.Gateways[0]))
	require.False(t, evaluateScript[bool](p.page, "'hasRunScript' in localStorage"))
}
