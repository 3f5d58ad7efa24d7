// Package mount presents a user's namespaces as one filesystem whose content is fetched when it is read.
// It has no FUSE types; package fusefs connects it to the kernel. Its errors are syscall.Errno values
// where programs expect one, and anything else stands for EIO.
//
// The view of a namespace is a cached part of the server's tree (package listings) under an overlay of local changes.
//
// Invariants:
//
//  1. A node's bytes change only by local writes. Another device's revision gets another node.
//  2. A change stays in the overlay until the cached tree includes its acknowledged commit.
//  3. A checkpoint stores a consistent state of all changes, after the drafts that it references are durable.
//  4. A commit is in a checkpoint before it is sent, and is repeated with its key until the answer is definite.
//     The tree does not apply this device's journal entries meanwhile.
//  5. The server's refusal, not the cached tree, decides what conflicts.
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/localdb"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/mount/blockcache"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// Server is the part of *client.Client that a mount uses.
type Server interface {
	content.Downloader
	content.Uploader
	GetIdentity(ctx context.Context) (api.Identity, error)
	ListAvailableNamespaces(ctx context.Context) (api.NamespaceList, error)
	ListPage(ctx context.Context, namespace api.NamespaceID, kind client.ListingKind, query client.Query) (api.Listing, error)
	Stat(ctx context.Context, namespace api.NamespaceID, query client.Query) (api.FileInfo, error)
	FindSeq(ctx context.Context, namespace api.NamespaceID, instant time.Time) (api.Seq, error)
	ReadJournal(ctx context.Context, cursor api.Cursor, limit int) (api.JournalPage, error)
	Watch(ctx context.Context, cursors []api.Cursor, handler client.WatchHandler) error
	ListLocks(ctx context.Context, namespace api.NamespaceID) ([]api.Lock, error)
	ListConflicts(ctx context.Context, namespace api.NamespaceID) ([]api.Conflict, error)
	Commit(ctx context.Context, namespace api.NamespaceID, commit client.Commit) (api.CommitResult, error)
}

// Options are the limits and delays of a mount.
type Options struct {
	// CacheSize bounds the cached blocks that are not pinned.
	CacheSize int64
	saves.Delays
	// RetryDelay follows a failed request. A refused change waits blockedRetryFactor times as long.
	RetryDelay time.Duration
	// MaxDeletionCount is the number of deletions, and of rewrites, that need no confirmation.
	MaxDeletionCount int
}

// NewDefaultOptions returns the options of "tessera mount".
func NewDefaultOptions() Options {
	return Options{CacheSize: 10 << 30, Delays: saves.NewDefaultDelays(20 * time.Millisecond), RetryDelay: time.Second, MaxDeletionCount: masschange.DefaultMaxCount}
}

// Config configures a Filesystem.
type Config struct {
	Options
	Server Server
	// Disk and Directory locate the cache and the unsent changes.
	Disk      vfs.FS
	Directory string
	Logger    *slog.Logger
}

// Invalidation tells the kernel to forget the name in the directory Node, or the attributes of Node if Name is empty.
type Invalidation struct {
	Node NodeID
	Name string
	// If WrittenSize is positive, the kernel may also drop that many bytes of Node at WrittenOffset.
	WrittenOffset, WrittenSize int64
}

const (
	invalidationQueueLength = 16384
	// startTimeout bounds the wait for the server when cached state exists.
	startTimeout = 3 * time.Second
)

// Filesystem is a running mount. It is safe for concurrent use.
type Filesystem struct {
	config        Config
	ctx           context.Context
	cancel        context.CancelFunc
	listings      *listings.Store
	cache         *blockcache.Cache
	store         *content.Store
	database      *pebble.DB
	directoryLock io.Closer
	invalidations chan Invalidation
	uploadedBytes atomic.Int64
	// getStallError reports a database write that waits for disk space.
	getStallError func() error

	// taskMutex orders startTask with the cancellation of ctx.
	taskMutex sync.RWMutex
	tasks     sync.WaitGroup

	checkpointSignal, treeSignal, refreshSignal, pinSignal signal
	// checkpointMutex and refreshMutex serialize those operations. They are acquired before mutex.
	checkpointMutex, refreshMutex sync.Mutex

	// mutex guards the fields below and all namespaces, nodes and changes. It is never held during a request to the server.
	mutex      sync.Mutex
	account    account
	namespaces map[api.NamespaceID]*namespace
	// namespacesByName holds the entries of the top directory.
	namespacesByName map[string]*namespace
	pastViews        map[api.Cursor]*namespace
	refreshTime      time.Time
	// connectionErr is why the journal is not being followed, and diskErr why the last checkpoint failed.
	connectionErr, diskErr error
	nodes                  map[NodeID]*node
	lastNodeID             NodeID
	// lastChangeNumber orders local operations, and provides the IDs of changes.
	lastChangeNumber uint64
	// unsavedChanges and unsavedNamespaces differ from the last checkpoint.
	unsavedChanges    map[*change]bool
	unsavedNamespaces map[*namespace]bool
	isAccountUnsaved  bool
	uploads           uploadLimits
	processBases      *lru.Cache[entryKey, []processBase]
	groupReadSeqs     *lru.Cache[groupReader, api.Seq]
	sequences         *lru.Cache[sequenceKey, *sequence]
	walks             *lru.Cache[entryKey, *walk]
	pinStates         map[Pin]status.Pin
	conflictCopyCount int
}

