package mount

import (
	"hash/maphash"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
)

// NodeID identifies an inode. IDs are never reused.
type NodeID uint64

// RootID is the top directory, which holds the namespaces.
const RootID NodeID = 1

// maxCachedNodeCount is the number of later nodes after which the kernel is asked to forget a file.
const maxCachedNodeCount = 100_000

// Kinds of annotations in the cached tree.
const (
	annotationBase        = 'b'
	annotationDocument    = 'd'
	annotationForeignMove = 'm'
	annotationGroupRead   = 'g'
	annotationLocal       = 'l'
	annotationNameBase    = 'n'
)

// Attributes describe a node.
type Attributes struct {
	Node         NodeID
	Inode        uint64
	Kind         api.Kind
	Size         int64
	Permissions  uint32
	ModifiedTime time.Time
	IsUnlinked   bool
}

// localAttributes stay on this device.
type localAttributes struct {
	// Permissions is nil for the default.
	Permissions        *uint32           `json:"permissions,omitempty"`
	ExtendedAttributes map[string][]byte `json:"xattrs,omitempty"`
}

// node is an inode. It lives while the kernel, a handle or a change references it.
type node struct {
	id    NodeID
	inode uint64
	ns    *namespace
	kind  api.Kind
	// key is the entry for which the node stands or last stood: a file ID or a local key.
	key           api.FileID
	historyNumber int
	// entry is the server's state when the node last had no change, and lastSeq is when another revision superseded it.
	entry   listings.Entry
	lastSeq api.Seq
	// directoryPath is where the node was when it was last opened for writing.
	directoryPath string
	change        *change
	isUnlinked    bool

	attributes api.Attributes
	local      localAttributes
	// file is nil unless kind is api.KindFile.
	file *content.File
	// stable is file as of its last close or fsync, which is what a checkpoint stores. It is nil before the first.
	stable *savedContent

	lookupCount uint64
	// writerCount counts the writable handles, and editorCount those that are also readable.
	handleCount, writerCount, editorCount int
	// activeWriteCount counts the modifications of file that are in progress.
	activeWriteCount int
	// earlyUploadCount counts the batches of file that are being uploaded before its commit.
	earlyUploadCount int
	earlySentBytes   atomic.Int64
}

var inodeSeed = maphash.MakeSeed()

// computeInode returns a number that is stable for a directory, and for a revision of a file.
func (ns *namespace) computeInode(key api.FileID, revision api.Seq) uint64 {
	return maphash.Comparable(inodeSeed, struct {
		ns       *namespace
		key      api.FileID
		revision api.Seq
	}{ns, key, revision})>>1 | 2
}

func (ns *namespace) computeEntryInode(entry listings.Entry) uint64 {
	if entry.Kind == api.KindDirectory {
		entry.Revision = 0
	}
	return ns.computeInode(entry.FileID, entry.Revision)
}

func (ns *namespace) newNode(kind api.Kind, key api.FileID, attributes api.Attributes) *node {
	f := ns.filesystem
	f.lastNodeID++
	created := &node{id: f.lastNodeID, inode: ns.computeInode(key, math.MaxUint64-api.Seq(f.lastNodeID)), ns: ns, kind: kind, key: key, historyNumber: ns.historyNumber, attributes: attributes}
	if f.nodes[created.id] = created; kind == api.KindFile {
		created.file = f.store.NewFile(content.Source{})
	}
	return created
}

// newEntryNode returns a node with the content of entry that does not yet stand for it.
func (ns *namespace) newEntryNode(entry listings.Entry) *node {
	created := ns.newNode(entry.Kind, entry.FileID, entry.Attributes)
	if created.entry = entry; entry.Kind == api.KindFile {
		created.file = ns.filesystem.store.NewFile(content.NewSource(ns.Info.ID, entry))
	}
	ns.tree.GetAnnotation(annotationLocal, entry.FileID, &created.local)
	return created
}

