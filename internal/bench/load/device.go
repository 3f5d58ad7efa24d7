package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/link"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

// maxDeviceRequests bounds the connections that a device opens during a stall.
// The time that a request waits for its turn counts as latency.
const maxDeviceRequests = 32

// device is a client with its own token and connections, and one watch for all its namespaces.
type device struct {
	generator       *Generator
	members         []*member
	index           int // In Generator.devices.
	id, user, token string
	// link is nil for a direct connection.
	link *link.Link
	// client crosses link once the device has connected. Setup and verification use directClient, which never does.
	client, directClient *client.Client
	// Large transfers have a semaphore of their own, so that the generator never queues a small request behind them.
	smallSemaphore, largeSemaphore chan struct{}
	// isDownloader makes the device download every new content of other devices, as sync does. The others download none.
	isDownloader bool
	// hasWatchFailed is set when the watch has ended with a violation.
	hasWatchFailed atomic.Bool

	// onlineMutex is write-locked while the device is offline.
	onlineMutex sync.RWMutex
	stopWatch   func()

	// The watch goroutine owns these.
	onlineSince         time.Duration
	maxDeliveryDelay    time.Duration
	lastConnectionError error
}

// deviceSet is the devices, writers first, that are members of the same namespaces.
type deviceSet struct {
	devices    []*device
	namespaces []*namespace
}

// addDeviceSet creates the namespaces of assignments, which have the same DeviceSet, and their devices.
func (g *Generator) addDeviceSet(assignments ...workload.Namespace) *deviceSet {
	set := &deviceSet{}
	for _, assignment := range assignments {
		set.namespaces = append(set.namespaces, newNamespace(g, assignment))
	}
	first, requestLimit := set.namespaces[0], set.computeRequestLimit()
	for index := range first.DeviceCount {
		added := &device{
			generator: g, index: len(g.devices) + index, link: g.openLink(first.group.GetLinkName(first.DeviceSet, index)),
			smallSemaphore: make(chan struct{}, requestLimit), largeSemaphore: make(chan struct{}, requestLimit),
		}
		for _, space := range set.namespaces {
			joined := &member{device: added, namespace: space, editedFiles: map[api.FileID]api.Seq{}}
			added.members, space.members = append(added.members, joined), append(space.members, joined)
		}
		set.devices = append(set.devices, added)
	}
	g.deviceSets, g.namespaces, g.devices = append(g.deviceSets, set), append(g.namespaces, set.namespaces...), append(g.devices, set.devices...)
	return set
}

// sumShares returns the fraction of its group's saves that s makes.
func (s *deviceSet) sumShares() (share float64) {
	for _, space := range s.namespaces {
		share += space.Share
	}
	return share
}

// computeRequestLimit exceeds maxDeviceRequests where that would throttle a writer whose saves meet the SLO.
func (s *deviceSet) computeRequestLimit() int {
	const sloSeconds = 0.25
	first := s.namespaces[0]
	savesPerWriter := first.group.SavesPerSecond * s.sumShares() / float64(max(first.group.WritersPerNamespace, 1))
	return max(maxDeviceRequests, int(savesPerWriter*(sloSeconds+first.generator.findLongestRoundTrip(first.group.WriterLinks).Seconds())))
}

// runRequest calls request within the device's concurrency limit and the timeout for byteCount bytes.
func (d *device) runRequest(ctx context.Context, byteCount int64, isLarge bool, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(byteCount))
	defer cancel()
	semaphore := d.smallSemaphore
	if isLarge {
		semaphore = d.largeSemaphore
	}
	select {
	case semaphore <- struct{}{}:
		defer func() { <-semaphore }()
		return request(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startWatch subscribes from the device's cursors. The channel closes when the first streams have started or the watch ends.
func (d *device) startWatch() <-chan struct{} {
	ctx, cancel := context.WithCancel(d.generator.watchContext)
	connected, stopped := make(chan struct{}), make(chan struct{})
	closeConnected := sync.OnceFunc(func() { close(connected) })
	d.onlineSince = readClock()
	d.stopWatch = func() {
		cancel()
		<-stopped
	}
	d.generator.watches.Go(func() {
		defer close(stopped)
		defer closeConnected()
		err := d.client.Watch(ctx, d.listCursors(), client.WatchHandler{
			OnFrames:     d.newFrameHandler(),
			WillDownload: d.isDownloader,
			OnConnectionChange: func(err error) {
				if err == nil {
					closeConnected()
					return
				}
				d.lastConnectionError = err
				d.generator.recorder.recordError("watch reconnection", err)
			},
		})
		if ctx.Err() == nil {
			promise := history.TotalOrder
			if api.GetCode(err) == api.CodeFutureCursor { // The journal has lost an entry that this device received.
				promise = history.DurableCommit
			}
			d.members[0].namespace.recordViolation(promise, "the watch of device %s ended at cursors %v: %v", d.id, d.listCursors(), err)
			d.hasWatchFailed.Store(true)
		}
	})
	return connected
}

func (d *device) listCursors() []api.Cursor {
	cursors := make([]api.Cursor, len(d.members))
	for index, joined := range d.members {
		cursors[index] = api.Cursor{Namespace: joined.namespace.id, Seq: joined.getCursor(), HistoryID: joined.namespace.historyID}
	}
	return cursors
}

func (d *device) newFrameHandler() func([]wire.EntryFrame) error {
	if len(d.members) == 1 {
		return d.members[0].receiveFrames
	}
	membersByNamespace := make(map[api.NamespaceID]*member, len(d.members))
	for _, joined := range d.members {
		membersByNamespace[joined.namespace.id] = joined
	}
	return func(frames []wire.EntryFrame) error {
		return membersByNamespace[frames[0].Namespace].receiveFrames(frames)
	}
}

// disconnectUntil takes the device offline until the readClock value end.
func (d *device) disconnectUntil(ctx context.Context, end time.Duration) {
	d.onlineMutex.Lock()
	defer d.onlineMutex.Unlock()
	d.stopWatch()
	d.client.Close()
	sleepUntil(ctx, end)
	d.startWatch()
}

// waitUntilOnline reports whether it had to wait.
func (d *device) waitUntilOnline() bool {
	wasOffline := !d.onlineMutex.TryRLock()
	if wasOffline {
		d.onlineMutex.RLock()
	}
	d.onlineMutex.RUnlock()
	return wasOffline
}
