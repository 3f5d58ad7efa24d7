// Package diskcheck checks P1 against the segment files on the disks of a local
// cluster, without asking any server.
package diskcheck

import (
	"errors"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

const requiredDomainCount = 3

// Disk is the data directory of a storage node.
type Disk struct {
	Directory string
	Domain    string
}

// scanner follows the segment files of a set of disks in at most 64 domains.
type scanner struct {
	disks   []*diskScanner
	domains []string
	// acceptCopy decides whether the record at offset counts as a copy of ref.
	acceptCopy func(file *os.File, offset int64, ref block.Ref) bool

	mutex sync.Mutex
	// domainMasks has a bit for each element of domains in which a copy was ever seen.
	domainMasks map[block.Hash]uint64
}

type diskScanner struct {
	directory  string
	domainMask uint64
	// segments stay open, so that records appended just before a removal are still seen.
	segments map[string]*openSegment
}

type openSegment struct {
	file   *os.File
	info   fs.FileInfo
	offset int64
	// records are the accepted ones before offset.
	records []acceptedRecord
}

type acceptedRecord struct {
	hash       block.Hash
	dataOffset int64
}

func newScanner(disks []Disk, acceptCopy func(*os.File, int64, block.Ref) bool) *scanner {
	s := &scanner{acceptCopy: acceptCopy, domainMasks: map[block.Hash]uint64{}}
	for _, disk := range disks {
		s.addDisk(disk)
	}
	return s
}

func (s *scanner) addDisk(disk Disk) {
	if !slices.Contains(s.domains, disk.Domain) {
		s.domains = append(s.domains, disk.Domain)
	}
	s.disks = append(s.disks, &diskScanner{
		directory: disk.Directory, domainMask: 1 << slices.Index(s.domains, disk.Domain), segments: map[string]*openSegment{},
	})
}

// scanDisks reads the records that were written since the previous call.
func (s *scanner) scanDisks() error {
	var group errgroup.Group
	for _, disk := range s.disks {
		group.Go(func() error { return errors.Join(s.scanOpenSegments(disk), s.scanNewSegments(disk)) })
	}
	return group.Wait()
}

func (s *scanner) scanOpenSegments(disk *diskScanner) error {
	for path, open := range disk.segments {
		info, statErr := os.Stat(path)
		if err := s.scanSegment(disk, open); err != nil {
			return err
		}
		if statErr != nil || !os.SameFile(info, open.info) {
			_ = open.file.Close() // The file is read-only.
			delete(disk.segments, path)
		}
	}
	return nil
}

func (s *scanner) scanNewSegments(disk *diskScanner) error {
	paths, err := filepath.Glob(filepath.Join(disk.directory, segment.FileGlob))
	if err != nil {
		return err
	}
	for _, path := range paths {
		if disk.segments[path] != nil {
			continue
		}
		open := &openSegment{}
		if open.file, err = os.Open(path); errors.Is(err, fs.ErrNotExist) {
			return s.scanNewSegments(disk) // Compaction moved the records, possibly to a file that is not in paths.
		} else if err != nil {
			return err
		}
		disk.segments[path] = open
		if open.info, err = open.file.Stat(); err != nil {
			return err
		}
		if err := s.scanSegment(disk, open); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) scanSegment(disk *diskScanner, open *openSegment) (err error) {
	open.offset, err = segment.ScanFile(open.file, open.offset, func(hash block.Hash, dataOffset int64, size int) {
		if s.acceptCopy(open.file, dataOffset, block.Ref{Hash: hash, Size: uint32(size)}) {
			open.records = append(open.records, acceptedRecord{hash, dataOffset})
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.domainMasks[hash] |= disk.domainMask
		}
	})
	return err
}

// computeCurrentMasks is domainMasks for refs in the segments that existed at the last scan, without
// the records that holes have replaced. The disks in exemptDirectories count as holding each of refs.
func (s *scanner) computeCurrentMasks(refs block.List, exemptDirectories []string) map[block.Hash]uint64 {
	masks := make(map[block.Hash]uint64, len(refs))
	for _, ref := range refs {
		masks[ref.Hash] = 0
	}
	for _, disk := range s.disks {
		for _, open := range disk.segments {
			for _, accepted := range open.records {
				if _, isRequested := masks[accepted.hash]; isRequested && segment.HasRecord(open.file, accepted.dataOffset) {
					masks[accepted.hash] |= disk.domainMask
				}
			}
		}
		if slices.Contains(exemptDirectories, disk.directory) {
			for _, ref := range refs {
				masks[ref.Hash] |= disk.domainMask
			}
		}
	}
	return masks
}

// checkBlocks returns a violation for each of refs that has too few domains in masks.
func (s *scanner) checkBlocks(masks map[block.Hash]uint64, refs block.List, phase string) []history.Violation {
	var violations []history.Violation
	for _, ref := range refs {
		mask := masks[ref.Hash]
		if bits.OnesCount64(mask) >= requiredDomainCount {
			continue
		}
		var domains []string
		for ; mask != 0; mask &= mask - 1 {
			domains = append(domains, s.domains[bits.TrailingZeros64(mask)])
		}
		violations = append(violations,
			history.NewViolation(history.ThreeCopies, "%s, block %s has copies only in domains %v", phase, ref.Hash, domains))
	}
	return violations
}

func (s *scanner) closeSegments() {
	for _, disk := range s.disks {
		for _, open := range disk.segments {
			_ = open.file.Close() // The file is read-only.
		}
		clear(disk.segments)
	}
}

// CheckCopies returns a violation for each of refs that does not have copies
// with the right SHA-256 in three failure domains.
func CheckCopies(disks []Disk, refs block.List) ([]history.Violation, error) {
	isExpected := make(map[block.Ref]bool, len(refs))
	for _, ref := range refs {
		isExpected[ref] = true
	}
	s := newScanner(disks, func(file *os.File, offset int64, ref block.Ref) bool {
		if !isExpected[ref] {
			return false
		}
		data := make([]byte, ref.Size)
		_, err := file.ReadAt(data, offset)
		return err == nil && block.Sum(data) == ref.Hash
	})
	defer s.closeSegments()
	// The second scan finds copies that running nodes moved during the first.
	if err := errors.Join(s.scanDisks(), s.scanDisks()); err != nil {
		return nil, err
	}
	return s.checkBlocks(s.domainMasks, refs, "at the end of the run"), nil
}
