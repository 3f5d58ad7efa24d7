package fusefs

import (
	"context"
	"hash/fnv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// Store is the backing directory of a namespace, with its engine. Its methods are safe for concurrent use.
type Store interface {
	// GetDirectory returns the absolute path of the backing directory, which may be absent before Acquire.
	GetDirectory() string
	IsReadOnly() bool
	// FindLinkTarget returns "" unless the top directory has a symlink in place of the volume. It needs no Acquire.
	FindLinkTarget(ctx context.Context) string
	// Acquire starts the engine, and keeps it running until release is called. Its first result is the same in all calls.
	// The methods below are called only after it has succeeded.
	Acquire(ctx context.Context) (stubs *stub.Filesystem, release func(), err error)
	// IsListed reports whether all entries of the directory with identity are on disk.
	IsListed(identity uint64) bool
	// WaitForListing is that of engine.Engine.
	WaitForListing(ctx context.Context, request listings.Request) (pendingEntries []listings.Entry, err error)
	// RecordNewDirectory makes a directory that a process has created count as listed.
	RecordNewDirectory(identity uint64)
	// GetStallError returns the error on which a write of the engine's state is blocked, or nil.
	GetStallError() error
	// WaitForSpace precedes a write of size bytes, and delays it while uploads are about to free the space. It fails only if ctx ends.
	WaitForSpace(ctx context.Context, size int64) error
}

// Volume is one entry of the top directory.
type Volume struct {
	filesystem *Filesystem
	store      Store
	root       *node
	// getLink returns the node of that symlink.
	getLink func() *node
	// pathLock is shared by requests that use a path, and exclusive for changes of the paths of nodes.
	pathLock sync.RWMutex
	// movedPaths, which pathLock guards, are the sources and targets of the directory moves since the last scan began.
	movedPaths []string
	// scanSemaphore is held for a scan or a directory move, before pathLock.
	scanSemaphore chan struct{}
	// tracker belongs to the running engine, and is nil if there is none.
	tracker     atomic.Pointer[Tracker]
	handleCount atomic.Int64
	// modeMutex keeps a change of permissions from dropping the mark of an incomplete file.
	modeMutex sync.Mutex

	openMutex sync.Mutex
	isOpen    atomic.Bool
	// stubs and descriptor give access to the backing directory, once isOpen is set.
	stubs      *stub.Filesystem
	descriptor int
}

// AddVolume returns a volume for the Catalog.
func (f *Filesystem) AddVolume(store Store) *Volume {
	volume, hash := &Volume{filesystem: f, store: store, scanSemaphore: make(chan struct{}, 1)}, fnv.New64a()
	hash.Write([]byte(store.GetDirectory()))
	volume.root = f.table.addRoot(volume, hash.Sum64())
	volume.getLink = sync.OnceValue(func() *node { return f.table.addLink(^volume.root.inodeNumber) })
	return volume
}

// findTopEntry returns the node that stands for v in the top directory.
func (v *Volume) findTopEntry(ctx context.Context) *node {
	target := v.store.FindLinkTarget(ctx)
	if target == "" {
		return v.root
	}
	v.getLink().linkTarget.Store(&target)
	return v.getLink()
}

// HasOpenFiles reports whether a process has a file of v open.
func (v *Volume) HasOpenFiles() bool { return v.handleCount.Load() > 0 }

// IsFileOpen reports whether a process has the file at path open.
func (v *Volume) IsFileOpen(path string) bool {
	return len(v.filesystem.table.listHandles(v.filesystem.table.findNode(v.root, path))) > 0
}

// activate precedes each use of the backing directory. The engine keeps running until request ends.
func (v *Volume) activate(request *requestContext) error {
	stubs, release, err := v.store.Acquire(request)
	if err != nil {
		return remoteError{err}
	}
	if request.releases = append(request.releases, release); v.isOpen.Load() {
		return nil
	}
	v.openMutex.Lock()
	defer v.openMutex.Unlock()
	if v.isOpen.Load() {
		return nil
	}
	info, err := stubs.Stat(".")
	if err != nil {
		return err
	}
	v.root.watchKey.Store(info.GetWatchKey())
	v.filesystem.table.setIdentity(v.root, info.Identity)
	v.stubs = stubs
	v.descriptor, err = unix.Open(v.store.GetDirectory(), unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	v.isOpen.Store(err == nil)
	return err
}

// activateForChange is activate for a request that changes v, which is nil for the top directory.
func (v *Volume) activateForChange(request *requestContext) error {
	if v == nil {
		return syscall.EPERM
	} else if v.store.IsReadOnly() {
		return syscall.EROFS
	}
	return v.activate(request)
}

// isStatePath reports whether path is the engine's state directory, or beneath it.
func isStatePath(path string) bool {
	name, _, _ := strings.Cut(path, "/")
	return strings.EqualFold(name, names.StateDirectory)
}

// getChildPathLocked returns the path of at, or EPERM if it is that of the state directory.
func (v *Volume) getChildPathLocked(at location) (string, error) {
	parentPath, _, err := v.filesystem.table.getPath(at.parent)
	path := localfs.JoinPath(parentPath, at.name)
	if err == nil && isStatePath(path) {
		err = syscall.EPERM
	}
	return path, err
}

// statNodeLocked returns the path and metadata of target, or ESTALE if it is no longer in the tree.
func (v *Volume) statNodeLocked(target *node) (string, localfs.Info, error) {
	path, identity, err := v.filesystem.table.getPath(target)
	if err != nil {
		return "", localfs.Info{}, err
	}
	info, err := v.stubs.Stat(path)
	if localfs.IsAbsent(err) || err == nil && !target.isRoot() && info.Identity != identity {
		err = syscall.ESTALE
	}
	return path, info, err
}

// listDirectory returns once directory has reached the goal of listing, whose path and identity it fills in.
func (v *Volume) listDirectory(request *requestContext, directory *node, listing listings.Request) (pendingEntries []listings.Entry, err error) {
	for {
		if listing.Path, listing.Identity, err = v.filesystem.table.getPath(directory); err != nil || v.store.IsListed(listing.Identity) {
			return nil, err
		} else if request.isFromIndexer() {
			return nil, syscall.EACCES
		}
		v.FlushScans() // The engine may not know the directory by this path yet.
		if pendingEntries, err = v.store.WaitForListing(request, listing); err == nil {
			return pendingEntries, nil
		} else if currentPath, _, _ := v.filesystem.table.getPath(directory); currentPath == listing.Path {
			return nil, remoteError{err}
		}
	}
}
