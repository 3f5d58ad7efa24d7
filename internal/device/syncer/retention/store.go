// Package retention keeps the files that sync has replaced or deleted until no write to them can be lost.
//
// A process may hold such a file open without the client knowing, and a write may leave its size and mtime as they were.
// The inode is therefore renamed to .tessera/displaced, where no application can open it again. Invariants:
//
//  1. A file is unlinked only after a hash has shown that it has the bytes of a synced version.
//  2. That hash starts after the file is known to be closed, by an exact probe or a reboot. Where no
//     exact probe exists, MaxAge takes its place, and above the disk bound so does an inexact probe.
//  3. A file with any other bytes is handed to the owner, which renames the inode to a conflict copy.
//  4. A primary file and its companions, such as a database and its log, are released or handed over together.
//  5. The names in that directory are all the state that matters, so a crash at any step leaves nothing to repair.
//
// See journal/displaced-file-retention.md.
package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	// A file is examined every minPollInterval, or every pollIntervalPerFile for each retained file if that is longer.
	minPollInterval     = time.Second
	pollIntervalPerFile = 10 * time.Millisecond
	errorRetryInterval  = 10 * time.Second
	// Larger files have a lane of their own, so that the others never wait for a long hash.
	maxSmallFileSize = 16 << 20
	maxGroupsPerJob  = 256
	maxBytesPerJob   = 64 << 20
)

// Config holds the dependencies of a Store.
type Config struct {
	Filesystem localfs.Filesystem
	Now        func() time.Time
	// StartJob runs work later or concurrently, and then complete in the goroutine of the Store.
	StartJob func(work, complete func())
	// FindBlockList runs in a job. It returns the list of the content with contentKey, which nodeID has or had.
	FindBlockList func(nodeID tree.NodeID, contentKey uint64) (list block.List, isFound bool)
	// HashedFiles spares the next run a read of each file that has not changed. Losing a record costs that read.
	HashedFiles FingerprintTable
}

// FingerprintTable stores the fingerprint that a file had at its last hash, by displacement time.
type FingerprintTable interface {
	FindRecord(key int64) (value localfs.Fingerprint, isFound bool)
	SetRecord(key int64, value localfs.Fingerprint)
	DeleteRecord(key int64)
}

// entry is a retained file with its position in the schedule.
type entry struct {
	examination
	dueTime time.Time
	// lane is nil while a job examines the entry.
	lane      *lane
	heapIndex int
	// listedFingerprint, unless it is zero, is the one that LoadVolume saw while a job examined the entry.
	listedFingerprint localfs.Fingerprint
	// hasRefusedEviction means that the last inexact probe did not show the file to be closed.
	hasRefusedEviction bool
}

// Store tracks the retained files of one synced directory. Its methods belong to one goroutine, and none reads a file.
type Store struct {
	config  Config
	entries map[File]*entry
	groups  map[groupID][]*entry
	// unsettled holds the entries that will be hashed, released or recovered without an outside event.
	unsettled  map[*entry]struct{}
	volumes    map[string]*volume // By path.
	smallFiles lane
	largeFiles lane
	// lastDisplacementTime makes the names unique.
	lastDisplacementTime int64
}

// NewStore returns an empty store. LoadVolume adds the files of an earlier run.
func NewStore(config Config) *Store {
	return &Store{config: config, entries: map[File]*entry{}, groups: map[groupID][]*entry{}, unsettled: map[*entry]struct{}{}, volumes: map[string]*volume{}}
}

// RetainFile moves the file at filePath, which is on the volume at volumePath and was called name, into the store.
func (s *Store) RetainFile(volumePath, filePath, name string, origin Origin) error {
	info, err := s.config.Filesystem.Stat(filePath)
	if err != nil {
		return err
	}
	file := File{Origin: origin, Name: TruncateName(name), VolumePath: volumePath, bootKey: s.getVolume(volumePath).BootKey}
	for err = fs.ErrExist; errors.Is(err, fs.ErrExist); {
		if file.displacementTime = s.config.Now().UnixNano(); file.displacementTime <= s.lastDisplacementTime {
			file.displacementTime = s.lastDisplacementTime + 1
		}
		s.lastDisplacementTime = file.displacementTime
		err = s.config.Filesystem.Rename(filePath, file.GetPath())
	}
	if err == nil {
		s.addEntry(examination{File: file, size: info.GetStoredSize()})
	}
	return err
}

