package load

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bufferpool"
)

// maxAttachedBytes bounds the block data in one commit request. Further files are uploaded first.
const maxAttachedBytes = 4 << 20

// upload turns planned steps into a commit request.
type upload struct {
	device       *device
	steps        []step
	modifiedTime time.Time
	commit       client.Commit
	// buffer backs commit.Blocks.
	buffer []byte
	// separateIndexes are the steps whose content is uploaded before the commit.
	separateIndexes []int
}

// prepareUpload generates and hashes the content of steps.
func (d *device) prepareUpload(ctx context.Context, steps []step) (*upload, error) {
	u := &upload{device: d, steps: steps, modifiedTime: time.Now()}
	u.commit = client.Commit{
		Operations: make([]api.Operation, len(steps)), HistoryID: d.namespace.historyID, IdempotencyKey: client.NewIdempotencyKey(),
	}
	if byteCount := sumPutBytes(steps); byteCount > 0 {
		u.buffer = bufferpool.Get(int(min(byteCount, maxAttachedBytes)))
	}
	chunking, unused := d.namespace.generator.identity.Chunking, u.buffer
	maxAttachedSize := min(client.SingleRequestSize, chunking.BlockSize*block.PageLength/2)
	for index := range steps {
		current := &steps[index]
		u.commit.Operations[index] = current.buildOperation(u.modifiedTime)
		if !current.isPut() {
			continue
		}
		var err error
		if size := current.body.content.Size(); size <= int64(min(maxAttachedSize, len(unused))) {
			err, unused = u.attachContent(index, unused[:size], chunking), unused[size:]
		} else {
			current.body.blocks, err = chunking.HashFile(ctx, current.body.content, size)
			u.separateIndexes = append(u.separateIndexes, index)
		}
		if err != nil {
			return nil, err
		}
		current.body.id = current.body.blocks.ContentID()
		d.namespace.addBody(current.body)
	}
	return u, nil
}

// attachContent adds the blocks of a step to the request, except those that its base revision has.
func (u *upload) attachContent(index int, data []byte, chunking block.Chunking) error {
	current, operation := &u.steps[index], &u.commit.Operations[index]
	if _, err := current.body.content.ReadAt(data, 0); err != nil {
		return err
	}
	blocks, err := chunking.SplitBytes(data)
	for _, next := range blocks {
		current.body.blocks = append(current.body.blocks, next.Ref)
		operation.Blocks = append(operation.Blocks, api.BlockClaim{Ref: next.Ref})
		if current.base.body == nil || !slices.Contains(current.base.body.blocks, next.Ref) {
			u.commit.Blocks = append(u.commit.Blocks, next)
		}
	}
	return err
}

func (u *upload) sendSeparateContent(ctx context.Context) error {
	for _, index := range u.separateIndexes {
		source := u.steps[index].body
		uploaded, err := u.device.client.UploadContent(ctx, u.device.namespace.id, source.blocks, source.content, nil)
		if err != nil {
			return err
		}
		u.commit.Operations[index].Blocks, u.commit.Operations[index].Pages = uploaded.Blocks, uploaded.Pages
	}
	return nil
}

// sendCommit uploads and commits. It repeats both if garbage collection removes an upload in between.
func (u *upload) sendCommit(ctx context.Context) (api.CommitResult, error) {
	for {
		var result api.CommitResult
		err := u.sendSeparateContent(ctx)
		if err == nil {
			result, err = u.device.client.Commit(ctx, u.device.namespace.id, u.commit)
		}
		if err == nil && u.buffer != nil {
			bufferpool.Put(u.buffer)
		}
		if api.GetCode(err) != api.CodeMissingBlocks || len(u.separateIndexes) == 0 {
			return result, err
		}
	}
}

// sendBlocksOnly uploads all content and never commits it.
func (u *upload) sendBlocksOnly(ctx context.Context) error {
	if err := u.sendSeparateContent(ctx); err != nil || len(u.commit.Blocks) == 0 {
		return err
	}
	_, err := u.device.client.UploadBlocks(ctx, u.device.namespace.id, u.commit.Blocks)
	return err
}
