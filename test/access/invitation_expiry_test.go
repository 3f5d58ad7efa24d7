package access

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestInvitationOfASessionStatesTheSessionsExpiry(t *testing.T) {
	f := startFixture(t)
	f.CreateDevice("ana", "laptop")
	f.overrideSetting(t, "web.session_lifetime", "1h")
	_, cookie := f.startSession(t, "ana")
	sessionEndTime := time.Now().Add(time.Hour)
	created := f.newUserAgent(t).sendRequest(http.MethodPost, "/v1/users/ana/invitations", `{"lifetime_s": 86400}`, "Authorization: Bearer "+cookie.Value)
	require.Equal(t, http.StatusCreated, created.StatusCode, created.text)
	var invitation api.Invitation
	require.NoError(t, json.Unmarshal([]byte(created.text), &invitation))
	require.WithinDuration(t, sessionEndTime, invitation.ExpiresAt, 5*time.Minute)
}