// LoadVolume lists the retained files of the volume at volumePath. Those that are new or have changed become pending.
func (s *Store) LoadVolume(volumePath string) error {
	infos, err := s.config.Filesystem.ReadDirectory(getDirectory(volumePath))
	if localfs.IsAbsent(err) {
		return nil
	}
	s.getVolume(volumePath).Volume = s.config.Filesystem.DescribeVolume(volumePath)
	for _, info := range infos {
		file, isValid := parseFile(volumePath, info.Name)
		switch known := s.entries[file]; {
		case !isValid || info.Kind != localfs.KindFile: // Such as .DS_Store.
		case known == nil:
			hashed, _ := s.config.HashedFiles.FindRecord(file.displacementTime)
			s.addEntry(examination{File: file, size: info.GetStoredSize(), isHashed: hashed == info.Fingerprint(), fingerprint: hashed})
		case known.lane == nil:
			known.listedFingerprint = info.Fingerprint()
			s.invalidateHash(known, info.Fingerprint())
		case s.invalidateHash(known, info.Fingerprint()):
			known.lane.scheduleEntry(known, time.Time{})
		}
	}
	return err
}

// invalidateHash makes current pending if its hash is not that of fingerprint, and reports whether it did.
func (s *Store) invalidateHash(current *entry, fingerprint localfs.Fingerprint) bool {
	if !current.isHashed || current.fingerprint == fingerprint {
		return false
	}
	s.updateEntry(current, func() { current.isHashed = false })
	s.unsettled[current] = struct{}{}
	return true
}

func (s *Store) addEntry(file examination) {
	added := &entry{examination: file}
	s.groups[file.getGroupID()] = append(s.groups[file.getGroupID()], added)
	s.entries[file.File], s.unsettled[added] = added, struct{}{}
	s.getVolume(file.VolumePath).countEntry(added, 1)
	s.selectLane(added).scheduleEntry(added, time.Time{})
}

// updateEntry keeps the totals of the volume in step with change.
func (s *Store) updateEntry(current *entry, change func()) {
	s.volumes[current.VolumePath].countEntry(current, -1)
	change()
	s.volumes[current.VolumePath].countEntry(current, 1)
}

func (s *Store) removeEntry(removed *entry) {
	s.volumes[removed.VolumePath].countEntry(removed, -1)
	delete(s.entries, removed.File)
	s.config.HashedFiles.DeleteRecord(removed.displacementTime)
	delete(s.unsettled, removed)
	id := removed.getGroupID()
	if s.groups[id] = slices.DeleteFunc(s.groups[id], func(member *entry) bool { return member == removed }); len(s.groups[id]) == 0 {
		delete(s.groups, id)
	}
}

// RunStep starts the examinations that are due. It calls recoverFiles for each group in which a file has other bytes than
// expected, to move the files out of the store. The primary file comes first, if it is retained, and changed companions last.
func (s *Store) RunStep(ctx context.Context, chunking block.Chunking, recoverFiles func([]File) error) {
	s.selectEvictions()
	for _, current := range [...]*lane{&s.smallFiles, &s.largeFiles} {
		var batch [][]*entry
		for byteCount := int64(0); !current.isRunning && len(batch) < maxGroupsPerJob && byteCount < maxBytesPerJob; {
			members := s.takeDueGroup(current)
			if members == nil {
				break
			} else if slices.ContainsFunc(members, func(member *entry) bool { return member.outcome == changed }) {
				s.recoverGroup(members, recoverFiles)
				continue
			}
			batch = append(batch, members)
			for _, member := range members {
				byteCount += member.size
			}
		}
		if len(batch) > 0 {
			s.startExaminations(ctx, chunking, current, batch)
		}
	}
}

