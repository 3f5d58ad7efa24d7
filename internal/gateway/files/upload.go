package files

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

const (
	uploadBatchBytes = 1 << 20
	// uploadWindowBytes bounds the batches of one upload that are being hashed, wait for credit or are being written.
	uploadWindowBytes = 64 << 20
)

// fileUpload is the pipeline of a streamed file. The caller's goroutine cuts the
// body into batches of blocks; other goroutines hash and write each batch, and
// stage each page once its batches are durable. Memory does not grow with the
// file, apart from its block list.
type fileUpload struct {
	service *Service
	request Request
	ctx     context.Context // ends when a task fails
	tasks   *errgroup.Group

	batch      [][]byte // pooled blocks that are not yet dispatched
	batchBytes int64
	page       *uploadPage
	pageCount  int // pages before page

	mu struct {
		sync.Mutex
		pageHashes []block.Hash
		refsByPage map[block.Hash]block.List
	}
}

// uploadPage is the part of the block list that is being filled or written.
type uploadPage struct {
	// batches are in file order. Each is valid after writes.Wait if the upload has not failed.
	batches []*uploadBatch
	length  int
	writes  sync.WaitGroup
}

type uploadBatch struct {
	refs  block.List
	epoch uint64
	err   error
}

// getUploadBufferSize returns the memory of a streamed file apart from its dispatched batches.
func getUploadBufferSize(chunking block.Chunking) int64 {
	return int64(chunking.GetSplitBufferSize() + uploadBatchBytes + chunking.GetMaxBlockSize())
}

// uploadFile commits body as the content of operation.
func (s *Service) uploadFile(ctx context.Context, request Request, operation api.Operation, body Body, chunking block.Chunking) (api.CommitResult, error) {
	upload := &fileUpload{service: s, request: request, page: new(uploadPage)}
	upload.mu.refsByPage = map[block.Hash]block.List{}
	upload.tasks, upload.ctx = errgroup.WithContext(workclass.NewContext(ctx, max(workclass.FromContext(ctx), workclass.Bulk)))
	defer func() { releaseBlocks(upload.batch) }()

	err := upload.readBody(body, chunking)
	isSingleBatch := upload.page.length == 0 && upload.pageCount == 0
	if err == nil && !isSingleBatch {
		err = upload.dispatchRemainder()
	}
	// A failed task cancels readBody, and a failed read cancels the tasks. The cause is reported.
	if taskError := upload.tasks.Wait(); api.GetCode(err) == "" {
		err = cmp.Or(taskError, err)
	}
	if err != nil {
		return api.CommitResult{}, err
	}
	var attached []chain.Block
	refs, _, _ := upload.page.waitForRefs()
	if isSingleBatch {
		// The bytes stay attached, so a retry at the GC fence can write them again.
		attached, refs = hashBlocks(upload.batch)
	}
	for _, ref := range refs {
		operation.Blocks = append(operation.Blocks, api.BlockClaim{Ref: ref})
	}
	operation.Pages = upload.mu.pageHashes
	save, err := s.newSave(request, []api.Operation{operation}, attached)
	if err != nil {
		return api.CommitResult{}, err
	}
	if !isSingleBatch {
		// The commit pins the blocks again, because their holders may have failed during the upload.
		for _, ref := range refs {
			save.proofs.isAttachedByRef[ref] = false
		}
	}
	return upload.commitWithPages(ctx, save)
}

// commitWithPages runs save after the tasks have ended. It stages each page once more if it is
// missing, because the purge of another file removes the uncommitted pages that share a block with it.
func (u *fileUpload) commitWithPages(ctx context.Context, save *save) (api.CommitResult, error) {
	for {
		result, err := save.run(ctx)
		problem, _ := errors.AsType[*api.Problem](err)
		if problem == nil || len(problem.MissingPages) == 0 || u.mu.refsByPage[problem.MissingPages[0]] == nil {
			return result, err
		}
		save.commit.Pins.IsIncomplete = false
		for _, hash := range problem.MissingPages {
			if refs := u.mu.refsByPage[hash]; refs != nil {
				delete(u.mu.refsByPage, hash)
				if _, err := u.service.stagePage(ctx, u.request, refs, func(block.Ref) bool { return true }); err != nil {
					return api.CommitResult{}, err
				}
			}
		}
	}
}

