package access

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/openidtest"
)

type scimObject = map[string]any

// provisioner sends each SCIM request to the next gateway.
type provisioner struct {
	fixture
	t            *testing.T
	agent        *userAgent
	requestCount int
}

func (p *provisioner) requireStatus(expectedStatus int, method, path, body string) (decoded scimObject) {
	p.t.Helper()
	p.requestCount++
	p.agent.gateway = p.Gateways[p.requestCount%len(p.Gateways)]
	received := p.agent.sendRequest(method, "/scim/v2/"+path, body, "Authorization: Bearer "+p.AdminToken, "Content-Type: application/scim+json")
	require.Equal(p.t, expectedStatus, received.StatusCode, "%s %s: %s", method, path, received.text)
	if expectedStatus != http.StatusNoContent {
		require.Equal(p.t, "application/scim+json", received.Header.Get("Content-Type"))
		require.NoError(p.t, json.Unmarshal([]byte(received.text), &decoded))
	}
	return decoded
}

func formatSCIMResource(kind, attributes string) string {
	return `{"schemas": ["urn:ietf:params:scim:schemas:core:2.0:` + kind + `"], ` + attributes + `}`
}

func formatSCIMPatch(operations string) string {
	return `{"schemas": ["urn:ietf:params:scim:api:messages:2.0:PatchOp"], "Operations": [` + operations + `]}`
}

// createUser returns the ID.
func (p *provisioner) createUser(name string) string {
	return p.requireStatus(201, "POST", "Users", formatSCIMResource("User", fmt.Sprintf(`"userName": %q, "externalId": "id-%s"`, name, name)))["id"].(string)
}

func (p *provisioner) patchResource(expectedStatus int, path, operations string) scimObject {
	p.t.Helper()
	return p.requireStatus(expectedStatus, "PATCH", path, formatSCIMPatch(operations))
}

func collectValues(list any, field string) (values []string) {
	for _, element := range list.([]any) {
		values = append(values, element.(scimObject)[field].(string))
	}
	return values
}

func (p *provisioner) findIDs(kind, filter string) []string {
	p.t.Helper()
	return collectValues(p.requireStatus(200, "GET", kind+"?filter="+url.QueryEscape(filter), "")["Resources"], "id")
}

func (p *provisioner) signIn(subject, email string) string {
	return p.signInWithOIDC(p.t, subject, openidtest.Claims{"email": email, "email_verified": true}, nil)
}

func TestSCIM(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]func(*testing.T, *provisioner){
		"users as Entra ID sends them": testEntraUsers,
		"users as Okta sends them":     testOktaUsers,
		"deactivation and deletion":    testSCIMDeactivation,
		"renamed users sign in":        testSCIMRenames,
		"groups":                       testSCIMGroups,
		"refusals":                     testSCIMRefusals,
	} {
		t.Run(name, func(t *testing.T) { test(t, &provisioner{fixture: f, t: t, agent: f.newUserAgent(t)}) })
	}
}