func (s *Store) startExaminations(ctx context.Context, chunking block.Chunking, current *lane, batch [][]*entry) {
	worker := examiner{Config: s.config, chunking: chunking, now: s.config.Now(), bootKeys: map[string]uint64{}}
	results := make([][]examination, len(batch))
	for groupIndex, members := range batch {
		isEvictable := slices.ContainsFunc(members, func(member *entry) bool { return member.isEvictable })
		for _, member := range members {
			member.isEvictable, worker.bootKeys[member.VolumePath] = isEvictable, s.volumes[member.VolumePath].BootKey
			results[groupIndex] = append(results[groupIndex], member.examination)
		}
	}
	current.isRunning = true
	s.config.StartJob(func() {
		for _, files := range results {
			worker.examineGroup(ctx, files)
		}
	}, func() {
		current.isRunning = false
		for groupIndex, members := range batch {
			for index, examined := range members {
				s.completeExamination(examined, results[groupIndex][index], worker.now)
			}
		}
	})
}

func (s *Store) completeExamination(examined *entry, result examination, startTime time.Time) {
	if result.outcome == released {
		s.removeEntry(examined)
		return
	}
	if listed := examined.listedFingerprint; listed != (localfs.Fingerprint{}) && listed != result.fingerprint {
		result.isHashed = false // The listing may be later than the hash.
	}
	examined.listedFingerprint = localfs.Fingerprint{}
	if result.isHashed && !result.isHashFinal && (result.fingerprint != examined.fingerprint || examined.isHashFinal) {
		s.config.HashedFiles.SetRecord(result.displacementTime, result.fingerprint)
	}
	s.updateEntry(examined, func() {
		if examined.examination = result; result.isEvictable && result.getAge(startTime).Abs() >= MinAge {
			examined.isEvictable, examined.hasRefusedEviction = false, true
		}
	})
	s.scheduleEntry(examined)
}

// scheduleEntry follows an examination.
func (s *Store) scheduleEntry(current *entry) {
	now := s.config.Now()
	dueTime, isSettled := now.Add(max(minPollInterval, time.Duration(len(s.entries))*pollIntervalPerFile)), true
	switch {
	case current.err != nil:
		dueTime = now.Add(max(errorRetryInterval, dueTime.Sub(now)))
	case current.outcome == changed:
		dueTime, isSettled = time.Time{}, false
	case !current.isHeld() || current.isEvictable:
		dueTime, isSettled = now.Add(MinAge), false
	}
	if s.unsettled[current] = struct{}{}; isSettled {
		delete(s.unsettled, current)
	}
	s.selectLane(current).scheduleEntry(current, dueTime)
}

// GetIdleTime returns the time until the next examination is due, or maxIdleTime if that is shorter.
func (s *Store) GetIdleTime(maxIdleTime time.Duration) time.Duration {
	now := s.config.Now()
	return min(s.smallFiles.getIdleTime(now, maxIdleTime), s.largeFiles.getIdleTime(now, maxIdleTime))
}

// IsSettled reports whether every file is hashed, and those that are closed are released.
func (s *Store) IsSettled() bool { return len(s.unsettled) == 0 }

// CountUnsettledBytes returns the size of the files for which IsSettled waits.
func (s *Store) CountUnsettledBytes() (byteCount int64) {
	for current := range s.unsettled {
		byteCount += current.size
	}
	return byteCount
}

// Problem is a retained file that is not known to have the expected bytes.
type Problem struct {
	File
	// Err is nil while the hash or the recovery is pending.
	Err error
}

// ListProblems returns them in the order of displacement.
func (s *Store) ListProblems() (problems []Problem) {
	for _, current := range s.listEntries(func(current *entry) bool { return !current.isHashed }) {
		problem := Problem{File: current.File}
		if current.err != nil {
			problem.Err = fmt.Errorf("its replaced version may have unsynced changes, and stays at %q: %w", current.GetPath(), current.err)
		}
		problems = append(problems, problem)
	}
	return problems
}

// ListContentKeys returns the keys whose block lists are still needed.
func (s *Store) ListContentKeys() map[uint64]bool {
	contentKeys := map[uint64]bool{}
	for file := range s.entries {
		contentKeys[file.ContentKeys[0]], contentKeys[file.ContentKeys[1]] = true, true
	}
	return contentKeys
}

// listEntries returns the entries for which isIncluded is true, oldest first.
func (s *Store) listEntries(isIncluded func(*entry) bool) []*entry {
	entries := slices.DeleteFunc(slices.Collect(maps.Values(s.entries)), func(current *entry) bool { return !isIncluded(current) })
	slices.SortFunc(entries, func(left, right *entry) int { return cmp.Compare(left.displacementTime, right.displacementTime) })
	return entries
}
