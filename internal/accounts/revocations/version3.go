package revocations

import (
	"context"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Before cluster version 4 there are no outboxes. A gateway then stores the revocations that it sees in account changes
// and in replies, and only gateways hold them. This file can be deleted with the support for version 3.

const methodAddGrant rpc.Method = 711

func (l *Log) hasOutboxes() bool { return l.control.Map().GetClusterVersion() >= 4 }

// isEarlierRelease reports whether err is the reply of a storage node that has no Holder. A starting node gives it for a moment too.
func (l *Log) isEarlierRelease(err error) bool {
	return !l.hasOutboxes() && strings.Contains(err.Error(), "its role does not serve method")
}

// RetireRoleRevocations precedes a change of the role of user. A restore can return the cluster to version 3, where that change
// does not raise the role version, so a later replay would undo it. The map therefore marks the lowerings that are in effect.
func (l *Log) RetireRoleRevocations(ctx context.Context, namespace api.NamespaceID, user string) error {
	if l.hasOutboxes() {
		return nil
	}
	current := l.control.Map()
	grants := l.store.selectGrants(accounts.GrantRole, func(grant accounts.Grant) bool {
		return grant.Namespace == uint64(namespace) && grant.User == user && !isRetained(grant, current)
	})
	for _, grant := range grants {
		if err := l.revokeGrant(ctx, grant, l.repeatInShard); err != nil {
			return err
		}
		if err := l.control.RetainGrant(ctx, computeDigest(grant)); err != nil {
			return err
		}
	}
	return nil
}

// AddGrants stores committed revocations on every gateway that answers within storeTimeout. It also waits for the
// write of those that this gateway has seen in account changes.
func (l *Log) AddGrants(ctx context.Context, grants ...accounts.Grant) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, grant := range grants {
		added := record{Revoked: setRetentionID(grant, l.control.Map())}
		for _, gateway := range l.listPeers() {
			// A gateway that misses the call fetches the grant later.
			calls.Go(func() {
				_ = l.pool.Call(ctx, gateway.Address, methodAddGrant, rpc.Bytes(encodeRecords([]record{added})), nil)
			})
		}
		l.addRecord(added)
	}
	_ = l.waitForFlush(ctx) // The write continues.
}

func (l *Log) handleAddGrant(ctx context.Context, received record) (storeID uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return l.storeGrants(ctx, storeRequest{Grants: []accounts.Grant{received.Revoked}})
}

// InsertGrant implements accounts.GrantSet.
func (l *Log) InsertGrant(grant accounts.Grant) {
	if l.hasOutboxes() {
		return
	}
	grant.User, grant.ID = strings.Clone(grant.User), strings.Clone(grant.ID) // They may alias an RPC reply.
	l.addRecord(record{Revoked: grant})
	l.insertRetainedGrants(grant)
}

// insertRetainedGrants stores grants with their retention IDs. The first accounts precede the first map, so it keeps them for a later call until there is one.
func (l *Log) insertRetainedGrants(grants ...accounts.Grant) {
	l.pendingMutex.Lock()
	defer l.pendingMutex.Unlock()
	l.pendingGrants = append(l.pendingGrants, grants...)
	if current := l.control.Map(); current.Version > 0 {
		for _, grant := range l.pendingGrants {
			l.addRecord(record{Revoked: setRetentionID(grant, current)})
		}
		l.pendingGrants = nil
	}
}
