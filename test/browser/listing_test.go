//go:build browser

package browser

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const listedNamesScript = "[...document.querySelectorAll('td .name')].map((name) => name.innerText)"

func TestListings(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	t.Run("columns sort, with directories first", f.testSorting)
	t.Run("a large directory is sorted and follows the journal", f.testLargeListing)
	t.Run("a selection is downloaded, moved and deleted", f.testSelection)
	t.Run("a file has an address", f.testFileAddress)
	t.Run("only visible thumbnails load", f.testThumbnails)
	t.Run("a PDF and an old revision are previewed", f.testRevisionPreviews)
}

func (p *page) waitForNames(names ...string) {
	p.t.Helper()
	p.waitUntil("%s.slice(0, %d).join() === %q", listedNamesScript, len(names), strings.Join(names, ","))
}

// toggleCheckbox clicks the checkbox whose label is "Select " and name.
func (p *page) toggleCheckbox(name string, shiftKey bool) {
	p.t.Helper()
	p.waitUntil("document.querySelector(%q).dispatchEvent(new MouseEvent('click', {shiftKey: %t}))", fmt.Sprintf("[aria-label=%q]:enabled", "Select "+name), shiftKey)
}

func (f fixture) testSorting(t *testing.T) {
	p := f.openProject(t, "Sorting")
	p.writeRemoteFile("take 10", 0, "12")
	p.writeRemoteFile("take 1", 0, "1")
	p.writeRemoteFile("Take 2", 0, "123")
	p.writeRemoteFile("wrap/notes", 0, "")
	p.waitForNames("wrap", "take 1", "Take 2", "take 10")
	p.activateControl("Sort by Name")
	p.waitForNames("wrap", "take 10", "Take 2", "take 1")
	p.activateControl("Sort by Size")
	p.waitForNames("wrap", "Take 2", "take 10", "take 1")
	p.runActions(chromedp.Reload())
	p.waitForNames("wrap", "Take 2", "take 10", "take 1")
	require.Equal(t, "Size descending", evaluateScript[string](p.page, "{ const cell = document.querySelector('[aria-sort]'); `${cell.textContent} ${cell.ariaSort}` }"))
	p.activateControl("Sort by Modified")
	p.waitForNames("wrap", "Take 2", "take 1", "take 10")
}

func (f fixture) testLargeListing(t *testing.T) {
	const fileCount, seed = 1200, 1
	p := f.openProject(t, "Frames")
	operations := make([]api.Operation, fileCount)
	for index := range operations {
		operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprint("shot/frames/", index+1)}
	}
	p.applyOperations(p.bob, operations...)
	p.openTab("files/shot/frames")
	p.waitForText("1,200 entries")
	p.waitForNames("1", "2", "3")
	p.activateControl("Sort by Name")
	p.waitForNames("1200", "1199")

	// After random changes, a listing that has followed the journal equals one that is read afresh.
	evaluateScript[bool](p.page, fmt.Sprintf(`import('/assets/directory-listing.js').then(async ({DirectoryListing}) => {
		const createListing = () => new DirectoryListing({id: %q}, new AbortController().signal, () => {});
		const readEntries = async (listing) => {
			while (await listing.update(%q), listing.isLoading) await new Promise((resolve) => setTimeout(resolve, 10));
			await listing.update(%[2]q);
			listing.sort({column: 'Name'});
			return JSON.stringify(listing.entries);
		};
		const follower = createListing();
		await readEntries(follower);
		window.compareListings = async () => { window.comparison = String(await readEntries(follower) === await readEntries(createListing())); };
	}), true`, p.namespace, p.statRemoteFile("shot/frames").FileID))
	p.waitUntil("compareListings")
	random := rand.New(rand.NewPCG(seed, 0))
	for step, number := range random.Perm(fileCount - 10)[:21] {
		switch path := fmt.Sprint("shot/frames/", number+1); step % 7 {
		case 0:
			p.writeRemoteFile(path, p.statRemoteFile(path).Revision, "edited")
		case 1:
			p.deleteRemoteEntry(path)
		case 2:
			p.moveRemoteFile(f.alice.Client, path, path+".1", 0)
		case 3:
			p.moveRemoteFile(p.bob, path, path+".2/nested", 0)
		case 4:
			p.lockRemoteFile(path)
		case 5:
			p.writeRemoteFile(fmt.Sprint("outside-", step), 0, "moved in")
			p.moveRemoteFile(p.bob, fmt.Sprint("outside-", step), path+".3", 0)
		case 6:
			p.createConflict(path+".4", path+".5")
		}
	}
	evaluateScript[bool](p.page, "compareListings(), true")
	p.waitUntil("comparison")
	require.Equal(t, "true", evaluateScript[string](p.page, "comparison"), "seed %d", seed)
	p.writeRemoteFile("shot/frames/5000", 0, "")
	p.waitUntil("%s[3] === '5000'", listedNamesScript) // It follows the three directories.
}

