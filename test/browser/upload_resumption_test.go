//go:build browser

package browser

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestUploadResumesAfterAReload(t *testing.T) {
	const blockSize = 4 << 20
	p := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4194304"}}).openProject(t, "Reload")
	content := testcluster.GenerateContent(1, 2*blockSize+1000)
	// The request of the short last block is never sent. The listener suppresses the prompt before the reload.
	evaluateScript[bool](p.page, `{
		const {send} = XMLHttpRequest.prototype, {put} = IDBObjectStore.prototype;
		window.checkpointCount = 0;
		XMLHttpRequest.prototype.send = function(body) { if (body.length > 2000) send.call(this, body); };
		IDBObjectStore.prototype.put = function(...parameters) {
			this.transaction.oncomplete = () => checkpointCount++;
			return put.apply(this, parameters);
		};
		BeforeUnloadEvent.prototype.preventDefault = () => {};
	} true`)
	p.pickFiles(p.writeLocalFile("take.mov", string(content), time.Now()))
	p.waitUntil("checkpointCount === 2")
	p.runActions(chromedp.Reload())
	p.waitForText("This folder is empty")

	content[blockSize]++ // The checkpoint of the second block no longer matches.
	p.holdUploads(3)
	p.pickFiles(p.writeLocalFile("take.mov", string(content), time.Now()))
	p.waitForText("1 saved")
	require.True(t, string(content) == p.readRemoteFile("take.mov"), "the uploaded content differs")
	require.Equal(t, 2, evaluateScript[int](p.page, "uploadCount"), "only the changed block and the last one must be sent")
}
