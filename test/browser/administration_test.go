//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// filterRows types text into the search box of a list, and waits for rowCount rows.
func (p *page) filterRows(text string, rowCount int) {
	p.t.Helper()
	evaluateScript[bool](p, `{ const box = document.querySelector('[name=filter]'); box.value = "`+text+`"; box.dispatchEvent(new Event('input')); } true`)
	p.waitUntil("document.querySelectorAll('tbody tr').length === %d", rowCount)
}

func (f fixture) testNamespaceAdministration(t *testing.T) {
	member := f.openProject(t, "Winter campaign")
	member.writeRemoteFile("poster.txt", member.writeRemoteFile("poster.txt", 0, "first"), "second")
	require.Zero(t, f.RunCLI(f.AdminToken, "cluster", "set", "purge.enabled=true").ExitCode)
	_, err := f.Admin.CreateAdministrator(t.Context(), "namespace-administrator")
	require.NoError(t, err)
	invitation, err := f.Admin.CreateInvitation(t.Context(), "namespace-administrator", 0)
	require.NoError(t, err)
	p := openPage(t, f.Admin.FormatInvitationURL(invitation))
	p.activateControl("Accept invitation")
	p.waitForText("Sign out")

	p.openRoute("users")
	p.filterRows("ALIC", 1)
	p.checkLayout("users")
	p.activateControl("Namespaces of alice")
	p.waitForText("Winter campaign")
	p.filterRows("winter", 1)
	p.checkLayout("all-namespaces")
	p.activateControl("Winter campaign")
	p.waitForText("in 1 file")
	p.checkLayout("namespace-administration")

	p.activateControl("Set quota")
	evaluateScript[string](p, "document.querySelector('[name=unit]').value = 'MB'")
	p.submitField("size", "0.001")
	p.waitForText("of a quota of 1.0")
	member.dropFile("large.txt", "x")
	member.waitForText("1 saved")
	_, err = f.Admin.UpdateNamespace(t.Context(), member.namespace, api.UpdateNamespaceRequest{QuotaBytes: new(int64(12))})
	require.NoError(t, err)
	member.dropFile("waiting.txt", "abc")
	member.waitForText("The namespace is full.")

	p.activateControl("Purge old versions")
	p.submitField("days", "0")
	p.waitForText("poster.txt, revision 1")
	p.checkLayout("purge")
	p.activateControl("Erase permanently")
	p.waitForText("Purged 1 version.")
	member.waitForText("2 saved")

	p.activateControl("Rename")
	p.submitField("name", "Spring campaign")
	p.waitUntil("document.title.startsWith('Spring campaign')")
	p.activateControl("Hand over")
	p.submitField("user", "bob")
	p.waitUntil("!document.querySelector('dialog')")
	members, err := f.bob.ListMembers(t.Context(), member.namespace)
	require.NoError(t, err)
	require.Equal(t, []api.Member{{User: "alice", Role: api.RoleEditor}, {User: "bob", Role: api.RoleOwner}}, members)

	_, err = f.bob.UpdateNamespace(t.Context(), member.namespace, api.UpdateNamespaceRequest{IsArchived: new(true)})
	require.NoError(t, err)
	member.openTab("settings")
	member.waitForText("Archived")
	member.waitForText("in 3 files")
	member.checkLayout("settings")

	p.openRoute("audit")
	p.waitForText("namespace.archive")
	p.checkLayout("audit")
	p.filterRows("purge_superseded", 1)
}
