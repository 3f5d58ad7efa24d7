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
	"github.com/tessera-drive/tessera/internal/bench/report"
)

// maxDeviceRequests bounds the connections that a device opens during a stall.
// The time that a request waits for its turn counts as latency.
const maxDeviceRequests = 32

// device is a client with its own token and connections, subscribed to one namespace.
type device struct {
	namespace *namespace
	index     int // In Generator.devices.
	id, user  string
	client    *client.Client
	cursor    atomic.Uint64
	semaphore chan struct{}
	// isDownloader makes the device download every new content, as sync does. The others download none.
	isDownloader bool
	// hasWatchFailed is set when the watch has ended with a violation.
	hasWatchFailed atomic.Bool

	// editedFiles maps each file that this device changed to the seq that it must
	// receive before it changes the file again. namespace.mutex guards it.
	editedFiles map[api.FileID]api.Seq

	// onlineMutex is write-locked while the device is offline.
	onlineMutex sync.RWMutex
	stopWatch   func()

	// The watch goroutine owns these.
	onlineSince         time.Duration
	maxDeliveryDelay    time.Duration
	lastConnectionError error
}

func newDevice(space *namespace, index int) *device {
	return &device{namespace: space, index: index, semaphore: make(chan struct{}, space.computeRequestLimit()), editedFiles: map[api.FileID]api.Seq{}}
}

// computeRequestLimit exceeds maxDeviceRequests where that would throttle a writer whose saves meet the SLO.
func (n *namespace) computeRequestLimit() int {
	const sloSeconds = 0.25
	savesPerWriter := n.group.SavesPerSecond * n.Share / float64(max(n.group.WritersPerNamespace, 1))
	return max(maxDeviceRequests, int(savesPerWriter*sloSeconds))
}

func (d *device) getCursor() api.Seq { return api.Seq(d.cursor.Load()) }

// runRequest calls request within the device's concurrency limit and the timeout for byteCount bytes.
func (d *device) runRequest(ctx context.Context, byteCount int64, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(byteCount))
	defer cancel()
	select {
	case d.semaphore <- struct{}{}:
		defer func() { <-d.semaphore }()
		return request(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startWatch subscribes from the device's cursor. The channel closes when the first stream starts or the watch ends.
func (d *device) startWatch() <-chan struct{} {
	generator := d.namespace.generator
	ctx, cancel := context.WithCancel(generator.watchContext)
	connected, stopped := make(chan struct{}), make(chan struct{})
	closeConnected := sync.OnceFunc(func() { close(connected) })
	d.onlineSince = readClock()
	d.stopWatch = func() {
		cancel()
		<-stopped
	}
	generator.watches.Go(func() {
		defer close(stopped)
		defer closeConnected()
		cursor := api.Cursor{Namespace: d.namespace.id, Seq: d.getCursor(), HistoryID: d.namespace.historyID}
		err := d.client.Watch(ctx, []api.Cursor{cursor}, client.WatchHandler{
			OnFrames:     d.receiveFrames,
			WillDownload: d.isDownloader,
			OnConnectionChange: func(err error) {
				if err == nil {
					closeConnected()
					return
				}
				d.lastConnectionError = err
				generator.recorder.recordError("watch reconnection", err)
			},
		})
		if ctx.Err() == nil {
			promise := history.TotalOrder
			if api.GetCode(err) == api.CodeFutureCursor { // The journal has lost an entry that this device received.
				promise = history.DurableCommit
			}
			d.namespace.recordViolation(promise, "the watch of device %s ended at cursor %d: %v", d.id, d.getCursor(), err)
			d.hasWatchFailed.Store(true)
		}
	})
	return connected
}

// receiveFrames runs for every delivery, so it does not decode or allocate.
func (d *device) receiveFrames(frames []wire.EntryFrame) error {
	if d.getCursor()+api.Seq(len(frames)) != frames[len(frames)-1].Seq || frames[0].Seq != d.getCursor()+1 {
		return client.ErrOutOfOrder
	}
	entries, err := d.namespace.resolveFrames(frames)
	if err != nil {
		return err
	}
	d.cursor.Add(uint64(len(frames)))
	now, recorder := readClock(), d.namespace.generator.recorder
	recorder.updateCounts(d.namespace.group.Name, recorder.clampToEnd(now), func(counts *report.Counts) {
		for _, received := range entries {
			counts.Visible.Record(now - d.getDeliveryStart(received, now))
		}
	})
	for _, received := range entries {
		start := d.getDeliveryStart(received, now)
		// A delivery to another device proves the commit, also if its acknowledgement is late or lost.
		if dueSince := min(start, max(received.firstDeliveryAt, d.onlineSince)); now-dueSince > min(d.maxDeliveryDelay, history.MaxDeliveryDelay) {
			d.checkDeliveryDelay(received, dueSince, now)
		}
	}
	if d.isDownloader {
		d.startDownloads(entries, now)
	}
	return nil
}

// getDeliveryStart returns the instant from which the delivery of received is
// timed. An entry that arrives before its acknowledgement has no delay.
func (d *device) getDeliveryStart(received *entry, now time.Duration) time.Duration {
	if acknowledgedAt := time.Duration(received.acknowledgedAt.Load()); acknowledgedAt != 0 {
		return max(acknowledgedAt, d.onlineSince)
	}
	return now
}

func (d *device) checkDeliveryDelay(received *entry, start, now time.Duration) {
	uptime := d.namespace.generator.Outages.MeasureLongestUptime(clockOrigin.Add(start), clockOrigin.Add(now))
	d.maxDeliveryDelay = max(d.maxDeliveryDelay, uptime)
	d.namespace.generator.recorder.updateResult(func(result *report.Result) { result.MaxDeliveryDelay = max(result.MaxDeliveryDelay, uptime) })
	if uptime > history.MaxDeliveryDelay {
		d.namespace.recordViolation(history.TimelyDelivery,
			"device %s received seq %d after %v, %v of it without an outage; last stream error: %v",
			d.id, received.decoded.Seq, now-start, uptime, d.lastConnectionError)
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
