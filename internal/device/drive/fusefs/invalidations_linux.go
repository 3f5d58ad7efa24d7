package fusefs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

// invalidationInterval is the least time between two rounds of notifications, so that the stubs of a listing share those of their directory.
const invalidationInterval = time.Millisecond

// invalidation names the attributes of a node, or with a name, an entry of it.
type invalidation struct {
	nodeID uint64
	name   string
}

// invalidationQueue has its own goroutine, because the kernel holds a notification until the requests
// in its directory have ended, and those may wait for the engine. It holds each node and entry at most once.
type invalidationQueue struct {
	signal chan struct{}

	mutex   sync.Mutex
	pending map[invalidation]struct{}
	// isSent is closed once pending has been sent.
	isSent chan struct{}
}

func newInvalidationQueue() *invalidationQueue {
	return &invalidationQueue{signal: make(chan struct{}, 1), pending: map[invalidation]struct{}{}, isSent: make(chan struct{})}
}

func (q *invalidationQueue) addNode(target *node) { q.add(invalidation{nodeID: target.id}) }
func (q *invalidationQueue) addEntry(at location) { q.add(invalidation{at.parent.id, at.name}) }

func (q *invalidationQueue) add(added invalidation) {
	q.mutex.Lock()
	q.pending[added] = struct{}{}
	q.mutex.Unlock()
	wait.SendSignal(q.signal)
}

// sendInvalidations runs until ctx ends. An error of a notification means that the kernel has nothing to drop.
func (q *invalidationQueue) sendInvalidations(ctx context.Context, server *fuse.Server) {
	_ = wait.RunOnSignal(ctx, q.signal, func(context.Context) {
		q.mutex.Lock()
		pending, isSent := q.pending, q.isSent
		q.pending, q.isSent = map[invalidation]struct{}{}, make(chan struct{})
		q.mutex.Unlock()
		for next := range pending {
			if next.name != "" {
				server.EntryNotify(next.nodeID, next.name)
			} else {
				server.InodeNotify(next.nodeID, -1, 0)
			}
		}
		close(isSent)
		time.Sleep(invalidationInterval)
	})
}

// InvalidateName follows a change of the catalog that gives name to another volume, or to none.
func (f *Filesystem) InvalidateName(name string) {
	f.invalidations.add(invalidation{fuse.FUSE_ROOT_ID, name})
}

// FlushInvalidations returns once programs see every change that an engine has made so far, or ctx ends.
func (f *Filesystem) FlushInvalidations(ctx context.Context) error {
	f.invalidations.mutex.Lock()
	isSent := f.invalidations.isSent
	f.invalidations.mutex.Unlock()
	wait.SendSignal(f.invalidations.signal)
	select {
	case <-isSent:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
