//go:build browser

package browser

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const linkPassword = "correct horse"

func TestProtectedLinks(t *testing.T) {
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4194304"}})
	t.Run("a password opens playback and the archive", f.testLinkPassword)
	t.Run("an upload from a phone resumes after a cut and a reload", f.testUploadLink)
	t.Run("a repeated selection skips sent files and pairs a log with its own database", f.testRepeatedSelection)
}

func (f fixture) testLinkPassword(t *testing.T) {
	namespace := f.CreateNamespace(f.bob.Client, "Protected")
	_, err := f.bob.WriteFile(t.Context(), namespace, "review/mix.wav", 0, []byte(encodeSilence(10, 8000)))
	require.NoError(t, err)
	link, err := f.bob.CreateLink(t.Context(), namespace, "review", client.LinkOptions{Label: "<b>For Acme</b>", Password: linkPassword})
	require.NoError(t, err)
	visitor := openPage(t, f.bob.FormatShareURL(link))
	visitor.submitField("password", "wrong password")
	visitor.waitForText("The password is wrong")
	visitor.checkLayout("link-password")
	visitor.submitField("password", linkPassword)
	visitor.waitForText("<b>For Acme</b>")
	visitor.activateControl("ZIP download")
	require.Contains(t, visitor.readDownload("review.zip"), "mix.wav")
	visitor.activateControl("mix.wav")
	visitor.waitUntil("document.querySelector('audio').duration === 10")
}

// cutNetworkAfterBatches lets passedCount batches complete. Later requests fail, with short retry delays, until the page raises passedCount and clears isCut.
func (p *page) cutNetworkAfterBatches(passedCount int) {
	evaluateScript[bool](p, `{
		const {send} = XMLHttpRequest.prototype, originalFetch = fetch, originalSetTimeout = setTimeout, responses = [];
		Object.assign(window, {sentCount: 0, isCut: false, passedCount: `+strconv.Itoa(passedCount)+`});
		window.setTimeout = (callback, delay, ...rest) => originalSetTimeout(callback, delay <= 2000 ? 10 : delay, ...rest);
		window.fetch = (...request) => isCut ? Promise.reject(new TypeError()) : originalFetch(...request);
		XMLHttpRequest.prototype.send = function(body) {
			if (sentCount === passedCount) return void Promise.all(responses).then(() => { isCut = true; this.onerror(); });
			sentCount++;
			responses.push(new Promise((resolve) => this.addEventListener('loadend', resolve)));
			send.call(this, body);
		};
	} true`)
}

func (f fixture) testRepeatedSelection(t *testing.T) {
	namespace := f.CreateNamespace(f.bob.Client, "Catalogs")
	_, err := f.bob.WriteFile(t.Context(), namespace, "inbox/notes.txt", 0, nil)
	require.NoError(t, err)
	link, err := f.bob.CreateLink(t.Context(), namespace, "inbox", client.LinkOptions{IsUpload: true})
	require.NoError(t, err)
	visitor := openPage(t, f.bob.FormatShareURL(link))
	visitor.waitForText("Select files")
	takePath := visitor.writeLocalFile("take.mov", "take", time.Now())
	visitor.pickFiles(takePath, visitor.writeLocalFile("a.db", "first database", time.Now()))
	visitor.waitForText("2 saved")

	visitor.runActions(chromedp.Reload())
	visitor.waitForText("Select files")
	visitor.pickFiles(takePath, visitor.writeLocalFile("a.db", "second database", time.Now()), visitor.writeLocalFile("a.db-wal", "second log", time.Now()))
	visitor.waitForText("take.mov: already sent")
	visitor.activateControl("Skip")
	visitor.waitForText("2 saved")
	visitor.pickFiles(takePath)
	visitor.activateControl("Send again")
	visitor.waitForText("3 saved")

	contentByName := map[string]string{}
	for file, err := range f.bob.List(t.Context(), namespace, client.Children, client.Query{Path: "inbox"}) {
		require.NoError(t, err)
		content, err := f.bob.ReadFile(t.Context(), namespace, file.Path, 0)
		require.NoError(t, err)
		contentByName[strings.TrimPrefix(file.Path, "inbox/")] = string(content)
	}
	require.Equal(t, map[string]string{
		"notes.txt": "", "take.mov": "take", "take (2).mov": "take", "a.db": "first database", "a (2).db": "second database", "a (2).db-wal": "second log",
	}, contentByName)
}

func (f fixture) testUploadLink(t *testing.T) {
	member := f.openProject(t, "Footage")
	member.writeRemoteFile("inbox/take.mov", 0, "the member's take")
	member.activateControl("Details of inbox")
	member.activateControl("Share link")
	member.waitUntil(`(document.querySelector('[name=access]').value = 'upload', document.querySelector('[name=label]').value = 'Day 1: 100%%',
		document.querySelector('[name=access]').dispatchEvent(new Event('change')))`)
	member.checkLayout("link-form")
	member.submitField("password", linkPassword)

	visitor := openPage(t, member.readDisplayedLink())
	visitor.runActions(chromedp.EmulateViewport(phoneWidth, viewportHeight, chromedp.EmulateMobile, chromedp.EmulateTouch))
	visitor.submitField("password", linkPassword)
	visitor.waitForText("Day 1: 100%")
	const batchCount = 8
	content := string(testcluster.GenerateContent(1, batchCount<<22))
	path := visitor.writeLocalFile("take.mov", content, time.Now())
	visitor.cutNetworkAfterBatches(2)
	visitor.pickFiles(path)
	visitor.waitForText("Waiting for the network")
	evaluateScript[bool](visitor, "passedCount = 4, isCut = false")
	visitor.waitUntil("sentCount === 4 && isCut")
	visitor.waitForText("Waiting for the network")
	visitor.checkLayout("link-upload")

	evaluateScript[bool](visitor, "BeforeUnloadEvent.prototype.preventDefault = () => {}, true") // It suppresses the confirmation.
	visitor.runActions(chromedp.Reload())
	visitor.submitField("sender", "Ana")
	visitor.cutNetworkAfterBatches(batchCount)
	visitor.pickFiles(path)
	visitor.waitForText("1 saved")
	require.Equal(t, batchCount-4, evaluateScript[int](visitor, "sentCount"))
	require.True(t, content == member.readRemoteFile("inbox/take (2).mov"))
	require.Equal(t, "the member's take", member.readRemoteFile("inbox/take.mov"))

	visitor.dropFile(".tesseraignore", "*")
	visitor.waitForText("starts with a dot")
	member.openTab("files/inbox")
	member.waitForText("“Ana” through link “Day 1: 100%” of alice")
	member.checkLayout("link-sender")
	member.openTab("links")
	member.waitForText("Uploads up to 100")
}
