package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bufferpool"
	"github.com/tessera-drive/tessera/internal/chain"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/shard"
)

const (
	uploadBatchBytes = 1 << 20
	// uploadWindowBytes bounds the batches of one upload that are being hashed or written.
	uploadWindowBytes = 64 << 20
)

// fileUpload is the pipeline of a streamed PUT. The handler's goroutine cuts the
// body into batches of blocks; other goroutines hash and write each batch, and
// stage each page once its batches are durable. Memory does not grow with the
// file, apart from one hash per page.
type fileUpload struct {
	gateway *Gateway
	call    *call
	ctx     context.Context // ends when a task fails
	tasks   *errgroup.Group

	batch      [][]byte // pooled blocks that are not yet dispatched
	batchBytes int64
	page       *uploadPage
	pageCount  int // pages before page

	mu struct {
		sync.Mutex
		epoch      uint64 // lowest GC epoch of the finished writes
		pageHashes []block.Hash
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

// uploadFile commits the request body as the content of operation.
func (g *Gateway) uploadFile(ctx context.Context, call *call, operation api.Operation) (api.CommitResult, error) {
	upload := &fileUpload{gateway: g, call: call, page: new(uploadPage)}
	upload.mu.epoch = chain.NoEpoch
	upload.tasks, upload.ctx = errgroup.WithContext(ctx)
	defer func() { releaseBlocks(upload.batch) }()

	err := upload.readBody(settings.GetChunking(g.runtime.Settings))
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
	save, err := g.newSave(call, []api.Operation{operation}, attached)
	if err != nil {
		return api.CommitResult{}, err
	}
	if !isSingleBatch {
		save.writeEpoch = &upload.mu.epoch
		for _, ref := range refs {
			save.proofs.isAttachedByRef[ref] = false
		}
	}
	return save.run(ctx)
}

// readBody dispatches every batch but the last, and stages every page but the last.
func (u *fileUpload) readBody(chunking block.Chunking) error {
	length, maxLength := u.call.request.ContentLength, int64(chunking.BlockSize)*block.PageLength*api.MaxPagesPerFile
	errTooLarge := func() error {
		return api.NewProblem(api.CodeTooLarge, "the file exceeds the limit of %d pages, or %d bytes", api.MaxPagesPerFile, maxLength)
	}
	if length > maxLength {
		return errTooLarge()
	}
	u.tasks.SetLimit(uploadWindowBytes / max(uploadBatchBytes, chunking.BlockSize))
	for data, err := range chunking.Split(u.call, length) {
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
	u.call.watchdog.ignoreShard()
	if err := u.call.reserveBuffer(u.ctx, u.batchBytes); err != nil {
		return err
	}
	buffers, size, page, batch := u.batch, u.batchBytes, u.page, new(uploadBatch)
	u.batch, u.batchBytes = nil, 0
	page.batches, page.length = append(page.batches, batch), page.length+len(buffers)
	page.writes.Add(1)
	u.tasks.Go(func() error {
		defer page.writes.Done()
		defer u.call.releaseBuffer(size)
		defer releaseBlocks(buffers)
		var blocks []chain.Block
		blocks, batch.refs = hashBlocks(buffers)
		batch.epoch, batch.err = u.gateway.writeBlocks(u.ctx, u.call, blocks)
		u.mu.Lock()
		defer u.mu.Unlock()
		u.mu.epoch = min(u.mu.epoch, batch.epoch)
		return batch.err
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
	isProven := func(block.Ref) bool { return true }
	hash, err := u.gateway.shards.StagePage(u.ctx, u.call.scope, refs, shard.Pins{Epoch: epoch, IsProven: isProven})
	if errors.Is(err, shard.ErrStalePins) {
		return u.gateway.stagePage(u.ctx, u.call, refs, isProven)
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
