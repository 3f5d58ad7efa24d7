package revocations

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

func TestRevocationsOfOneNamespaceAreRepeatedInTheirOrderAfterARestart(t *testing.T) {
	gateway := newUnconnectedLog(t, &clustermap.Map{}, maxCountPerKind)
	var expected, actual []accounts.Grant
	for index := range 100 {
		expected = append(expected, accounts.Grant{Kind: []accounts.GrantKind{accounts.GrantMembership, accounts.GrantRole}[index%2], Namespace: 7, StartUnixNano: int64(index)})
		gateway.addRecord(record{Revoked: expected[index]})
	}
	_, err := gateway.store.flush()
	require.NoError(t, err)
	reopened, err := openStore(gateway.store.path, maxCountPerKind)
	require.NoError(t, err)
	grants, _ := reopened.listGrants()
	var mutex sync.Mutex
	gateway.revokeGrants(t.Context(), grants, func(_ context.Context, grant accounts.Grant) error {
		mutex.Lock()
		defer mutex.Unlock()
		actual = append(actual, grant)
		return nil
	})
	require.True(t, slices.Equal(expected, actual))
}

func TestOnlyRevocationsOfAdministratorsCompete(t *testing.T) {
	disabled, replaced, other := accounts.Grant{Kind: accounts.GrantEnabled, User: "ana"}, accounts.Grant{Kind: accounts.GrantDevice, User: "ben"}, accounts.Grant{Kind: accounts.GrantDevice, User: "carl"}
	require.Equal(t, [][]accounts.Grant{{disabled, replaced}, {other}, {purgedFile}},
		groupCompetingGrants([]accounts.Grant{disabled, other, purgedFile, replaced}, func(user string) bool { return user != "carl" }))
}