func testEntraUsers(t *testing.T, p *provisioner) {
	assert.Empty(t, p.findIDs("Users", `userName eq "Eve@entra.example"`))
	id := p.requireStatus(201, "POST", "Users?aadOptscim062020", formatSCIMResource("User", `"userName": "Eve@entra.example", "externalId": "eve", "active": "True",
		"name": {"givenName": "Eve", "familyName": "Ode"}, "roles": [], "meta": {"resourceType": "User"},
		"urn:ietf:params:scim:schemas:extension:enterprise:2.0:User": {"department": "Film"}`))["id"].(string)
	user := p.patchResource(200, "Users/"+id, `{"op": "Add", "path": "emails[type eq \"work\"].value", "value": "old@entra.example"},
		{"op": "Replace", "path": "emails[type eq \"work\"].value", "value": "mail@entra.example"},
		{"op": "Replace", "path": "name.familyName", "value": "Lund"}, {"op": "Add", "path": "roles[primary eq \"True\"].value", "value": "Editor"},
		{"op": "Add", "path": "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User:manager", "value": "6d6178"},
		{"op": "replace", "value": {"displayName": "Eve L", "name.givenName": "Eva", "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User:department": "Sound"}}`)
	assert.Equal(t, scimObject{"givenName": "Eva", "familyName": "Lund"}, user["name"])
	assert.Equal(t, []any{scimObject{"type": "work", "value": "mail@entra.example"}}, user["emails"])
	assert.Equal(t, true, user["active"])
	assert.Equal(t, user["name"], p.requireStatus(200, "GET", "Users/"+id, "")["name"])
	for _, filter := range []string{
		`userName eq "eve@ENTRA.example"`, `externalId eq "eve"`, `id eq "` + id + `"`, `emails[type eq "work"].value eq "mail@entra.example"`,
		`emails.value eq "mail@entra.example"`, `displayName sw "Eve" and active eq true`, `userName eq "absent" or name.familyName eq "Lund"`,
	} {
		assert.Equal(t, []string{id}, p.findIDs("Users", filter), filter)
	}
	assert.Empty(t, p.findIDs("Users", `userName eq "eve@entra.example" and active eq false`))
	assert.NotContains(t, p.patchResource(200, "Users/"+id, `{"op": "Remove", "path": "emails[type eq \"work\"]"}`), "emails")
	assert.Equal(t, false, p.patchResource(200, "Users/"+id, `{"op": "Replace", "path": "active", "value": "False"}`)["active"])
}

func testOktaUsers(t *testing.T, p *provisioner) {
	const attributes = `"userName": "oz@okta.example", "password": "secret", "groups": [], "locale": "en-US", "emails": [{"primary": true, "value": "oz@okta.example"}]`
	created := p.requireStatus(201, "POST", "Users", formatSCIMResource("User", attributes+`, "displayName": "Oz", "active": false`))
	path := "Users/" + created["id"].(string)
	assert.NotContains(t, created, "password")
	assert.Equal(t, "uniqueness", p.requireStatus(409, "POST", "Users", formatSCIMResource("User", `"userName": "OZ@okta.example"`))["scimType"])
	replaced := p.requireStatus(200, "PUT", path, formatSCIMResource("User", attributes))
	assert.NotContains(t, replaced, "displayName")
	assert.Equal(t, false, replaced["active"], "an absent active must not enable the user")
	assert.Equal(t, true, p.patchResource(200, path, `{"op": "replace", "value": {"active": true}}`)["active"])

	p.createUser("pia@okta.example")
	all := p.requireStatus(200, "GET", "Users", "")
	var pagedIDs []string
	for startIndex := 1; startIndex <= int(all["totalResults"].(float64))+2; startIndex += 2 {
		pagedIDs = append(pagedIDs, collectValues(p.requireStatus(200, "GET", fmt.Sprintf("Users?startIndex=%d&count=2", startIndex), "")["Resources"], "id")...)
	}
	assert.Equal(t, collectValues(all["Resources"], "id"), pagedIDs)
}