// getEntryNode returns the node of an entry that has no change. The caller references or releases it.
func (ns *namespace) getEntryNode(entry listings.Entry) *node {
	if existing := ns.nodes[entry.FileID]; existing != nil && ns.refreshNode(existing, entry, existing.entry.Revision) {
		return existing
	}
	created := ns.newEntryNode(entry)
	created.inode, ns.nodes[entry.FileID] = ns.computeEntryInode(entry), created
	// The kernel keeps nodes until its own memory is short, so a walk of a large tree would fill this process's.
	if old := ns.filesystem.nodes[created.id-maxCachedNodeCount]; old != nil && old.ns != nil && old.kind != api.KindDirectory && old.handleCount == 0 {
		ns.filesystem.invalidate(old.ns.nodes[old.entry.ParentID], old.entry.Name)
	}
	return created
}

func (ns *namespace) getRootNode() *node {
	return ns.getEntryNode(listings.Entry{FileID: api.RootID, Kind: api.KindDirectory, Attributes: api.Attributes{ModifiedTime: ns.filesystem.account.Identity.Time}})
}

// releaseIfUnused frees a node that nothing references.
func (n *node) releaseIfUnused() {
	if n == nil || n.lookupCount > 0 || n.handleCount > 0 || n.change != nil {
		return
	}
	if delete(n.ns.filesystem.nodes, n.id); n.ns.nodes[n.key] == n {
		delete(n.ns.nodes, n.key)
	}
	if n.file != nil {
		n.file.Release()
		n.stable.release()
		n.stable = nil
	}
}

// isSuperseded reports whether another device has replaced or deleted the node's entry.
func (n *node) isSuperseded() bool { return !n.isUnlinked && n.ns.nodes[n.key] != n }

func getDefaultPermissions(kind api.Kind, isExecutable bool) uint32 {
	switch {
	case kind == api.KindSymlink:
		return 0o777
	case kind == api.KindDirectory || isExecutable:
		return 0o755
	}
	return 0o644
}

func (n *node) setPermissions(permissions uint32) {
	permissions &= 0o7777
	n.attributes.IsExecutable, n.local.Permissions = n.kind == api.KindFile && permissions&0o100 != 0, nil
	if n.kind != api.KindSymlink && permissions != getDefaultPermissions(n.kind, n.attributes.IsExecutable) {
		n.local.Permissions = &permissions
	}
}

// checkWritable returns EACCES for a viewer and for a file that another user has locked.
func (n *node) checkWritable() error {
	if err := n.ns.checkWritable(); err != nil || n.isUnlinked {
		return err
	}
	if n.ns.locks.CheckWritable(n.key) != nil {
		return syscall.EACCES
	}
	return nil
}

func (n *node) getAttributes() Attributes {
	attributes := Attributes{
		Node: n.id, Inode: max(n.inode, 1), Kind: n.kind, Size: int64(len(n.attributes.Target)), ModifiedTime: n.attributes.ModifiedTime,
		Permissions: getDefaultPermissions(n.kind, n.attributes.IsExecutable), IsUnlinked: n.isUnlinked,
	}
	if local := n.local.Permissions; local != nil && (n.kind != api.KindFile || (*local&0o100 != 0) == n.attributes.IsExecutable) {
		attributes.Permissions = *local
	}
	if n.kind != api.KindSymlink && n.checkWritable() != nil {
		attributes.Permissions &^= 0o222
	}
	if n.file != nil {
		attributes.Size = n.file.GetSummary().Size
	}
	return attributes
}

// reference counts a lookup by the kernel.
func (n *node) reference() Attributes {
	n.lookupCount++
	return n.getAttributes()
}

func (f *Filesystem) getNode(id NodeID) (*node, error) {
	if found := f.nodes[id]; found != nil {
		return found, nil
	}
	return nil, syscall.ESTALE
}

// getDirectory returns a directory within a namespace, or EACCES for the top directory.
func (f *Filesystem) getDirectory(id NodeID) (*node, error) {
	directory, err := f.getNode(id)
	switch {
	case err != nil:
		return nil, err
	case directory.ns == nil:
		return nil, syscall.EACCES
	case directory.kind != api.KindDirectory:
		return nil, syscall.ENOTDIR
	case directory.historyNumber != directory.ns.historyNumber:
		return nil, syscall.ESTALE
	case directory.isUnlinked:
		return nil, syscall.ENOENT
	}
	return directory, nil
}

// Forget drops count references that Lookup or a creation returned.
func (f *Filesystem) Forget(id NodeID, count uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if target := f.nodes[id]; target != nil && id != RootID {
		target.lookupCount -= min(count, target.lookupCount)
		target.releaseIfUnused()
	}
}
