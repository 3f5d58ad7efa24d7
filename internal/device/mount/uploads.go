package mount

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
)

const (
	// A file up to maxAttachedSize travels with its commit, while such files total less than attachedBudget.
	maxAttachedSize = 256 << 10
	attachedBudget  = 16 << 20
	// Large and small uploads have separate limits, so that a project file need not wait for a render.
	largeUploadSize     = 16 << 20
	maxLargeUploadCount = 3
	maxSmallUploadCount = 32
	maxEarlyUploadCount = 10
	// Up to maxCachedUploadSize of a saved file is copied to the block cache, unless it is part of a bulk copy or a render.
	maxCachedUploadSize = 64 << 20
)

type uploadLimits struct {
	largeCount, smallCount, earlyCount int
	attachedSize                       int64
}

// upload prepares one version of a file for its commit.
type upload struct {
	node       *node
	snapshot   *content.Snapshot
	attributes api.Attributes
	// number is the last local operation that the version includes.
	number    uint64
	cancel    context.CancelFunc
	sentBytes atomic.Int64
	// attachedSize is the share of attachedBudget.
	attachedSize int64

	// The fields below are valid once isDone is set.
	isDone            bool
	list              block.List
	contentID         block.Hash
	uploaded          client.Content
	attachedBlocks    []block.Block
	hasMediaSignature bool
}

func (u *upload) isCurrent(c *change) bool {
	return u.node == c.node && u.snapshot.Version == c.node.file.GetSummary().Version && c.node.activeWriteCount == 0
}

func (c *change) cancelUpload() {
	if c.upload != nil {
		c.upload.cancel()
		c.upload.snapshot.Release()
		c.ns.filesystem.uploads.attachedSize -= c.upload.attachedSize
		c.upload = nil
	}
}

// startUpload does nothing while the limit of uploads is reached.
func (c *change) startUpload() {
	ns, f := c.ns, c.ns.filesystem
	summary := c.node.file.GetSummary()
	count, limit := &f.uploads.smallCount, maxSmallUploadCount
	if summary.Size >= largeUploadSize {
		count, limit = &f.uploads.largeCount, maxLargeUploadCount
	}
	isAttached := summary.Size <= maxAttachedSize && (summary.IsModified || summary.Size == 0) && f.uploads.attachedSize < attachedBudget
	if !isAttached && *count >= limit || c.node.earlyUploadCount > 0 {
		return
	}
	c.node.captureContent()
	c.markUnsaved()
	ctx, cancel := context.WithCancel(f.ctx)
	started := &upload{node: c.node, snapshot: c.node.stable.snapshot, attributes: c.node.attributes, number: f.lastChangeNumber, cancel: cancel}
	started.snapshot.Retain() // For c.upload.
	started.snapshot.Retain() // For the task.
	if c.upload = started; isAttached {
		started.attachedSize, count = max(started.snapshot.Size, attachedBudget/maxOperationCount/4), new(0)
		f.uploads.attachedSize += started.attachedSize
	}
	*count++
	id, name, chunking, forcedHashes := ns.Info.ID, c.Name, f.account.Identity.Chunking, c.forcedHashes
	examineRewrite := c.prepareExamination(started)
	f.startTask(func() {
		defer started.snapshot.Release()
		err := f.runUpload(ctx, started, id, chunking, forcedHashes)
		if err == nil {
			examineRewrite(ctx)
		}
		if header := [masschange.HeaderBytes]byte{}; err == nil && masschange.IsMediaName(name) {
			_, _ = started.snapshot.ReadAt(header[:], 0) // A short file has no signature.
			started.hasMediaSignature = masschange.HasMediaSignature(name, header)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if *count--; c.upload == started {
			c.finishUpload(err)
		}
		f.wakeCommitters()
	})
}

func (c *change) finishUpload(err error) {
	isOverwritten := errors.Is(err, content.ErrOverwritten) || !c.upload.snapshot.IsIntact()
	if c.upload.isDone = true; err == nil {
		return
	}
	if c.cancelUpload(); !isOverwritten {
		c.recordFailure(err)
	}
}

func (f *Filesystem) runUpload(ctx context.Context, u *upload, id api.NamespaceID, chunking block.Chunking, forcedHashes []block.Hash) (err error) {
	if u.attachedSize > 0 {
		data := make([]byte, u.snapshot.Size)
		if _, err := u.snapshot.ReadAt(data, 0); err != nil {
			return err
		} else if !u.snapshot.IsIntact() {
			return content.ErrOverwritten
		}
		u.attachedBlocks, err = chunking.SplitBytes(data)
		for _, attached := range u.attachedBlocks {
			u.list, u.uploaded.Blocks = append(u.list, attached.Ref), append(u.uploaded.Blocks, api.BlockClaim{Ref: attached.Ref})
		}
	} else if u.list, err = u.snapshot.ComputeBlockList(ctx, chunking); err == nil {
		u.uploaded, err = f.config.Server.RepeatUpload(ctx, id, u.list, u.snapshot, func(size int64) { u.sentBytes.Add(size) }, forcedHashes)
	}
	if err == nil {
		u.contentID = u.list.ContentID()
		f.mutex.Lock()
		isBulk := u.snapshot.Size >= largeUploadSize && f.uploads.largeCount+f.uploads.earlyCount > 1 || u.snapshot.Size > maxAttachedSize && f.uploads.smallCount > maxSmallUploadCount/4
		f.mutex.Unlock()
		if isBulk {
			u.snapshot.CacheBlocks(u.list, 0)
		} else {
			u.snapshot.CacheBlocks(u.list, min(maxCachedUploadSize, f.config.CacheSize/4))
		}
	}
	return err
}

// startEarlyUploads uploads the full blocks of a file that is being written, and continues after its close.
func (c *change) startEarlyUploads() {
	ns, f, target := c.ns, c.ns.filesystem, c.node
	for ns.queue[c] && c.upload == nil && f.connectionErr == nil && f.uploads.earlyCount < maxEarlyUploadCount {
		batch, id := target.file.TakeEarlyBatch(f.account.Identity.Chunking), ns.Info.ID
		if batch == nil {
			return
		}
		f.uploads.earlyCount++
		written := batch.GetExtent() // The draft has these bytes, so the kernel's copy only displaces other data.
		f.sendInvalidation(Invalidation{Node: target.id, WrittenOffset: written.Start, WrittenSize: written.End - written.Start})
		target.earlyUploadCount++
		f.startTask(func() {
			err := batch.Upload(f.ctx, f.config.Server, id, func(size int64) { target.earlySentBytes.Add(size) })
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.uploads.earlyCount--
			// After a failure, the upload that follows the close sends the blocks.
			if target.earlyUploadCount--; err == nil && target.change != nil {
				target.change.startEarlyUploads()
			}
			ns.wakeCommitter()
		})
	}
}