// readBody dispatches every batch but the last, and stages every page but the last.
func (u *fileUpload) readBody(body Body, chunking block.Chunking) error {
	length, maxLength := body.Length, int64(chunking.BlockSize)*block.PageLength*api.MaxPagesPerFile
	errTooLarge := func() error {
		return api.NewProblem(api.CodeTooLarge, "the file exceeds the limit of %d pages, or %d bytes", api.MaxPagesPerFile, maxLength)
	}
	if length > maxLength {
		return errTooLarge()
	}
	u.tasks.SetLimit(uploadWindowBytes / max(uploadBatchBytes, chunking.BlockSize))
	for data, err := range chunking.Split(body, length) {
		if err = cmp.Or(err, u.ctx.Err()); err != nil {
			return err
		}
		if u.batchBytes >= uploadBatchBytes || u.page.length+len(u.batch) == block.PageLength {
			if err := u.dispatchBatch(); err != nil {
				return err
			}
		}
		if u.page.length == block.PageLength {
			if u.dispatchPage(); u.pageCount == api.MaxPagesPerFile {
				return errTooLarge()
			}
		}
		u.batch = append(u.batch, append(bufferpool.Get(len(data))[:0], data...))
		u.batchBytes += int64(len(data))
	}
	return nil
}

func (u *fileUpload) dispatchRemainder() error {
	err := u.dispatchBatch()
	if err == nil && u.pageCount > 0 {
		u.dispatchPage()
	}
	return err
}

func (u *fileUpload) dispatchBatch() error {
	u.request.Monitor.StartTransfer()
	buffers, size, page, batch := u.batch, u.batchBytes, u.page, new(uploadBatch)
	u.batch, u.batchBytes = nil, 0
	page.batches, page.length = append(page.batches, batch), page.length+len(buffers)
	page.writes.Add(1)
	writeBatch := func() error {
		defer page.writes.Done()
		defer releaseBlocks(buffers)
		var blocks []chain.Block
		blocks, batch.refs = hashBlocks(buffers)
		batch.epoch, batch.err = u.service.writeBlocks(u.ctx, u.request, blocks)
		return batch.err
	}
	// The request's own reservation covers one batch, so an admitted upload never waits for memory.
	if !u.service.buffers.TryAcquire(u.request.User, size) {
		return writeBatch()
	}
	u.tasks.Go(func() error {
		defer u.service.buffers.Release(u.request.User, size)
		return writeBatch()
	})
	return nil
}

func (u *fileUpload) dispatchPage() {
	page, index := u.page, u.pageCount
	u.page, u.pageCount = new(uploadPage), index+1
	u.mu.Lock()
	u.mu.pageHashes = append(u.mu.pageHashes, block.Hash{})
	u.mu.Unlock()
	u.tasks.Go(func() error {
		hash, err := u.stagePage(page)
		u.mu.Lock()
		defer u.mu.Unlock()
		u.mu.pageHashes[index] = hash
		return err
	})
}

func (u *fileUpload) stagePage(page *uploadPage) (block.Hash, error) {
	refs, epoch, err := page.waitForRefs()
	if err != nil {
		return block.Hash{}, err
	}
	u.mu.Lock()
	u.mu.refsByPage[refs.PageHash()] = refs
	u.mu.Unlock()
	isProven := func(block.Ref) bool { return true }
	hash, err := u.service.shards.StagePage(u.ctx, u.request.Scope, refs, shard.Pins{Epoch: epoch, IsProven: isProven})
	if errors.Is(err, shard.ErrStalePins) {
		return u.service.stagePage(u.ctx, u.request, refs, isProven)
	}
	return hash, err
}

// waitForRefs returns the page's references and their lowest GC epoch, once all are written.
func (p *uploadPage) waitForRefs() (refs block.List, epoch uint64, err error) {
	p.writes.Wait()
	epoch = chain.NoEpoch
	for _, batch := range p.batches {
		refs, epoch, err = append(refs, batch.refs...), min(epoch, batch.epoch), cmp.Or(err, batch.err)
	}
	return refs, epoch, err
}

func hashBlocks(buffers [][]byte) ([]chain.Block, block.List) {
	blocks, refs := make([]chain.Block, len(buffers)), make(block.List, len(buffers))
	for index, data := range buffers {
		blocks[index] = chain.NewBlock(data)
		refs[index] = getRef(blocks[index])
	}
	return blocks, refs
}

func releaseBlocks(buffers [][]byte) {
	for _, buffer := range buffers {
		bufferpool.Put(buffer)
	}
}
