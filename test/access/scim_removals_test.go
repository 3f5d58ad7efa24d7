package access

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSCIMRemovalsAndMatching(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]func(*testing.T, *provisioner){
		"a deactivation is applied or refused": testDeactivationForms,
		"a member removal is applied":          testMemberRemovalForms,
		"a user returns under a new name":      testReturnUnderNewName,
		"filters decode escapes":               testFilterEscapes,
		"filters have limits":                  testFilterLimits,
	} {
		t.Run(name, func(t *testing.T) { test(t, &provisioner{fixture: f, t: t, agent: f.newUserAgent(t)}) })
	}
}

func testDeactivationForms(t *testing.T, p *provisioner) {
	const deactivation = `{"op": "Replace", "path": "active", "value": "False"}`
	const lowerCaseURI = "urn:ietf:params:scim:schemas:core:2.0:user"
	path := "Users/" + p.createUser("lea")
	for _, step := range []struct {
		method, body   string
		expectedStatus int
		expectedActive bool
	}{
		{"PATCH", formatSCIMPatch(deactivation + `, {"op": "replace", "path": "name.middleName", "value": null}`), 400, false},
		{"PATCH", formatSCIMPatch(`{"op": "replace", "path": 5}, ` + deactivation), 400, false},
		{"PATCH", formatSCIMPatch(`{"op": "remove", "path": "emails[` + strings.Repeat(" ", 9000) + `value pr]"}, ` + deactivation), 400, false},
		{"PUT", formatSCIMResource("User", `"userName": "lea", "active": false, "externalId": 701984`), 400, false},
		{"PATCH", formatSCIMPatch(`{"op": "replace", "path": "` + lowerCaseURI + `:active", "value": false}`), 200, false},
		{"PUT", formatSCIMResource("User", `"userName": "lea", "`+lowerCaseURI+`": {"active": false}`), 200, false},
		{"PATCH", formatSCIMPatch(deactivation + `, {"op": "replace", "path": "active", "value": true}, {"op": "unknown", "path": "active"}`), 400, true},
		{"PATCH", formatSCIMPatch(`{"op": "replace", "path": "/active", "value": false}`), 400, true},
		{"PATCH", formatSCIMPatch(`{"op": "replace", "path": "` + lowerCaseURI + `.active", "value": false}`), 400, true},
		{"PATCH", formatSCIMPatch(`{"op": "remove", "path": "active"}`), 400, true},
		{"PATCH", formatSCIMPatch(`{"op": "remove", "path": "groups"}`), 400, true},
	} {
		p.patchResource(200, path, `{"op": "replace", "path": "active", "value": true}`)
		p.requireStatus(step.expectedStatus, step.method, path, step.body)
		assert.Equal(t, step.expectedActive, p.requireStatus(200, "GET", path, "")["active"], "%.300s", step.body)
	}
}

func testMemberRemovalForms(t *testing.T, p *provisioner) {
	mia, noa := p.createUser("mia"), p.createUser("noa")
	ids := strings.NewReplacer("MIA", mia, "NOA", noa)
	path := "Groups/" + p.requireStatus(201, "POST", "Groups", formatSCIMResource("Group", `"displayName": "Sound"`))["id"].(string)
	const removal = `{"op": "remove", "path": "members[value eq \"MIA\"]"}`
	for _, step := range []struct {
		method, body   string
		expectedStatus int
		expectedIDs    []string
	}{
		{"PATCH", formatSCIMPatch(`{"op": "remove", "path": "members[display eq \"x\"]"}, ` + removal), 400, []string{noa}},
		{"PATCH", formatSCIMPatch(removal + `, {"op": "replace", "path": "displayName", "value": null}`), 400, []string{noa}},
		{"PATCH", formatSCIMPatch(`{"op": "remove", "path": "members", "value": [{"display": "noa"}, {"value": "MIA"}]}`), 400, []string{noa}},
		{"PUT", formatSCIMResource("Group", `"displayName": "Sound", "externalId": 7, "members": [{"value": "NOA"}]`), 400, []string{noa}},
		{"PUT", formatSCIMResource("Group", `"displayName": "Sound", "members": null`), 200, nil},
		{"PUT", formatSCIMResource("Group", `"displayName": "Sound", "members": ["MIA", "NOA"]`), 400, []string{mia, noa}},
		{"PATCH", formatSCIMPatch(`{"op": "replace", "path": "members"}`), 400, []string{mia, noa}},
		{"PATCH", formatSCIMPatch(`{"op": "remove", "path": "members"}, {"op": "add", "path": "members", "value": ["MIA", "NOA"]}`), 400, []string{mia, noa}},
	} {
		p.patchResource(204, path, ids.Replace(`{"op": "add", "path": "members", "value": [{"value": "MIA"}, {"value": "NOA"}]}`))
		p.requireStatus(step.expectedStatus, step.method, path, ids.Replace(step.body))
		assert.Equal(t, step.expectedIDs, collectValues(p.requireStatus(200, "GET", path, "")["members"], "value"), step.body)
	}
}

func testReturnUnderNewName(t *testing.T, p *provisioner) {
	id := p.createUser("ana.meyer")
	p.createUser("occupied")
	p.requireStatus(204, "DELETE", "Users/"+id, "")
	p.requireStatus(409, "POST", "Users", formatSCIMResource("User", `"userName": "occupied", "externalId": "id-ana.meyer"`))
	p.requireStatus(404, "GET", "Users/"+id, "")
	returned := p.requireStatus(201, "POST", "Users", formatSCIMResource("User", `"userName": "ana.silva", "externalId": "id-ana.meyer"`))
	assert.Equal(t, []any{id, "ana.silva", true}, []any{returned["id"], returned["userName"], returned["active"]})
}

func testFilterEscapes(t *testing.T, p *provisioner) {
	attributes := `"userName": "STUDIO\\u00e9", "displayName": "Zoé \"Z\"", "emails": [{"type": "a\\b", "value": "zoe@example.com"}]`
	id := p.requireStatus(201, "POST", "Users", formatSCIMResource("User", attributes))["id"].(string)
	for _, filter := range []string{`userName eq "STUDIO\\u00e9"`, `displayName eq "Zo\u00e9 \"Z\""`, `emails[type eq "a\\b"]`} {
		assert.Equal(t, []string{id}, p.findIDs("Users", filter), filter)
	}
	assert.NotContains(t, p.patchResource(200, "Users/"+id, fmt.Sprintf(`{"op": "remove", "path": %q}`, `emails[type eq "a\\b"]`)), "emails")
}

func testFilterLimits(t *testing.T, p *provisioner) {
	nestFilter := func(depth int) string {
		return strings.Repeat("(", depth) + `userName eq "admin"` + strings.Repeat(")", depth)
	}
	require.Len(t, p.findIDs("Users", nestFilter(200)), 1)
	p.requireStatus(201, "POST", "Users", formatSCIMResource("User", `"userName": "named", "name": {"givenName": "Nia"}`))
	for _, filter := range []string{nestFilter(201), `userName eq "` + strings.Repeat("a", 9000) + `"`, `name eq "x"`} {
		assert.Equal(t, "invalidFilter", p.requireStatus(400, "GET", "Users?filter="+url.QueryEscape(filter), "")["scimType"])
	}
}
