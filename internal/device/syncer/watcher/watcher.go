// Package watcher turns filesystem notifications into scan requests.
package watcher

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/fsnotify/fsnotify"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

const (
	// coalescingDelay bounds the rate of scans while a file is written continuously.
	coalescingDelay = 10 * time.Millisecond
	barrierPath     = names.StateDirectory + "/probe"
	barrierTimeout  = 500 * time.Millisecond
)

// Watcher watches the directories that the scanner lists. Its methods belong to one goroutine.
type Watcher struct {
	root             string
	requestScan      func(path string, isRecursive bool)
	isOnSharedVolume func(absolutePath string) bool
	notifier         *fsnotify.Watcher
	failure          error
	barriers         chan struct{}
	reader           sync.WaitGroup

	// fsnotify keeps reporting a moved directory under its old path, so watches are tracked by identity.
	pathsByIdentity  map[uint64]string
	identitiesByPath map[string]uint64
}

// NewInactive returns a watcher that uses no resources and reports reason as its failure.
func NewInactive(reason error, requestScan func(path string, isRecursive bool)) *Watcher {
	return &Watcher{failure: reason, requestScan: requestScan}
}

// Start returns a watcher of root that calls requestScan on its own goroutine. A failure is reported by GetFailure.
func Start(root string, requestScan func(path string, isRecursive bool)) *Watcher {
	if runtime.GOOS != "linux" {
		// In Windows, the handle of a watched directory blocks renames of its ancestors. With kqueue,
		// fsnotify holds a descriptor per file, and stops listing a directory at a dangling symlink.
		return NewInactive(errors.New("change notifications are used only in Linux"), requestScan)
	}
	w := &Watcher{
		root: root, requestScan: requestScan, isOnSharedVolume: isOnSharedVolume, barriers: make(chan struct{}, 1),
		pathsByIdentity: map[uint64]string{}, identitiesByPath: map[string]uint64{},
	}
	if w.notifier, w.failure = fsnotify.NewBufferedWatcher(1024); w.failure == nil {
		w.failure = w.notifier.Add(filepath.Join(root, names.StateDirectory))
		w.reader.Go(w.forwardEvents)
	}
	return w
}

// Close stops the watcher.
func (w *Watcher) Close() {
	if w.notifier != nil {
		w.notifier.Close()
		w.reader.Wait()
	}
}

// GetFailure returns the reason why changes may go unnoticed, or nil. The caller must then poll.
func (w *Watcher) GetFailure() error { return w.failure }

// WatchDirectory starts or renews the watch of the directory with identity, which is now at path.
func (w *Watcher) WatchDirectory(path string, identity uint64) {
	if w.notifier == nil {
		return
	}
	if w.failure == nil && w.isOnSharedVolume(filepath.Join(w.root, path)) {
		w.failure = fmt.Errorf("%q is on a network or FUSE volume, which does not report changes by other machines", path)
	}
	if oldPath, isWatched := w.pathsByIdentity[identity]; isWatched && oldPath != path {
		w.removeWatch(oldPath)
	}
	if oldIdentity, isWatched := w.identitiesByPath[path]; isWatched && oldIdentity != identity {
		w.removeWatch(path)
	}
	// The scanner reports a directory that is absent or unreadable.
	if err := w.notifier.Add(filepath.Join(w.root, path)); err == nil {
		w.pathsByIdentity[identity], w.identitiesByPath[path] = path, identity
	} else if !localfs.IsAbsent(err) && !os.IsPermission(err) {
		w.failure = fmt.Errorf("cannot watch %q (raise fs.inotify.max_user_watches): %w", path, err)
	}
}

func (w *Watcher) removeWatch(path string) {
	delete(w.pathsByIdentity, w.identitiesByPath[path])
	delete(w.identitiesByPath, path)
	// In fsnotify v1.10.1, Add leaves a nil watch for a path that has come to name another watched
	// directory. Remove dereferences it after deleting the path, and unlocks, so its state stays valid.
	defer func() { _ = recover() }()
	_ = w.notifier.Remove(filepath.Join(w.root, path)) // The kernel may have removed it already.
}

// PruneWatches forgets the directories that were deleted or moved out of the root.
func (w *Watcher) PruneWatches(filesystem localfs.Filesystem) {
	for path := range w.identitiesByPath {
		if _, err := filesystem.Stat(path); localfs.IsAbsent(err) {
			w.removeWatch(path)
		}
	}
}

// FlushEvents returns once a scan has been requested for every change made before the call.
// Events are ordered, so it suffices to cause one more and wait for it.
func (w *Watcher) FlushEvents(ctx context.Context) {
	select {
	case <-w.barriers:
	default:
	}
	if w.failure == nil && os.Chtimes(filepath.Join(w.root, barrierPath), time.Now(), time.Now()) == nil {
		select {
		case <-w.barriers:
			return
		case <-ctx.Done():
		case <-time.After(barrierTimeout):
		}
	}
	w.requestScan(".", true)
}

func (w *Watcher) forwardEvents() {
	pending := map[string]bool{} // Whether the scan of a path is recursive.
	// A scan may start between two requests. If it saw only the destination of a rename, it would find a new entry.
	var orderedPaths []string
	var flushTimer <-chan time.Time
	flushPending := func() {
		for _, path := range orderedPaths {
			w.requestScan(path, pending[path])
		}
		pending, orderedPaths, flushTimer = map[string]bool{}, nil, nil
	}
	for {
		select {
		case event, isOpen := <-w.notifier.Events:
			if !isOpen {
				return
			}
			switch path := w.getRelativePath(event.Name); {
			case path == barrierPath:
				if flushPending(); len(w.barriers) == 0 {
					w.barriers <- struct{}{}
				}
			case path != names.StateDirectory && !strings.HasPrefix(path, names.StateDirectory+"/"):
				if _, isPending := pending[path]; !isPending {
					orderedPaths = append(orderedPaths, path)
				}
				pending[path] = pending[path] || event.Has(fsnotify.Create) || event.Has(fsnotify.Rename)
				if flushTimer == nil {
					flushTimer = time.After(coalescingDelay)
				}
			}
		case _, isOpen := <-w.notifier.Errors:
			if !isOpen {
				return
			}
			w.requestScan(".", true) // Usually fsnotify.ErrEventOverflow: events were lost.
		case <-flushTimer:
			flushPending()
		}
	}
}

func (w *Watcher) getRelativePath(absolutePath string) string {
	path, err := filepath.Rel(w.root, absolutePath)
	if err != nil || !filepath.IsLocal(path) {
		return "."
	}
	return filepath.ToSlash(path)
}
