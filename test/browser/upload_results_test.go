//go:build browser

package browser

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func startFixture(t *testing.T, options localcluster.Options) fixture {
	cluster := testcluster.Start(t, options)
	return fixture{Cluster: cluster, alice: cluster.CreateDevice("alice", "laptop"), bob: cluster.CreateDevice("bob", "laptop")}
}

func TestUploadResults(t *testing.T) {
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4194304"}})
	t.Run("a file that changes during its upload is not saved", f.testChangeDuringUpload)
	t.Run("a commit is not reported as canceled or failed", f.testUnansweredCommit)
	t.Run("a share link does not affect uploads", f.testShareLinkDuringUploads)
	t.Run("an answer replaces only what it covers", f.testScopeOfReplacement)
	t.Run("a directory name that is not UTF-8 fails alone", f.testInvalidDirectoryName)
}

func TestReplacementPromptNamesTheAuthorOfTheContent(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	p := f.openProject(t, "Authors")
	p.writeRemoteFile("draft.txt", 0, "edited by bob")
	p.moveRemoteFile(f.alice.Client, "draft.txt", "final.txt", 0)
	p.dropFile("final.txt", "edited by alice")
	p.waitForText("already exists")
	require.Contains(t, evaluateScript[string](p.page, "document.querySelector('dialog').innerText"), "by bob")
}

func TestUploadOfAFileWithSeveralPages(t *testing.T) {
	p := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "1024"}}).openProject(t, "Pages")
	content := string(testcluster.GenerateContent(1, 1<<20+1500))
	p.pickFiles(p.writeLocalFile("clip.mov", content, time.Now()), p.writeLocalFile("empty", "", time.Now()))
	p.waitForText("2 saved")
	require.True(t, content == p.readRemoteFile("clip.mov"), "the uploaded content differs")
	require.Empty(t, p.readRemoteFile("empty"))
}

// holdResponses keeps the response to each upload request from the page until it calls releaseResponses().
// While the page's isResponseLost is true, it sees a network error instead.
func (p *page) holdResponses() {
	evaluateScript[bool](p, `{
		const send = XMLHttpRequest.prototype.send, released = new Promise((resolve) => { window.releaseResponses = () => (resolve(), true); });
		window.responseCount = 0;
		XMLHttpRequest.prototype.send = function(body) {
			const {onload, onerror} = this;
			this.onload = () => { responseCount++; released.then(() => window.isResponseLost ? onerror() : onload()); };
			send.call(this, body);
		};
	} true`)
}

func (f fixture) testChangeDuringUpload(t *testing.T) {
	p := f.openProject(t, "Changed file")
	modifiedTime := time.Unix(1_700_000_000, 0)
	localPath := p.writeLocalFile("poster.psd", string(testcluster.GenerateContent(1, 5<<20)), modifiedTime)
	p.holdResponses()
	p.pickFiles(localPath)
	p.waitUntil("responseCount > 0")
	// With the same size and mtime, only the content shows the change.
	require.NoError(t, os.WriteFile(localPath, testcluster.GenerateContent(2, 5<<20), 0o600))
	require.NoError(t, os.Chtimes(localPath, modifiedTime, modifiedTime))
	evaluateScript[bool](p.page, "releaseResponses()")
	p.waitForText("The file has changed")
	require.Empty(t, p.listRemotePaths(""))
}

func (f fixture) testUnansweredCommit(t *testing.T) {
	p := f.openProject(t, "Lost response")
	p.skipRetryDelays()
	p.holdResponses()
	p.dropFile("final.txt", "content")
	p.waitUntil("responseCount > 0")
	p.activateControl("Cancel")
	evaluateScript[bool](p.page, "window.isResponseLost = true; releaseResponses()")
	p.waitForText("Result unknown")
	evaluateScript[bool](p.page, "window.isResponseLost = false")
	p.activateControl("Retry all")
	p.waitForText("1 saved")
	require.EqualValues(t, 1, p.statRemoteFile("final.txt").Revision)
}

func (f fixture) testShareLinkDuringUploads(t *testing.T) {
	p := f.openProject(t, "Link")
	p.writeRemoteFile("cut.txt", 0, "content")
	link, err := p.bob.CreateShareLink(t.Context(), p.namespace, "cut.txt", 0)
	require.NoError(t, err)
	p.holdUploads(0)
	p.pickFiles(p.writeLocalFiles(6)...)
	p.waitUntil("uploadCount === 3")
	p.openRoute("shared/" + link.Token)
	evaluateScript[bool](p.page, "releaseUploads()")
	p.waitForText("6 saved")
	require.Equal(t, 6, evaluateScript[int](p.page, "localStorage.length"))
}

func (f fixture) testScopeOfReplacement(t *testing.T) {
	p := f.openProject(t, "Answers")
	paths := p.writeLocalFiles(4)
	for _, path := range paths {
		p.writeRemoteFile(filepath.Base(path), 0, "first")
	}
	p.holdUploads(0)
	p.pickFiles(paths...)
	click := p.locateControl("Replace")
	evaluateScript[bool](p.page, "window.firstPrompt = document.querySelector('dialog'); true")
	click(1)
	p.waitUntil("!firstPrompt.isConnected && (window.secondPrompt = document.querySelector('dialog'))")
	p.locateControl("Replace")(2)
	require.True(t, evaluateScript[bool](p.page, "secondPrompt.open"), "the second click of a double click answered the next prompt")

	evaluateScript[bool](p.page, "secondPrompt.querySelector('[type=checkbox]').checked = true")
	p.activateControl("Replace")
	p.waitUntil("uploadCount === 3")
	p.writeRemoteFile("C0003.MP4", p.statRemoteFile("C0003.MP4").Revision, "saved after the answer")
	evaluateScript[bool](p.page, "releaseUploads()")
	p.waitForText("C0003.MP4 already exists")
	require.Equal(t, "saved after the answer", p.readRemoteFile("C0003.MP4"))
}

func (f fixture) testInvalidDirectoryName(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux accepts a name that is not UTF-8")
	}
	p := f.openProject(t, "Latin-1")
	directory := filepath.Dir(p.writeLocalFiles(10)[0])
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "Entw\xfcrfe", "old"), 0o700))
	p.dropPath(directory)
	p.waitForText("1 failed · 10 saved")
	p.waitForText("not valid UTF-8")
}
