package revocations

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// maxStorageHolders bounds the storage nodes that receive a revocation, whatever the size of the cluster.
	maxStorageHolders = 9
	// requiredDomainCount equals the copies of a block, so revocations outlast every failure that the files do.
	requiredDomainCount = 3
	// A copy waits up to copyTimeout for the required holders, and then up to storeTimeout for the others.
	copyTimeout  = 2 * time.Second
	storeTimeout = 500 * time.Millisecond

	outboxInterval = time.Second
	outboxTimeout  = 5 * time.Second
)

// AccountOutbox is the part of accounts.Client that a Copier uses.
type AccountOutbox interface {
	ListOutbox(ctx context.Context, after accounts.Grant) ([]accounts.Grant, error)
	DeleteFromOutbox(ctx context.Context, grants []accounts.Grant) error
}

// Copier sends the revocations of an outbox to their holders. It has no state of its own, and needs cluster version 4.
type Copier struct {
	// NodeID is that of the calling node if it is a gateway, which is a holder even while the map lists it as down.
	NodeID string
	Pool   *rpc.Pool
	GetMap func() *clustermap.Map
}

// selectStorageHolders returns storage nodes that are up, from as many domains as possible. A change of the map replaces few of them.
func selectStorageHolders(current *clustermap.Map) []*clustermap.Node {
	return selectAcrossDomains(slices.DeleteFunc(current.ListNodes(clustermap.RoleStorage), func(member *clustermap.Node) bool { return !member.IsUp() }))
}

// selectAcrossDomains returns at most maxStorageHolders of nodes, which it reorders.
func selectAcrossDomains(nodes []*clustermap.Node) []*clustermap.Node {
	slices.SortStableFunc(nodes, func(left, right *clustermap.Node) int {
		return cmp.Compare(crc32.ChecksumIEEE([]byte(left.ID)), crc32.ChecksumIEEE([]byte(right.ID)))
	})
	countByDomain, indexInDomain := map[string]int{}, map[*clustermap.Node]int{}
	for _, member := range nodes {
		indexInDomain[member] = countByDomain[member.Domain]
		countByDomain[member.Domain]++
	}
	slices.SortStableFunc(nodes, func(left, right *clustermap.Node) int { return cmp.Compare(indexInDomain[left], indexInDomain[right]) })
	return nodes[:min(len(nodes), maxStorageHolders)]
}

func countStorageDomains(nodes []*clustermap.Node) int {
	domains := map[string]bool{}
	for _, member := range nodes {
		if member.Role == clustermap.RoleStorage {
			domains[member.Domain] = true
		}
	}
	return len(domains)
}

// CopyGrants stores grants on every gateway and storage holder. It fails if none has them. isDurable reports that
// storage nodes in requiredDomainCount domains have them, or in all that are up; only then may they leave the outbox.
func (c Copier) CopyGrants(ctx context.Context, grants []accounts.Grant) (isDurable bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	current := c.GetMap()
	request := storeRequest{lineageField: newLineageField(current)}
	for _, grant := range grants {
		request.Grants = append(request.Grants, setRetentionID(grant, current))
	}
	holders := selectStorageHolders(current)
	for _, gateway := range current.ListNodes(clustermap.RoleGateway) {
		if gateway.IsUp() || gateway.ID == c.NodeID {
			holders = append(holders, gateway)
		}
	}
	results := make(chan *clustermap.Node, len(holders)) // nil is a failure.
	for _, holder := range holders {
		go func() {
			if _, err := callJSON[uint64](ctx, c.Pool, holder.Address, methodStoreGrants, request); err != nil {
				holder = nil
			}
			results <- holder
		}()
	}
	var stored []*clustermap.Node
	for range holders {
		if holder := <-results; holder != nil && !isDurable {
			stored = append(stored, holder)
			if isDurable = countStorageDomains(stored) >= min(countStorageDomains(holders), requiredDomainCount); isDurable {
				time.AfterFunc(storeTimeout, cancel)
			}
		}
	}
	if len(stored) == 0 {
		return false, fmt.Errorf("none of %d gateways and storage nodes has stored the revocations within %s", len(holders), copyTimeout)
	}
	return isDurable, nil
}

// FlushAccountOutbox returns nil once each revocation that the control group committed before the call has a copy.
func (c Copier) FlushAccountOutbox(ctx context.Context, outbox AccountOutbox) error {
	ctx, cancel := context.WithTimeout(ctx, outboxTimeout)
	defer cancel()
	for after := (accounts.Grant{}); ; {
		grants, err := outbox.ListOutbox(ctx, after)
		if err != nil || len(grants) == 0 {
			return err
		}
		isDurable, err := c.CopyGrants(ctx, grants)
		if isDurable {
			_ = outbox.DeleteFromOutbox(ctx, grants) // The next flush repeats it.
		}
		if err != nil || len(grants) < accounts.OutboxPageLength {
			return err
		}
		after = grants[len(grants)-1]
	}
}

// FlushAccountOutboxPeriodically covers the requests that ended before their flush, while isLeader reports true and until ctx ends.
func (c Copier) FlushAccountOutboxPeriodically(ctx context.Context, outbox AccountOutbox, logger *slog.Logger, isLeader func() bool) {
	for wait.Sleep(ctx, outboxInterval) == nil {
		if !isLeader() || c.GetMap().GetClusterVersion() < 4 {
			continue
		}
		if err := c.FlushAccountOutbox(ctx, outbox); err != nil && ctx.Err() == nil {
			logger.Warn("the outbox of revocations was not flushed; retrying", "error", err)
		}
	}
}