func (f fixture) testSelection(t *testing.T) {
	p := f.openProject(t, "Selection")
	for _, path := range []string{"1.txt", "2.txt", "3.txt", "4.txt", "audio/mix.txt", "review/round 1/notes.txt"} {
		p.writeRemoteFile(path, 0, "content of "+path)
	}
	p.waitForNames("audio", "review", "1.txt", "2.txt", "3.txt", "4.txt")
	p.toggleCheckbox("1.txt", false)
	p.toggleCheckbox("4.txt", true)
	p.toggleCheckbox("2.txt", false)
	p.toggleCheckbox("audio", false)
	p.waitForText("4 selected")
	p.checkLayout("selection")
	p.activateControl("Download the selection")
	archive := p.readDownload("Selection.zip")
	require.Regexp(t, "(?s)content of 1.txt.*content of 3.txt.*content of 4.txt.*content of audio/mix.txt", archive)
	require.NotRegexp(t, "2.txt|review", archive)

	p.activateControl("Move the selection")
	p.focusControl("Open review")
	require.False(t, evaluateScript[bool](p.page, `Boolean(document.querySelector('[aria-label="Open audio"]'))`), "a selected directory is no destination")
	p.activateControl("Open review")
	p.focusControl("Open round 1")
	p.checkLayout("destination")
	p.activateControl("New folder")
	p.submitField("name", "round 2")
	p.waitUntil("document.querySelector('[name=directory]').value === '/review/round 2'")
	p.activateControl("Move here")
	p.waitForText("Moved 4 entries")
	require.Len(t, p.listRemotePaths("review/round 2"), 4)
	p.waitForNames("review", "2.txt")

	p.toggleCheckbox("all", false)
	p.activateControl("Delete the selection")
	p.waitForText("Delete 2 entries?")
	p.checkLayout("deletion")
	p.writeRemoteFile("review/late.txt", 0, "saved while the dialog is open")
	p.writeRemoteFile("5.txt", 0, "never selected")
	p.activateControl("Delete")
	p.waitForText("has changed since it was shown")
	require.Equal(t, []string{"2.txt", "5.txt", "review"}, p.listRemotePaths(""))
	p.closeDialog()
	p.waitForNames("review", "2.txt", "5.txt")
	p.activateControl("Delete the selection")
	p.activateControl("Delete")
	p.waitForText("Deleted 2 entries")
	require.Equal(t, []string{"5.txt"}, p.listRemotePaths(""))
}

func (f fixture) testFileAddress(t *testing.T) {
	const name = "<b>50% #1?.txt"
	p := f.openProject(t, "Addresses")
	p.writeRemoteFile("drafts/"+name, 0, "the treatment")
	p.openTab("files/drafts")
	p.activateControl(name)
	p.waitForText("the treatment")
	require.True(t, strings.HasSuffix(evaluateScript[string](p.page, "decodeURIComponent(location.hash)"), "/files/drafts/"+name))
	p.runActions(chromedp.Reload())
	p.waitForText("the treatment")
	evaluateScript[bool](p.page, "navigator.clipboard.writeText = async (text) => { window.address = text; }, true")
	p.activateControl("Copy address")
	p.waitForText("Address copied")
	_, route, _ := strings.Cut(evaluateScript[string](p.page, "address"), "#/")
	p.closeDialog()
	p.waitUntil("location.hash.endsWith('/files/drafts')")

	p.moveRemoteFile(p.bob, "drafts/"+name, "final.txt", 0)
	p.openRoute(route)
	p.waitForText("the treatment")
	p.waitUntil("location.hash.endsWith('/files/final.txt')")
	p.openTab("files/absent.txt")
	p.waitForText("does not exist")
}

