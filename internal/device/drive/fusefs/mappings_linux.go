package fusefs

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

// A write through a mapping reaches the backing file only when the kernel writes the page back. If that fails, the kernel
// marks the page clean, and the process learns of it only from an msync or fsync. The backing file is then incomplete.
// Its sticky bit records that, because the bit needs no space on a full volume, follows renames, and ends with the inode.

var errIncomplete = errors.New("a save through a memory mapping could not be written completely to the disk of the cache directory, " +
	"which may have been full; save the whole file again, or replace it with a copy of itself to upload it as it is")

func isMarkedIncomplete(info localfs.Info) bool {
	return info.Kind == localfs.KindFile && info.IsSticky
}

// byteRange excludes end.
type byteRange struct{ start, end int64 }

// lostWrites holds the parts of a file whose writeback has failed, and that have not been written since.
type lostWrites struct {
	mutex sync.Mutex
	// ranges are sorted and disjoint.
	ranges []byteRange
}

// adoptMark takes the whole file for lost if an earlier node has marked it. size is that of the file.
func (l *lostWrites) adoptMark(size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.ranges) == 0 {
		l.ranges = []byteRange{{0, max(1, size)}}
	}
}

func (l *lostWrites) isEmpty() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.ranges) == 0
}

// removeLocked returns the index at which a range within removed belongs.
func (l *lostWrites) removeLocked(removed byteRange) (index int) {
	index = sort.Search(len(l.ranges), func(index int) bool { return l.ranges[index].end > removed.start })
	endIndex := sort.Search(len(l.ranges), func(index int) bool { return l.ranges[index].start >= removed.end })
	if index >= endIndex {
		return index
	}
	first, last := l.ranges[index], l.ranges[endIndex-1]
	remainders := slices.DeleteFunc([]byteRange{{first.start, removed.start}, {removed.end, last.end}}, func(part byteRange) bool { return part.start >= part.end })
	if l.ranges = slices.Replace(l.ranges, index, endIndex, remainders...); first.start < removed.start {
		index++
	}
	return index
}

func (l *lostWrites) addLocked(added byteRange) {
	if index := l.removeLocked(added); index > 0 && l.ranges[index-1].end == added.start {
		l.ranges[index-1].end = added.end
	} else {
		l.ranges = slices.Insert(l.ranges, index, added)
	}
}

// recordLostWrite precedes the reply to a writeback that has failed.
func (h *handle) recordLostWrite(lost byteRange) {
	state := &h.node.lostWrites
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if len(state.ranges) == 0 {
		h.setIncompleteMark(true)
	}
	state.addLocked(lost)
}

// recordRewrite follows each write and truncation.
func (h *handle) recordRewrite(written byteRange) {
	state := &h.node.lostWrites
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if len(state.ranges) > 0 && written.start < written.end {
		if state.removeLocked(written); len(state.ranges) == 0 {
			h.setIncompleteMark(false)
		}
	}
}

// setIncompleteMark fsyncs first, so that a power loss cannot keep the removal of the mark without the bytes, and afterwards.
func (h *handle) setIncompleteMark(isIncomplete bool) {
	volume := h.node.volume
	defer volume.reportAccess(h.node, readbase.Written)
	var stat unix.Stat_t
	var err error
	if !isIncomplete {
		err = unix.Fdatasync(h.descriptor)
	}
	volume.modeMutex.Lock()
	if err == nil {
		err = unix.Fstat(h.descriptor, &stat)
	}
	if stat.Mode &= 0o777; isIncomplete {
		stat.Mode |= unix.S_ISVTX
	}
	if err == nil {
		err = unix.Fchmod(h.descriptor, stat.Mode)
	}
	volume.modeMutex.Unlock()
	if err = errors.Join(err, unix.Fsync(h.descriptor)); err != nil {
		volume.filesystem.logger.Warn("cannot store whether the writeback of a mapped file has failed", "is_incomplete", isIncomplete, "error", err)
	}
}

// setPermissions keeps the mark of an incomplete file.
func (v *Volume) setPermissions(path string, permissions uint32) error {
	v.modeMutex.Lock()
	defer v.modeMutex.Unlock()
	var stat unix.Stat_t
	if err := unix.Fstatat(v.descriptor, path, &stat, 0); err != nil {
		return err
	}
	return unix.Fchmodat(v.descriptor, path, permissions|stat.Mode&unix.S_ISVTX, 0)
}

// PrepareHash is engine.Config.PrepareHash.
func (v *Volume) PrepareHash(info localfs.Info) error {
	if isMarkedIncomplete(info) {
		return errIncomplete
	}
	// The kernel may know the file by another of its hard links.
	target := v.filesystem.table.findByIdentity(v, info.Identity)
	if slices.ContainsFunc(v.filesystem.table.listHandles(target), (*handle).isMappable) {
		v.filesystem.flushPages(target.id)
	}
	if target != nil && !target.lostWrites.isEmpty() {
		return errIncomplete
	}
	return nil
}

// isMappable reports whether a process may write through a mapping of h.
func (h *handle) isMappable() bool { return h.accessMode == unix.O_RDWR }

// FlushMappings puts into the backing directories what processes have written through mappings.
func (f *Filesystem) FlushMappings() {
	for _, id := range f.table.listMappableNodes() {
		f.flushPages(id)
	}
}

// flushPages takes a node that has a handle, so the drive is mounted.
func (f *Filesystem) flushPages(nodeID uint64) {
	f.server.Load().InodeNotify(nodeID, 0, 0) // The kernel writes dirty pages before it drops them.
}
