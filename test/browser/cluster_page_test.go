//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestClusterPageExpiresWhileItsGatewayIsSilent(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	identity, err := f.Admin.GetIdentity(t.Context())
	require.NoError(t, err)
	invitation, err := f.Admin.CreateInvitation(t.Context(), identity.User, 0)
	require.NoError(t, err)
	p := openPage(t, f.Admin.FormatInvitationURL(invitation))
	p.activateControl("Accept invitation")
	p.waitForText("Sign out")
	p.openRoute("cluster")
	p.waitForText("Healthy")
	evaluateScript[bool](p, `{
		const send = fetch, released = new Promise((resolve) => { window.releaseRequests = () => (resolve(), true); });
		window.fetch = (url, options) => released.then(() => send(url, options));
	} true`)
	p.waitUntil("document.body.innerText.includes('Out of date') && !document.body.innerText.includes('Healthy')")
	evaluateScript[bool](p, "releaseRequests()")
	p.waitForText("Healthy")
}
