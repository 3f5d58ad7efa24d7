package chain

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const (
	// The blocks of a call wait for credit in groups of this size, or of one larger block.
	maxGroupBytes  = 4 << 20
	maxGroupBlocks = 4096
	// maxParallelGroupCount groups of one call wait or are in flight.
	maxParallelGroupCount = 8
	// bulkLookaheadCount waiting groups are needed so that one of them fits whichever disks have credit.
	bulkLookaheadCount = 24
	// blockOverhead is the credit that a block costs besides its bytes.
	blockOverhead = 2 << 10
)

// Write stores three fsynced copies of every block and returns the lowest GC epoch among their
// stamps. It does not refer to blocks after it returns. After an error, any of the copies may exist.
//
// It waits for the credit of the nodes, for as long as they make progress. The class of the write
// is that of ctx, and at least that of its size.
func (c *Client) Write(ctx context.Context, blocks []Block) (epoch uint64, err error) {
	writes := make([]blockWrite, len(blocks))
	for index, written := range blocks {
		if err := written.Ref().Validate(); err != nil {
			return 0, err
		}
		writes[index].block = written
	}
	return c.writeGroups(ctx, writes)
}

// GetCreditWait returns for how long the oldest write of class that has no credit yet has waited, or 0.
// It ignores bulkLookaheadCount writes of a lower class.
func (c *Client) GetCreditWait(class workclass.Class) time.Duration {
	if class == workclass.Interactive {
		return c.writes[class].credit.getLongestWait(0)
	}
	return c.writes[class].credit.getLongestWait(bulkLookaheadCount)
}

func sumBlockBytes(writes []blockWrite) (byteCount int64) {
	for index := range writes {
		byteCount += int64(len(writes[index].block.Data))
	}
	return byteCount
}

func (c *Client) writeGroups(ctx context.Context, writes []blockWrite) (epoch uint64, err error) {
	byteCount := sumBlockBytes(writes)
	traffic := &c.writes[max(workclass.FromContext(ctx), workclass.ClassifySize(byteCount))]
	if len(writes) == 0 {
		return NoEpoch, nil
	}
	if !traffic.isBulk() && writes[0].list == nil { // The copies of a pin have a list, and go to the members.
		c.selectIntakeWrites(writes)
	}
	if len(writes) == 1 || len(writes) <= maxGroupBlocks && byteCount <= int64(c.getGroupBytes(traffic)) {
		return c.writeGroup(ctx, traffic, writes)
	}
	var mutex sync.Mutex
	groups, ctx := errgroup.WithContext(ctx)
	groups.SetLimit(maxParallelGroupCount)
	epoch = NoEpoch
	for len(writes) > 0 {
		count, _ := countPrefix(writes, maxGroupBlocks, c.getGroupBytes(traffic), func(write blockWrite) int { return len(write.block.Data) })
		group := writes[:count]
		writes = writes[count:]
		groups.Go(func() error {
			groupEpoch, err := c.writeGroup(ctx, traffic, group)
			mutex.Lock()
			defer mutex.Unlock()
			epoch = min(epoch, groupEpoch)
			return err
		})
	}
	err = groups.Wait()
	return epoch, err
}

func (c *Client) writeGroup(ctx context.Context, traffic *lane, writes []blockWrite) (epoch uint64, err error) {
	credit := admission{queue: &traffic.credit, timeout: RequestTimeout.Get(c.settings)}
	epoch = NoEpoch
	err = c.runWithRetries(ctx, func(view *clusterView, deadline *time.Time) error {
		requested := newWriteTicket(view, traffic.credit.class, writes)
		if err := credit.acquire(ctx, requested, deadline); err != nil {
			return err
		}
		if traffic.isBulk() {
			c.probeLink(traffic, requested, writes[0].block.Hash)
		}
		attempt := startWriteAttempt(c.getView(), traffic, writes, c.getHedgeDelay(traffic)+estimateDiskTime(requested.byteCount))
		err := attempt.wait(ctx, *deadline)
		credit.release(err == nil)
		epoch, writes = min(epoch, attempt.epoch), attempt.listUnwritten()
		return err
	})
	return epoch, err
}

// newWriteTicket charges the nodes that would now receive each block. Hedges are not charged.
func newWriteTicket(view *clusterView, class workclass.Class, writes []blockWrite) *ticket {
	created := &ticket{charges: make([]charge, 0, placement.MemberCount)}
	for index := range writes {
		write := &writes[index]
		byteCount := int64(len(write.block.Data)) + blockOverhead
		created.byteCount += byteCount
		list := view.locateHolders(write.block.Hash)
		for holderIndex := range (list.selectWriteQuorum(class, write.getPreferredNodes(list)) &^ write.confirmed).iterateIndexes() {
			created.addCharge(list.holders[holderIndex].health, byteCount)
		}
	}
	return created
}
