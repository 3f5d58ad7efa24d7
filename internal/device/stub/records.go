package stub

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"hash/fnv"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// The log is a sequence of independent records, so damage loses only those that it hits:
//
//	kind (4), identity (8), physical identity of an alias or 0 (8), CRC-32 of the preceding bytes (4)
const (
	logPath          = Directory + "/records"
	recordSize       = 24
	minCompactedSize = 64 << 10
)

// Change is a set of the things that applications have done to an entry.
type Change uint32

const (
	// Removed is an unlink or rmdir, or a rename onto the entry.
	Removed Change = 1 << iota
	// Moved is a rename of the entry, which also explains the absence of its descendants.
	Moved
	// Overwritten is the hydration or truncation of a stub.
	Overwritten
	// Omitted marks a stub that has left the synced tree by a move. The engine records it, and DropRecords keeps it until ClearOmission.
	Omitted

	aliasKind = 1 << 31
	dropKind  = 1 << 30
)

type record struct {
	change Change
	// activeCount is the number of these changes that have not ended. endSeq orders the end of the last one.
	activeCount int
	endSeq      uint64
}

// recordLog holds the changes by applications, and the aliases of identities.
type recordLog struct {
	filesystem localfs.Filesystem

	mutex sync.RWMutex
	// file is nil if the log is read-only or closed.
	file        localfs.File
	size        int64
	syncedSize  int64
	records     map[uint64]*record // By identity.
	aliases     map[uint64]uint64  // From physical identity to identity.
	lastEndSeq  uint64
	hasLostData bool // A write has failed, so the next compaction is due.
	// tail is not nil during a compaction, and has the records since its start.
	tail []byte
}

func appendRecord(buffer []byte, kind uint32, identity, physicalIdentity uint64) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, kind), identity), physicalIdentity)
	return binary.BigEndian.AppendUint32(buffer, crc32.ChecksumIEEE(buffer[len(buffer)-(recordSize-crc32.Size):]))
}

func openLog(filesystem localfs.Filesystem, isReadOnly bool) (*recordLog, error) {
	data, err := readFile(filesystem, logPath)
	if err != nil {
		return nil, err
	}
	log := &recordLog{filesystem: filesystem, size: int64(len(data) - len(data)%recordSize), records: map[uint64]*record{}, aliases: map[uint64]uint64{}}
	for encoded := range slices.Chunk(data[:log.size], recordSize) {
		kind, identity, physicalIdentity := binary.BigEndian.Uint32(encoded), binary.BigEndian.Uint64(encoded[4:]), binary.BigEndian.Uint64(encoded[12:])
		switch {
		case !slices.Equal(encoded, appendRecord(nil, kind, identity, physicalIdentity)):
		case kind == aliasKind:
			log.aliases[physicalIdentity] = identity
		case kind == dropKind:
			delete(log.records, identity)
		default:
			log.getRecordLocked(identity).change |= Change(kind)
		}
	}
	if isReadOnly {
		return log, nil
	}
	if log.file, err = filesystem.OpenWritable(logPath); err != nil {
		return nil, err
	}
	return log, filesystem.SyncDirectory(Directory)
}

func (l *recordLog) getRecordLocked(identity uint64) *record {
	if l.records[identity] == nil {
		l.records[identity] = &record{}
	}
	return l.records[identity]
}

// writeLocked has no result, because an unlink must work on a full volume. The records then last until the process ends.
func (l *recordLog) writeLocked(data []byte) {
	if l.file == nil || len(data) == 0 {
		return
	}
	if l.tail != nil {
		l.tail = append(l.tail, data...)
	}
	if _, err := l.file.WriteAt(data, l.size); err != nil {
		l.hasLostData = true
		return
	}
	l.size += int64(len(data))
}

func (l *recordLog) beginChange(identity uint64, change Change) (end func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.getRecordLocked(identity)
	if current.change&change == 0 {
		l.writeLocked(appendRecord(nil, uint32(change), identity, 0))
	}
	current.change |= change
	current.activeCount++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.lastEndSeq++
		current.activeCount, current.endSeq = current.activeCount-1, l.lastEndSeq
	}
}

