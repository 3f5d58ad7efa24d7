package transfer

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bufferpool"
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// Sending up to maxUnqueriedSize costs less than the round trip that asks whether the server has it.
const maxUnqueriedSize = 64 << 10

// maxAttachedBlocksPerFile keeps a commit within api.MaxBlocksPerRequest.
const maxAttachedBlocksPerFile = 64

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
		case file.Content.Size > maxSmallFileSize || len(file.blocks) > block.PageLength:
			file.Err = m.uploadLargeFile(ctx, file)
		case len(files) == 1 && file.MayAttachBlocks && file.Content.Size <= maxUnqueriedSize && len(file.blocks) <= maxAttachedBlocksPerFile:
			file.Err = m.attachBlocks(file)
		default:
			batch, size, blockCount = append(batch, file), size+file.Content.Size, blockCount+len(file.blocks)
		}
		if size >= batchSize || blockCount >= block.PageLength {
			failFiles(batch, m.uploadSmallFiles(ctx, batch, size))
			batch, size, blockCount = nil, 0, 0
		}
	}
	failFiles(batch, m.uploadSmallFiles(ctx, batch, size))
	for _, file := range files {
		// A write through a memory mapping can change the bytes without changing the fingerprint.
		if file.blocks = nil; api.GetCode(file.Err) == api.CodeInvalidBlock {
			file.Err = ErrNeedsHash
		}
	}
}

// attachBlocks reads file into its AttachedBlocks, so that saving it is one request.
func (m *Manager) attachBlocks(file *File) error {
	data := make([]byte, file.Content.Size)
	if err := m.readContent(file, data); err != nil {
		return err
	}
	for _, ref := range file.blocks {
		file.AttachedBlocks, data = append(file.AttachedBlocks, block.Block{Ref: ref, Data: data[:ref.Size]}), data[ref.Size:]
		file.Uploaded.Blocks = append(file.Uploaded.Blocks, api.BlockClaim{Ref: ref})
	}
	return nil
}

func (m *Manager) readContent(file *File, data []byte) error {
	return m.readUnchanged(file, func(source localfs.File, _ localfs.Info) error { return readFullAt(source, data, 0) })
}

func (m *Manager) uploadLargeFile(ctx context.Context, file *File) error {
	return m.readUnchanged(file, func(source localfs.File, _ localfs.Info) (err error) {
		file.Uploaded, err = m.Server.RepeatUpload(ctx, m.Namespace, file.blocks, countingReader{source, &m.UploadedBytes}, nil, file.ForcedHashes)
		return err
	})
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

// uploadSmallFiles uploads files, whose sizes sum to totalSize, in one request.
func (m *Manager) uploadSmallFiles(ctx context.Context, files []*File, totalSize int64) error {
	buffer := bufferpool.Get(int(totalSize))
	unused := buffer
	var blocks []block.Block
	tokens := map[block.Hash]string{}
	for _, file := range files {
		data := unused[:file.Content.Size]
		unused = unused[len(data):]
		file.Err = m.readContent(file, data)
		for _, ref := range file.blocks {
			if _, isDuplicate := tokens[ref.Hash]; !isDuplicate && file.Err == nil {
				tokens[ref.Hash], blocks = "", append(blocks, block.Block{Ref: ref, Data: data[:ref.Size]})
			}
			data = data[ref.Size:]
		}
	}
	isForced := slices.ContainsFunc(files, func(file *File) bool { return len(file.ForcedHashes) > 0 })
	if err := m.uploadMissingBlocks(ctx, blocks, isForced, tokens); err != nil {
		return err // The transport may still read buffer, so it is not recycled.
	}
	bufferpool.Put(buffer)
	for _, file := range files {
		for _, ref := range file.blocks {
			file.Uploaded.Blocks = append(file.Uploaded.Blocks, api.BlockClaim{Ref: ref, Token: tokens[ref.Hash]})
		}
	}
	return nil
}

// uploadMissingBlocks stores the upload token of each block that it sends in tokens.
func (m *Manager) uploadMissingBlocks(ctx context.Context, blocks []block.Block, isForced bool, tokens map[block.Hash]string) error {
	refs := make(block.List, len(blocks))
	for index := range blocks {
		refs[index] = blocks[index].Ref
	}
	if !isForced && refs.Size() > maxUnqueriedSize {
		missingHashes, err := m.Server.FindMissingBlocks(ctx, m.Namespace, refs)
		if err != nil {
			return err
		}
		isMissing := make(map[block.Hash]bool, len(missingHashes))
		for _, hash := range missingHashes {
			isMissing[hash] = true
		}
		blocks = slices.DeleteFunc(blocks, func(candidate block.Block) bool { return !isMissing[candidate.Hash] })
	}
	if len(blocks) == 0 {
		return nil
	}
	uploadTokens, err := m.Server.UploadBlocks(ctx, m.Namespace, blocks)
	if err != nil {
		return err
	}
	for index, uploaded := range blocks {
		tokens[uploaded.Hash] = uploadTokens[index]
		m.UploadedBytes.Add(int64(uploaded.Size))
	}
	return nil
}

func readFullAt(source io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := source.ReadAt(buffer, offset); count < len(buffer) {
		return err
	}
	return nil
}
