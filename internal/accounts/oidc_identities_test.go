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
		user, err := selectUserByClaim(users, claim)
		assert.Equal(t, expectedName, user.GetName(), claim)
		if expectedName == "" {
			assert.ErrorIs(t, err, ErrUserNotFound, claim)
		}
	}
}
