//go:build browser

package browser

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const desktopWidth, phoneWidth, viewportHeight = 1280, 375, 760

var (
	screenshotDirectory = flag.String("screenshots", "", "`directory` in which to save screenshots")
	waitTimeout         = flag.Duration("wait-timeout", testcluster.Timeout, "timeout of each wait for the page")
)

// page is a tab in its own browser process. An uncaught exception fails the test.
type page struct {
	t                 *testing.T
	ctx               context.Context
	downloadDirectory string
}

func openPage(t *testing.T, url string) *page {
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.DisableGPU, chromedp.IgnoreCertErrors, chromedp.StartTimeout(testcluster.Timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium does not start as root with its sandbox.
	)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeBrowser)
	p := &page{t: t, ctx: ctx, downloadDirectory: t.TempDir()}
	p.runActions(chromedp.EmulateViewport(desktopWidth, viewportHeight))
	_, err := chromedp.CallBrowser(ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: p.downloadDirectory})
	require.NoError(t, err)
	messages, consoleClosed := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(consoleClosed)
		for message, err := range messages {
			if err != nil {
				return // The tab is closed.
			}
			assert.NotEqual(t, chromedp.ConsoleException, message.Type, message.Text)
		}
	}()
	t.Cleanup(func() {
		closeTab()
		<-consoleClosed
	})
	p.runActions(chromedp.Navigate(url))
	return p
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func evaluateScript[Result any](p *page, script string) Result {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[Result](script))
	require.NoError(p.t, err)
	return result
}

// waitUntil polls a JavaScript expression. Evaluation errors are expected during navigation.
func (p *page) waitUntil(format string, arguments ...any) {
	p.t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	for deadline := time.Now().Add(*waitTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if isTrue, _ := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")")); isTrue {
			return
		}
	}
	p.t.Fatalf("timed out waiting until %s; page text:\n%.3000s", expression, evaluateScript[string](p, "document.body.innerText"))
}

func (p *page) waitForText(text string) {
	p.t.Helper()
	p.waitUntil("document.body.innerText.includes(%q)", text)
}

// openRoute waits until the application has replaced the page.
func (p *page) openRoute(route string) {
	p.t.Helper()
	evaluateScript[string](p, "window.previousMain = document.querySelector('main'); location.hash = "+strconv.Quote("#/"+route))
	p.waitUntil("!previousMain.isConnected")
}

// focusControl focuses the visible button or link whose label starts with label.
func (p *page) focusControl(label string) {
	p.t.Helper()
	p.waitUntil(`[...document.querySelectorAll('button, a')].some((control) =>
		(control.ariaLabel ?? control.textContent).startsWith(%q) && !control.ariaBusy && (control.focus(), document.activeElement === control))`, label)
}

// activateControl calls focusControl and presses Enter, so every test also checks keyboard access.
func (p *page) activateControl(label string) {
	p.t.Helper()
	p.focusControl(label)
	p.runActions(chromedp.KeyEvent("\r"))
}

// submitField replaces the value of the input called name and presses Enter.
func (p *page) submitField(name, value string) {
	p.t.Helper()
	p.waitUntil("(document.querySelector('[name=%s]').focus(), document.activeElement.value = %q)", name, value)
	p.runActions(chromedp.KeyEvent("\r"))
}

func (p *page) closeDialog() {
	p.t.Helper()
	p.activateControl("Close")
	p.waitUntil("!document.querySelector('dialog')")
}

// writeLocalFile creates a file with the given mtime and returns its path.
func (p *page) writeLocalFile(relativePath, content string, modifiedTime time.Time) string {
	p.t.Helper()
	localPath := filepath.Join(p.t.TempDir(), relativePath)
	require.NoError(p.t, os.MkdirAll(filepath.Dir(localPath), 0o700))
	require.NoError(p.t, os.WriteFile(localPath, []byte(content), 0o600))
	require.NoError(p.t, os.Chtimes(localPath, modifiedTime, modifiedTime))
	return localPath
}

func (p *page) dropPath(localPath string) {
	p.t.Helper()
	data := &input.DragData{Items: []*input.DragDataItem{}, Files: []string{localPath}, DragOperationsMask: 1}
	for _, eventType := range []input.DispatchDragEventType{"dragEnter", "dragOver", "drop"} {
		_, err := chromedp.Call(p.ctx, input.DispatchDragEvent, input.DispatchDragEventParams{Type: eventType, X: desktopWidth / 2, Y: viewportHeight / 2, Data: data})
		require.NoError(p.t, err)
	}
}

func (p *page) dropFile(name, content string) {
	p.t.Helper()
	p.dropPath(p.writeLocalFile(name, content, time.Now()))
}

func (p *page) readDownload(name string) (content string) {
	p.t.Helper()
	testcluster.WaitUntil(p.t, name+" is downloaded", func() bool {
		data, _ := os.ReadFile(filepath.Join(p.downloadDirectory, name))
		content = string(data)
		return content != ""
	})
	return content
}

func (p *page) readDisplayedLink() string {
	p.t.Helper()
	p.waitUntil("document.querySelector('[name=link]')")
	return evaluateScript[string](p, "document.querySelector('[name=link]').value")
}

// checkLayout asserts that nothing overflows horizontally at phone and desktop width, and saves screenshots on request.
func (p *page) checkLayout(name string) {
	p.t.Helper()
	for _, width := range []int64{phoneWidth, desktopWidth} {
		p.runActions(chromedp.EmulateViewport(width, viewportHeight))
		assert.True(p.t, evaluateScript[bool](p, "[...document.querySelectorAll('html, dialog')].every((box) => box.scrollWidth <= box.clientWidth)"),
			"%s overflows at width %d", name, width)
		if *screenshotDirectory != "" {
			image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
			require.NoError(p.t, err)
			require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width)), image, 0o644))
		}
	}
}
