//go:build browser

package browser

import (
	"bufio"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func (f fixture) testShareLink(t *testing.T) {
	p := f.openProject(t, "Deliveries")
	p.writeRemoteFile("For review/notes.txt", 0, "approved")
	p.activateControl("Details of For review")
	p.activateControl("Share link")
	p.activateControl("Create link")

	visitor := openPage(t, p.readDisplayedLink())
	visitor.activateControl("notes.txt")
	visitor.activateControl("Download")
	require.Equal(t, "approved", visitor.readDownload("notes.txt"))
	visitor.checkLayout("shared")

	p.openTab("links")
	p.activateControl("Revoke")
	p.waitForText("No share links")
	visitor.runActions(chromedp.Reload())
	visitor.waitForText("expired or revoked")
}

func (f fixture) testLocksAndMembers(t *testing.T) {
	p := f.openProject(t, "Team")
	p.writeRemoteFile("cut.prproj", 0, "timeline")
	p.lockRemoteFile("cut.prproj")
	p.activateControl("Locks")
	p.activateControl("Break lock")
	p.waitForText("Break the lock?")
	p.activateControl("Break lock")
	p.waitForText("No locked files")
	p.activateControl("Files")
	p.activateControl("cut.prproj")
	p.waitForText("History")
	p.activateControl("Lock")
	p.waitForText("Locked by alice")

	carol := f.CreateDevice("carol", "laptop")
	p.activateControl("Members")
	p.activateControl("Add member")
	p.submitField("user", "nobody")
	p.waitForText("User not found")
	p.submitField("user", "carol")
	p.waitForText("carol")
	p.checkLayout("members")
	namespace, err := carol.GetNamespace(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Equal(t, api.RoleEditor, namespace.Role)
}

func (f fixture) testAdministration(t *testing.T) {
	administrator := openPage(t, f.Gateways[0])
	administrator.submitField("credential", "wrong")
	administrator.waitForText("unknown or revoked")
	administrator.submitField("credential", f.AdminToken)
	administrator.activateControl("Users")
	administrator.activateControl("New user")
	administrator.submitField("name", "contractor")
	administrator.activateControl("Invite contractor")

	contractor := openPage(t, administrator.readDisplayedLink())
	contractor.submitField("name", "phone")
	contractor.activateControl("Devices")
	contractor.waitForText("This browser")
	contractor.activateControl("contractor")
	contractor.waitForText("Live")
	contractor.dropFile("invoice.txt", "100")
	contractor.waitForText("Saved")

	administrator.closeDialog()
	administrator.activateControl("Cluster")
	administrator.waitForText("storage-0")
	administrator.waitForText("p99 ≤")
	administrator.checkLayout("cluster")
	administrator.activateControl("Users")
	administrator.activateControl("Disable contractor")
	administrator.waitForText("Disable contractor?")
	administrator.activateControl("Disable")
	contractor.waitForText("Invitation link or device token")
	administrator.waitForText("Disabled")
	administrator.checkLayout("users")
	administrator.activateControl("Sign out")
	administrator.waitForText("Invitation link or device token")
	administrator.checkLayout("sign-in")
}

func (f fixture) testOIDCLogin(t *testing.T) {
	const user = "dana@example.com"
	_, err := f.Admin.CreateUser(t.Context(), user)
	require.NoError(t, err)
	f.provider.QueueEmail(user, true)
	var stdout strings.Builder
	command := f.NewCommand("", "login", f.Gateways[0], "--no-browser", "--device", "edit suite")
	command.Env, command.Stdout = append(command.Env, "XDG_CONFIG_HOME="+t.TempDir(), "HOME="+t.TempDir()), &stdout
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(stderr)
	for !strings.HasPrefix(lines.Text(), "https://") {
		require.True(t, lines.Scan(), "login printed no URL")
	}

	p := openPage(t, lines.Text())
	p.activateControl("Continue with single sign-on")
	p.activateControl("Authorize")
	p.waitForText("The device is authorized")
	require.NoError(t, command.Wait())
	require.Equal(t, "Signed in as "+user+" on device edit suite.\n", stdout.String())
	p.runActions(chromedp.Navigate(f.Gateways[0]))
	p.waitUntil("document.querySelector('h1').textContent === %q", user)
}
