package transfer

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// ErrNeedsHash means that the stored block list of a file is absent or wrong.
var ErrNeedsHash = errors.New("content must be hashed again")

// UploadFiles sends the blocks that the namespace lacks, and sets Uploaded of each file.
func (m *Manager) UploadFiles(ctx context.Context, files []*File) {
	var batch []*File
	var size int64
	var blockCount int
	for _, file := range files {
		var isFound bool
		switch file.blocks, isFound = m.Database.FindBlockList(file.NodeID, tree.Local, file.Content.ID); {
		case !isFound:
			file.Err = ErrNeedsHash
		case !IsSmall(file.Content.Size, len(file.blocks)):
			file.Err = m.uploadLargeFile(ctx, file)
		default:
			batch, size, blockCount = append(batch, file), size+file.Content.Size, blockCount+len(file.blocks)
		}
		if size >= batchSize || blockCount >= block.PageLength {
			m.uploadBatch(ctx, batch, size)
			batch, size, blockCount = nil, 0, 0
		}
	}
	m.uploadBatch(ctx, batch, size)
	for _, file := range files {
		// A write through a memory mapping can change the bytes without changing the fingerprint.
		if file.blocks = nil; api.GetCode(file.Err) == api.CodeInvalidBlock {
			file.Err = ErrNeedsHash
		}
	}
}

// uploadBatch fails only those of files that have a block too large for a proxy.
func (m *Manager) uploadBatch(ctx context.Context, files []*File, totalSize int64) {
	err := m.uploadSmallFiles(ctx, files, totalSize)
	if api.GetCode(err) != api.CodeTooLarge || len(files) == 1 {
		failFiles(files, err)
		return
	}
	for index, file := range files {
		m.uploadBatch(ctx, files[index:index+1], file.Content.Size)
	}
}

func (m *Manager) readContent(file *File, data []byte) error {
	return m.readUnchanged(file, func(source localfs.File, _ localfs.Info) error { return readat.ReadFull(source, data, 0) })
}

// uploadLargeFile reads through one descriptor, so it finishes after the file is renamed or replaced.
// The server checks each block against the hashed list, so the result is always that version.
func (m *Manager) uploadLargeFile(ctx context.Context, file *File) error {
	source, info, err := m.openExpected(file)
	if err != nil {
		return err
	}
	defer source.Close()
	var content io.ReaderAt = unchangedReader{source: source, opened: info, mayGrow: true}
	if snapshot := m.takeSnapshot(ctx, file, content); snapshot != nil {
		defer m.removeSnapshot(file, snapshot)
		content = snapshot
	}
	file.Uploaded, err = m.Server.RepeatUpload(file.Stream.joinUpload(ctx), m.Namespace, file.blocks, countingReader{content, &m.UploadedBytes}, nil, file.ForcedHashes)
	if current, statErr := source.Stat(); api.GetCode(err) == api.CodeInvalidBlock && statErr == nil && !current.MatchesAfterRename(info) {
		return localfs.ErrChanged
	}
	return err
}

type countingReader struct {
	source    io.ReaderAt
	byteCount *atomic.Int64
}

func (r countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	r.byteCount.Add(int64(count))
	return count, err
}

// unchangedReader returns localfs.ErrChanged once source has been written to.
type unchangedReader struct {
	source localfs.File
	opened localfs.Info
	// mayGrow accepts a file that has become longer, because an append leaves the hashed bytes as they were.
	mayGrow bool
}

func (r unchangedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	if info, statErr := r.source.Stat(); statErr == nil && !info.MatchesAfterRename(r.opened) && (!r.mayGrow || info.Size <= r.opened.Size) {
		return 0, localfs.ErrChanged
	}
	return count, err
}

// uploadSmallFiles passes files, whose sizes sum to totalSize, to SendSmallFiles.
func (m *Manager) uploadSmallFiles(ctx context.Context, files []*File, totalSize int64) error {
	buffer := bufferpool.Get(int(totalSize))
	unused, options := buffer, SmallFileOptions{MayAttachBlocks: true}
	smallFiles := make([]*SmallFile, len(files))
	for index, file := range files {
		data := unused[:file.Content.Size]
		unused, smallFiles[index] = unused[len(data):], &SmallFile{}
		if file.Err = m.readContent(file, data); file.Err != nil {
			continue
		}
		for _, ref := range file.blocks {
			smallFiles[index].Blocks, data = append(smallFiles[index].Blocks, block.Block{Ref: ref, Data: data[:ref.Size]}), data[ref.Size:]
		}
		smallFiles[index].BaseBlocks = m.exchangeBaseBlocks(file)
		options.MayAttachBlocks = options.MayAttachBlocks && file.MayAttachBlocks
		options.IsForced = options.IsForced || len(file.ForcedHashes) > 0
	}
	byteCount, err := SendSmallFiles(ctx, m.Server, m.Namespace, smallFiles, options)
	m.UploadedBytes.Add(byteCount)
	if err != nil {
		return err
	}
	for index, file := range files {
		file.Uploaded.Blocks, file.AttachedBlocks = smallFiles[index].Claims, smallFiles[index].AttachedBlocks
	}
	if !slices.ContainsFunc(files, func(file *File) bool { return len(file.AttachedBlocks) > 0 }) {
		bufferpool.Put(buffer)
	}
	return nil
}

// exchangeBaseBlocks returns the block list of file.Base if it is stored, and stores that of file for its next edit.
func (m *Manager) exchangeBaseBlocks(file *File) block.List {
	if len(file.blocks) <= 1 {
		return nil
	}
	list, isFound := m.Database.FindBlockList(file.NodeID, tree.Remote, file.Base.Content.ID)
	_ = m.Database.RecordRemoteBlocks(file.NodeID, file.blocks) // Without it, the next edit sends every block.
	if !isFound {
		return nil
	}
	return list
}
