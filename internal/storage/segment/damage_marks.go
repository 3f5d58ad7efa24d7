package segment

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

const (
	// A mark is an empty file, which a full disk usually still accepts. Its name ends with the hash of a damaged copy.
	damageMarkPrefix = "damaged+"
	maxDamageMarks   = 4096
	// emptyMarkName tells a store that never had a segment from one that has lost all its files.
	emptyMarkName = "empty"
)

// unknownBlocks is the mark of damage that may concern any partition.
var unknownBlocks block.Hash

// Damage is a snapshot of the damaged copies, each with the number of its latest detection.
type Damage map[block.Hash]uint64

// ListPartitions returns the partitions that may have lost a copy.
func (d Damage) ListPartitions(partitionCount int) (partitions []placement.PartitionID) {
	isDamaged := map[placement.PartitionID]bool{}
	for hash := range d {
		isDamaged[placement.FindPartition(hash, partitionCount)] = true
	}
	for id := range placement.PartitionID(partitionCount) {
		if isDamaged[id] || d[unknownBlocks] != 0 {
			partitions = append(partitions, id)
		}
	}
	return partitions
}

// damageMarks keeps a restart from forgetting an unreported loss, or that a copy is unreadable.
type damageMarks struct {
	mutex          sync.Mutex
	current        Damage
	detectionCount uint64

	// syncMutex guards stored, the names of the damage and range marks that have a file.
	syncMutex sync.Mutex
	stored    map[string]bool
}

func (m *damageMarks) add(hash block.Hash) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.detectionCount++; len(m.current) >= maxDamageMarks {
		hash = unknownBlocks
	}
	m.current[hash] = m.detectionCount
}

// GetDamage returns the copies that are unreadable, or were lost and not yet passed to AcknowledgeDamage, also by earlier processes.
func (s *Store) GetDamage() Damage {
	s.marks.mutex.Lock()
	defer s.marks.mutex.Unlock()
	return maps.Clone(s.marks.current)
}

// AcknowledgeDamage forgets the lost copies of reported, which the control group has recorded.
func (s *Store) AcknowledgeDamage(reported Damage) {
	if len(reported) > 0 && s.hasUnsyncedRemovals.Load() && s.SyncIndex() != nil {
		return // Only the marks keep a restart from counting the copies again.
	}
	s.removeDamageMarks(reported, func(found *index.Entry) bool { return !found.HasAnyFlag(index.FlagUnreadable) })
	s.syncDamageMarks()
}

func (s *Store) removeDamageMarks(candidates Damage, isObsolete func(*index.Entry) bool) {
	for hash, detection := range candidates {
		if found, err := s.index.Get(hash); err == nil && isObsolete(&found) {
			s.marks.mutex.Lock()
			if s.marks.current[hash] == detection {
				delete(s.marks.current, hash)
			}
			s.marks.mutex.Unlock()
		}
	}
}

// syncDamageMarks makes the files match the marks. The next call repeats what fails.
func (s *Store) syncDamageMarks() {
	s.marks.syncMutex.Lock()
	defer s.marks.syncMutex.Unlock()
	s.removeDamageMarks(s.GetDamage(), (*index.Entry).IsLive)
	names := s.listRangeMarkNames()
	for hash := range s.GetDamage() {
		names = append(names, damageMarkPrefix+hash.String())
	}
	obsolete, hasNewFiles, hasFailed := maps.Clone(s.marks.stored), false, false
	for _, name := range names {
		switch delete(obsolete, name); {
		case s.marks.stored[name]:
		case s.createMarkFile(name) == nil:
			s.marks.stored[name], hasNewFiles = true, true
		default:
			hasFailed = true
		}
	}
	if hasNewFiles {
		_ = atomicfile.SyncDirectoryOn(s.options.FS, s.options.Directory) // A flush of the index fails with it.
	}
	for name := range obsolete {
		// A range mark stays until its successor exists.
		if (!hasFailed || strings.HasPrefix(name, damageMarkPrefix)) && s.removeMarkFile(name) == nil {
			delete(s.marks.stored, name)
		}
	}
}

func (s *Store) createMarkFile(name string) error {
	file, err := s.options.FS.Create(s.options.FS.PathJoin(s.options.Directory, name), writeCategory)
	if err != nil {
		return err
	}
	return file.Close()
}

func (s *Store) removeMarkFile(name string) error {
	if err := s.options.FS.Remove(s.options.FS.PathJoin(s.options.Directory, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// loadDamageMarks ends Open. A marked copy that the index still has counts again only after a successful read.
func (s *Store) loadDamageMarks(hasSegments bool) error {
	names, err := s.options.FS.List(s.options.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		var hash block.Hash
		if text, isMark := strings.CutPrefix(name, damageMarkPrefix); isMark && hash.UnmarshalText([]byte(text)) == nil {
			s.visitEntry(hash, func(found *index.Entry) { found.Flags |= index.FlagUnreadable })
			s.marks.add(hash)
			s.marks.stored[name] = true
		}
	}
	if err := s.loadRangeMarks(names); err != nil {
		return err
	}
	isNewlyEmpty := !hasSegments && !slices.Contains(names, emptyMarkName)
	if isNewlyEmpty && s.options.WasUsed {
		s.marks.add(unknownBlocks)
	}
	if s.syncDamageMarks(); isNewlyEmpty {
		// After a failure, the next Open takes the store for damaged.
		_ = errors.Join(s.createMarkFile(emptyMarkName), atomicfile.SyncDirectoryOn(s.options.FS, s.options.Directory))
	}
	return nil
}

// noteLostRecords records that Open has found copies to be lost, without knowing which.
func (s *Store) noteLostRecords() {
	s.noteSuspicion()
	s.marks.add(unknownBlocks)
	s.syncDamageMarks()
}
