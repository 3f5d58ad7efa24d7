package revocations

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

type staticControl struct {
	Control
	current *clustermap.Map
}

func (c staticControl) Map() *clustermap.Map { return c.current }

func newUnconnectedLog(t *testing.T, current *clustermap.Map, maxCount int) *Log {
	opened, err := openStore(filepath.Join(t.TempDir(), fileName), maxCount)
	require.NoError(t, err)
	return &Log{runtime: &node.Runtime{}, control: staticControl{current: current}, Holder: &Holder{store: opened, getMap: staticControl{current: current}.Map, logger: slog.New(slog.DiscardHandler)}}
}

func TestGatewayFetchesMissedRevocationsWithoutEvictingItsOwn(t *testing.T) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		current := &clustermap.Map{Version: 1, Nodes: map[string]*clustermap.Node{
			"peer": {Node: placement.Node{ID: "peer", State: placement.Up}, Role: clustermap.RoleGateway, Address: "peer"},
		}}
		peer, fetching, full := newUnconnectedLog(t, current, maxCountPerKind), newUnconnectedLog(t, current, maxCountPerKind), newUnconnectedLog(t, current, 1)
		network, server := simnet.New(), rpc.NewServer(rpc.ServerOptions{})
		handleJSON(server, methodListGrants, peer.listGrants)
		go server.Serve(t.Context(), network.Listen("peer"))
		pool := rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("gateway")})
		defer pool.Close()
		own := accounts.Grant{Kind: accounts.GrantLink, ID: "own"}
		full.InsertGrant(own)
		for _, gateway := range []*Log{fetching, full} {
			gateway.pool = pool
			gateway.progress.Store(progress{historyID: "history"})
			go gateway.exchangeWithHolders(t.Context())
		}

		grantCount := 0
		for _, addedCount := range []int{2*grantPageLength + 1, 1} {
			for range addedCount {
				grantCount++
				peer.InsertGrant(accounts.Grant{Kind: []accounts.GrantKind{accounts.GrantLink, accounts.GrantMembership}[grantCount%2], ID: fmt.Sprint(grantCount)})
			}
			time.Sleep(exchangeInterval + time.Second)
			grants, _ := fetching.store.listGrants()
			require.Equal(t, grantCount, len(grants))
		}
		require.True(t, full.ContainsGrant(own))
		ofEarlierProcess := grantCursor{StoreID: peer.store.id + 1, Version: uint64(grantCount)}
		require.Equal(t, "1", peer.store.listGrantsAfter(ofEarlierProcess, 1).Grants[0].ID)
	})
}

func TestGatewayWithAFullListFetchesOnlyTheNewestRevocations(t *testing.T) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		const maxCount = 20
		peer, full := newUnconnectedLog(t, &clustermap.Map{Version: 1}, maxCount), newUnconnectedLog(t, &clustermap.Map{Version: 1}, maxCount)
		network, server := simnet.New(), rpc.NewServer(rpc.ServerOptions{})
		handleJSON(server, methodListGrants, peer.listGrants)
		go server.Serve(t.Context(), network.Listen("peer"))
		full.pool = rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("gateway")})
		defer full.pool.Close()
		for index := range maxCount {
			full.InsertGrant(accounts.Grant{Kind: accounts.GrantLink, ID: fmt.Sprint("own", index)})
			peer.InsertGrant(accounts.Grant{Kind: accounts.GrantLink, ID: fmt.Sprint("missed", index)})
		}
		own, _ := full.store.listGrants()
		missed, _ := peer.store.listGrants()
		for range 2 { // Each restart fetches everything again.
			_, err := full.fetchGrants(t.Context(), "peer", grantCursor{}, full.addFetchedGrants)
			require.NoError(t, err)
			actual, _ := full.store.listGrants()
			require.Equal(t, slices.Concat(own[2:], missed[maxCount-2:]), actual)
		}
	})
}

func TestRetainedAccessCountsAsRevokedOnlyAfterASecondRevocation(t *testing.T) {
	grant, current := accounts.Grant{Kind: accounts.GrantDevice, User: "admin", ID: "token"}, clustermap.Map{Version: 1}
	gateway := newUnconnectedLog(t, &current, maxCountPerKind)
	gateway.InsertGrant(grant)
	require.True(t, gateway.ContainsGrant(grant))
	current.RetainedGrants = map[uint64]uint64{computeDigest(grant): 7}
	require.False(t, gateway.ContainsGrant(grant))
	gateway.InsertGrant(grant)
	require.True(t, gateway.ContainsGrant(grant))
	current.RetainedGrants = nil
	require.True(t, gateway.ContainsGrant(grant))
}

func TestRetentionDoesNotCoverASecondRevocation(t *testing.T) {
	grant := accounts.Grant{Kind: accounts.GrantDevice, User: "admin", ID: "token"}
	retaining := clustermap.Map{Version: 1, RetainedGrants: map[uint64]uint64{computeDigest(grant): 7}}
	require.True(t, isRetained(grant, &retaining))
	for _, current := range []clustermap.Map{retaining, {}} { // A starting gateway receives the accounts before the map.
		gateway := newUnconnectedLog(t, &current, maxCountPerKind)
		gateway.InsertGrant(grant)
		current = retaining
		gateway.insertRetainedGrants()
		grants, _ := gateway.store.listGrants()
		require.Len(t, grants, 2)
		require.False(t, isRetained(grants[1], &retaining))
		require.False(t, isRetained(grants[1], &clustermap.Map{}))
	}
}
