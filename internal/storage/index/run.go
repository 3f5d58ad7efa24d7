package index

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

const (
	pageSize       = 4 << 10
	checksumOffset = pageSize - 4
	entriesPerPage = checksumOffset / entrySize
	runSuffix      = ".run"
	// bytesPerSync bounds the dirty pages that can delay an fsync of a segment on the same disk.
	bytesPerSync = 4 << 20
	// Open verifies runs of up to maxEagerPageCount pages whole, because damage that is found later costs a restart.
	maxEagerPageCount = 2048
	// readAttemptCount failed reads of one page make the index unusable.
	readAttemptCount = 3
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// runHeader is the description of a run in the manifest.
type runHeader struct {
	// ID is random, so a run of another disk or of an abandoned index is never taken for this one.
	ID                     uint64
	EntryCount, FilterSize int64
	FooterChecksum         uint32
}

func (h runHeader) getName() string { return fmt.Sprintf("%016x%s", h.ID, runSuffix) }

func (h runHeader) countPages() int { return int(h.EntryCount+entriesPerPage-1) / entriesPerPage }

func (h runHeader) getFileSize() int64 { return int64(h.countPages())*(pageSize+8) + h.FilterSize }

// runOrigin tells who wrote a run, and so which parts of Volatile are valid in it.
type runOrigin uint8

const (
	earlierProcess runOrigin = iota
	thisProcess
)

// run is an immutable file of entries in hash order.
type run struct {
	runHeader
	file vfs.File
	// fences holds the first 8 bytes of the first hash of each page.
	fences         []byte
	filter         filter
	origin         runOrigin
	referenceCount atomic.Int32
}

func (r *run) release() {
	if r.referenceCount.Add(-1) == 0 {
		_ = r.file.Close() // The file is read-only.
	}
}

func computePageChecksum(page []byte, runID uint64, number int) uint32 {
	return crc32.Update(uint32(runID)+uint32(number), castagnoliTable, page[:checksumOffset])
}

// writeRun durably writes the entries that produce passes to add, at most maxEntryCount in hash order.
func writeRun(filesystem vfs.FS, directory string, maxEntryCount int, produce func(add func(*Entry) error) error) (_ *run, err error) {
	written := &run{runHeader: runHeader{ID: rand.Uint64()}, filter: make(filter, getFilterSize(maxEntryCount)), origin: thisProcess}
	path := filesystem.PathJoin(directory, written.getName())
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() {
		_ = file.Close() // The fsync has reported any write error.
		if err != nil {
			_ = filesystem.Remove(path) // Otherwise the next Open removes it.
		}
	}()
	output, page := bufio.NewWriterSize(file, min(256<<10, maxEntryCount*entrySize+2*pageSize)), make([]byte, pageSize)
	finishPage := func() error {
		binary.LittleEndian.PutUint32(page[checksumOffset:], computePageChecksum(page, written.ID, written.countPages()-1))
		written.fences = append(written.fences, page[:8]...)
		_, err := output.Write(page)
		if clear(page); err == nil && written.countPages()%(bytesPerSync/pageSize) == 0 {
			err = file.SyncData()
		}
		return err
	}
	err = produce(func(added *Entry) error {
		added.encode(page[written.EntryCount%entriesPerPage*entrySize:])
		written.filter.add(&added.Hash)
		if written.EntryCount++; written.EntryCount%entriesPerPage == 0 {
			return finishPage()
		}
		return nil
	})
	if err == nil && written.EntryCount%entriesPerPage != 0 {
		err = finishPage()
	}
	if err != nil {
		return nil, err
	}
	written.FilterSize = int64(len(written.filter))
	written.FooterChecksum = crc32.Update(crc32.Checksum(written.fences, castagnoliTable), castagnoliTable, written.filter)
	_, _ = output.Write(written.fences) // Flush returns the first error.
	_, _ = output.Write(written.filter)
	if err := errors.Join(output.Flush(), file.SyncData()); err != nil {
		return nil, err
	}
	written.file, err = filesystem.Open(path, vfs.RandomReadsOption)
	return written, err
}

func openRun(filesystem vfs.FS, directory string, header runHeader) (*run, error) {
	file, err := filesystem.Open(filesystem.PathJoin(directory, header.getName()), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	pageCount := header.countPages()
	footer := make([]byte, int64(pageCount)*8+header.FilterSize)
	if _, err = file.ReadAt(footer, int64(pageCount)*pageSize); err == nil && crc32.Checksum(footer, castagnoliTable) != header.FooterChecksum {
		err = fmt.Errorf("the footer of %s fails its checksum", header.getName())
	}
	opened := &run{runHeader: header, file: file, fences: footer[:pageCount*8], filter: footer[pageCount*8:]}
	if err == nil && pageCount <= maxEagerPageCount {
		err = opened.readPages(make([]byte, pageCount*pageSize), 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// findPages returns the pages [first, end) that can hold the hashes of bounds.
func (r *run) findPages(bounds *Range) (first, end int) {
	getFence := func(number int) uint64 { return binary.BigEndian.Uint64(r.fences[8*number:]) }
	first = sort.Search(r.countPages(), func(number int) bool { return getFence(number) >= getPrefix(&bounds.First) })
	end = sort.Search(r.countPages(), func(number int) bool { return getFence(number) > getPrefix(&bounds.Last) })
	return max(first-1, 0), end
}

// readPages fills buffer with the verified pages from number first.
func (r *run) readPages(buffer []byte, first int) (err error) {
	for range readAttemptCount {
		_, err = r.file.ReadAt(buffer, int64(first)*pageSize)
		for offset := 0; offset < len(buffer) && err == nil; offset += pageSize {
			page, number := buffer[offset:], first+offset/pageSize
			if binary.LittleEndian.Uint32(page[checksumOffset:]) != computePageChecksum(page, r.ID, number) {
				err = fmt.Errorf("page %d fails its checksum", number)
			}
		}
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, r.getName(), err)
}

func (r *run) countEntriesInPage(number int) int {
	return min(entriesPerPage, int(r.EntryCount)-number*entriesPerPage)
}

// find reads the entry of result.Hash into result, if the run has one.
func (r *run) find(result *Entry) (isFound bool, err error) {
	page := bufferpool.Get(pageSize)
	defer bufferpool.Put(page)
	for number, end := r.findPages(&Range{result.Hash, result.Hash}); number < end; number++ {
		if err := r.readPages(page, number); err != nil {
			return false, err
		}
		position, isFound := sort.Find(r.countEntriesInPage(number), func(position int) int {
			return bytes.Compare(result.Hash[:], page[position*entrySize:][:block.HashSize])
		})
		if isFound {
			result.decode(page[position*entrySize:], r.origin)
			return true, nil
		}
	}
	return false, nil
}
