package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/externalsort"
)

// ErrBlockUnreadable means that the repository has no intact copy of a block.
var ErrBlockUnreadable = errors.New("the repository has no intact copy of the block")

// BlockReader finds the blocks of a repository. It is safe for concurrent use, and must be closed.
type BlockReader struct {
	repository *Repository
	sorter     externalsort.Sorter
	locations  *externalsort.Table
}

// OpenBlockReader reads the index of the point's repository.
func (p *Point) OpenBlockReader(ctx context.Context) (*BlockReader, error) {
	reader := &BlockReader{repository: p.repository}
	err := p.repository.scanPacks(ctx, new(damageSet), func(stored pack, _ packState) error { return addPackLocations(&reader.sorter, stored) })
	if err == nil {
		reader.locations, err = reader.sorter.Finish(ctx)
	}
	if err != nil {
		reader.Close()
		return nil, err
	}
	return reader, nil
}

// Close releases the temporary files.
func (r *BlockReader) Close() { r.sorter.Close() }

// GetBufferSize returns the capacity with which a buffer suffices for ReadBlock.
func GetBufferSize(ref block.Ref) int { return int(getSealedSize(ref)) }

// ReadBlock returns the bytes of the first intact copy, which may alias buffer.
func (r *BlockReader) ReadBlock(ctx context.Context, ref block.Ref, buffer []byte) ([]byte, error) {
	cause := errors.New("its pack is missing")
	key := makeBlockKey(ref)
	for _, packed := range r.locations.Scan(key, append(slices.Clone(key), 0)) {
		data, err := r.repository.readBlockAt(ctx, ref, unpackLocation(packed), buffer)
		if _, isDamaged := errors.AsType[*DamageError](err); !isDamaged {
			return data, err
		}
		cause = err
	}
	return nil, cmp.Or(r.locations.Err(), fmt.Errorf("%w %s: %w", ErrBlockUnreadable, ref.Hash, cause))
}

// Content is the blocks of a restore point, in the order of their packs. It must be closed.
type Content struct {
	// MissingBlockCount counts the referenced blocks whose packs are missing.
	MissingBlockCount int64
	// TotalBytes is the size of the others.
	TotalBytes int64

	reader *BlockReader
	sorter externalsort.Sorter
	// byLocation maps a packed location to a packed reference.
	byLocation *externalsort.Table
}

// OpenContent reads and authenticates the point's metadata, and locates its blocks.
func (p *Point) OpenContent(ctx context.Context) (*Content, error) {
	reader, err := p.OpenBlockReader(ctx)
	if err != nil {
		return nil, err
	}
	content := &Content{reader: reader}
	err = p.joinReferences(ctx, reader.locations, func(ref block.Ref, packedLocations [][]byte) error {
		if len(packedLocations) == 0 {
			content.MissingBlockCount++
			return nil
		}
		content.TotalBytes += int64(ref.Size)
		return content.sorter.Add(packedLocations[0], ref.AppendPacked(nil))
	})
	if err == nil {
		content.byLocation, err = content.sorter.Finish(ctx)
	}
	if err != nil {
		content.Close()
		return nil, err
	}
	return content, nil
}

// Close releases the temporary files.
func (c *Content) Close() {
	c.reader.Close()
	c.sorter.Close()
}

// Destination receives the blocks of a restore point. Its methods are called concurrently.
type Destination interface {
	// FindMissingBlocks returns the set of those of refs that WriteBlocks must receive.
	FindMissingBlocks(ctx context.Context, refs block.List) (map[block.Hash]bool, error)
	// WriteBlocks must not retain the bytes.
	WriteBlocks(ctx context.Context, blocks []block.Block) error
}

// locatedBlock is a block in a pack.
type locatedBlock struct {
	ref block.Ref
	location
}

// CopyBlocks passes every readable block to destination. It returns the number of those without an intact copy, and the error of one of them.
func (c *Content) CopyBlocks(ctx context.Context, destination Destination, progress *Progress) (damagedCount int64, damage, err error) {
	progress.TotalBytes.Store(c.TotalBytes)
	copier := &packCopier{reader: c.reader, destination: destination, progress: progress}
	tasks, taskContext := c.reader.repository.newTaskGroup(ctx)
	var batch []locatedBlock
	startBatch := func() {
		blocks := batch
		batch = nil
		tasks.Go(func() error { return copier.copyPack(taskContext, blocks) })
	}
	for cursor := c.byLocation.NewCursor(); taskContext.Err() == nil && cursor.Next(); {
		next := locatedBlock{block.UnpackRef(cursor.Value()), unpackLocation(cursor.Key())}
		if len(batch) > 0 && batch[0].packID != next.packID {
			startBatch()
		}
		batch = append(batch, next)
	}
	if len(batch) > 0 {
		startBatch()
	}
	err = cmp.Or(tasks.Wait(), c.byLocation.Err(), ctx.Err())
	if example := copier.damage.Load(); example != nil {
		damage = *example
	}
	return copier.damagedCount.Load(), damage, err
}

type packCopier struct {
	reader       *BlockReader
	destination  Destination
	progress     *Progress
	damagedCount atomic.Int64
	damage       atomic.Pointer[error]
}

// copyPack reads blocks, which are in one pack in ascending order, with one request.
func (c *packCopier) copyPack(ctx context.Context, blocks []locatedBlock) error {
	refs := make(block.List, len(blocks))
	for index, located := range blocks {
		refs[index] = located.ref
	}
	isMissing, err := c.destination.FindMissingBlocks(ctx, refs)
	if err != nil {
		return err
	}
	if blocks = slices.DeleteFunc(blocks, func(located locatedBlock) bool { return !isMissing[located.ref.Hash] }); len(blocks) > 0 {
		last := blocks[len(blocks)-1]
		err = useBuffer(int64(last.offset+getSealedSize(last.ref)-blocks[0].offset), func(buffer []byte) error {
			opened, err := c.readBlocks(ctx, blocks, buffer)
			if err != nil {
				return err
			}
			return c.destination.WriteBlocks(ctx, opened)
		})
	}
	if err == nil {
		c.progress.DoneBytes.Add(refs.Size())
	}
	return err
}

// readBlocks omits the blocks that have no intact copy in any pack.
func (c *packCopier) readBlocks(ctx context.Context, blocks []locatedBlock, buffer []byte) (opened []block.Block, err error) {
	name, startOffset := blocks[0].packID.getName(packDirectory), blocks[0].offset
	readError := c.reader.repository.readRange(ctx, name, int64(startOffset), buffer)
	if err := new(damageSet).absorb(readError); err != nil {
		return nil, err
	}
	packSealer := c.reader.repository.getSealer(name)
	for _, located := range blocks {
		var data []byte
		if err = readError; err == nil {
			data, err = packSealer.openBlock(buffer[located.offset-startOffset:], located.ref, located.location)
		}
		if err != nil {
			data, err = c.reader.ReadBlock(ctx, located.ref, nil)
		}
		switch {
		case errors.Is(err, ErrBlockUnreadable):
			c.damagedCount.Add(1)
			c.damage.CompareAndSwap(nil, new(err))
		case err != nil:
			return nil, err
		default:
			opened = append(opened, block.Block{Ref: located.ref, Data: data})
		}
	}
	return opened, nil
}
