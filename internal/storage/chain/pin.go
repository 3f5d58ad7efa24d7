package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// PinMode selects the evidence on which a node confirms a copy.
type PinMode uint8

const (
	// PinFromMemory trusts the node's index.
	PinFromMemory PinMode = iota
	// PinVerified makes the node read the copy and verify its checksum.
	PinVerified
	// PinAndScrub trusts the index, and makes the node verify the copy ahead of its periodic scrub.
	PinAndScrub
)

const (
	maxPinWindowBlocks = 16384
	// maxVerifiedWindowBytes bounds the disk reads of one window, which must end within RequestTimeout.
	maxVerifiedWindowBytes = 128 << 20
	// Under-replicated blocks are copied in batches of this size.
	maxCopyBatchBlocks = 256
	maxCopyBatchBytes  = 16 << 20
)

// PinResult is the outcome of a pin.
type PinResult struct {
	// Epoch is the lowest GC epoch among the stamps, or NoEpoch if no copy was pinned.
	Epoch uint64
	// Missing lists the blocks that are not pinned. A reference with the wrong size is missing.
	Missing []block.Hash
	// HasUnaskedHolders tells that a node that is down, or whose read failed, may hold some of Missing.
	HasUnaskedHolders bool
}

// Pin stamps three copies of every block, in distinct failure domains. It first copies a block
// that has only one or two, and reports a block that no live node holds as missing.
func (c *Client) Pin(ctx context.Context, refs []block.Ref, mode PinMode) (PinResult, error) {
	return pinInWindows(refs, mode, func(window []block.Ref, result *PinResult) error {
		var underReplicated []pendingPin
		err := c.runWithRetries(ctx, func(view *clusterView, deadline *time.Time) error {
			attempt := newPinAttempt(view, window, mode, view.locateHolders)
			err := attempt.run(ctx, *deadline)
			var answered []pendingPin
			answered, window = attempt.collectResults(result)
			underReplicated = append(underReplicated, answered...)
			if len(window) == 0 {
				return nil
			}
			return err
		})
		for err == nil && len(underReplicated) > 0 {
			count, _ := countPrefix(underReplicated, maxCopyBatchBlocks, maxCopyBatchBytes, func(pending pendingPin) int { return int(pending.pin.ref.Size) })
			err = c.copyBlocks(ctx, underReplicated[:count], result)
			underReplicated = underReplicated[count:]
		}
		return err
	})
}

// PinMembers verifies and stamps the copies on the three members of exactly this version of
// partition. It copies nothing: a block that any member lacks is missing.
func (c *Client) PinMembers(ctx context.Context, partition *placement.Partition, refs []block.Ref) (PinResult, error) {
	return pinInWindows(refs, PinVerified, func(window []block.Ref, result *PinResult) error {
		view := c.getView()
		members := view.resolveHolders(&placement.Partition{ID: partition.ID, Version: partition.Version, Members: partition.Members})
		attempt := newPinAttempt(view, window, PinVerified, func(block.Hash) *holderList { return members })
		err := attempt.run(ctx, time.Now().Add(RequestTimeout.Get(c.settings)))
		underReplicated, unanswered := attempt.collectResults(result)
		if len(unanswered) > 0 {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		for _, pending := range underReplicated {
			result.Missing = append(result.Missing, pending.pin.ref.Hash)
		}
		return nil
	})
}

func pinInWindows(refs []block.Ref, mode PinMode, pinWindow func([]block.Ref, *PinResult) error) (PinResult, error) {
	for _, ref := range refs {
		if err := ref.Validate(); err != nil {
			return PinResult{}, err
		}
	}
	result := PinResult{Epoch: NoEpoch}
	for len(refs) > 0 {
		count := min(len(refs), maxPinWindowBlocks)
		if mode == PinVerified {
			count, _ = countPrefix(refs, count, maxVerifiedWindowBytes, func(ref block.Ref) int { return int(ref.Size) })
		}
		if err := pinWindow(refs[:count], &result); err != nil {
			return PinResult{}, err
		}
		refs = refs[count:]
	}
	return result, nil
}

// copyBlocks reads each block from any holder and writes the copies that it lacks.
func (c *Client) copyBlocks(ctx context.Context, batch []pendingPin, result *PinResult) error {
	writes := make([]blockWrite, 0, len(batch))
	var hasUnreadableBlocks atomic.Bool
	readers, readContext := errgroup.WithContext(ctx)
	for _, pending := range batch {
		confirmed := pending.getConfirmed(result)
		if pending.pin.list.hasQuorum(confirmed) {
			continue // A slow node has answered since.
		}
		writes = append(writes, blockWrite{block: Block{Hash: pending.pin.ref.Hash}, list: pending.pin.list, confirmed: confirmed})
		write := &writes[len(writes)-1]
		hasDownNodeConfirmed := confirmed&^pending.pin.list.selectCurrent(holder.IsUp) != 0
		readers.Go(func() error {
			data, err := c.readBlock(readContext, newBlockRequest(methodReadForPin, pending.pin.ref), hasDownNodeConfirmed)
			switch {
			case err == nil:
				// Hashing again binds the piece table to bytes that are known to be right.
				if copied := NewBlock(data); copied.Hash == write.block.Hash {
					write.block = copied
				} else {
					return fmt.Errorf("%w: block %s changed in memory", ErrUnavailable, write.block.Hash)
				}
			case errors.Is(err, errUnreadable):
				hasUnreadableBlocks.Store(true)
			case !errors.Is(err, ErrNotFound):
				return err
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	result.HasUnaskedHolders = result.HasUnaskedHolders || hasUnreadableBlocks.Load()
	writes = slices.DeleteFunc(writes, func(write blockWrite) bool {
		if write.block.Data == nil {
			result.Missing = append(result.Missing, write.block.Hash)
			result.HasUnaskedHolders = result.HasUnaskedHolders || slices.ContainsFunc(c.getView().locateHolders(write.block.Hash).holders, isDown) ||
				slices.ContainsFunc(write.list.holders, isDown)
		}
		return write.block.Data == nil
	})
	if len(writes) == 0 {
		return nil
	}
	c.pinCopyCount.Add(float64(len(writes)))
	epoch, err := c.writeGroups(ctx, writes)
	result.Epoch = min(result.Epoch, epoch)
	return err
}

func isDown(candidate holder) bool { return !candidate.IsUp() && candidate.State != placement.Removed }
