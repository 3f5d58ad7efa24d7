package scim

import (
	"encoding/json"
	"testing"

	"github.com/elimity-com/scim"
	scimfilter "github.com/elimity-com/scim/filter"
	"github.com/stretchr/testify/require"
)

// selectUser reports whether text is a valid filter that selects a user with displayName.
func selectUser(text, displayName string) bool {
	text, err := normalizeFilter(text)
	if err != nil {
		return false
	}
	validator, err := scimfilter.NewValidator(text, userSchema)
	if err != nil || validator.Validate() != nil {
		return false
	}
	selected, err := newSelection(scim.ListRequestParams{FilterValidator: &validator}, userSchema)
	return err == nil && selected.isSelected(scim.Resource{Attributes: scim.ResourceAttributes{
		"displayName": displayName, "active": true, "name": map[string]any{"givenName": "Ana"}, "emails": []any{map[string]any{"value": "a", "primary": true}},
	}})
}

// FuzzFilter checks that no filter panics, and that the JSON form of any name finds that name.
func FuzzFilter(f *testing.F) {
	for _, text := range []string{`name eq "x"`, `not (emails[primary eq true]) or name.givenName sw "\u00e9"`, `STUDIO\ana <"a">`, `active co true`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		selectUser(text, "Ana")
		name := string([]rune(text[:min(len(text), maxFilterParentheses)]))
		encoded, err := json.Marshal(name)
		require.NoError(t, err)
		require.True(t, selectUser("displayName eq "+string(encoded), name))
	})
}
