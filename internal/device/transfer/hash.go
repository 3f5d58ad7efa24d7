package transfer

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// coarseTimestampGranularity is assumed if a ctime has no fraction of a second, as on FAT and HFS+.
const coarseTimestampGranularity = 2 * time.Second

// ErrBeingWritten means that a process holds the file open for writing.
var ErrBeingWritten = errors.New("still open for writing")

// UnsettledError means that the file changed so recently that a further write might not change its fingerprint.
type UnsettledError struct {
	// Remaining is how long the file must stay unchanged.
	Remaining time.Duration
}

func (UnsettledError) Error() string { return "changed a moment ago" }

// HashFiles sets Content.ID of each file that no process is writing and that has been unchanged for settleDelay at now.
func (m *Manager) HashFiles(ctx context.Context, files []*File, now time.Time, settleDelay time.Duration) {
	for _, file := range files {
		if file.WasOpen = m.Filesystem.IsOpen(file.Path, localfs.OpenForWriting); file.WasOpen && !file.MayBeOpen {
			file.Err = ErrBeingWritten
			continue
		}
		file.Err = m.readUnchanged(file, func(source localfs.File, info localfs.Info) (err error) {
			delay := settleDelay
			if info.ChangeTime%int64(time.Second) == 0 {
				delay += coarseTimestampGranularity
			}
			if age := max(0, now.Sub(time.Unix(0, info.ChangeTime))); age < delay && !file.IsSettled {
				return UnsettledError{Remaining: delay - age}
			}
			if m.PrepareHash != nil {
				if err := m.PrepareHash(info); err != nil {
					return err
				} else if _, err := localfs.StatExpected(m.Filesystem, file.Path, file.Fingerprint); err != nil {
					return err
				}
			}
			if mappable, isMappable := source.(localfs.Mappable); file.WasOpen || isMappable && mappable.MayHaveHiddenWriter() {
				// Writeback protects mapped pages again, so that the next write through a mapping sets the mtime.
				_ = source.Sync() // Without it, the write is found when the file is closed.
			}
			if file.blocks, err = m.hashRevision(ctx, file, source, info.Size); err != nil {
				return err
			}
			if err = localfs.CheckEnd(source, info.Size); err != nil {
				return err
			}
			file.Content.ID = file.blocks.ContentID()
			if err = m.adoptKnownVersion(ctx, file, source); err == nil {
				m.examineRewrite(ctx, file, source, now)
			}
			return err
		})
	}
	m.recordBlocks(files)
}

// hashRevision keeps the blocks that the server has for a large file, and sets file.IsAppended.
func (m *Manager) hashRevision(ctx context.Context, file *File, source io.ReaderAt, size int64) (list block.List, err error) {
	if size <= maxSmallFileSize && file.Stream == nil {
		return m.Chunking.HashFile(ctx, source, size)
	}
	hasher, sent := block.Hasher{Chunking: m.Chunking, Sum: block.Sum}, file.Stream.listSentPrefix()
	if sent.Size() >= size/4 { // Below that share, the digests of the other blocks cost more than they save.
		hasher.Sum = file.Stream.hashes.computeHash
	}
	var previous block.List
	if sent.Size() >= size-size/8 || file.Remote.Content.ID.IsZero() {
		previous = sent // The writer may have moved them since, to put an index at the start.
	} else if m.Chunking.CanRealign(size) {
		if previous, err = m.findVersionBlocks(ctx, file.Remote); err != nil {
			return nil, err
		}
	}
	list, err = hasher.HashRevision(ctx, source, size, previous, client.NewFetchFunc(m.Server, m.Namespace))
	earlier, _ := m.Database.FindBlockList(file.NodeID, tree.Local, block.Hash{})
	keptCount := len(earlier) - 1
	file.IsAppended = keptCount > 0 && keptCount < len(list) && size > earlier.Size() && slices.Equal(earlier[:keptCount], list[:keptCount])
	return list, err
}
