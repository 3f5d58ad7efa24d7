package revocations

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// collectionTimeout exceeds collectionGracePeriod and a callTimeout.
const collectionTimeout = 10 * time.Second

// CollectGrants returns every acknowledged revocation, for a restore point. This gateway may have been down, so it reads the holders as a new history does.
// isComplete is false if too few of them have answered.
func (l *Log) CollectGrants(ctx context.Context) (grants []accounts.Grant, isComplete bool, err error) {
	if err := l.WaitForAccounts(ctx); err != nil {
		return nil, false, err
	}
	// The gateway's own store must not receive them, because it repeats only the grants that are new to it.
	l.enterLineage()
	scratch := &Log{Holder: &Holder{logger: l.logger, getMap: l.getMap, store: l.store.clone()}, runtime: l.runtime, control: l.control, pool: l.pool}
	holders := newCollection(scratch)
	defer holders.tasks.Wait()
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	isComplete = holders.waitForQuorum(ctx) == nil
	grants, _ = scratch.store.listGrants()
	return grants, isComplete, nil
}

// RestoreGrants stores the result of CollectGrants on the storage holders of current, from which gateways collect and repeat them.
func RestoreGrants(ctx context.Context, pool *rpc.Pool, current *clustermap.Map, grants []accounts.Grant) error {
	holders := selectStorageHolders(current)
	if count := countStorageDomains(holders); count < requiredDomainCount {
		return fmt.Errorf("storage nodes are up in %d failure domains, expected at least %d", count, requiredDomainCount)
	}
	calls, ctx := errgroup.WithContext(ctx)
	for _, holder := range holders {
		calls.Go(func() error {
			for page := range slices.Chunk(grants, grantPageLength) {
				if _, err := callJSON[uint64](ctx, pool, holder.Address, methodStoreGrants, storeRequest{lineageField: newLineageField(current), Grants: page}); err != nil {
					return fmt.Errorf("store revocations on node %s: %w", holder.ID, err)
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// SelectRepeatedGrants returns the access that gateways will revoke for grants in the history of current.
func SelectRepeatedGrants(grants []accounts.Grant, current *clustermap.Map) (repeated []accounts.Grant) {
	for _, grant := range grants {
		if !isRetained(grant, current) {
			grant.RetentionID = 0
			repeated = append(repeated, grant)
		}
	}
	return repeated
}

// ListAdministratorDigests returns the keys in clustermap.Map.RetainedGrants that keep user an enabled administrator.
func ListAdministratorDigests(user *accounts.User) (digests []uint64) {
	for _, grant := range accounts.ListAdministratorGrants(user) {
		digests = append(digests, computeDigest(grant))
	}
	return digests
}

// waitForRestore returns nil once no restore from a repository is pending. Until then the cluster lacks blocks and revocations.
func (l *Log) waitForRestore(ctx context.Context, current *clustermap.Map) (err error) {
	if pointID := current.GetPendingRestore(); pointID != "" {
		l.logger.Warn("the cluster is not served until its restore from a repository has finished", "point", pointID)
	}
	for err == nil && current.GetPendingRestore() != "" {
		current, err = l.control.WaitForChange(ctx, current.Version)
	}
	return err
}