func (f fixture) testThumbnails(t *testing.T) {
	const imageCount = 40
	p := f.openProject(t, "Stills")
	p.openTab("locks")
	p.writeRemoteFile("0 broken.png", 0, "not an image")
	for number := 1; number <= imageCount; number++ {
		p.writeRemoteFile(fmt.Sprint(number, ".png"), 0, encodeGradient(t, number))
	}
	evaluateScript[bool](p.page, "performance.setResourceTimingBufferSize(1e5), true")
	p.openTab("files")
	p.waitUntil("document.querySelectorAll('img.thumbnail').length >= 10")
	requestCount := evaluateScript[int](p.page, "performance.getEntriesByType('resource').filter(({name}) => name.includes('/thumbnail')).length")
	require.Less(t, requestCount, imageCount/2)
	require.True(t, evaluateScript[bool](p.page, "Boolean(document.querySelector('tbody tr').querySelector('svg'))"), "a file that is no image keeps its icon")
	p.checkLayout("thumbnails")
	p.waitUntil("(scrollTo(0, document.body.scrollHeight), document.querySelector('tbody tr:last-child img').naturalWidth === 128)")
}

// encodeGradient returns a PNG image whose colors depend on number.
func encodeGradient(t *testing.T, number int) string {
	gradient := image.NewRGBA(image.Rect(0, 0, 240, 160))
	for index := range 240 * 160 {
		gradient.Set(index%240, index/240, color.RGBA{uint8(number * 53), uint8(index / 240), uint8(index % 240), 255})
	}
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, gradient))
	return encoded.String()
}

func (f fixture) testRevisionPreviews(t *testing.T) {
	const document = "%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n" +
		"3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 400 200]/Contents 4 0 R/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>endobj\n" +
		"4 0 obj<</Length 38>>stream\nBT /F 32 Tf 40 100 Td (The brief)Tj ET\nendstream endobj\ntrailer<</Root 1 0 R>>\n%%EOF\n"
	p := f.openProject(t, "Revisions")
	p.writeRemoteFile("drafts/scene.txt", p.writeRemoteFile("drafts/scene.txt", 0, "first draft"), "second draft")
	p.moveRemoteFile(p.bob, "drafts", "scripts", 0)
	p.openTab("files/scripts/scene.txt")
	p.activateControl("Preview revision 1")
	p.waitForText("first draft")
	p.waitForText("Earlier version: Revision 1 by bob")
	p.checkLayout("old-revision")
	p.activateControl("Show current")
	p.waitForText("second draft")

	p.writeRemoteFile("latin1.txt", 0, "caf\xe9") // The last byte starts an incomplete UTF-8 sequence.
	p.openTab("files/latin1.txt")
	p.waitForText("This browser cannot preview the file.")

	p.writeRemoteFile("brief.pdf", 0, document)
	p.writeRemoteFile("page.pdf", 0, "<html><script>localStorage.hasRunScript = 1</script>")
	for _, name := range []string{"page.pdf", "brief.pdf"} {
		p.openTab("files/" + name)
		// The frame holds Chromium's empty wrapper of its viewer, and none of the file's content.
		p.waitUntil("(window.wrapper = document.querySelector('iframe[title=%q]').contentDocument).contentType === 'application/pdf' && wrapper.readyState === 'complete'", name)
		require.Zero(t, evaluateScript[int](p.page, "wrapper.scripts.length"))
	}
	require.False(t, evaluateScript[bool](p.page, "'hasRunScript' in localStorage"))
	p.checkLayout("pdf")
}
