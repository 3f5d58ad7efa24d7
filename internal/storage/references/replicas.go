package references

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// MaxRate bounds the load that jobs put on the shards.
var MaxRate = settings.Int("jobs.max_references_per_s", 1_000_000,
	"Block references that garbage collection and fsck read per second through each metadata node. 0 removes the limit.")

// A replica that has not answered after hedgeDelay, or has failed, is joined by another.
const hedgeDelay = time.Second

// Reader lists the references of the shards for the jobs on one metadata node.
type Reader struct {
	GetMap   func() *clustermap.Map
	Shards   *shard.Client
	Pool     *rpc.Pool
	Settings *settings.Store

	limiter settings.Limiter
}

// Page is the result of a ListFunc.
type Page struct {
	Refs    block.List
	HasMore bool
}

// NewListFunc returns a ListFunc for the union of replicaCount replicas that have a fence of at least minFence.
// With two, a block counts as unreferenced only if both say so, and one damaged replica cannot make GC delete it.
func (r *Reader) NewListFunc(minFence uint64, replicaCount int) ListFunc {
	return func(ctx context.Context, shardIndex int, from, last block.Hash, limit int) (block.List, bool, error) {
		pages, err := r.readReplicas(ctx, shardIndex, replicaCount, func(ctx context.Context, replica *shard.Client) (page Page, err error) {
			page.Refs, page.HasMore, err = replica.ListReferences(ctx, shardIndex, minFence, from, last, limit)
			return page, err
		})
		if err != nil {
			return nil, false, err
		}
		union := UnitePages(pages)
		return union.Refs, union.HasMore, r.limiter.Wait(ctx, len(union.Refs)*replicaCount, func() int64 { return int64(MaxRate.Get(r.Settings)) })
	}
}

// readReplicas returns the answers of replicaCount distinct voters, chosen at random.
func (r *Reader) readReplicas(ctx context.Context, shardIndex, replicaCount int, read func(context.Context, *shard.Client) (Page, error)) ([]Page, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clusterMap := r.GetMap()
	if shardIndex >= clusterMap.ShardCount() {
		return nil, fmt.Errorf("map version %d does not have group %d yet", clusterMap.Version, shardIndex+1)
	}
	voters := slices.Clone(clusterMap.Groups[shardIndex+1].Voters)
	rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	voters = slices.Concat(slices.DeleteFunc(slices.Clone(voters), func(id string) bool { return !clusterMap.IsUp(id) }), slices.DeleteFunc(voters, clusterMap.IsUp))
	type outcome struct {
		page Page
		err  error
	}
	outcomes, startedCount := make(chan outcome, len(voters)), 0
	startRead := func() {
		if startedCount < len(voters) {
			replica := r.Shards.AtReplica(r.Pool, clusterMap.Nodes[voters[startedCount]].Address)
			startedCount++
			go func() {
				page, err := read(ctx, replica)
				outcomes <- outcome{page, err}
			}()
		}
	}
	for range replicaCount {
		startRead()
	}
	var pages []Page
	var failures []error
	for len(pages) < replicaCount {
		if len(voters)-len(failures) < replicaCount {
			return nil, fmt.Errorf("fewer than %d of %d replicas answered: %w", replicaCount, len(voters), errors.Join(failures...))
		}
		select {
		case <-time.After(hedgeDelay):
			startRead()
		case finished := <-outcomes:
			if finished.err == nil {
				pages = append(pages, finished.page)
			} else {
				failures = append(failures, finished.err)
				startRead()
			}
		}
	}
	return pages, nil
}

// UnitePages returns the union of pages that start at the same hash, up to the last hash that all of them cover.
func UnitePages(pages []Page) (union Page) {
	for _, page := range pages {
		if page.HasMore && len(page.Refs) == 0 {
			return page // The scanner refuses it.
		}
		union.Refs, union.HasMore = append(union.Refs, page.Refs...), union.HasMore || page.HasMore
	}
	if len(pages) == 1 || !slices.ContainsFunc(pages, func(page Page) bool { return !slices.Equal(page.Refs, pages[0].Refs) }) {
		return Page{pages[0].Refs, union.HasMore}
	}
	slices.SortFunc(union.Refs, func(a, b block.Ref) int { return CompareHashes(a.Hash, b.Hash) })
	union.Refs = slices.CompactFunc(union.Refs, func(a, b block.Ref) bool { return a.Hash == b.Hash })
	for _, page := range pages {
		if page.HasMore {
			union.Refs = union.Refs[:countThrough(union.Refs, page.Refs[len(page.Refs)-1].Hash)]
		}
	}
	return union
}
