package access

import (
	"crypto/tls"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestEndpoints(t *testing.T) {
	f := startFixture(t)
	t.Run("a revoked device and a disabled user are refused everywhere", f.testRevokedCredentials)
	t.Run("only editors and owners manage links", f.testLinkManagementRoles)
	t.Run("a misspelled field grants no access", f.testMisspelledFields)
	t.Run("a TLS session resumes at another gateway and after a restart", f.testSessionResumption)
}

func (f fixture) testRevokedCredentials(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	revoked, disabled := f.CreateDevice("revoked", "laptop"), f.CreateDevice("disabled", "laptop")
	namespace := f.CreateNamespace(revoked.Client, "campaign", "disabled")
	for _, user := range []string{"revoked", "disabled"} {
		f.updateUser(t, user, api.UpdateUserRequest{IsAdministrator: new(true)})
	}
	require.NoError(t, f.Admin.RevokeDevice(t.Context(), "revoked", revoked.ID))
	f.updateUser(t, "disabled", api.UpdateUserRequest{IsDisabled: new(true)})

	publicEndpoints := regexp.MustCompile(`^(GET /v1/oidc/|[A-Z]+ /v1/shared/|(GET|POST) /v1/sign-in$|POST /v1/session$|GET /v1/cache/verifier$)`)
	parameters, agent := strings.NewReplacer("{namespace}", namespace.String(), "{user}", "revoked", "{", "", "}", ""), f.newUserAgent(t)
	require.NotZero(t, document.Paths.Len())
	for path, item := range document.Paths.Map() {
		for method := range item.Operations() {
			if publicEndpoints.MatchString(method + " " + path) {
				continue
			}
			for _, agent.gateway = range f.Gateways {
				for _, token := range []string{revoked.Token, disabled.Token} {
					received := agent.sendRequest(method, parameters.Replace(path), "", "Authorization: Bearer "+token)
					assert.Equal(t, http.StatusUnauthorized, received.StatusCode, "%s %s", method, path)
				}
			}
		}
	}
}

func (f fixture) testLinkManagementRoles(t *testing.T) {
	viewer, removed, nonMember := f.CreateDevice("viewer", "laptop"), f.CreateDevice("removed", "laptop"), f.CreateDevice("non-member", "laptop")
	namespace := f.CreateNamespace(f.Admin, "campaign", "removed")
	link, err := removed.CreateShareLink(t.Context(), namespace, "", 0)
	require.NoError(t, err)
	require.NoError(t, f.Admin.SetMember(t.Context(), namespace, "viewer", api.RoleViewer))
	require.NoError(t, f.Admin.RemoveMember(t.Context(), namespace, "removed"))

	links, agent := "/v1/namespaces/"+namespace.String()+"/links", f.newUserAgent(t)
	for token, expectedStatus := range map[string]int{viewer.Token: http.StatusForbidden, removed.Token: http.StatusNotFound, nonMember.Token: http.StatusNotFound} {
		for method, path := range map[string]string{http.MethodGet: links, http.MethodPost: links, http.MethodDelete: links + "/" + link.ID} {
			assert.Equal(t, expectedStatus, agent.sendRequest(method, path, "{}", "Authorization: Bearer "+token).StatusCode, method)
		}
	}
	require.Equal(t, http.StatusNotFound, agent.getStatus("/v1/watch?cursor="+namespace.String()+":0", "Authorization: Bearer "+removed.Token))
}

func (f fixture) testMisspelledFields(t *testing.T) {
	f.CreateDevice("ana", "laptop")
	links, agent := "/v1/namespaces/"+f.CreateNamespace(f.Admin, "campaign").String()+"/links", f.newUserAgent(t)
	for _, request := range []struct{ method, path, body string }{
		{http.MethodPatch, "/v1/users/ana", `{"disabled": true}`},
		{http.MethodPost, "/v1/users/ana/invitations", `{"lifetime": 60}`},
		{http.MethodPost, links, `{"file": "poster.png"}`},
	} {
		received := agent.sendRequest(request.method, request.path, request.body, "Authorization: Bearer "+f.AdminToken)
		assert.Equal(t, http.StatusBadRequest, received.StatusCode, request.body)
	}
}

func (f fixture) testSessionResumption(t *testing.T) {
	agent := f.newUserAgent(t)
	transport := agent.Transport.(*http.Transport)
	transport.DisableKeepAlives, transport.TLSClientConfig.ClientSessionCache = true, tls.NewLRUClientSessionCache(1)
	isResumedAt := func(gateway string) bool {
		agent.gateway = gateway
		return agent.sendRequest(http.MethodGet, "/v1/sign-in", "").TLS.DidResume
	}
	require.False(t, isResumedAt(f.Gateways[0]))
	testcluster.WaitUntil(t, "each gateway resumes a session of the other", func() bool {
		isResumedAtSecond := isResumedAt(f.Gateways[1])
		return isResumedAt(f.Gateways[0]) && isResumedAtSecond
	})

	gateways := f.ListNodes(node.RoleGateway)
	require.NoError(t, localcluster.ForEachNode(gateways, (*localcluster.Node).Stop))
	f.StartNodes(gateways...)
	require.True(t, isResumedAt(f.Gateways[1]))
}