func (l *recordLog) addAlias(physicalIdentity, identity uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.aliases[physicalIdentity] = identity
	l.writeLocked(appendRecord(nil, aliasKind, identity, physicalIdentity))
}

// RecordRemoval precedes an application's unlink or rmdir of entryPath, or its rename onto entryPath.
// The caller calls end after that system call and its request of a scan.
func (f *Filesystem) RecordRemoval(entryPath string) (end func()) {
	return f.recordChange(entryPath, Removed)
}

// RecordMove is RecordRemoval for the source of a rename.
func (f *Filesystem) RecordMove(entryPath string) (end func()) {
	return f.recordChange(entryPath, Moved)
}

func (f *Filesystem) recordChange(entryPath string, change Change) (end func()) {
	info, err := f.Filesystem.Stat(entryPath)
	if err != nil {
		return func() {} // The system call reports it, or there is nothing to replace.
	}
	return f.beginChange(entryPath, f.MapIdentity(info.Identity), change)
}

// beginChange also records the location of the entry until a scan is saved. After a power loss, the state may have another identity for it.
func (f *Filesystem) beginChange(entryPath string, identity uint64, change Change) (end func()) {
	end = f.log.beginChange(identity, change)
	if f.hasSavedScan.Load() {
		return end
	}
	parent, err := f.Filesystem.Stat(path.Dir(entryPath))
	if err != nil {
		return end
	}
	endByIdentity, endByLocation := end, f.log.beginChange(GetLocationKey(parent.Identity, path.Base(entryPath)), change)
	return func() { endByIdentity(); endByLocation() }
}

// GetLocationKey returns what stands for the identity of the entry called name in the directory with parentIdentity.
func GetLocationKey(parentIdentity uint64, name string) uint64 {
	hash := fnv.New64a()
	hash.Write(append(binary.BigEndian.AppendUint64(nil, parentIdentity), name...))
	return hash.Sum64()
}

// GetChange returns what applications have done to the entry with identity, since the last DropRecords that covered it.
func (f *Filesystem) GetChange(identity uint64) Change {
	f.log.mutex.RLock()
	defer f.log.mutex.RUnlock()
	if current := f.log.records[identity]; current != nil {
		return current.change
	}
	return 0
}

// RecordOmission adds Omitted to the record of identity.
func (f *Filesystem) RecordOmission(identity uint64) {
	f.log.mutex.Lock()
	defer f.log.mutex.Unlock()
	f.log.getRecordLocked(identity).change |= Omitted
	f.log.writeLocked(appendRecord(nil, uint32(Omitted), identity, 0))
}

// ClearOmission lets DropRecords forget identity, unless that entry has a change after endSeq.
func (f *Filesystem) ClearOmission(identity, endSeq uint64) (isCleared bool) {
	f.log.mutex.Lock()
	defer f.log.mutex.Unlock()
	current := f.log.getRecordLocked(identity)
	if isCleared = current.activeCount == 0 && current.endSeq <= endSeq; isCleared {
		current.change &^= Omitted
	}
	return isCleared
}

// ListOmissions returns the identities that have Omitted.
func (f *Filesystem) ListOmissions() (identities []uint64) {
	f.log.mutex.RLock()
	defer f.log.mutex.RUnlock()
	for identity, current := range f.log.records {
		if current.change&Omitted != 0 {
			identities = append(identities, identity)
		}
	}
	return identities
}

// MapIdentity returns the localfs.Info.Identity that f reports for an inode of the backing directory.
func (f *Filesystem) MapIdentity(physicalIdentity uint64) uint64 {
	f.log.mutex.RLock()
	defer f.log.mutex.RUnlock()
	if identity, isAliased := f.log.aliases[physicalIdentity]; isAliased {
		return identity
	}
	return physicalIdentity
}

