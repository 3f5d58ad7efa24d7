package mount

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
)

// OpenFlags is the access mode of a Handle.
type OpenFlags uint8

// A handle is readable, writable or both.
const (
	Readable OpenFlags = 1 << iota
	Writable
)

const (
	// A file up to maxInlineSize is kept in its change's record. The limit shrinks once such files could take inlineBudget.
	maxInlineSize = 64 << 10
	inlineBudget  = 64 << 20
)

// Handle is an open file. It reads the revision that it opened, plus local writes. It is safe for concurrent use.
type Handle struct {
	node    *node
	flags   OpenFlags
	process Process
	pattern content.ReadPattern
	// walk is nil unless the handle only reads a revision of the server.
	walk *walk
	// isReadRecorded and isBaseChecked make each happen once.
	isReadRecorded atomic.Bool
	isBaseChecked  bool
	hasWritten     bool
}

// Open opens a file. The kernel must pass the first read of a writable handle on, because that read sets the base of a save.
func (f *Filesystem) Open(id NodeID, flags OpenFlags, process Process) (handle *Handle, err error) {
	err = f.withNode(id, func(target *node) error {
		if target.kind != api.KindFile {
			return syscall.EISDIR
		}
		if flags&Writable != 0 {
			if err := target.checkModifiable(); err != nil {
				return err
			} else if target.writerCount == 0 {
				target.captureContent()
			}
		}
		if handle = target.newHandle(flags, process); flags == Readable {
			handle.recordRead()
			f.prefetchNeighbors(handle)
		}
		return nil
	})
	return handle, err
}

func (n *node) newHandle(flags OpenFlags, process Process) *Handle {
	handle := &Handle{node: n, flags: flags, process: process}
	if handle.addToCounts(1); flags&Writable != 0 && n.change == nil {
		n.directoryPath, _ = n.ns.getPath(n.entry.ParentID)
	}
	return handle
}

// GetNode returns the node that h has open.
func (h *Handle) GetNode() NodeID { return h.node.id }

// IsStreaming reports whether h only reads a large revision. The block cache then holds its bytes, and
// read-ahead needs the true size of each read, so the kernel should neither cache nor split them.
func (h *Handle) IsStreaming() bool {
	return h.walk != nil && h.node.file.GetSummary().Size >= content.MinSampledSize
}

func (h *Handle) addToCounts(delta int) {
	if h.node.handleCount += delta; h.flags&Writable != 0 {
		h.node.writerCount += delta
	}
	if h.flags == Readable|Writable {
		h.node.editorCount += delta
	}
}

func (h *Handle) recordRead() {
	if !h.isReadRecorded.Swap(true) {
		h.node.recordRead(h.process)
	}
}

// Read reads at offset. The count is short only at the end of the file.
func (h *Handle) Read(buffer []byte, offset int64) (int, error) {
	if f := h.node.ns.filesystem; !h.isReadRecorded.Load() {
		f.mutex.Lock()
		h.recordRead()
		f.mutex.Unlock()
	}
	return h.node.file.Read(buffer, offset, &h.pattern)
}

// modifyContent calls modify without the mutex. It leaves the bytes below startOffset unchanged, and the file has at least endOffset afterwards.
func (h *Handle) modifyContent(startOffset, endOffset int64, modify func(inlineLimit int64) error) error {
	target, f := h.node, h.node.ns.filesystem
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if startOffset < 0 || endOffset < startOffset || endOffset > int64(f.account.Identity.Chunking.BlockSize)*block.PageLength*api.MaxPagesPerFile {
		return syscall.EFBIG
	}
	// An append, which cannot discard a revision, needs no base.
	if modified := target.beginChange(); modified != nil && !h.isBaseChecked && startOffset < target.file.GetSummary().Size {
		h.isBaseChecked = true
		modified.checkBase(h.process)
	} else if modified != nil && (!h.hasWritten || modified.GroupReadSeq == 0 && !modified.isPending()) {
		modified.recordGroupBase(h.process, startOffset == 0)
	}
	h.hasWritten = true
	target.activeWriteCount++
	inlineLimit := min(maxInlineSize, inlineBudget/int64(len(target.ns.changes)+1))
	f.mutex.Unlock()
	err := modify(inlineLimit)
	f.mutex.Lock()
	target.activeWriteCount--
	if target.attributes.ModifiedTime = time.Now(); target.change != nil {
		target.change.markWritten()
	}
	return err
}

// markWritten is markModified without its wake-ups, which the close provides.
func (c *change) markWritten() {
	f := c.ns.filesystem
	if c.firstNumber == 0 {
		c.markModified()
	}
	f.lastChangeNumber++
	c.lastNumber, c.modifiedTime = f.lastChangeNumber, time.Now()
	c.startEarlyUploads()
}

// Write writes data at offset. It needs no request, and fails with ENOSPC if the local disk is full.
func (h *Handle) Write(data []byte, offset int64) error {
	return h.modifyContent(offset, offset+int64(len(data)), func(inlineLimit int64) error { return h.node.file.WriteAt(data, offset, inlineLimit) })
}

// Truncate sets the size of the file.
func (h *Handle) Truncate(size int64) error {
	return h.modifyContent(size, size, func(int64) error {
		h.node.file.Truncate(size)
		return nil
	})
}

// Sync returns once the file and all earlier changes of names are durable on this device.
func (h *Handle) Sync() error {
	f := h.node.ns.filesystem
	f.mutex.Lock()
	if modified := h.node.change; modified != nil {
		h.node.captureContent()
		modified.markUnsaved()
	}
	f.mutex.Unlock()
	return f.Sync()
}

// Sync returns once all earlier changes, except writes to files that are still open, are durable on this device.
func (f *Filesystem) Sync() error {
	if err := f.getStallError(); err != nil {
		return err
	}
	return f.saveCheckpoint()
}

// Close ends the use of h. The last close of a modified file commits it in the background.
func (h *Handle) Close() {
	f := h.node.ns.filesystem
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !h.hasWritten && h.flags&Readable != 0 {
		h.recordRead()
	}
	if h.addToCounts(-1); h.walk != nil {
		h.walk.recordClose(h)
	}
	if modified := h.node.change; modified != nil && h.flags&Writable != 0 {
		modified.modifiedTime = time.Now()
		modified.markUnsaved()
		modified.ns.wakeCommitter()
	}
	h.node.releaseIfUnused()
}
