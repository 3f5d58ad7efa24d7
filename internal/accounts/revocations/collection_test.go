package revocations

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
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

var (
	revokedLink = accounts.Grant{Kind: accounts.GrantLink, ID: "link"}
	purgedFile  = accounts.Grant{Kind: accounts.GrantFile, Namespace: 7, FileID: 22, Version: 3}
)

// holderCluster is a gateway and 20 storage nodes in 4 domains, whose numbers are those of the nodes modulo 4.
type holderCluster struct {
	t       *testing.T
	network *simnet.Network
	gateway *Log
}

func runWithHolders(t *testing.T, test func(t *testing.T, cluster *holderCluster)) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		current := &clustermap.Map{Version: 1, FinalizedVersion: 4, Nodes: map[string]*clustermap.Node{}}
		for index := range 20 {
			id := fmt.Sprint(index)
			current.Nodes[id] = &clustermap.Node{Node: placement.Node{ID: id, State: placement.Up, Domain: fmt.Sprint(index % 4)}, Role: clustermap.RoleStorage, Address: id}
		}
		cluster := &holderCluster{t: t, network: simnet.New(), gateway: newUnconnectedLog(t, current, maxCountPerKind)}
		cluster.gateway.pool, cluster.gateway.logger = rpc.NewPool(rpc.PoolOptions{Dial: cluster.network.NewDialer("gateway")}), slog.New(slog.DiscardHandler)
		cluster.gateway.Copier = Copier{Pool: cluster.gateway.pool, GetMap: cluster.gateway.control.Map}
		defer cluster.gateway.pool.Close()
		test(t, cluster)
	})
}

// startDomain starts the nodes of a domain. The first has stored, and the others have empty disks.
func (c *holderCluster) startDomain(ctx context.Context, domain int, stored ...accounts.Grant) (holders []*Holder) {
	for index := domain; index < 20; index += 4 {
		runtime := &node.Runtime{Server: rpc.NewServer(rpc.ServerOptions{}), Logger: c.gateway.logger}
		runtime.DataDirectory = c.t.TempDir()
		holder := NewHolder(runtime, c.gateway.getMap)
		for ; len(stored) > 0; stored = stored[1:] {
			holder.addRecord(record{Revoked: stored[0]})
		}
		go func() { _ = holder.Run(ctx) }()
		go runtime.Server.Serve(ctx, c.network.Listen(fmt.Sprint(index)))
		holders = append(holders, holder)
	}
	return holders
}

func TestCopyIsDurableOnlyInThreeDomains(t *testing.T) {
	runWithHolders(t, func(t *testing.T, cluster *holderCluster) {
		for domainCount := range 5 {
			if domainCount > 0 {
				cluster.startDomain(t.Context(), domainCount-1)
			}
			time.Sleep(time.Minute) // The pool delays its next attempt to connect.
			isDurable, err := cluster.gateway.Copier.CopyGrants(t.Context(), []accounts.Grant{revokedLink})
			require.Equal(t, []bool{domainCount > 0, domainCount >= 3}, []bool{err == nil, isDurable}, "%d domains", domainCount)
		}
	})
}

func TestReplayWaitsUntilTheSilentNodesCannotHideARevocation(t *testing.T) {
	// Domains 1 and 2 have one copy each of the first grant, and domain 3 has the only one of the late grant.
	for grant, expectedDomainCount := range map[accounts.Grant]int{revokedLink: 2, purgedFile: 3} {
		runWithHolders(t, func(t *testing.T, cluster *holderCluster) {
			holders, hasQuorum := newCollection(cluster.gateway), make(chan error, 1)
			lateGrant := accounts.Grant{Kind: accounts.GrantLink, ID: "late"}
			go func() { hasQuorum <- holders.waitForQuorum(t.Context()) }()
			for domain, stored := range []accounts.Grant{{}, grant, grant, lateGrant} {
				if domain == expectedDomainCount {
					require.Equal(t, []accounts.Grant{grant}, holders.takeNewGrants())
				}
				cluster.startDomain(t.Context(), domain, stored)
				time.Sleep(time.Minute)
				require.Equal(t, domain+1 >= expectedDomainCount, len(hasQuorum) == 1, "domain %d", domain)
			}
			require.Equal(t, []accounts.Grant{lateGrant}, collectLateGrants(t, holders))
		})
	}
}

// collectLateGrants returns the grants that holders replays within a minute.
func collectLateGrants(t *testing.T, holders *collection) (late []accounts.Grant) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	replayed := make(chan []accounts.Grant, 100)
	holders.replayLateAnswers(ctx, "history", func(grants []accounts.Grant) { replayed <- grants })
	for len(replayed) > 0 {
		late = append(late, <-replayed...)
	}
	return late
}

func TestNodeThatJoinsOrRestartsAfterTheReplayIsAsked(t *testing.T) {
	runWithHolders(t, func(t *testing.T, cluster *holderCluster) {
		nodes, holders := cluster.gateway.control.Map().Nodes, newCollection(cluster.gateway)
		getRepeatedHistoryID := func() string {
			_, historyID := cluster.gateway.store.listGrants()
			return historyID
		}
		joining, restarting := nodes["3"], cluster.startDomain(t.Context(), 0)[0]
		delete(nodes, joining.ID)
		cluster.startDomain(t.Context(), 1)
		cluster.startDomain(t.Context(), 2)
		cluster.startDomain(t.Context(), 3, revokedLink)
		require.Empty(t, collectLateGrants(t, holders))
		require.Equal(t, "history", getRepeatedHistoryID())

		nodes[joining.ID] = joining
		holders.askHolders(t.Context())
		holders.tasks.Wait()
		require.Equal(t, noHistoryID, getRepeatedHistoryID(), "a gateway that restarts now must repeat the stored grant")
		require.Equal(t, []accounts.Grant{revokedLink}, collectLateGrants(t, holders))

		grantOnOldDisk := accounts.Grant{Kind: accounts.GrantLink, ID: "old disk"}
		restarting.addRecord(record{Revoked: grantOnOldDisk})
		nodes["0"].Incarnation++
		require.Equal(t, []accounts.Grant{grantOnOldDisk}, collectLateGrants(t, holders))
		require.Equal(t, "history", getRepeatedHistoryID())
	})
}

func TestHolderWithANewDiskReceivesTheBacklog(t *testing.T) {
	runWithHolders(t, func(t *testing.T, cluster *holderCluster) {
		cluster.gateway.addRecord(record{Revoked: purgedFile})
		holder := cluster.startDomain(t.Context(), 0)[0]
		sentToEarlierProcess := grantCursor{StoreID: holder.store.id + 1, Version: 1}
		require.Equal(t, grantCursor{holder.store.id, 1}, cluster.gateway.sendBacklog(t.Context(), "0", sentToEarlierProcess))
		reopened, err := openStore(holder.store.path, maxCountPerKind)
		require.NoError(t, err)
		require.True(t, reopened.containsGrant(purgedFile))
	})
}

func TestDamagedLineDoesNotPurgeAnotherFile(t *testing.T) {
	path := t.TempDir() + "/" + fileName
	require.NoError(t, os.WriteFile(path, bytes.Replace(encodeRecords([]record{{Revoked: purgedFile}}), []byte(`"file_id":22`), []byte(`"file_id":23`), 1), 0o600))
	opened, err := openStore(path, maxCountPerKind)
	require.Error(t, err)
	grants, _ := opened.listGrants()
	require.Empty(t, grants)
}
