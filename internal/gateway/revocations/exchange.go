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
	// One fetch evicts at most 1/evictionDivisor of the stored grants of a kind.
	evictionDivisor = 10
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

// fetchGrants stores the grants after start of the gateway at address. It returns the cursor at their end, or start after a failure.
func (l *Log) fetchGrants(ctx context.Context, address string, start grantCursor) grantCursor {
	cursor, excessByKind := start, map[accounts.GrantKind][]accounts.Grant{}
	for hasMore := true; hasMore; {
		page, err := l.fetchPage(ctx, address, cursor)
		if err != nil {
			return start
		}
		for _, grant := range page.Grants {
			if l.store.hasRoom(grant.Kind) {
				l.addRecord(record{Revoked: grant})
			} else {
				excessByKind[grant.Kind] = append(excessByKind[grant.Kind], grant)
			}
		}
		cursor, hasMore = page.Next, len(page.Grants) == grantPageLength
	}
	// The whole list of a gateway that was down for long may be older than the stored one, so only its end evicts grants.
	for _, excess := range excessByKind {
		for _, grant := range excess[max(0, len(excess)-l.store.maxCountPerKind/evictionDivisor):] {
			l.addRecord(record{Revoked: grant})
		}
	}
	return cursor
}

func (l *Log) fetchPage(ctx context.Context, address string, cursor grantCursor) (page grantPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, _ := json.Marshal(cursor) // Integers always encode.
	var reply rpc.Bytes
	if err = l.pool.Call(ctx, address, methodListGrants, rpc.Bytes(request), &reply); err == nil {
		err = json.Unmarshal(reply, &page)
	}
	return page, err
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
