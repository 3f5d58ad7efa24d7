package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

// From cluster version 4 on, the trash mark is not empty but a log, which decides at Open which blocks are trashed.
// The trash then outlasts a rebuild of the index, and a restoration does not affect other blocks. An entry is:
//
//	| kind (1) | hash (32) | segment ID (4) | offset (4) | trash time (8) | checksum (4) |
//
// The checksum is seeded with the entry's index. A restoration is durable before its pin returns, and other entries
// from the next flush. A log with any damage may lack a restoration, so Open discards it and restores all the trash.
const (
	trashEntrySize      = 1 + block.HashSize + 20
	trashChecksumOffset = trashEntrySize - 4

	trashLogTemporaryName = "trash.tmp"
	// The log is rewritten when it has minObsoleteTrashEntries more entries than twice the trashed blocks.
	minObsoleteTrashEntries = 1 << 16
)

// The kinds of trashEntry.
const (
	entryTrashed  = 'T' // The record at the location is trashed. A later copy of the block is not.
	entryMoved    = 'M' // If the block is trashed, it has the location.
	entryRestored = 'R'
	entryClock    = 'C' // The time of a flush, from which a rebuilt index continues the clock.
)

type trashEntry struct {
	kind byte
	hash block.Hash
	location
	trashTime int64
}

func newTrashEntry(kind byte, found *index.Entry) trashEntry {
	return trashEntry{kind: kind, hash: found.Hash, location: getRecord(found).location, trashTime: found.TrashTime}
}

func computeTrashChecksum(encoded []byte, entryIndex int64) uint32 {
	return ComputeChecksum(encoded[:trashChecksumOffset]) ^ uint32(entryIndex)
}

func encodeTrashEntries(entries []trashEntry, firstIndex int64) (encoded []byte) {
	for position, entry := range entries {
		start := len(encoded)
		encoded = append(append(encoded, entry.kind), entry.hash[:]...)
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, entry.segmentID), entry.offset)
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(entry.trashTime))
		encoded = binary.LittleEndian.AppendUint32(encoded, computeTrashChecksum(encoded[start:], firstIndex+int64(position)))
	}
	return encoded
}

// loggedTrash is the result of all entries of a log.
type loggedTrash struct {
	entriesByHash map[block.Hash]trashEntry
	entryCount    int64
	clock         int64
	// lastSegmentID must not be used again, because a new copy could get the location of a trashed one.
	lastSegmentID uint32
}

func decodeTrashLog(content []byte) (*loggedTrash, error) {
	logged := &loggedTrash{entriesByHash: map[block.Hash]trashEntry{}}
	for encoded := range slices.Chunk(content, trashEntrySize) {
		if len(encoded) < trashEntrySize || binary.LittleEndian.Uint32(encoded[trashChecksumOffset:]) != computeTrashChecksum(encoded, logged.entryCount) {
			return nil, fmt.Errorf("%w: entry %d of the trash log fails its checksum", ErrCorrupt, logged.entryCount)
		}
		fields := encoded[1+block.HashSize:]
		entry := trashEntry{
			kind: encoded[0], hash: block.Hash(encoded[1:]), trashTime: int64(binary.LittleEndian.Uint64(fields[8:])),
			location: location{binary.LittleEndian.Uint32(fields), binary.LittleEndian.Uint32(fields[4:])},
		}
		if _, isTrashed := logged.entriesByHash[entry.hash]; entry.kind == entryTrashed || entry.kind == entryMoved && isTrashed {
			logged.entriesByHash[entry.hash] = entry
		} else {
			delete(logged.entriesByHash, entry.hash)
		}
		logged.entryCount++
		logged.clock, logged.lastSegmentID = max(logged.clock, entry.trashTime), max(logged.lastSegmentID, entry.segmentID)
	}
	return logged, nil
}

// readTrashLog returns nil for an empty file.
func readTrashLog(filesystem vfs.FS, path string) (*loggedTrash, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil || len(content) == 0 {
		return nil, err
	}
	return decodeTrashLog(content)
}

