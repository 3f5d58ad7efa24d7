package revocations

import (
	"context"
	"encoding/json"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodListGrants rpc.Method = 712

	fetchInterval   = 5 * time.Second
	fetchTimeout    = 5 * time.Second
	grantPageLength = 2000
)

// grantCursor is a version of the store of one gateway process.
type grantCursor struct {
	StoreID uint64 `json:"store_id"`
	Version uint64 `json:"version"`
}

type grantPage struct {
	Grants []accounts.Grant `json:"grants"`
	Next   grantCursor      `json:"next"`
}

func (l *Log) handleListGrants(_ context.Context, encoded *rpc.Bytes) (rpc.Bytes, error) {
	var cursor grantCursor
	if err := json.Unmarshal(*encoded, &cursor); err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "decode the cursor: %v", err)
	}
	return json.Marshal(l.store.listGrantsAfter(cursor, grantPageLength))
}

// fetchFromPeers copies the revocations that this gateway has missed from the others, until ctx ends.
// Those repeat their own in the current history, so it starts after the repetition.
func (l *Log) fetchFromPeers(ctx context.Context) {
	cursors := map[string]grantCursor{}
	_, err := l.progress.WaitUntil(ctx, func(reached progress) bool { return reached >= controlGroupRepeated })
	for ; err == nil; err = wait.Sleep(ctx, fetchInterval) {
		for _, gateway := range l.listPeers() {
			cursors[gateway.ID] = l.fetchGrants(ctx, gateway.Address, cursors[gateway.ID])
		}
	}
}

// fetchGrants stores the grants after cursor of the gateway at address, and returns the cursor at its end or at the first failure.
func (l *Log) fetchGrants(ctx context.Context, address string, cursor grantCursor) grantCursor {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for {
		request, _ := json.Marshal(cursor) // Integers always encode.
		var reply rpc.Bytes
		var page grantPage
		if l.pool.Call(ctx, address, methodListGrants, rpc.Bytes(request), &reply) != nil || json.Unmarshal(reply, &page) != nil {
			return cursor
		}
		for _, grant := range page.Grants {
			if l.store.hasRoom(grant.Kind) { // A fetched grant may be older than every stored one, so it evicts none.
				l.addRecord(record{Revoked: grant})
			}
		}
		if cursor = page.Next; len(page.Grants) < grantPageLength {
			return cursor
		}
	}
}

// listPeers returns the other gateways that are up.
func (l *Log) listPeers() (peers []*clustermap.Node) {
	for _, gateway := range l.control.Map().ListNodes(clustermap.RoleGateway) {
		if gateway.IsUp() && gateway.ID != l.runtime.NodeID {
			peers = append(peers, gateway)
		}
	}
	return peers
}