func testSCIMDeactivation(t *testing.T, p *provisioner) {
	const name = "dan@example.com"
	id := p.createUser(name)
	path, device := "Users/"+id, p.CreateDevice(name, "laptop")
	namespace := p.CreateNamespace(device.Client, "campaign", "admin")
	_, err := device.Commit(t.Context(), namespace, client.Commit{Operations: []api.Operation{{Op: api.OpPut, Path: "cut.txt"}}})
	require.NoError(t, err)
	group := "Groups/" + p.requireStatus(201, "POST", "Groups", formatSCIMResource("Group", `"displayName": "leavers", "members": [{"value": "`+id+`"}]`))["id"].(string)
	requireAccess := func(expectedStatus int) {
		t.Helper()
		for _, p.agent.gateway = range p.Gateways {
			require.Equal(t, expectedStatus, p.agent.getStatus("/v1/me", "Authorization: Bearer "+device.Token))
		}
	}
	require.Equal(t, name, p.signIn("dan", "Dan@example.com"))

	// A rename that fails does not keep the user enabled.
	p.patchResource(409, path, `{"op": "replace", "value": {"userName": "admin", "active": false}}`)
	requireAccess(http.StatusUnauthorized)
	assert.Empty(t, p.signIn("dan", name))
	p.patchResource(200, path, `{"op": "Replace", "path": "active", "value": "True"}`)
	assert.Equal(t, name, p.signIn("dan", name))

	p.requireStatus(204, "DELETE", path, "")
	requireAccess(http.StatusUnauthorized)
	p.requireStatus(404, "GET", path, "")
	assert.Empty(t, p.findIDs("Users", `userName eq "`+name+`"`))
	assert.Empty(t, p.requireStatus(200, "GET", group, "")["members"])
	assert.Equal(t, http.StatusOK, p.agent.getStatus("/v1/namespaces/"+namespace.String()+"/files/cut.txt", "Authorization: Bearer "+p.AdminToken))
	p.requireStatus(409, "POST", "Users", formatSCIMResource("User", `"userName": "`+name+`", "externalId": "another person"`))
	requireAccess(http.StatusUnauthorized)
	assert.Equal(t, id, p.createUser(name))
	assert.Equal(t, name, p.signIn("dan", name))
}

func testSCIMRenames(t *testing.T, p *provisioner) {
	id := p.createUser("before@example.com")
	assert.Equal(t, "after@example.com", p.patchResource(200, "Users/"+id, `{"op": "Replace", "path": "userName", "value": "after@example.com"}`)["userName"])
	assert.Equal(t, []string{id}, p.findIDs("Users", `userName eq "after@example.com"`))
	assert.Empty(t, p.findIDs("Users", `userName eq "before@example.com"`))
	p.requireStatus(409, "POST", "Users", formatSCIMResource("User", `"userName": "after@example.com"`))
	assert.Empty(t, p.signIn("successor", "before@example.com"))
	assert.Equal(t, "before@example.com", p.signIn("renamed", "After@example.com"))
}

