//go:build browser

package browser

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestBlockUploadsShareThreeRequestsAndRepeatMissingBlocks(t *testing.T) {
	p := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4194304"}}).openProject(t, "Blocks")
	// Requests are delayed so that they overlap. The first response loses its token, so that its block is reported as missing.
	evaluateScript[bool](p.page, `{
		const send = XMLHttpRequest.prototype.send;
		let activeCount = 0, responseCount = 0;
		window.maxActiveCount = 0;
		XMLHttpRequest.prototype.send = function(body) {
			const {onload} = this;
			maxActiveCount = Math.max(maxActiveCount, ++activeCount);
			this.onload = () => {
				activeCount--;
				if (this.response.tokens && ++responseCount === 1) Object.defineProperty(this, 'response', {value: {tokens: ['']}});
				onload();
			};
			setTimeout(() => send.call(this, body), 300);
		};
	} true`)
	var paths []string
	for index := range 2 {
		paths = append(paths, p.writeLocalFile(fmt.Sprint("take-", index), string(testcluster.GenerateContent(index, 5<<20)), time.Now()))
	}
	p.pickFiles(paths...)
	p.waitUntil("document.querySelectorAll('#uploads .badge').length === 2")
	require.Equal(t, "2 saved, within the limit: true",
		evaluateScript[string](p.page, "`${document.querySelectorAll('#uploads .badge:not(.error, .warning)').length} saved, within the limit: ${maxActiveCount <= 3}`"))
}
