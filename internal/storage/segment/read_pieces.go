package segment

import (
	"context"
	"errors"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/pieces"
)

// ErrNoPieceTable means that a block can only be read whole.
var ErrNoPieceTable = errors.New("the block was stored without checksums of its pieces")

// ReadPieces reads and verifies only span of a live or trashed block. It returns those bytes followed by the entries
// that pieces.Verify needs, in a result of bufferpool.Get. Its errors are those of Read, and ErrNoPieceTable.
func (s *Store) ReadPieces(ref block.Ref, span pieces.Span) ([]byte, error) {
	if err := span.Validate(ref.Size); err != nil {
		return nil, err
	}
	found, err := s.index.Get(ref.Hash)
	switch {
	case err != nil:
		return nil, err
	case found.Size != ref.Size:
		return nil, ErrNotFound
	case !found.HasPieceTable:
		return nil, ErrNoPieceTable
	}
	entrySpan := span.LocateEntries()
	buffer := bufferpool.Get(span.GetLength() + entrySpan.GetLength())
	data, entries := buffer[:span.GetLength()], buffer[span.GetLength():]
	if found.HasAnyFlag(index.FlagUnreadable) || !s.fillPieces(getRecord(&found), span, data, entries) {
		// Only a read of the whole record can follow a compaction, quarantine the copy or show that it is readable again.
		hasTable := false
		err := s.View(ref.Hash, func(stored Block) {
			if hasTable = len(stored.PieceTable) > 0 && stored.Ref() == ref; hasTable {
				copy(data, stored.Data[span.Start:])
				copy(entries, stored.PieceTable[entrySpan.Start:])
			}
		})
		if err != nil {
			return nil, err
		} else if !hasTable {
			return nil, ErrNoPieceTable
		}
	}
	return buffer, nil
}

// fillPieces reports whether it filled data and entries with intact bytes. It skips the header, because the entries are bound to the hash.
func (s *Store) fillPieces(stored record, span pieces.Span, data, entries []byte) bool {
	semaphore, weight := s.readSemaphore, max(int64(len(data)), minReadWeight)
	if ClassifySpan(span) == workclass.Interactive {
		semaphore = s.interactiveReadSemaphore
	}
	_ = semaphore.Acquire(context.Background(), weight) // Fails only when its context ends.
	defer semaphore.Release(weight)
	dataOffset := stored.offset + headerSize
	if s.files.readAt(data, location{stored.segmentID, dataOffset + span.Start}) != nil ||
		s.files.readAt(entries, location{stored.segmentID, dataOffset + stored.Size + span.LocateEntries().Start}) != nil {
		return false
	}
	_, isIntact := pieces.Verify(stored.Ref, span, data, entries)
	return isIntact
}

// ClassifySpan returns the class of a read of span. An unaligned range needs one piece more than its length.
func ClassifySpan(span pieces.Span) workclass.Class {
	return workclass.ClassifySize(int64(span.GetLength() - pieces.Size))
}
