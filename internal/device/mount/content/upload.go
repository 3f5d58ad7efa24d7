package content

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/pagecache"
)

const (
	earlyBatchSize = 16 << 20
	// earlyTransferSize is the priority of an upload whose final size is unknown. Saves of smaller files overtake it.
	earlyTransferSize = 1 << 30
)

// ErrOverwritten means that the file was modified in place while a snapshot of it was read.
var ErrOverwritten = errors.New("the file was modified during its upload")

// Uploader is the part of *client.Client that uploads content.
type Uploader interface {
	RepeatUpload(ctx context.Context, namespace api.NamespaceID, list block.List, source io.ReaderAt, onProgress func(int64), forcedHashes []block.Hash) (client.Content, error)
	StagePage(ctx context.Context, namespace api.NamespaceID, claims []api.BlockClaim) (block.Hash, error)
}

// listKnownBlocks returns, by offset, the blocks of s whose hashes are known without reading them.
func (s *Snapshot) listKnownBlocks() (map[int64]block.Ref, error) {
	known := map[int64]block.Ref{}
	if s.SourceLimit > 0 {
		source, err := s.store.loadLayout(s.Source)
		if err != nil {
			return nil, err
		}
		for index, ref := range source.refs {
			end := source.ends[index]
			// The last block is usually short, so it is joined with appended bytes.
			isExtended := end == s.Source.Size && s.Size > end
			if start := end - int64(ref.Size); end <= s.SourceLimit && !isExtended && !s.Extents.overlapsRange(start, end) {
				known[start] = ref
			}
		}
	}
	if s.draft != nil {
		s.draft.mutex.Lock()
		defer s.draft.mutex.Unlock()
		for start, ref := range s.draft.earlyRefs {
			if ref.Size > 0 && s.Extents.coversRange(start, start+int64(ref.Size)) {
				known[start] = *ref
			}
		}
	}
	return known, nil
}

// ComputeBlockList returns the blocks of s. It reads only those that were modified and are not yet hashed.
func (s *Snapshot) ComputeBlockList(ctx context.Context, chunking block.Chunking) (list block.List, err error) {
	known, err := s.listKnownBlocks()
	if err != nil {
		return nil, err
	}
	var offset int64
	for _, start := range append(slices.Sorted(maps.Keys(known)), s.Size) {
		if start > offset {
			refs, err := chunking.HashFile(ctx, io.NewSectionReader(s, offset, start-offset), start-offset)
			if err != nil {
				return nil, err
			}
			list = append(list, refs...)
		}
		if ref, isKnown := known[start]; isKnown {
			list, offset = append(list, ref), start+int64(ref.Size)
		}
	}
	if !s.IsIntact() {
		return nil, ErrOverwritten
	}
	return list, nil
}

// CacheBlocks copies the modified blocks of list, the result of ComputeBlockList, to the block cache if they total at most maxSize.
func (s *Snapshot) CacheBlocks(list block.List, maxSize int64) {
	if len(list) > api.MaxInlineStateBlocks {
		s.store.lists.PutBlockList(list.ContentID(), list)
	}
	blocks, modifiedSize := newLayout(list), int64(0)
	var indexes []int
	for index, ref := range list {
		if end := blocks.ends[index]; s.Extents.overlapsRange(end-int64(ref.Size), end) && !s.store.cache.Contains(ref.Hash) {
			indexes, modifiedSize = append(indexes, index), modifiedSize+int64(ref.Size)
		}
	}
	for _, index := range indexes {
		if modifiedSize > maxSize {
			return
		}
		data := bufferpool.Get(int(list[index].Size))
		if s.fillBuffer(data, blocks.ends[index]-int64(len(data)), false) == nil && s.IsIntact() {
			_ = s.store.cache.Put(list[index].Hash, data) // The server has the block too.
		}
		bufferpool.Put(data)
	}
}

// EarlyBatch is a run of full blocks of a file that is still being written.
type EarlyBatch struct {
	draft *draft
	start int64
	refs  []*block.Ref
}

// TakeEarlyBatch returns the next run of blocks that are completely written, or nil. The caller must call Upload.
func (f *File) TakeEarlyBatch(chunking block.Chunking) *EarlyBatch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.draft == nil || chunking.Chunker != block.Fixed {
		return nil
	}
	f.draft.mutex.Lock()
	defer f.draft.mutex.Unlock()
	blockSize := int64(chunking.BlockSize)
	blockCount := min(max(1, earlyBatchSize/blockSize), block.PageLength)
	start := max(f.draft.earlyEnd, f.state.SourceLimit+(blockSize-f.state.SourceLimit%blockSize)%blockSize)
	if !f.state.Extents.coversRange(start, start+blockCount*blockSize) || f.draft.earlyRefs != nil && f.draft.earlyBlockSize != blockSize {
		return nil
	}
	if f.draft.earlyRefs == nil {
		f.draft.earlyRefs, f.draft.earlyBlockSize = map[int64]*block.Ref{}, blockSize
	}
	batch := &EarlyBatch{draft: f.draft.retain(), start: start}
	for index := range blockCount {
		batch.refs = append(batch.refs, &block.Ref{})
		f.draft.earlyRefs[start+index*blockSize] = batch.refs[index]
	}
	f.draft.earlyEnd = start + blockCount*blockSize
	return batch
}

// GetExtent returns the bytes of the file that b covers.
func (b *EarlyBatch) GetExtent() Extent {
	return Extent{b.start, b.start + int64(len(b.refs))*b.draft.earlyBlockSize}
}

// Upload hashes and stages the blocks, so that the file's commit neither reads nor sends them.
func (b *EarlyBatch) Upload(ctx context.Context, server Uploader, namespace api.NamespaceID, onProgress func(int64)) error {
	defer b.draft.release()
	file, err := b.draft.openFile()
	if err != nil {
		return err
	}
	defer b.draft.closeFile()
	section, data := io.NewSectionReader(file, b.start, int64(len(b.refs))*b.draft.earlyBlockSize), bufferpool.Get(int(b.draft.earlyBlockSize))
	b.draft.retain()
	b.draft.store.startTask(func() {
		defer b.draft.release()
		b.draft.startWriteback(b.start + section.Size())
	})
	var list block.List
	for range b.refs {
		if _, err := io.ReadFull(section, data); err != nil {
			return err
		}
		list = append(list, block.New(data).Ref)
	}
	bufferpool.Put(data)
	b.draft.mutex.Lock()
	for index, ref := range list {
		*b.refs[index] = ref // A write since TakeEarlyBatch has removed the pointer from earlyRefs.
	}
	b.draft.mutex.Unlock()
	uploaded, err := server.RepeatUpload(flow.WithTransferSize(ctx, earlyTransferSize), namespace, list, section, onProgress, nil)
	if err == nil {
		_, err = server.StagePage(ctx, namespace, uploaded.Blocks)
		pagecache.EvictRange(file, b.start, section.Size()) // The next writes reuse the memory.
	}
	return err
}
