//go:build browser

package browser

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func (f fixture) testGroups(t *testing.T) {
	const groupName = "<b>Sound</b>"
	gina := f.CreateDevice("gina", "laptop")
	administrator := openPage(t, f.Gateways[0])
	administrator.submitField("credential", f.AdminToken)
	administrator.activateControl("Groups")
	administrator.activateControl("New group")
	administrator.submitField("name", groupName)
	administrator.activateControl("Add users")
	administrator.waitUntil("document.querySelector('[name=users]').value = %q", " gina\n\nbob\n")
	administrator.checkLayout("add-group-users")
	administrator.activateControl("Save")
	administrator.waitForText("Members: 2")
	administrator.checkLayout("group")

	p := f.openProject(t, "Mix")
	p.openTab("members")
	p.activateControl("Add group")
	p.waitUntil("document.querySelector('[name=lifetime]').value = '604800'")
	p.submitField("group", "absent")
	p.waitForText("no group called absent")
	p.submitField("group", groupName)
	p.waitForText("Editor until")
	p.checkLayout("members-with-group")
	members, err := gina.ListMembersAndGroups(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Equal(t, groupName, members.Groups[0].Name)
	require.WithinDuration(t, time.Now().Add(7*24*time.Hour), members.Groups[0].ExpiresAt, time.Hour)

	administrator.activateControl("Remove gina")
	administrator.waitForText("Remove gina?")
	administrator.activateControl("Remove")
	administrator.waitForText("Members: 1")
	_, err = gina.GetNamespace(t.Context(), p.namespace)
	require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))

	p.activateControl("Devices")
	p.activateControl("New token")
	p.waitUntil("document.querySelector('[name=namespace]').value = %q", p.namespace.String())
	p.submitField("name", "render farm")
	p.waitForText("Token for render farm")
	token := evaluateScript[string](p.page, "document.querySelector('[name=token]').value")
	p.closeDialog()
	p.waitForText("Not recorded")
	p.checkLayout("devices")
	identity, err := f.Connect(token).GetIdentity(t.Context())
	require.NoError(t, err)
	require.Equal(t, p.namespace, identity.DeviceNamespace)
}
