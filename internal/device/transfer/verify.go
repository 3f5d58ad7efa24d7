package transfer

import (
	"context"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// VerifyFiles reads hashed local files again, and sets Err of each one that may differ from its Content.ID.
func (m *Manager) VerifyFiles(ctx context.Context, files []*File) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		group.Go(func() error {
			file.Err = m.readUnchanged(file, func(source localfs.File, _ localfs.Info) error {
				list, isFound := m.Database.FindBlockList(file.NodeID, tree.Local, file.Content.ID)
				if !isFound {
					return ErrNeedsHash
				}
				if mappable, isMappable := source.(localfs.Mappable); isMappable {
					mappable.KeepAccessTime() // The atime shows whether an application has read the file.
				}
				return verifyBlocks(ctx, source, list)
			})
			return nil
		})
	}
	_ = group.Wait() // The errors are in files.
}

// verifyBlocks returns ErrNeedsHash unless source has the blocks of list.
func verifyBlocks(ctx context.Context, source io.ReaderAt, list block.List) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	var nextOffset int64
	for _, ref := range list {
		offset := nextOffset
		nextOffset += int64(ref.Size)
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			data := bufferpool.Get(int(ref.Size))
			defer bufferpool.Put(data)
			if readat.ReadFull(source, data, offset) != nil || block.Sum(data) != ref.Hash {
				return ErrNeedsHash
			}
			return nil
		})
	}
	return group.Wait()
}