// signal wakes one goroutine. Notifications that arrive while it works are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	wait.SendSignal(s)
}

// waitForSignal returns after a notification or timeout, and reports false once the mount is closed.
func (f *Filesystem) waitForSignal(s signal, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s:
	case <-timer.C:
	case <-f.ctx.Done():
	}
	return f.ctx.Err() == nil
}

// Open starts a mount. It needs the server only if config.Directory is new.
func Open(ctx context.Context, config Config) (*Filesystem, error) {
	f := &Filesystem{
		config: config, invalidations: make(chan Invalidation, invalidationQueueLength),
		checkpointSignal: newSignal(), treeSignal: newSignal(), refreshSignal: newSignal(), pinSignal: newSignal(),
		namespaces: map[api.NamespaceID]*namespace{}, pastViews: map[api.Cursor]*namespace{}, pinStates: map[Pin]status.Pin{},
		nodes: map[NodeID]*node{RootID: {id: RootID, kind: api.KindDirectory, lookupCount: 1}}, lastNodeID: RootID,
		unsavedChanges: map[*change]bool{}, unsavedNamespaces: map[*namespace]bool{},
	}
	f.ctx, f.cancel = context.WithCancel(context.WithoutCancel(ctx))
	f.processBases, _ = lru.New[entryKey, []processBase](maxProcessBaseFiles) // New fails only for a size below 1.
	f.groupReadSeqs, _ = lru.New[groupReader, api.Seq](maxProcessBaseFiles)
	f.sequences, _ = lru.New[sequenceKey, *sequence](maxSequenceCount)
	f.walks, _ = lru.New[entryKey, *walk](maxSequenceCount)
	err := f.openStores()
	if err == nil {
		err = f.connect(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, f.closeStores())
	}
	f.startTask(f.runCheckpoints)
	f.startTask(f.syncTrees)
	f.startTask(f.followNamespaces)
	f.startTask(f.maintainPins)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, ns := range f.namespaces {
		if len(ns.changes) > 0 || ns.intent != nil {
			ns.wakeCommitter()
		}
	}
	return f, nil
}

func (f *Filesystem) openStores() (err error) {
	disk := f.config.Disk
	getPath := func(name string) string { return disk.PathJoin(f.config.Directory, name) }
	if err := disk.MkdirAll(f.config.Directory, 0o700); err != nil {
		return err
	}
	var cache atomic.Pointer[blockcache.Cache]
	databaseDisk := &localdb.StallingFS{FS: disk, OnStall: func() {
		if cache.Load() != nil {
			cache.Load().FreeSpace(content.ReservedSize)
		}
	}}
	f.getStallError = databaseDisk.GetStallError
	if f.directoryLock, err = disk.Lock(getPath("lock")); err != nil {
		return fmt.Errorf("lock %s, which only one mount can use: %w", f.config.Directory, err)
	}
	if err = f.openDatabase(databaseDisk); err != nil {
		return fmt.Errorf("open the unsent changes in %s: %w", f.config.Directory, err)
	}
	if f.cache, err = blockcache.Open(disk, getPath("blocks"), f.config.CacheSize); err != nil {
		return err
	}
	cache.Store(f.cache)
	if f.listings, err = listings.OpenStore(databaseDisk, getPath("listings"), f.config.Logger); err != nil {
		return err
	}
	if f.store, err = content.OpenStore(content.NewFetcher(f.ctx, f.startTask, f.config.Server, f.cache, f.listings), disk, getPath(draftsName)); err != nil {
		return err
	}
	if err := f.loadCheckpoint(); err != nil {
		return fmt.Errorf("read the unsent changes in %s: %w", f.config.Directory, err)
	}
	return errors.Join(f.store.RemoveUnusedDrafts(), atomicfile.SyncDirectoryOn(disk, f.config.Directory))
}

// startTask runs task on a goroutine for which Close waits. It reports false once the mount is closed.
func (f *Filesystem) startTask(task func()) bool {
	f.taskMutex.RLock()
	defer f.taskMutex.RUnlock()
	if f.ctx.Err() != nil {
		return false
	}
	f.tasks.Go(task)
	return true
}

// Invalidations delivers what changed other than through the kernel. It drops events when full, so cached names must also expire.
func (f *Filesystem) Invalidations() <-chan Invalidation { return f.invalidations }

func (f *Filesystem) invalidate(target *node, name string) {
	if target != nil && target.lookupCount > 0 {
		f.sendInvalidation(Invalidation{Node: target.id, Name: name})
	}
}

func (f *Filesystem) sendInvalidation(invalidation Invalidation) {
	select {
	case f.invalidations <- invalidation:
	default:
	}
}

// stopTasks ends all requests to the server, and waits for the goroutines.
func (f *Filesystem) stopTasks() {
	defer f.tasks.Wait()
	f.taskMutex.Lock()
	defer f.taskMutex.Unlock()
	f.cancel()
}

// Close stores the unsent changes for the next start. No other call may be in progress.
func (f *Filesystem) Close() error {
	f.stopTasks()
	return cmp.Or(f.saveCheckpoint(), f.closeStores())
}

func (f *Filesystem) closeStores() (err error) {
	f.stopTasks()
	if f.listings != nil {
		err = f.listings.Close()
	}
	if f.database != nil {
		err = errors.Join(err, f.database.Close())
	}
	if f.directoryLock != nil {
		err = errors.Join(err, f.directoryLock.Close())
	}
	return err
}
