//go:build browser

package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestUploadControls(t *testing.T) {
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4194304"}})
	t.Run("an old download, an identical file and a lock", f.testUploadOfExistingName)
	t.Run("a name that exists is noticed after free ones", f.testExistingNameAfterFreeOnes)
	t.Run("folders are dropped with empty ones, or picked", f.testDirectoryUploads)
	t.Run("an upload continues after a stall and an outage", f.testInterruptedUpload)
	t.Run("all uploads are canceled, and the panel covers no row", f.testCancelAll)
}

func (f fixture) testUploadOfExistingName(t *testing.T) {
	p := f.openProject(t, "Revisions")
	p.writeRemoteFile("scene.txt", p.writeRemoteFile("scene.txt", 0, "first"), "second")
	p.waitForText("6\u00a0B")
	p.activateControl("scene.txt")
	p.activateControl("Download")
	require.Equal(t, "second", p.readDownload("scene.txt"))
	p.waitUntil("document.querySelector('td a[download]').click() ?? true")
	p.closeDialog()
	p.dropFile("scene.txt", "edited")
	p.activateControl("Replace")
	p.waitForText("1 saved")
	require.Equal(t, "edited", p.readRemoteFile("scene.txt"))

	revision := p.statRemoteFile("scene.txt").Revision
	p.dropFile("scene.txt", "edited")
	p.waitForText("Already on the server")
	require.Equal(t, revision, p.statRemoteFile("scene.txt").Revision)

	p.lockRemoteFile("scene.txt")
	p.dropFile("scene.txt", "locked")
	p.waitForText("bob has locked this file")
	p.activateControl("Replace")
	p.waitForText("Another user has locked the file.")
}

func (f fixture) testExistingNameAfterFreeOnes(t *testing.T) {
	p := f.openProject(t, "Mixed")
	paths := p.writeLocalFiles(12)
	p.writeRemoteFile("C0006.MP4", 0, "another clip")
	p.writeRemoteFile("C0011.MP4", 0, paths[11])
	p.pickFiles(paths...)
	p.waitForText("C0006.MP4 already exists")
	p.activateControl("Skip")
	p.waitForText("1 skipped · 1 already on the server · 10 saved")
	require.Equal(t, "another clip", p.readRemoteFile("C0006.MP4"))
	require.Len(t, p.listRemotePaths(""), len(paths))
}

func (f fixture) testDirectoryUploads(t *testing.T) {
	p := f.openProject(t, "Templates")
	root := filepath.Dir(filepath.Dir(p.writeLocalFile("job/talk.key/index", "index", time.Now())))
	for _, directory := range []string{"audio", "talk.key/data"} {
		require.NoError(t, os.Mkdir(filepath.Join(root, directory), 0o700))
	}
	p.dropPath(root)
	p.waitForText("4 saved")
	require.Equal(t, api.KindDirectory, p.statRemoteFile("job/audio").Kind)
	require.Equal(t, []string{"job/talk.key/data", "job/talk.key/index"}, p.listRemotePaths("job/talk.key"))

	root = filepath.Dir(filepath.Dir(p.writeLocalFile("card/clips/take.txt", "take", time.Now())))
	p.runActions(chromedp.SetUploadFiles(chromedp.CSS("input[webkitdirectory]"), []string{root}))
	p.waitForText("5 saved")
	require.Equal(t, "take", p.readRemoteFile("card/clips/take.txt"))
}

func (f fixture) testInterruptedUpload(t *testing.T) {
	p := f.openProject(t, "Outage")
	// Once the first block is stored, the request of the second one stalls until the page calls expireStallTimer().
	p.skipRetryDelays()
	evaluateScript[bool](p.page, `{
		const {send} = XMLHttpRequest.prototype, startTimer = setTimeout;
		let expireLastTimer, requestCount = 0;
		window.storedCount = 0;
		window.setTimeout = (callback, delay, ...parameters) => {
			if (delay === 60000) expireLastTimer = callback;
			return startTimer(callback, delay, ...parameters);
		};
		XMLHttpRequest.prototype.send = function(body) {
			const {onload} = this;
			this.onload = () => { if (this.response.tokens) storedCount++; onload(); };
			if (++requestCount !== 2) return send.call(this, body);
			this.abort = () => this.onabort();
			window.expireStallTimer = expireLastTimer;
		};
	} true`)
	content := string(testcluster.GenerateContent(1, 5<<20))
	p.dropFile("take.mov", content)
	p.waitUntil("storedCount === 1 && expireStallTimer")
	p.blockURLs("https://127.0.0.1:*/*")
	evaluateScript[bool](p.page, "expireStallTimer(), true")
	p.waitForText("Waiting for the network")
	// Two of these start during the outage, and the others stay in the queue.
	p.pickFiles(p.writeLocalFiles(5)...)
	p.waitUntil("document.body.innerText.match(/Waiting for the network/g).length === 3")
	p.waitForText("3 uploading · 3 waiting")
	p.checkLayout("outage")
	p.blockURLs()
	p.waitForText("6 saved")
	require.True(t, content == p.readRemoteFile("take.mov"), "the uploaded content differs")
	require.Equal(t, 2, evaluateScript[int](p.page, "storedCount"))
}

// The network is cut when all blocks are stored, before their list is staged in pages.
func TestUploadKeepsItsBlocksAcrossALateOutage(t *testing.T) {
	p := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "1024"}}).openProject(t, "Late outage")
	p.waitForText("Live")
	p.skipRetryDelays()
	p.holdResponses()
	content := string(testcluster.GenerateContent(2, 1<<20+1500))
	p.dropFile("take.mov", content)
	p.waitUntil("responseCount === 2")
	p.blockURLs("https://127.0.0.1:*/*")
	evaluateScript[bool](p.page, "releaseResponses()")
	p.waitForText("Waiting for the network")
	p.blockURLs()
	p.waitForText("1 saved")
	require.True(t, content == p.readRemoteFile("take.mov"), "the uploaded content differs")
	require.Equal(t, 2, evaluateScript[int](p.page, "responseCount"), "stored blocks were sent again")
}

// skipRetryDelays shortens the page's delays between the attempts of a request.
func (p *page) skipRetryDelays() {
	evaluateScript[bool](p, `{
		const startTimer = setTimeout;
		window.setTimeout = (callback, delay, ...parameters) => startTimer(callback, delay >= 1000 && delay < 2000 ? 50 : delay, ...parameters);
	} true`)
}

func (f fixture) testCancelAll(t *testing.T) {
	p := f.openProject(t, "Canceled")
	operations := make([]api.Operation, 30)
	for index := range operations {
		operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprint("frame ", index)}
	}
	p.applyOperations(p.bob, operations...)
	p.waitForText("frame 29")
	p.holdUploads(0)
	p.pickFiles(p.writeLocalFiles(10)...)
	p.waitUntil("uploadCount === 3")
	p.waitUntil(`(scrollTo(0, document.body.scrollHeight),
		document.querySelector('tbody').getBoundingClientRect().bottom < document.getElementById('uploads').getBoundingClientRect().top)`)
	p.checkLayout("cancel-all")
	p.activateControl("Stop uploading")
	evaluateScript[bool](p.page, "releaseUploads()")
	p.waitForText("7 canceled · 3 saved")
	require.Len(t, p.listRemotePaths(""), len(operations)+3)
}
