//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestDirectoriesDownloadAsArchives(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Review")
	p.writeRemoteFile("stills/a.txt", 0, "first content")
	p.writeRemoteFile("shared/cuts/b.txt", 0, "second content")
	p.activateControl("ZIP download")
	require.Regexp(t, "(?s)shared/cuts/b.txt.*second content.*stills/a.txt.*first content", p.readDownload("Review.zip"))
	p.checkLayout("archive-files")

	p.activateControl("Details of stills")
	p.waitUntil("document.querySelector('dialog[open] a[download]')")
	p.activateControl("ZIP download")
	require.NotContains(t, p.readDownload("stills.zip"), "second content")
	p.closeDialog()

	link, err := p.bob.CreateShareLink(t.Context(), p.namespace, "shared", 0)
	require.NoError(t, err)
	p.openRoute("shared/" + link.Token + "/cuts")
	p.waitForText("b.txt")
	p.activateControl("ZIP download")
	require.Contains(t, p.readDownload("cuts.zip"), "second content")
	p.checkLayout("archive-shared")
}
