package repair

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

var (
	minRate = settings.Bytes("repair.min_rate", 4<<20,
		"Background bytes per second that each disk is guaranteed, whatever the save latency.")
	lastCopyRate = settings.Bytes("repair.last_copy_rate", 32<<20,
		"Bytes per second that each disk is guaranteed while it repairs blocks with one copy.")
	maxRate = settings.Bytes("repair.max_rate", 1<<30,
		"Upper limit of background bytes per second on each disk. Equal to repair.min_rate, it fixes the rate.")
	maxQueueDelay = settings.Duration("repair.max_queue_delay", 10*time.Millisecond,
		"Queueing delay in a machine's network link and CPUs above which background I/O slows down; 0 disables it.")
	maxBlockRate = settings.Int("repair.max_block_rate", 8000,
		"Upper limit of blocks per second that each node copies in, except last copies; 0 disables it.")
	reconcileInterval = settings.Duration("repair.interval", 10*time.Minute,
		"Period at which each member compares digests with the other holders; 0 disables it.")
	writeBackInterval = settings.Duration("storage.write_back_interval", 30*time.Second,
		"Period at which an intake node moves the blocks of each partition to its members. A longer one makes larger batches.")
	scrubInterval = settings.Duration("scrub.interval", 14*24*time.Hour,
		"Period at which every stored block is reread and verified; 0 disables it.")
)

// NewScheduler returns a disk scheduler that follows the rate settings in store.
func NewScheduler(store *settings.Store) *throttle.Scheduler {
	return throttle.NewScheduler(func() throttle.Limits {
		return throttle.Limits{
			Floor:         float64(minRate.Get(store)),
			LastCopyFloor: float64(lastCopyRate.Get(store)),
			MaxQueueDelay: maxQueueDelay.Get(store),
			Ceiling:       float64(maxRate.Get(store)),
		}
	})
}

// newBlockLimiter returns a function that waits until repair.max_block_rate admits blockCount blocks.
// The disk scheduler counts bytes, so it does not bound the CPU time that small blocks take.
func newBlockLimiter(store *settings.Store) func(ctx context.Context, blockCount int) error {
	limiter := rate.NewLimiter(rate.Inf, maxBatchLength)
	return func(ctx context.Context, blockCount int) error {
		blocksPerSecond := maxBlockRate.Get(store)
		if blocksPerSecond <= 0 {
			return nil
		}
		limiter.SetLimit(rate.Limit(blocksPerSecond))
		return limiter.WaitN(ctx, blockCount)
	}
}
