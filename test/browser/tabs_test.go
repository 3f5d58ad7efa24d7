//go:build browser

package browser

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestMoreTabsThanHTTP1ConnectionsStayLive(t *testing.T) {
	p := startFixture(t, localcluster.Options{IsPlaintext: true}).openProject(t, "Tabs")
	url, tabs := evaluateScript[string](p.page, "location.href"), []*page{p.page}
	for range 6 {
		ctx, closeTab := chromedp.NewContext(p.ctx)
		t.Cleanup(closeTab)
		tab := &page{t: t, ctx: ctx}
		tab.runActions(chromedp.EmulateViewport(desktopWidth, viewportHeight))
		navigationContext, cancel := context.WithTimeout(ctx, *waitTimeout)
		t.Cleanup(cancel)
		require.NoError(t, chromedp.Do(navigationContext, chromedp.Navigate(url)))
		tab.waitForText("Live")
		tabs = append(tabs, tab)
	}
	p.writeRemoteFile("scene.txt", 0, "content")
	for _, tab := range tabs {
		tab.waitForText("scene.txt")
	}
}
