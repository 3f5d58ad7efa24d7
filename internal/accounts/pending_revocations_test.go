package accounts

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

type grantMap map[Grant]bool

func (m grantMap) InsertGrant(grant Grant)        { m[grant] = true }
func (m grantMap) ContainsGrant(grant Grant) bool { return m[grant] }

func TestGatewayRefusesRevokedGrantsUntilItHasRepeatedThem(t *testing.T) {
	gateway := NewClient(&node.Runtime{Role: node.RoleGateway}, nil, nil, new(clock.Clock))
	gateway.TrackRevocations(grantMap{})
	// Each user has one device, whose token is the user's name.
	applyAccounts := func(historyID string, version uint64, hasRevocations bool) {
		delta := &controlpb.AccountDelta{Version: version}
		for _, name := range []string{"valid", "revoked", "disabled", "demoted"} {
			user := &User{ChangedAt: version, Name: name, IsDisabled: hasRevocations && name == "disabled", IsAdministrator: !hasRevocations || name != "demoted"}
			device := NewDevice(name, "laptop", name)
			device.ChangedAt, device.IsRevoked = version, hasRevocations && name == "revoked"
			delta.Changes = append(delta.Changes, &controlpb.AccountChange{User: user}, &controlpb.AccountChange{Device: device})
		}
		gateway.ApplyDelta(historyID, delta)
	}
	requireAccess := func(token string, isAccepted, isAdministrator bool) {
		identity, isFound := gateway.cache.findIdentity(sha256.Sum256([]byte(token)))
		require.Equal(t, []bool{isAccepted, isAdministrator}, []bool{isFound, identity.IsAdministrator}, token)
	}
	applyAccounts("first", 1, false)
	gateway.MarkRepeated("first")
	applyAccounts("first", 2, true)

	applyAccounts("second", 1, false)
	requireAccess("valid", true, true)
	requireAccess("revoked", false, false)
	requireAccess("disabled", false, false)
	requireAccess("demoted", true, false)

	gateway.MarkRepeated("second") // The control group may refuse to revoke the last administrator.
	requireAccess("revoked", true, true)
}
