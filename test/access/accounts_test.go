package access

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/openidtest"
)

func TestAccounts(t *testing.T) {
	f := startFixture(t)
	t.Run("enabling a user restores only devices", f.testEnabledUser)
	t.Run("restoring a role restores no link", f.testRestoredRole)
	t.Run("promoting a user restores no invitation", f.testRestoredAdministrator)
	t.Run("an OIDC account follows its subject", f.testOIDCSubject)
	t.Run("OIDC sign-ins of one browser are independent", f.testConcurrentOIDCSignIns)
	t.Run("OIDC accepts each kind of verified email", f.testOIDCEmailVerification)
	t.Run("a user name must be visible and distinct", f.testUserNames)
	t.Run("a user's namespaces are limited", f.testNamespaceLimit)
	t.Run("a user's invitations are limited", f.testInvitationLimit)
}

// createLinkURL returns the URL of a link of creator to a new namespace of the administrator.
func (f fixture) createLinkURL(t *testing.T, creator string) (namespace api.NamespaceID, createLink func() string) {
	device := f.CreateDevice(creator, "laptop")
	namespace = f.CreateNamespace(f.Admin, "project of "+creator, creator)
	_, err := f.Admin.WriteFile(t.Context(), namespace, "cut.mov", 0, []byte("x"))
	require.NoError(t, err)
	return namespace, func() string {
		link, err := device.CreateShareLink(t.Context(), namespace, "cut.mov", 0)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, f.newUserAgent(t).getStatus("/v1/shared/"+link.Token))
		return "/v1/shared/" + link.Token
	}
}

func (f fixture) testEnabledUser(t *testing.T) {
	_, createLink := f.createLinkURL(t, "ana")
	url, device := createLink(), f.CreateDevice("ana", "desktop")
	session, _ := f.startSession(t, "ana")
	invitation := createInvitation(t, f.Admin, "ana")
	f.updateUser(t, "ana", api.UpdateUserRequest{IsDisabled: new(false)})
	require.Equal(t, http.StatusOK, session.getStatus("/v1/me"), "enabling an enabled user changes nothing")

	f.updateUser(t, "ana", api.UpdateUserRequest{IsDisabled: new(true)})
	f.updateUser(t, "ana", api.UpdateUserRequest{IsDisabled: new(false)})
	assert.Equal(t, http.StatusUnauthorized, session.getStatus("/v1/me"))
	assert.Equal(t, http.StatusNotFound, f.newUserAgent(t).getStatus(url))
	_, err := f.Connect("").RedeemInvitation(t.Context(), invitation, "phone")
	assert.Equal(t, api.CodeForbidden, api.GetCode(err))
	devices, err := device.ListDevices(t.Context(), "ana")
	require.NoError(t, err)
	assert.Len(t, devices, 2)

	createLink()
	session, _ = f.startSession(t, "ana")
	require.Equal(t, http.StatusOK, session.getStatus("/v1/me"))
}

func (f fixture) testRestoredRole(t *testing.T) {
	namespace, createLink := f.createLinkURL(t, "ben")
	ownerLink, err := f.Admin.CreateShareLink(t.Context(), namespace, "cut.mov", 0)
	require.NoError(t, err)
	visitor := f.newUserAgent(t)
	getStatusAfter := func(roles ...api.Role) int {
		url := createLink()
		for _, role := range roles {
			if role == "" {
				require.NoError(t, f.Admin.RemoveMember(t.Context(), namespace, "ben"))
			} else {
				require.NoError(t, f.Admin.SetMember(t.Context(), namespace, "ben", role))
			}
		}
		return visitor.getStatus(url)
	}
	assert.Equal(t, http.StatusOK, getStatusAfter(api.RoleOwner, api.RoleEditor, api.RoleEditor))
	assert.Equal(t, http.StatusNotFound, getStatusAfter("", api.RoleEditor))
	assert.Equal(t, http.StatusNotFound, getStatusAfter(api.RoleViewer, api.RoleOwner))
	assert.Equal(t, http.StatusNotFound, getStatusAfter("", api.RoleViewer, api.RoleEditor))
	require.Equal(t, http.StatusOK, visitor.getStatus("/v1/shared/"+ownerLink.Token))
}

