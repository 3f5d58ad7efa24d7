package shard

import (
	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
)

const (
	// The name index takes up to this share of the node's memory, and at least minNameCacheBytes, which hold 10 million names.
	memoryPerNameCacheByte = 16
	minNameCacheBytes      = 384 << 20
	// maxQueuedSearches bounds the wait of a search step to seconds.
	maxQueuedSearches = 1024
)

func newNameCache() *nameindex.Cache {
	memoryBytes, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // Zero if unknown.
	return nameindex.NewCache(max(minNameCacheBytes, int64(memoryBytes/memoryPerNameCacheByte)))
}
