package accounts

import (
	"context"
	"crypto/sha256"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// pausedControl delivers account changes only in Refresh, like a gateway that has resumed and has not yet received a heartbeat.
type pausedControl struct {
	Control
	router     *route.Router
	applyDelta func()
}

func (c pausedControl) Router() *route.Router            { return c.router }
func (pausedControl) ListGroupAddresses(uint32) []string { return nil }

func (c pausedControl) Refresh(context.Context) (*clustermap.Map, error) {
	c.applyDelta()
	return new(clustermap.Map), nil
}

func TestFindShareLinkRefreshesTheGroupsOfItsCreator(t *testing.T) {
	const token, address = "0000000000000001-secret", "leader"
	tokenHash := sha256.Sum256([]byte(token))
	link := &ShareLink{User: "bo", TokenHash: tokenHash[:], CreatedUnixMs: time.Now().UnixMilli(), LifetimeMs: time.Hour.Milliseconds()}
	network, server := simnet.New(), rpc.NewServer(rpc.ServerOptions{})
	route.HandleProbes(server, func() *routepb.LeaderList {
		return &routepb.LeaderList{Leaders: []*routepb.Leader{{Group: clustermap.ControlGroupID, Address: address, Term: 1}}}
	})
	rpc.HandleUnary(server, methodListShareLinks, func(context.Context, *ShareLink) (*controlpb.ShareLinkList, error) {
		return &controlpb.ShareLinkList{Links: []*ShareLink{link}}, nil
	})
	var serving sync.WaitGroup
	listener := network.Listen(address)
	serving.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	pool := rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("gateway")})
	defer pool.Close()

	state, cache := newGroupState(t), &accountCache{}
	require.NoError(t, applyAtVersion(state, 4, newMemberCommand(controlpb.GroupChange_ADD_MEMBERS, ReadVersion(state), "bo")))
	cache.applyDelta(ReadDelta(state, 0), true)
	require.NoError(t, applyAtVersion(state, 4, newMemberCommand(controlpb.GroupChange_REMOVE_MEMBERS, 0, "bo")))
	client := &Client{cache: cache, pool: pool, clock: new(clock.Clock), control: pausedControl{
		router:     route.New(pool, func(uint32) []string { return []string{address} }),
		applyDelta: func() { cache.applyDelta(ReadDelta(state, cache.version), false) },
	}}
	staleIDs, _ := client.GetUserGroups("bo")
	require.Equal(t, []uint64{1}, staleIDs)

	_, err := client.FindShareLink(t.Context(), token)
	require.NoError(t, err)
	currentIDs, _ := client.GetUserGroups("bo")
	require.Empty(t, currentIDs, "the shard would accept the link through a group that its creator has left")
}