func (f fixture) testRestoredAdministrator(t *testing.T) {
	issuer := f.CreateDevice("cleo", "laptop")
	f.CreateDevice("dan", "laptop")
	f.updateUser(t, "cleo", api.UpdateUserRequest{IsAdministrator: new(true)})
	for _, updates := range [][2]api.UpdateUserRequest{
		{{IsAdministrator: new(false)}, {IsAdministrator: new(true)}}, {{IsDisabled: new(true)}, {IsDisabled: new(false)}},
	} {
		invitation := createInvitation(t, issuer.Client, "dan")
		f.updateUser(t, "cleo", updates[0])
		f.updateUser(t, "cleo", updates[1])
		_, err := f.Connect("").RedeemInvitation(t.Context(), invitation, "phone")
		assert.Equal(t, api.CodeForbidden, api.GetCode(err))
	}
	_, err := f.Connect("").RedeemInvitation(t.Context(), createInvitation(t, issuer.Client, "dan"), "phone")
	require.NoError(t, err)
}

// signInWithOIDC returns the name of the signed-in user, or "" after a refusal.
func (f fixture) signInWithOIDC(t *testing.T, subject string, idToken, userInfo openidtest.Claims) string {
	f.provider.QueueClaims(subject, idToken, userInfo)
	agent := f.newUserAgent(t)
	if agent.getStatus("/v1/oidc/start"); agent.getStatus("/v1/me") == http.StatusUnauthorized {
		return ""
	}
	return getJSON[api.Identity](agent, "/v1/me").User
}

func (f fixture) testOIDCSubject(t *testing.T) {
	f.overrideSetting(t, "oidc.create_users", "true")
	signIn := func(subject, email string) string {
		return f.signInWithOIDC(t, subject, openidtest.Claims{"email": email, "email_verified": true}, nil)
	}
	f.CreateDevice("eva@example.com", "laptop")
	f.CreateDevice("finn@example.com", "laptop")
	assert.Equal(t, "eva@example.com", signIn("first", "eva@example.com"))
	assert.Empty(t, signIn("second", "eva@example.com"), "the address was reassigned")
	assert.Empty(t, signIn("second", "Eva@example.com"), "the address was reassigned")
	assert.Equal(t, "eva@example.com", signIn("first", "eva.married@example.com"))
	assert.Equal(t, "eva@example.com", signIn("first", "finn@example.com"))
	assert.Equal(t, "eva@example.com", f.signInWithOIDC(t, "first", openidtest.Claims{"email": "finn@example.com", "email_verified": false}, nil))
	assert.Equal(t, "eva@example.com", f.signInWithOIDC(t, "first", nil, nil))

	require.Zero(t, f.RunCLI(f.AdminToken, "user", "unlink", "eva@example.com").ExitCode)
	assert.Equal(t, "eva@example.com", signIn("second", "eva@example.com"))
	assert.Empty(t, signIn("first", "eva@example.com"))
}

func (f fixture) testConcurrentOIDCSignIns(t *testing.T) {
	const email, maxAttemptCount = "ilse@example.com", 16
	f.CreateDevice(email, "laptop")
	agent := f.newUserAgent(t)
	agent.CheckRedirect = func(request *http.Request, _ []*http.Request) error {
		if request.URL.Path == "/v1/oidc/callback" || request.URL.Path == "/" {
			return http.ErrUseLastResponse
		}
		return nil
	}
	var callbacks []string
	for range maxAttemptCount + 1 {
		f.provider.QueueEmail(email, true)
		callbacks = append(callbacks, strings.TrimPrefix(agent.sendRequest(http.MethodGet, "/v1/oidc/start", "").Header.Get("Location"), agent.gateway))
	}
	getLocation := func(path string) string { return agent.sendRequest(http.MethodGet, path, "").Header.Get("Location") }
	assert.Equal(t, "/#/sign-in-failed/provider", getLocation("/v1/oidc/callback?state=unknown%0A"))
	assert.Equal(t, "/#/sign-in-failed/provider", getLocation(callbacks[0]), "the oldest attempt exceeds the limit")
	for _, callback := range callbacks[1:] {
		assert.Equal(t, "/", getLocation(callback))
	}
}

