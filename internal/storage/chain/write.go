package chain

import (
	"context"
	"fmt"
	"time"
)

const (
	// A call with more than bulkThreshold bytes uses separate connections, so that small saves do not queue behind it.
	bulkThreshold = 1 << 20
	// One call sends at most one window at a time.
	maxWindowBytes  = 32 << 20
	maxWindowBlocks = 4096
	// Beyond maxBulkBytesInFlight, bulk writes wait instead of overflowing the send queues.
	maxBulkBytesInFlight = 128 << 20
)

// Write stores three fsynced copies of every block and returns the lowest GC epoch among their
// stamps. It does not refer to blocks after it returns. After an error, any of the copies may exist.
func (c *Client) Write(ctx context.Context, blocks []Block) (epoch uint64, err error) {
	writes := make([]blockWrite, len(blocks))
	for index, written := range blocks {
		if err := written.Ref().Validate(); err != nil {
			return 0, err
		}
		writes[index].block = written
	}
	epoch = NoEpoch
	for len(writes) > 0 {
		count, byteCount := countPrefix(writes, maxWindowBlocks, maxWindowBytes, func(write blockWrite) int { return len(write.block.Data) })
		windowEpoch, err := c.writeWindow(ctx, writes[:count], byteCount)
		if err != nil {
			return 0, err
		}
		epoch, writes = min(epoch, windowEpoch), writes[count:]
	}
	return epoch, nil
}

func (c *Client) writeWindow(ctx context.Context, writes []blockWrite, byteCount int) (epoch uint64, err error) {
	traffic := &c.smallWrites
	if byteCount > bulkThreshold {
		traffic = &c.bulkWrites
		if err := c.acquireBulkBudget(ctx, byteCount); err != nil {
			return 0, err
		}
		defer c.bulkWriteBudget.Release(int64(byteCount))
	}
	epoch = NoEpoch
	err = c.runWithRetries(ctx, func(view *clusterView, deadline time.Time) error {
		attempt := startWriteAttempt(view, traffic, writes)
		err := attempt.wait(ctx, c.getHedgeDelay(traffic)+estimateDiskTime(int64(byteCount)), deadline)
		epoch, writes = min(epoch, attempt.epoch), attempt.listUnwritten()
		return err
	})
	return epoch, err
}

func (c *Client) acquireBulkBudget(ctx context.Context, byteCount int) error {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout.Get(c.settings))
	defer cancel()
	if err := c.bulkWriteBudget.Acquire(ctx, int64(byteCount)); err != nil {
		return fmt.Errorf("%w: %d bytes of bulk writes are in flight: %w", ErrOverloaded, maxBulkBytesInFlight, err)
	}
	return nil
}
