package accounts

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestClaimSelectsTheOnlyEquivalentUser(t *testing.T) {
	for claim, expectedName := range map[string]string{
		"Ana.Lund@Example.com":   "ana.lund@example.com",
		"ZOE\u0308@example.com":  "zo\u00eb@example.com",
		"zoe@example.com":        "",
		"BO":                     "BO",
		"Bo":                     "",
		"cy@stra\u00dfe.example": "",
		"Cy@Strasse.example":     "cy@strasse.example",
	} {
		users := []*User{{Name: "ana.lund@example.com"}, {Name: "zo\u00eb@example.com"}, {Name: "bo"}, {Name: "BO"}, {Name: "cy@strasse.example"}}
		user, err := selectUserByClaim(users, claim, true)
		assert.Equal(t, expectedName, user.GetName(), claim)
		if expectedName == "" {
			assert.ErrorIs(t, err, ErrUserNotFound, claim)
		}
	}
}

func TestClaimOfAnotherPersonSelectsNoUser(t *testing.T) {
	const name = "kris.ross@example.com"
	for _, claim := range []string{
		"kris.ro\u00df@example.com", "kris.ro\u017fs@example.com", "\u212aris.ross@example.com", "kr\u0131s.ross@example.com", "kr\u0130s.ross@example.com",
		"\uff4bris.ross@example.com", "kris.ross\ufe0f@example.com", " kris.ross@example.com", "kris\u2024ross@example.com",
	} {
		_, err := selectUserByClaim([]*User{{Name: name}}, claim, true)
		assert.ErrorIs(t, err, ErrUserNotFound, "%+q", claim)
	}
	for claim, expectedName := range map[string]string{"00uaBc": "00uaBc", "00uAbC": ""} {
		user, _ := selectUserByClaim([]*User{{Name: "00uaBc"}}, claim, false)
		assert.Equal(t, expectedName, user.GetName(), claim)
	}
}