func (f fixture) testOIDCEmailVerification(t *testing.T) {
	const email = "gus@example.com"
	f.CreateDevice(email, "laptop")
	type claims = openidtest.Claims
	for name, test := range map[string]struct {
		idToken, userInfo claims
		expectedUser      string
	}{
		"verified by UserInfo":         {claims{"email": email}, claims{"email": email, "email_verified": true}, email},
		"only in UserInfo":             {nil, claims{"email": email, "email_verified": true}, email},
		"verified domain":              {claims{"email": email, "xms_edov": true}, nil, email},
		"verified domain as a digit":   {claims{"email": email, "xms_edov": "1"}, nil, email},
		"unverified domain as a digit": {claims{"email": email, "xms_edov": "0"}, nil, ""},
		"another case":                 {claims{"email": "Gus@Example.com", "email_verified": "True"}, nil, email},
		"unverified domain":            {claims{"email": email, "xms_edov": false}, nil, ""},
		"verified nowhere":             {claims{"email": email}, claims{"email": email}, ""},
		"denied by the ID token":       {claims{"email": email, "email_verified": false}, claims{"email": email, "email_verified": true}, ""},
		"UserInfo has no email":        {claims{"email": email}, claims{"email_verified": true}, ""},
		"UserInfo has another subject": {claims{"email": email}, claims{"sub": "other", "email": email, "email_verified": true}, ""},
	} {
		assert.Equal(t, test.expectedUser, f.signInWithOIDC(t, "gus", test.idToken, test.userInfo), name)
		f.updateUser(t, email, api.UpdateUserRequest{UnlinkOIDC: true})
	}
}

func (f fixture) testUserNames(t *testing.T) {
	for _, test := range []struct {
		name         string
		expectedCode api.Code
	}{
		{"Zo\u00eb", ""}, {"Zoe", ""}, {"Zoe Ray", ""},
		{"zo\u00eb", api.CodeAlreadyExists}, {"Zoe\u0308", api.CodeAlreadyExists}, {"\uff3aoe", api.CodeAlreadyExists}, {"ADMIN", api.CodeAlreadyExists},
		{"Zoe  Ray", api.CodeAlreadyExists}, {"Zoe\u00a0Ray", api.CodeAlreadyExists}, {"Zoe\ufe0f", api.CodeAlreadyExists},
		{" ", api.CodeInvalidRequest}, {" Ida", api.CodeInvalidRequest}, {"Ida\u00a0", api.CodeInvalidRequest},
		{"\u3164", api.CodeInvalidRequest}, {"\u2800", api.CodeInvalidRequest},
	} {
		_, err := f.Admin.CreateUser(t.Context(), test.name)
		assert.Equal(t, test.expectedCode, api.GetCode(err), "%+q", test.name)
	}
}

func (f fixture) testNamespaceLimit(t *testing.T) {
	const limit = 3
	f.overrideSetting(t, "limits.namespaces_per_user", strconv.Itoa(limit))
	agent, authorization := f.newUserAgent(t), "Authorization: Bearer "+f.CreateDevice("hana", "laptop").Token
	createNamespace := func(name string) response {
		return agent.sendRequest(http.MethodPost, "/v1/namespaces", `{"name": "`+name+`"}`, authorization, "Idempotency-Key: key"+name)
	}
	require.Equal(t, http.StatusBadRequest, createNamespace("").StatusCode)
	for index := range 2 * limit { // Repeats each request.
		require.Equal(t, http.StatusCreated, createNamespace(strconv.Itoa(index%limit)).StatusCode)
	}
	refusal := createNamespace("excess")
	require.Equal(t, http.StatusConflict, refusal.StatusCode)
	require.Contains(t, refusal.text, "limits.namespaces_per_user")
	f.CreateNamespace(f.CreateDevice("ivo", "laptop").Client, "project")
}

func (f fixture) testInvitationLimit(t *testing.T) {
	const limit = 1000
	device := f.CreateDevice("jon", "laptop")
	var createdCount atomic.Int64
	var issuers errgroup.Group
	for range 16 {
		issuers.Go(func() error {
			for createdCount.Load() <= 2*limit { // The count restarts at midnight.
				if _, err := device.CreateInvitation(t.Context(), "jon", 0); err != nil {
					return err
				}
				createdCount.Add(1)
			}
			return nil
		})
	}
	require.ErrorContains(t, issuers.Wait(), "1000 invitations")
	require.GreaterOrEqual(t, createdCount.Load(), int64(limit))
	createInvitation(t, f.Admin, "jon")
}
