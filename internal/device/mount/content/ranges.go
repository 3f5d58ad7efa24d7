package content

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

// A random read fetches aligned pieces of its file instead of whole blocks. The cache stores a piece
// like a block, under a hash of the file's content ID and the piece's offset.
const (
	pieceSize = 64 << 10
	// An edge is the first or last edgeSize bytes of a file, where containers keep their headers and indexes.
	// Its pieces total less than flow.MinScheduledSize, so they do not queue behind blocks.
	edgeSize = 128 << 10
	// MinSampledSize is the size from which the edges of a file are much less than the file.
	MinSampledSize = 4 * edgeSize
	framePartSize  = 1 << 20
	// maxPreviewBacklog is the requested size from which no edges are prefetched.
	maxPreviewBacklog = 24 << 20
)

// listPieces returns the pieces of source from start to end, and the offset of the first.
func listPieces(source Source, start, end int64) (pieces block.List, firstOffset int64) {
	firstOffset = start - start%pieceSize
	for offset := firstOffset; offset < end; offset += pieceSize {
		key := block.Sum(binary.BigEndian.AppendUint64(append([]byte("piece"), source.ContentID[:]...), uint64(offset)))
		pieces = append(pieces, block.Ref{Hash: key, Size: uint32(min(pieceSize, source.Size-offset))})
	}
	return pieces, firstOffset
}

// startRange requests the pieces from start to end that are neither stored nor in flight, and returns the downloads of all that are not stored.
func (f *Fetcher) startRange(source Source, start, end int64) []*download {
	pieces, offset := listPieces(source, start, end)
	missing, downloads := f.registerDownloads(pieces)
	if len(missing) == 0 {
		return downloads
	}
	firstIndex, lastIndex := slices.Index(pieces, missing[0]), slices.Index(pieces, missing[len(missing)-1])
	requested := pieces[firstIndex : lastIndex+1]
	if !f.startTask(func() {
		buffer := bufferpool.Get(int(requested.Size()))
		defer bufferpool.Put(buffer)
		err := f.requestRange(source, buffer, offset+int64(firstIndex)*pieceSize)
		for index := 0; index < len(requested) && err == nil; index++ {
			f.storeBlock(requested[index].Hash, buffer[index*pieceSize:][:requested[index].Size])
		}
		f.finishDownloads(missing, err)
	}) {
		f.finishDownloads(missing, context.Canceled)
	}
	return downloads
}

func (f *Fetcher) startEdges(source Source) {
	f.startRange(source, 0, edgeSize)
	f.startRange(source, source.Size-edgeSize, source.Size)
}

// prefetchFrame requests the parts of frame that no stored block has, in parallel and without the rest of their blocks.
func (f *Fetcher) prefetchFrame(source Source, frame Extent) {
	if frame.Start >= frame.End {
		return
	}
	blocks := f.findLayout(source)
	for start := frame.Start; start < frame.End; {
		end := min(frame.End, start-start%framePartSize+framePartSize)
		if blocks != nil && blocks.refs[blocks.findIndex(start)].Size <= minRangeBlockSize {
			f.startDownloads(source.Namespace, blocks.selectRefs(start, end), 0)
		} else if blocks == nil || slices.ContainsFunc(blocks.selectRefs(start, end), func(ref block.Ref) bool { return !f.cache.Contains(ref.Hash) }) {
			f.startRange(source, start, end)
		}
		start = end
	}
}

// readPieces reports false unless every piece of the range is stored.
func (f *Fetcher) readPieces(source Source, buffer []byte, offset int64) bool {
	pieces, firstOffset := listPieces(source, offset, offset+int64(len(buffer)))
	pieceOffset := int(offset - firstOffset)
	for _, piece := range pieces {
		part := buffer[:min(len(buffer), int(piece.Size)-pieceOffset)]
		if !f.readStored(piece, part, pieceOffset) {
			return false
		}
		buffer, pieceOffset = buffer[len(part):], 0
	}
	return true
}

// readRange also requests both edges for a read of the header, because a parser makes several short reads.
func (f *Fetcher) readRange(source Source, buffer []byte, offset int64) error {
	if offset < edgeSize && source.Size >= MinSampledSize {
		f.startEdges(source)
	}
	if err := waitForDownloads(f.startRange(source, offset, offset+int64(len(buffer)))); err != nil || f.readPieces(source, buffer, offset) {
		return err
	}
	return f.requestRange(source, buffer, offset)
}

func (f *Fetcher) requestRange(source Source, buffer []byte, offset int64) error {
	err := f.server.ReadRange(f.ctx, source.Namespace, source.getFileInfo(), buffer, offset)
	if err == nil {
		f.DownloadedBytes.Add(int64(len(buffer)))
	}
	return err
}

// PrefetchPreviews starts to download what opening each of sources reads first, and returns how many of them the link has room for.
// It takes small files whole, unless isSampling says that the reader skips most of each.
func (f *Fetcher) PrefetchPreviews(sources []Source, isSampling bool) (count int) {
	for _, source := range sources {
		isWhole, queuedSize := source.Size < MinSampledSize || source.Size <= maxWholeFileSize && !isSampling, f.QueuedBytes.Load()
		if queuedSize+min(source.Size, maxWholeFileSize) > f.GetReadAheadLimit() || !isWhole && queuedSize > maxPreviewBacklog {
			break
		} else if count++; isWhole {
			f.Prefetch(source, 0, source.Size, queuedSize)
		} else if blocks := f.findLayout(source); blocks == nil || !f.cache.Contains(blocks.refs[0].Hash) {
			f.startEdges(source)
		}
	}
	return count
}
