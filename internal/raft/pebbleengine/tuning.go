package pebbleengine

import (
	"math"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// journal/metadata-large-state.md has the measurements behind these values.
const (
	// The block cache takes this share of the memory, and at least minCacheSize.
	memoryPerCacheByte = 16
	minCacheSize       = 256 << 20
	// maxTableSize bounds a table's Bloom filter, which a lookup that misses the cache reads whole.
	maxTableSize = 32 << 20
	maxOpenFiles = 16 << 10
	// maxDataPerCacheByte is the ratio up to which the cache holds the last level's frequently used filters.
	maxDataPerCacheByte = 128

	// Commits slow down beyond slowdownSublevelCount overlapping tables in level 0. Their rate
	// starts at slowdownBytesPerSecond and halves with each sublevelsPerHalving more.
	slowdownSublevelCount  = 12
	slowdownBytesPerSecond = 128 << 20
	sublevelsPerHalving    = 2
	maxCommitDelay         = 500 * time.Millisecond

	statisticsInterval = 500 * time.Millisecond
)

// Statistics describes the database, at most statisticsInterval ago.
type Statistics struct {
	DiskBytes, CompactionDebtBytes uint64
	// SublevelCount is the number of tables in level 0 that a lookup may have to consult.
	SublevelCount                 int
	CacheHitCount, CacheMissCount int64
	// CommitDelay is the total time for which commits have waited for flushes and compactions.
	CommitDelay time.Duration
}

func chooseCacheSize() int64 {
	limit := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)
	memoryBytes, _ := limit() // zero if unknown
	return max(minCacheSize, int64(memoryBytes/memoryPerCacheByte))
}

// GetStatistics never blocks.
func (e *Engine) GetStatistics() Statistics {
	statistics := *e.statistics.Load()
	statistics.CommitDelay = time.Duration(e.commitDelay.Load())
	return statistics
}

func (e *Engine) sampleStatistics() {
	metrics := e.database.Metrics()
	e.statistics.Store(&Statistics{
		DiskBytes: metrics.DiskSpaceUsage(), CompactionDebtBytes: metrics.Compact.EstimatedDebt, SublevelCount: int(metrics.Levels[0].Sublevels),
		CacheHitCount: metrics.BlockCache.Hits, CacheMissCount: metrics.BlockCache.Misses,
	})
}

func (e *Engine) sampleStatisticsUntilClosed() {
	for {
		select {
		case <-e.closed:
			return
		case <-time.After(statisticsInterval):
			e.sampleStatistics()
		}
	}
}

// canCacheLastLevelFilters is false once reading a filter would usually cost more than the data block that it saves.
func (e *Engine) canCacheLastLevelFilters() bool {
	return e.statistics.Load().DiskBytes <= maxDataPerCacheByte*uint64(e.options.CacheSize)
}

// computeCommitDelay paces commits to what compactions absorb. Pebble's own write
// stall does not apply to ingested tables, so level 0 would otherwise grow without limit.
func computeCommitDelay(size, sublevelCount int) time.Duration {
	if sublevelCount <= slowdownSublevelCount {
		return 0
	}
	bytesPerSecond := slowdownBytesPerSecond / math.Exp2(float64(sublevelCount-slowdownSublevelCount)/sublevelsPerHalving)
	return time.Duration(min(float64(size)/bytesPerSecond*float64(time.Second), float64(maxCommitDelay)))
}
