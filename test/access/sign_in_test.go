package access

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestSignIn(t *testing.T) {
	f := startFixture(t)
	t.Run("an invitation is redeemed once", f.testConcurrentRedemption)
	t.Run("a retried redemption returns the same device", f.testRetriedRedemption)
	t.Run("an invalidated invitation is refused", f.testInvalidatedInvitations)
	t.Run("login accepts an invitation link", f.testLoginWithInvitation)
	t.Run("a session refuses cross-origin requests", f.testCrossOriginRequests)
	t.Run("a session expires", f.testSessionExpiry)
	t.Run("a session does not count as the last administrator's device", f.testLastAdministratorSession)
	t.Run("OIDC requires a verified email and an enabled user", f.testOIDCAccounts)
	t.Run("OIDC binds the callback to the browser", f.testOIDCParameters)
}

func createInvitation(t *testing.T, issuer *client.Client, user string) api.Invitation {
	invitation, err := issuer.CreateInvitation(t.Context(), user, 0)
	require.NoError(t, err)
	return invitation
}

func formatSignInBody(invitation api.Invitation) string {
	return fmt.Sprintf(`{"user": %q, "code": %q, "device_name": "phone"}`, invitation.User, invitation.Code)
}

func (f fixture) startSession(t *testing.T, user string) (*userAgent, *http.Cookie) {
	agent := f.newUserAgent(t)
	created := agent.sendRequest(http.MethodPost, "/v1/session", formatSignInBody(createInvitation(t, f.Admin, user)), "Tessera-Session: new")
	require.Equal(t, http.StatusCreated, created.StatusCode, created.text)
	require.NotContains(t, created.text, created.Cookies()[0].Value)
	return agent, created.Cookies()[0]
}

func (f fixture) updateUser(t *testing.T, user string, update api.UpdateUserRequest) {
	_, err := f.Connect(f.AdminToken, f.Gateways[1]).UpdateUser(t.Context(), user, update)
	require.NoError(t, err)
}

func (f fixture) testConcurrentRedemption(t *testing.T) {
	invitation := createInvitation(t, f.CreateDevice("ana", "laptop").Client, "ana")
	codes := make([]api.Code, 4)
	var attempts sync.WaitGroup
	for index := range codes {
		anonymous := f.Connect("", f.Gateways[index%2])
		attempts.Go(func() {
			_, err := anonymous.RedeemInvitation(t.Context(), invitation, "phone")
			codes[index] = api.GetCode(err)
		})
	}
	attempts.Wait()
	require.ElementsMatch(t, []api.Code{"", api.CodeForbidden, api.CodeForbidden, api.CodeForbidden}, codes)
	require.Equal(t, []string{"invitation.create", "sign_in.invitation"}, f.listAuditActions(t, "ana"))
}

func (f fixture) testRetriedRedemption(t *testing.T) {
	body, agent := formatSignInBody(createInvitation(t, f.CreateDevice("ben", "laptop").Client, "ben")), f.newUserAgent(t)
	original := agent.sendRequest(http.MethodPost, "/v1/sign-in", body, "Idempotency-Key: first")
	require.Equal(t, http.StatusCreated, original.StatusCode)
	agent.gateway = f.Gateways[1]
	require.Equal(t, original.text, agent.sendRequest(http.MethodPost, "/v1/sign-in", body, "Idempotency-Key: first").text)
}

func (f fixture) testInvalidatedInvitations(t *testing.T) {
	requireRefused := func(reason string, invitation api.Invitation) {
		_, err := f.Connect("").RedeemInvitation(t.Context(), invitation, "phone")
		require.Equal(t, api.CodeForbidden, api.GetCode(err), reason)
	}
	cleo, dan := f.CreateDevice("cleo", "laptop"), f.CreateDevice("dan", "laptop")
	_, err := cleo.CreateInvitation(t.Context(), "dan", 0)
	require.Equal(t, api.CodeForbidden, api.GetCode(err))

	replaced, invitation := createInvitation(t, cleo.Client, "cleo"), createInvitation(t, cleo.Client, "cleo")
	requireRefused("replaced", replaced)
	requireRefused("another user", api.Invitation{User: "dan", Code: invitation.Code})
	require.NoError(t, f.Admin.RevokeDevice(t.Context(), "cleo", cleo.ID))
	requireRefused("revoked issuer", invitation)

	invitation, err = f.Admin.CreateInvitation(t.Context(), "cleo", time.Second)
	require.NoError(t, err)
	time.Sleep(time.Until(invitation.ExpiresAt))
	requireRefused("expired", invitation)

	f.updateUser(t, "dan", api.UpdateUserRequest{IsAdministrator: new(true)})
	tablet, err := f.Connect("").RedeemInvitation(t.Context(), createInvitation(t, dan.Client, "dan"), "tablet")
	require.NoError(t, err)
	invitation = createInvitation(t, f.Connect(tablet.Token), "cleo")
	require.NoError(t, f.Admin.RevokeDevice(t.Context(), "dan", tablet.ID))
	requireRefused("revoked device of an administrator", invitation)

	invitation = createInvitation(t, dan.Client, "cleo")
	f.updateUser(t, "dan", api.UpdateUserRequest{IsDisabled: new(true)})
	requireRefused("disabled issuer", invitation)
	f.updateUser(t, "dan", api.UpdateUserRequest{IsDisabled: new(false)})

	invitation = createInvitation(t, dan.Client, "cleo")
	f.updateUser(t, "dan", api.UpdateUserRequest{IsAdministrator: new(false)})
	requireRefused("demoted issuer", invitation)

	invitation = createInvitation(t, f.Admin, "cleo")
	f.updateUser(t, "cleo", api.UpdateUserRequest{IsDisabled: new(true)})
	requireRefused("disabled user", invitation)
}

