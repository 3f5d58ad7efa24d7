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
	logPath    = Directory + "/records"
	recordSize = 24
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

	aliasKind = 1 << 31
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

// writeRecordLocked has no result, because an unlink must work on a full volume. The record then lasts until the process ends.
func (l *recordLog) writeRecordLocked(kind uint32, identity, physicalIdentity uint64) {
	if l.file == nil {
		return
	}
	if _, err := l.file.WriteAt(appendRecord(nil, kind, identity, physicalIdentity), l.size); err != nil {
		l.hasLostData = true
		return
	}
	l.size += recordSize
}

func (l *recordLog) beginChange(identity uint64, change Change) (end func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.getRecordLocked(identity)
	if current.change&change == 0 {
		l.writeRecordLocked(uint32(change), identity, 0)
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
	l.writeRecordLocked(aliasKind, identity, physicalIdentity)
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
	f.compactionMutex.Lock()
	defer f.compactionMutex.Unlock()
	f.log.mutex.Lock()
	defer f.log.mutex.Unlock()
	maps.DeleteFunc(f.log.records, func(_ uint64, current *record) bool { return current.activeCount == 0 && current.endSeq <= endSeq })
	if isKnown != nil {
		maps.DeleteFunc(f.log.aliases, func(_, identity uint64) bool { return f.log.records[identity] == nil && !isKnown(identity) })
	}
	return f.log.compactLocked()
}

// compactLocked replaces the file, so that a crash leaves either log.
func (l *recordLog) compactLocked() error {
	if l.file == nil || !l.hasLostData && l.size == int64(len(l.records)+len(l.aliases))*recordSize {
		return nil
	}
	var data []byte
	for _, identity := range slices.Sorted(maps.Keys(l.records)) {
		data = appendRecord(data, uint32(l.records[identity].change), identity, 0)
	}
	for _, physicalIdentity := range slices.Sorted(maps.Keys(l.aliases)) {
		data = appendRecord(data, aliasKind, l.aliases[physicalIdentity], physicalIdentity)
	}
	const nextPath = logPath + temporarySuffix
	if err := writeFile(l.filesystem, nextPath, data); err != nil {
		return err
	}
	next, err := l.filesystem.OpenWritable(nextPath)
	if err != nil {
		return err
	}
	if err := l.filesystem.Exchange(nextPath, logPath); err != nil {
		return errors.Join(err, next.Close())
	}
	previous := l.file
	l.file, l.size, l.syncedSize, l.hasLostData = next, int64(len(data)), int64(len(data)), false
	return errors.Join(previous.Close(), l.filesystem.RemoveFile(nextPath), l.filesystem.SyncDirectory(Directory))
}
