package scim

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/elimity-com/scim"
	"github.com/stretchr/testify/require"
)

// patchOnlyStore applies a patch to a fixed user.
type patchOnlyStore struct {
	store
	attributes map[string]any
}

func (s patchOnlyStore) patchResource(_ context.Context, _ string, operations []operation) (scim.Resource, error) {
	for _, step := range operations {
		applyOperation(s.attributes, step)
	}
	return scim.Resource{}, nil
}

// FuzzUserPatch checks that an accepted patch leaves attributes of the types that the schema declares.
func FuzzUserPatch(f *testing.F) {
	for _, operations := range []string{
		`{"op":"Replace","path":"emails[type eq \"work\"].value","value":"b"}`, `{"op":"remove","path":"name.givenName"}`,
		`{"op":"add","value":{"active":"False","emails":[{"value":"c"}],"title":1}}`, `{"op":"remove","path":"emails","value":[{"value":"a"}]}`,
	} {
		f.Add(operations)
	}
	f.Fuzz(func(t *testing.T, operations string) {
		attributes := map[string]any{"name": map[string]any{"givenName": "Ana"}, "emails": []any{map[string]any{"type": "work", "value": "a"}}}
		server, err := scim.NewServer(&scim.ServerArgs{ServiceProviderConfig: &serviceConfig, ResourceTypes: []scim.ResourceType{
			{Endpoint: "/Users", Schema: userSchema, Handler: resourceHandler{&Request{}, patchOnlyStore{attributes: attributes}}},
		}})
		require.NoError(t, err)
		body, _, _ := normalizePatch([]byte(`{"schemas":["urn:ietf:params:scim:api:messages:2.0:PatchOp"],"Operations":[` + operations + `]}`))
		server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPatch, "/Users/1", strings.NewReader(string(body))))
		attributes["schemas"], attributes["userName"] = []any{userSchema.ID}, "ana"
		_, invalid := userSchema.Validate(attributes)
		require.Nil(t, invalid, "%v", attributes)
	})
}
