package revocations

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

const (
	exchangeInterval = 5 * time.Second
	// One fetch evicts at most 1/evictionDivisor of the stored grants of a kind.
	evictionDivisor = 10
)

// exchangeWithHolders fetches what this gateway has missed from the others, and sends the storage holders what they
// have missed, until ctx ends. Each gateway repeats its own grants in the current history, so it starts after the replay.
func (l *Log) exchangeWithHolders(ctx context.Context) {
	cursors := map[string]grantCursor{}
	_, err := l.progress.WaitUntil(ctx, func(reached progress) bool { return reached.historyID != "" })
	for ; err == nil; err = wait.Sleep(ctx, exchangeInterval) {
		for _, gateway := range l.listPeers() {
			if end, err := l.fetchGrants(ctx, gateway.Address, cursors[gateway.ID], l.addFetchedGrants); err == nil {
				cursors[gateway.ID] = end
			}
		}
		if l.hasOutboxes() {
			for _, holder := range selectStorageHolders(l.control.Map()) {
				cursors[holder.ID] = l.sendBacklog(ctx, holder.Address, cursors[holder.ID])
			}
		}
	}
}

// fetchGrants passes all grants after start of the holder at address to receive, unless it fails. It returns the cursor at their end.
func (l *Log) fetchGrants(ctx context.Context, address string, start grantCursor, receive func([]accounts.Grant)) (end grantCursor, err error) {
	var grants []accounts.Grant
	for lineage := l.enterLineage(); ; {
		page, err := callJSON[grantPage](ctx, l.pool, address, methodListGrants, listRequest{start, lineage})
		if err != nil {
			return start, err
		}
		if grants, start = append(grants, page.Grants...), page.Next; len(page.Grants) < grantPageLength {
			return start, l.runInLineage(lineage, func() { receive(grants) })
		}
	}
}

// addFetchedGrants stores the grants of another holder, which are in the order of their age.
func (l *Log) addFetchedGrants(grants []accounts.Grant) {
	excessByKind := map[accounts.GrantKind][]accounts.Grant{}
	for _, grant := range grants {
		if l.store.hasRoom(grant.Kind) {
			l.addRecord(record{Revoked: grant})
		} else {
			excessByKind[grant.Kind] = append(excessByKind[grant.Kind], grant)
		}
	}
	// The whole list of a holder that was down for long may be older than the stored one, so only its end evicts grants.
	for _, excess := range excessByKind {
		for _, grant := range excess[max(0, len(excess)-l.store.maxCountPerKind/evictionDivisor):] {
			l.addRecord(record{Revoked: grant})
		}
	}
}

// sendBacklog advances sent, which says that the process with its StoreID has the local grants up to its Version.
func (l *Log) sendBacklog(ctx context.Context, address string, sent grantCursor) grantCursor {
	for {
		lineage := l.enterLineage()
		page := l.store.listGrantsAfter(grantCursor{l.store.id, sent.Version}, grantPageLength)
		storeID, err := callJSON[uint64](ctx, l.pool, address, methodStoreGrants, storeRequest{lineageField: lineage, Grants: page.Grants, IsBacklog: true})
		switch {
		case err != nil:
			return sent
		case storeID != sent.StoreID && sent.Version > 0:
			sent = grantCursor{} // The holder has restarted, perhaps with an empty or an old disk.
		default:
			if sent = (grantCursor{storeID, page.Next.Version}); len(page.Grants) < grantPageLength {
				return sent
			}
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