func testSCIMGroups(t *testing.T, p *provisioner) {
	gil, hal, ida := p.createUser("gil"), p.createUser("hal"), p.createUser("ida")
	id := p.requireStatus(201, "POST", "Groups", formatSCIMResource("Group", `"displayName": "Colour", "externalId": "c1"`))["id"].(string)
	path, device, namespace := "Groups/"+id, p.CreateDevice("gil", "laptop"), p.CreateNamespace(p.Admin, "grading")
	shared := p.RunCLI(p.AdminToken, "share", namespace.String(), "--group", "Colour")
	require.Zero(t, shared.ExitCode, shared.Stderr)
	p.requireStatus(409, "POST", "Groups", formatSCIMResource("Group", `"displayName": "colour"`))
	ids := strings.NewReplacer("GIL", gil, "HAL", hal, "IDA", ida, "GROUP", id)
	for _, step := range []struct {
		operations     string
		expectedStatus int
		expectedIDs    []string
	}{
		{`{"op": "Add", "path": "members", "value": [{"$ref": null, "value": "GIL"}, {"value": "HAL"}]}`, 204, []string{gil, hal}},
		{`{"op": "remove", "path": "members", "value": []}`, 204, []string{gil, hal}},
		{`{"op": "Remove", "path": "members", "value": [{"$ref": null, "value": "GIL"}, {"value": "unknown"}]}`, 204, []string{hal}},
		{`{"op": "remove", "path": "members[value eq \"HAL\"]"}, {"op": "add", "path": "members", "value": [{"value": "IDA", "display": "ida"}]}`, 204, []string{ida}},
		{`{"op": "replace", "path": "members", "value": [{"value": "GIL"}, {"value": "HAL"}]}`, 204, []string{gil, hal}},
		{`{"op": "replace", "value": {"id": "GROUP", "displayName": "Color"}}`, 204, []string{gil, hal}},
		{`{"op": "remove", "path": "members[value ne \"HAL\"]"}`, 400, []string{gil, hal}},
		{`{"op": "add", "path": "members", "value": [{"value": "IDA"}, {"value": "GROUP"}]}, {"op": "remove", "path": "members[value eq \"HAL\"]"}`, 400, []string{gil}},
		{`{"op": "remove", "path": "members"}`, 204, nil},
		{`{"op": "add", "value": {"members": [{"value": "GIL"}]}}`, 204, []string{gil}},
	} {
		p.patchResource(step.expectedStatus, path, ids.Replace(step.operations))
		require.Equal(t, step.expectedIDs, collectValues(p.requireStatus(200, "GET", path, "")["members"], "value"), step.operations)
		_, err := device.GetNamespace(t.Context(), namespace)
		require.Equal(t, slices.Contains(step.expectedIDs, gil), err == nil, "%s: %v", step.operations, err)
	}
	assert.NotContains(t, p.requireStatus(200, "GET", path+"?excludedAttributes=members", ""), "members")
	assert.Equal(t, []string{id}, p.findIDs("Groups", `displayName eq "color"`))
	assert.Equal(t, []string{id}, p.findIDs("Groups", ids.Replace(`id eq "GROUP" and members eq "GIL"`)))
	assert.Empty(t, p.findIDs("Groups", ids.Replace(`id eq "GROUP" and members[value eq "HAL"]`)))
	assert.Equal(t, []string{gil}, collectValues(p.requireStatus(200, "PUT", path, formatSCIMResource("Group", `"displayName": "Grade"`))["members"], "value"))
	replacement := formatSCIMResource("Group", ids.Replace(`"displayName": "Grade", "members": [{"value": "GIL"}, {"value": "IDA"}]`))
	assert.Equal(t, []string{gil, ida}, collectValues(p.requireStatus(200, "PUT", path, replacement)["members"], "value"))

	p.requireStatus(204, "DELETE", path, "")
	p.requireStatus(404, "GET", path, "")
	_, err := device.GetNamespace(t.Context(), namespace)
	assert.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))
}

func testSCIMRefusals(t *testing.T, p *provisioner) {
	assert.Equal(t, http.StatusUnauthorized, p.agent.getStatus("/scim/v2/Users"))
	assert.Equal(t, http.StatusForbidden, p.agent.getStatus("/scim/v2/Users", "Authorization: Bearer "+p.CreateDevice("ordinary", "laptop").Token))
	for _, path := range []string{"ServiceProviderConfig", "Schemas", "ResourceTypes"} {
		p.requireStatus(200, "GET", path, "")
	}
	for _, attributes := range []string{`"userName": "a/b"`, `"displayName": "no name"`, `"userName": "large", "displayName": "` + strings.Repeat("x", 3000) + `"`, `"userName": `} {
		p.requireStatus(400, "POST", "Users", formatSCIMResource("User", attributes))
	}
	p.requireStatus(400, "POST", "Groups", formatSCIMResource("Group", `"displayName": "invalid", "members": [{"value": "ff"}]`))
	assert.Empty(t, p.findIDs("Groups", `displayName eq "invalid"`))
	for _, filter := range []string{`userName eq`, `meta.lastModified gt "2020-01-01T00:00:00Z"`} {
		assert.Equal(t, "invalidFilter", p.requireStatus(400, "GET", "Users?filter="+url.QueryEscape(filter), "")["scimType"])
	}
	p.requireStatus(404, "GET", "Users/unknown", "")
	p.patchResource(409, "Users/"+p.findIDs("Users", `userName eq "admin"`)[0], `{"op": "replace", "value": {"active": false}}`)
}
