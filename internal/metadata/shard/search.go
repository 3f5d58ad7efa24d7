package shard

import (
	"context"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

const (
	// The name index takes up to this share of the node's memory, and at least minNameCacheBytes, which hold 10 million names.
	memoryPerNameCacheByte = 16
	minNameCacheBytes      = 384 << 20
	// maxQueuedSearches bounds the wait of a search step to seconds.
	maxQueuedSearches = 1024
	// coresPerSearchWorker leaves the other cores to saves. One worker suffices, because each step is short.
	coresPerSearchWorker = 8
	// nameRefreshInterval bounds the part of the journal that a search of a large namespace must apply.
	nameRefreshInterval = 2 * time.Second
)

// nameIndexes holds the name indexes of a node, and keeps the large ones complete and current between searches.
type nameIndexes struct {
	cache *nameindex.Cache
	// pending maps each namespace that needs a refresh to its *multiraft.Group.
	pending sync.Map
}

func newNameIndexes() *nameIndexes {
	memoryBytes, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // Zero if unknown.
	return &nameIndexes{cache: nameindex.NewCache(max(minNameCacheBytes, int64(memoryBytes/memoryPerNameCacheByte)))}
}

// answerQuery answers a query of any type from a snapshot of group.
func (n *nameIndexes) answerQuery(group *multiraft.Group, state kv.Reader, query *journalpb.Query) *journalpb.Answer {
	answer := journal.AnswerIndexedQuery(state, query, n.cache)
	if query.GetType() == journalpb.Query_SEARCH_NAMES && answer.Refusal == nil {
		n.pending.Store(query.Namespace, group)
	}
	return answer
}

// refreshPeriodically runs until ctx ends.
func (n *nameIndexes) refreshPeriodically(ctx context.Context) {
	for wait.Sleep(ctx, nameRefreshInterval) == nil {
		for namespace, group := range n.pending.Range {
			n.pending.Delete(namespace)
			if n.refreshIndex(ctx, namespace.(uint64), group.(*multiraft.Group)) {
				n.pending.LoadOrStore(namespace, group)
			}
		}
	}
}

// refreshIndex uses at most half of a core. After a failure, the next search of namespace does the remaining work.
func (n *nameIndexes) refreshIndex(ctx context.Context, namespace uint64, group *multiraft.Group) (isLarge bool) {
	for endID := uint64(nameindex.StartID); endID > 0; {
		startTime := time.Now()
		err := group.View(func(state kv.Reader) error {
			endID, isLarge = journal.RefreshNameIndex(state, namespace, n.cache, endID)
			return nil
		})
		if err != nil || wait.Sleep(ctx, time.Since(startTime)) != nil {
			return false
		}
	}
	return isLarge
}