func (f fixture) testLoginWithInvitation(t *testing.T) {
	const user = "Éva #1 50%"
	f.CreateDevice(user, "laptop")
	link := strings.TrimSpace(f.RunCLI(f.AdminToken, "invite", user).Stdout)
	command := f.NewCommand("", "login", link, "--device", "studio")
	command.Env = append(command.Env, "XDG_CONFIG_HOME="+t.TempDir(), "HOME="+t.TempDir())
	require.Equal(t, testcluster.CommandResult{Stdout: "Signed in as " + user + " on device studio.\n"}, testcluster.RunCommand(t, command))
}

func (f fixture) testCrossOriginRequests(t *testing.T) {
	f.CreateDevice("finn", "laptop")
	agent, cookie := f.startSession(t, "finn")
	require.True(t, cookie.Secure && cookie.HttpOnly && cookie.SameSite == http.SameSiteStrictMode, cookie.Raw)
	sessionHeader := "Tessera-Session: " + getJSON[api.Identity](agent, "/v1/me").Device
	createNamespace := func(headers ...string) int {
		return agent.sendRequest(http.MethodPost, "/v1/namespaces", `{"name": "project"}`, headers...).StatusCode
	}
	require.Equal(t, http.StatusForbidden, createNamespace())
	require.Equal(t, http.StatusUnauthorized, createNamespace("Tessera-Session: other"))
	require.Equal(t, http.StatusForbidden, createNamespace(sessionHeader, "Sec-Fetch-Site: cross-site"))
	require.Equal(t, http.StatusForbidden, agent.getStatus("/v1/me", "Sec-Fetch-Site: same-site"))
	require.Equal(t, http.StatusCreated, createNamespace(sessionHeader, "Sec-Fetch-Site: same-origin"))
	require.Equal(t, http.StatusForbidden, agent.sendRequest(http.MethodPost, "/v1/session", formatSignInBody(createInvitation(t, f.Admin, "finn"))).StatusCode)

	require.Equal(t, http.StatusNoContent, agent.sendRequest(http.MethodDelete, "/v1/session", "", sessionHeader).StatusCode)
	require.Equal(t, http.StatusUnauthorized, agent.getStatus("/v1/me", "Cookie: "+cookie.Name+"="+cookie.Value))
}

func (f fixture) testSessionExpiry(t *testing.T) {
	f.overrideSetting(t, "web.session_lifetime", "1s")
	f.CreateDevice("gus", "laptop")
	_, cookie := f.startSession(t, "gus")
	time.Sleep(time.Second)
	require.Equal(t, http.StatusUnauthorized, f.newUserAgent(t).getStatus("/v1/me", "Cookie: "+cookie.Name+"="+cookie.Value))
}

func (f fixture) testLastAdministratorSession(t *testing.T) {
	identity, err := f.Admin.GetIdentity(t.Context())
	require.NoError(t, err)
	f.startSession(t, identity.User)
	require.Equal(t, api.CodeInvalidState, api.GetCode(f.Admin.RevokeDevice(t.Context(), identity.User, identity.Device)))
}

func (f fixture) testOIDCAccounts(t *testing.T) {
	const user = "hana@example.com"
	requireOutcome := func(isVerified bool, expectedFragment string, expectedStatus int) {
		t.Helper()
		f.provider.QueueEmail(user, isVerified)
		agent := f.newUserAgent(t)
		require.Equal(t, expectedFragment, agent.sendRequest(http.MethodGet, "/v1/oidc/start", "").Request.URL.Fragment)
		require.Equal(t, expectedStatus, agent.getStatus("/v1/users/"+user+"/devices"))
		require.NotEqual(t, http.StatusOK, agent.getStatus("/v1/users"))
	}
	requireOutcome(true, "/sign-in-failed/account", http.StatusUnauthorized)
	f.overrideSetting(t, "oidc.create_users", "true")
	requireOutcome(false, "/sign-in-failed/provider", http.StatusUnauthorized)
	requireOutcome(true, "", http.StatusOK)
	f.updateUser(t, user, api.UpdateUserRequest{IsDisabled: new(true)})
	requireOutcome(true, "/sign-in-failed/account", http.StatusUnauthorized)
	require.Equal(t, []string{"user.create", "sign_in.oidc"}, f.listAuditActions(t, user))
}

func (f fixture) testOIDCParameters(t *testing.T) {
	const user = "ivo@example.com"
	f.CreateDevice(user, "laptop")
	for parameter, expectedStatus := range map[string]int{
		"unused": http.StatusOK, "state": http.StatusUnauthorized, "nonce": http.StatusUnauthorized, "code_challenge": http.StatusUnauthorized,
	} {
		f.provider.QueueEmail(user, true)
		agent := f.newUserAgent(t)
		agent.CheckRedirect = func(request *http.Request, previous []*http.Request) error {
			if len(previous) == 1 {
				replaceParameter(request.URL, parameter)
			}
			return nil
		}
		agent.getStatus("/v1/oidc/start")
		require.Equal(t, expectedStatus, agent.getStatus("/v1/me"), "modified parameter %s", parameter)
	}
}

func replaceParameter(location *url.URL, name string) {
	query := location.Query()
	query.Set(name, "modified")
	location.RawQuery = query.Encode()
}
