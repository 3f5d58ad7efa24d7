//go:build browser

package browser

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestPagesAreAccurate(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	t.Run("a move needs an existing folder and explains refusals", f.testMoveDestination)
	t.Run("a folder that is restored into another leaves Deleted", f.testMergedUndeletion)
	t.Run("members, links and the sidebar follow changes", f.testChangesOutsideTheJournal)
	t.Run("a listing is sorted, labeled and safe from a double click", f.testListingDisplay)
	t.Run("account dialogs describe their effects", f.testAccountDialogs)
}

func (f fixture) testMoveDestination(t *testing.T) {
	p := f.openProject(t, "Moves")
	p.writeRemoteFile("Footage/taken.txt", 0, "other")
	revision := p.writeRemoteFile("clip.txt", 0, "clip")
	p.activateControl("clip.txt")
	p.activateControl("Rename or move")
	p.submitField("directory", "/Fotage")
	p.waitForText("There is no folder called /Fotage")
	require.Equal(t, []string{"clip.txt", "Footage"}, p.listRemotePaths(""))

	p.writeRemoteFile("clip.txt", revision, "edited")
	p.waitUntil("!document.querySelector('[aria-busy=true]')")
	p.submitField("directory", "/footage")
	p.waitForText(`"clip.txt" has changed since it was shown`)
	p.activateControl("Close")
	p.waitUntil("document.querySelectorAll('dialog').length === 1")
	p.closeDialog()
	p.activateControl("clip.txt")
	p.activateControl("Rename or move")
	p.submitField("directory", "/footage")
	p.waitUntil("!document.querySelector('dialog')")
	require.Equal(t, "edited", p.readRemoteFile("Footage/clip.txt"))
}

func (f fixture) testMergedUndeletion(t *testing.T) {
	p := f.openProject(t, "Merges")
	p.writeRemoteFile("client/job/audio/mix.txt", 0, "mix")
	p.deleteRemoteEntry("client/job")
	p.writeRemoteFile("client/job/audio/new.txt", 0, "new")
	p.openTab("deleted")
	p.activateControl("Restore client/job")
	p.waitForText("Another entry is now called client/job")
	result := f.RunCLI(f.bob.Token, "restore", "Merges:client/job")
	require.Zero(t, result.ExitCode, result.Stderr)
	p.waitForText("No deleted files")
	require.Equal(t, "mix", p.readRemoteFile("client/job/audio/mix.txt"))

	p.moveRemoteFile(p.bob, "client/job", "client/final", 0)
	p.deleteRemoteEntry("client/final/audio/new.txt")
	p.moveRemoteFile(p.bob, "client", "agency", 0)
	p.waitForText("agency/final/audio/new.txt")
	require.Equal(t, 1, evaluateScript[int](p.page, "document.querySelectorAll('tbody tr').length"))
}

func (f fixture) testChangesOutsideTheJournal(t *testing.T) {
	p := f.openProject(t, "Members")
	p.openTab("members")
	p.waitForText("Live")
	require.NoError(t, f.alice.SetMember(t.Context(), p.namespace, "bob", api.RoleOwner))
	p.waitUntil("document.querySelector('tbody').innerText.match(/Owner/g).length === 2")

	p.writeRemoteFile("review.txt", 0, "text")
	p.openTab("links")
	p.waitForText("Live")
	_, err := p.bob.CreateShareLink(t.Context(), p.namespace, "review.txt", 0)
	require.NoError(t, err)
	p.waitForText("review.txt")

	f.CreateNamespace(p.bob, "Shared later", "alice")
	evaluateScript[bool](p.page, "dispatchEvent(new Event('focus'))")
	p.waitForText("Shared later")
}

func (f fixture) testListingDisplay(t *testing.T) {
	p := f.openProject(t, "Takes")
	// The header and one second of an 8-bit mono WAVE file. Like ProRes in a browser, it plays without a picture.
	header, err := binary.Append([]byte("RIFF\x64\x1f\x00\x00WAVEfmt "), binary.LittleEndian, []uint32{16, 0x00010001, 8000, 8000, 0x00080001, 0x61746164, 8000})
	require.NoError(t, err)
	p.writeRemoteFile("takes/take 10.mov", 0, string(header)+strings.Repeat("\x80", 8000))
	for _, number := range []int{1, 2} {
		p.writeRemoteFile(fmt.Sprintf("takes/take %d/clip", number), 0, "clip")
	}
	click := p.locateControl("takes")
	click(1)
	p.waitForText("take 10.mov")
	click(2)
	require.Equal(t, "files/takes", evaluateScript[string](p.page, "location.hash.split('/').slice(3).join('/')"))
	require.Equal(t, "take 1,take 2,take 10.mov", evaluateScript[string](p.page, "[...document.querySelectorAll('td .name')].map((name) => name.innerText).join()"))

	p.checkLayout("takes")
	p.runActions(chromedp.EmulateViewport(phoneWidth, viewportHeight))
	require.Equal(t, `"By: "`, evaluateScript[string](p.page, "getComputedStyle(document.querySelectorAll('td')[3], '::before').content"))
	p.activateControl("take 10.mov")
	p.waitForText("finds no picture that it can decode")
}

func (f fixture) testAccountDialogs(t *testing.T) {
	p := project{page: openPage(t, f.Gateways[0])}
	p.submitField("credential", f.AdminToken)
	p.activateControl("Users")
	namespace := f.CreateNamespace(f.bob.Client, "Links")
	link, err := f.bob.CreateShareLink(t.Context(), namespace, "", 0)
	require.NoError(t, err)
	for _, step := range [][2]string{{"Disable", "end for good"}, {"Enable", "do not return"}} {
		p.activateControl(step[0] + " bob")
		p.waitForText(step[1])
		p.activateControl(step[0])
		p.waitUntil("!document.querySelector('dialog')")
	}
	p.openRoute("shared/" + link.Token)
	p.waitForText("This page is unavailable")

	p.openRoute("n/" + api.DeriveHomeNamespaceID("admin").String())
	p.activateControl("New folder")
	p.submitField("name", "review")
	p.activateControl("Details of review")
	p.activateControl("Share link")
	p.activateControl("Create link")
	_, ownRoute, _ := strings.Cut(p.readDisplayedLink(), "#/")
	p.openRoute("devices")
	p.activateControl("Revoke browser")
	p.waitForText("This signs you out of this browser. The share links that it created and the devices that it signed in keep working.")
	p.activateControl("Revoke")
	p.waitForText("Invitation link or device token")
	p.openRoute(ownRoute)
	p.waitForText("Shared read-only")
}