// trashEntryQueue holds the entries that are not written yet. They are added inside a visit, in the order of their changes.
type trashEntryQueue struct {
	mutex   sync.Mutex
	entries []trashEntry
}

func (q *trashEntryQueue) addEntry(entry trashEntry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = append(q.entries, entry)
}

func (q *trashEntryQueue) takeEntries() (entries []trashEntry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entries, q.entries = q.entries, nil
	return entries
}

// applyTrashLog follows the recovery of the index, and makes exactly the logged records trashed.
func (s *Store) applyTrashLog() error {
	logged := s.trashMark.loaded
	if logged == nil {
		return nil
	}
	// Neighbours share a page of the index.
	entries := slices.SortedFunc(maps.Values(logged.entriesByHash), func(left, right trashEntry) int { return slices.Compare(left.hash[:], right.hash[:]) })
	trashLoggedRecords := func() (trashedCount int64) {
		for _, entry := range entries {
			s.visitEntry(entry.hash, func(found *index.Entry) {
				if getRecord(found).location == entry.location {
					s.trashEntry(found, entry.trashTime)
					trashedCount++
				}
			})
		}
		return trashedCount
	}
	if trashLoggedRecords() != s.index.GetTotals().Trashed.BlockCount {
		if err := s.restoreAllTrash(); err != nil {
			return err
		}
		trashLoggedRecords()
	}
	s.trashMark.loaded, s.trashMark.loggedCount = nil, logged.entryCount
	return s.index.GetError()
}

// saveTrashLogLocked follows a flush. After an error, the mark is absent or is removed before the next restoration.
func (s *Store) saveTrashLogLocked() error {
	clock := trashEntry{kind: entryClock, trashTime: s.getTrashTime(s.options.GetTime())}
	if count := s.trashMark.loggedCount; count > 0 && count < 2*s.index.GetTotals().Trashed.BlockCount+minObsoleteTrashEntries {
		return s.appendTrashEntriesLocked(clock)
	}
	// A restoration either precedes the scan, or waits for the mutex.
	s.trashMark.mayExist.Store(true)
	s.trashMark.loggedCount = 0
	s.trashMark.unwritten.takeEntries()
	entries := []trashEntry{clock}
	if err := s.scanTrash(func(listed *index.Entry) { entries = append(entries, newTrashEntry(entryTrashed, listed)) }); err != nil {
		return err
	}
	filesystem, temporaryPath := s.options.FS, s.options.FS.PathJoin(s.options.Directory, trashLogTemporaryName)
	file, err := filesystem.Create(temporaryPath, writeCategory)
	if err == nil {
		err = writeTrashEntries(file, entries, 0)
	}
	if err == nil {
		err = filesystem.Rename(temporaryPath, s.getTrashMarkPath())
	}
	if err != nil {
		return errors.Join(err, s.removeMarkFile(trashLogTemporaryName))
	}
	if err = atomicfile.SyncDirectoryOn(filesystem, s.options.Directory); err == nil {
		s.trashMark.loggedCount = int64(len(entries))
	}
	return err
}

// appendTrashEntriesLocked makes the unwritten entries and last durable. After an error it removes the log, which needs no free space.
func (s *Store) appendTrashEntriesLocked(last trashEntry) error {
	entries := append(s.trashMark.unwritten.takeEntries(), last)
	file, err := s.options.FS.OpenReadWrite(s.getTrashMarkPath(), writeCategory)
	if err == nil {
		err = writeTrashEntries(file, entries, s.trashMark.loggedCount)
	}
	if err != nil {
		return errors.Join(err, s.removeTrashMarkLocked())
	}
	s.trashMark.loggedCount += int64(len(entries))
	return nil
}

// writeTrashEntries closes file.
func writeTrashEntries(file vfs.File, entries []trashEntry, firstIndex int64) error {
	_, err := file.WriteAt(encodeTrashEntries(entries, firstIndex), firstIndex*trashEntrySize)
	return errors.Join(err, file.SyncData(), file.Close())
}
