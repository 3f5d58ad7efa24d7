package load

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// maxBatchBytes is the block data at which sync starts another request.
const maxBatchBytes = 4 << 20

// upload turns planned steps into the requests that sync makes for them.
type upload struct {
	author       *member
	steps        []step
	modifiedTime time.Time
	commit       client.Commit
	// buffer backs smallFiles.
	buffer []byte
	// smallFiles belong to the steps at smallIndexes.
	smallFiles                 []*transfer.SmallFile
	smallIndexes, largeIndexes []int
}

// prepareUpload generates and hashes the content of steps. The readClock value start becomes
// the modification time of the files, from which every worker's devices can time a handover.
func (m *member) prepareUpload(ctx context.Context, steps []step, start time.Duration) (*upload, error) {
	u := &upload{author: m, steps: steps, modifiedTime: clockOrigin.Add(start)}
	u.commit = client.Commit{
		Operations: make([]api.Operation, len(steps)), HistoryID: m.namespace.historyID, IdempotencyKey: client.NewIdempotencyKey(), KeepLogs: true,
	}
	if byteCount := sumPutBytes(steps); byteCount > 0 {
		u.buffer = bufferpool.Get(int(min(byteCount, maxBatchBytes)))
	}
	chunking, unused := m.namespace.generator.identity.Chunking, u.buffer
	for index := range steps {
		current := &steps[index]
		u.commit.Operations[index] = current.buildOperation(u.modifiedTime)
		if !current.isPut() {
			continue
		}
		var err error
		if size := current.body.content.Size(); size <= int64(len(unused)) && transfer.IsSmall(size, 2*int(size)/chunking.BlockSize) {
			err, unused = u.addSmallFile(index, unused[:size], chunking), unused[size:]
		} else {
			current.body.blocks, err = chunking.HashFile(ctx, current.body.content, size)
			u.largeIndexes = append(u.largeIndexes, index)
		}
		if err != nil {
			return nil, err
		}
		current.body.id = current.body.blocks.ContentID()
		m.namespace.addBody(current.body)
	}
	return u, nil
}

func (u *upload) addSmallFile(index int, data []byte, chunking block.Chunking) (err error) {
	current, file := &u.steps[index], &transfer.SmallFile{}
	if _, err := current.body.content.ReadAt(data, 0); err != nil {
		return err
	}
	if current.base.body != nil {
		file.BaseBlocks = current.base.body.blocks
	}
	file.Blocks, err = chunking.SplitBytes(data)
	for _, next := range file.Blocks {
		current.body.blocks = append(current.body.blocks, next.Ref)
	}
	u.smallFiles, u.smallIndexes = append(u.smallFiles, file), append(u.smallIndexes, index)
	return err
}

// sendContent makes the requests that precede the commit.
func (u *upload) sendContent(ctx context.Context, options transfer.SmallFileOptions) error {
	if _, err := transfer.SendSmallFiles(ctx, u.author.client, u.author.namespace.id, u.smallFiles, options); err != nil {
		return err
	}
	u.commit.Blocks = nil
	for position, index := range u.smallIndexes {
		u.commit.Operations[index].Blocks = u.smallFiles[position].Claims
		u.commit.Blocks = append(u.commit.Blocks, u.smallFiles[position].AttachedBlocks...)
	}
	for _, index := range u.largeIndexes {
		source := u.steps[index].body
		uploaded, err := u.author.client.UploadContent(ctx, u.author.namespace.id, source.blocks, source.content, nil)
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
		err := u.sendContent(ctx, transfer.SmallFileOptions{MayAttachBlocks: true})
		if err == nil {
			result, err = u.author.client.Commit(ctx, u.author.namespace.id, u.commit)
		}
		if err == nil && u.buffer != nil {
			bufferpool.Put(u.buffer)
		}
		if api.GetCode(err) != api.CodeMissingBlocks || len(u.largeIndexes) == 0 && !u.hasUploadedSmallFiles() {
			return result, err
		}
	}
}

// sendBlocksOnly uploads all content and never commits it.
func (u *upload) sendBlocksOnly(ctx context.Context) error {
	return u.sendContent(ctx, transfer.SmallFileOptions{})
}

func (u *upload) hasUploadedSmallFiles() bool {
	return len(u.commit.Blocks) == 0 && slices.ContainsFunc(u.smallFiles, func(file *transfer.SmallFile) bool {
		return slices.ContainsFunc(file.Blocks, func(sent block.Block) bool { return !slices.Contains(file.BaseBlocks, sent.Ref) })
	})
}