// SyncRecords makes the records durable.
func (f *Filesystem) SyncRecords() error {
	f.compactionMutex.RLock()
	defer f.compactionMutex.RUnlock()
	f.log.mutex.RLock()
	file, size, isSynced := f.log.file, f.log.size, f.log.size == f.log.syncedSize
	f.log.mutex.RUnlock()
	if file == nil || isSynced {
		return nil
	}
	if err := file.Sync(); err != nil {
		return err
	}
	f.log.mutex.Lock()
	defer f.log.mutex.Unlock()
	f.log.syncedSize = max(f.log.syncedSize, size)
	return nil
}

// RecordCounts describes the log.
type RecordCounts struct {
	// EndSeq covers the changes that have ended, whose scans have therefore been requested.
	EndSeq                  uint64
	ChangeCount, AliasCount int
}

// CountRecords returns the current counts.
func (f *Filesystem) CountRecords() RecordCounts {
	f.log.mutex.RLock()
	defer f.log.mutex.RUnlock()
	return RecordCounts{f.log.lastEndSeq, len(f.log.records), len(f.log.aliases)}
}

// DropRecords forgets the changes up to endSeq, which a durably saved scan has found.
// If isKnown is not nil, it also forgets the aliases of the identities that are not known and have no change.
func (f *Filesystem) DropRecords(endSeq uint64, isKnown func(identity uint64) bool) error {
	f.hasSavedScan.Store(true)
	if !f.log.dropRecords(endSeq, isKnown) {
		return nil
	}
	f.compactionMutex.Lock()
	defer f.compactionMutex.Unlock()
	return f.log.compact()
}

func (l *recordLog) dropRecords(endSeq uint64, isKnown func(identity uint64) bool) (needsCompaction bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var data []byte
	for identity, current := range l.records {
		if current.activeCount == 0 && current.endSeq <= endSeq && current.change&Omitted == 0 {
			data = appendRecord(data, dropKind, identity, 0)
			delete(l.records, identity)
		}
	}
	if l.writeLocked(data); isKnown != nil {
		maps.DeleteFunc(l.aliases, func(_, identity uint64) bool { return l.records[identity] == nil && !isKnown(identity) })
	}
	return l.hasLostData || l.size > minCompactedSize+2*recordSize*int64(len(l.records)+len(l.aliases))
}

// compact replaces the file, so that a crash leaves either log. No fsync holds the mutex, which every Stat needs.
func (l *recordLog) compact() error {
	const nextPath = logPath + temporarySuffix
	l.mutex.Lock()
	if l.file == nil {
		l.mutex.Unlock()
		return nil
	}
	data := l.encodeLocked()
	l.tail = []byte{}
	l.mutex.Unlock()
	var next localfs.File
	err := writeFile(l.filesystem, nextPath, data)
	if err == nil {
		next, err = l.filesystem.OpenWritable(nextPath)
	}
	unused, err := l.switchFile(next, nextPath, int64(len(data)), err)
	if unused != nil {
		err = errors.Join(err, unused.Close())
	}
	return errors.Join(err, l.filesystem.RemoveFile(nextPath), l.filesystem.SyncDirectory(Directory))
}

func (l *recordLog) encodeLocked() (data []byte) {
	for identity, current := range l.records {
		data = appendRecord(data, uint32(current.change), identity, 0)
	}
	for physicalIdentity, identity := range l.aliases {
		data = appendRecord(data, aliasKind, identity, physicalIdentity)
	}
	return data
}

// switchFile ends a compaction, which has written size bytes to next unless err is set. It returns the file that is no longer needed.
func (l *recordLog) switchFile(next localfs.File, nextPath string, size int64, err error) (unused localfs.File, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tail := l.tail
	if l.tail = nil; err == nil {
		_, err = next.WriteAt(tail, size)
	}
	if err == nil {
		err = l.filesystem.Exchange(nextPath, logPath)
	}
	if err != nil {
		return next, err
	}
	unused, l.file, l.size, l.syncedSize, l.hasLostData = l.file, next, size+int64(len(tail)), size, false
	return unused, nil
}
