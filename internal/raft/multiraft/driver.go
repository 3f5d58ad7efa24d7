package multiraft

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/raft/archive"
	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/pebbleengine"
	"github.com/tessera-drive/tessera/internal/raft/state"
	"github.com/tessera-drive/tessera/internal/raft/wal"
)

const (
	// maxQueuedBytes bounds the requests and messages that wait for the event loop.
	maxQueuedBytes     = 128 << 20
	eventOverheadBytes = 512
)

// driver runs a core.Node from one opening of the storage until shutdown or the
// first storage error. Only the event loop calls protocol.
type driver struct {
	host     *Host
	ctx      context.Context
	stop     context.CancelCauseFunc
	protocol *core.Node
	store    *state.Store
	pacer    pacer

	engine         *pebbleengine.Engine
	archive        *archive.Archive
	snapshotSender *snapshotSender

	wake  chan struct{}
	queue struct {
		sync.Mutex
		events   []func()
		size     int
		isClosed bool
	}
}

func (h *Host) runDriver(hostContext context.Context) error {
	ctx, stop := context.WithCancelCause(hostContext)
	defer stop(nil)
	runtime, startTime := h.runtime, time.Now()
	// Opening Pebble modifies its directory, so the log's format version is checked first.
	log, records, err := wal.Open(runtime.FS, runtime.DataDirectory)
	if err != nil {
		return err
	}
	defer log.Close()
	engine, err := pebbleengine.Open(runtime.FS, runtime.FS.PathJoin(runtime.DataDirectory, StateDirectory), runtime.Logger, stop)
	if err != nil {
		return err
	}
	defer engine.Close()
	store, states, err := state.Open(engine, h.factory)
	if err != nil {
		return err
	}
	defer store.Close()
	store.VerifyCopy = h.VerifyCopy
	if err := h.upgradeLineage(store, states, records); err != nil {
		return err
	}
	archived, err := archive.Open(runtime.FS, runtime.FS.PathJoin(runtime.DataDirectory, StateDirectory, ArchiveDirectory), states, runtime.Logger)
	if err != nil {
		return err
	}

	current := &driver{host: h, ctx: ctx, stop: stop, store: store, wake: make(chan struct{}, 1)}
	current.engine, current.archive, current.snapshotSender = engine, archived, newSnapshotSender(store)
	current.pacer.timer = time.NewTimer(0)
	io := newEffects(current, log)
	current.protocol = core.NewNode(h.buildCoreOptions(io), states, records)
	runtime.Logger.Info("metadata storage opened", "duration", time.Since(startTime), "group_count", len(states), "log_record_count", len(records))
	current.checkLineage()
	h.attachDriver(current)
	current.runEventLoop()
	var alarm string
	if hostContext.Err() == nil { // a shutdown is no fault
		alarm = "replica stopped: " + context.Cause(ctx).Error()
	}
	h.detachDriver(alarm)
	io.close()
	_ = store.Flush() // only shortens the next replay; fails after a storage error
	return context.Cause(ctx)
}

func (h *Host) buildCoreOptions(io *effects) core.Options {
	// Nodes with the same groups then truncate their logs, and flush, at different times.
	logSizeFactor := 1 - rand.Float64()/4
	return core.Options{
		Self:    Peer{NodeID: h.runtime.NodeID, Address: h.runtime.Address},
		Seeds:   h.runtime.Seeds,
		Effects: h.measureEffects(io),
		Random:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:  h.runtime.Logger,
		GetCheckpointBytes: func() int {
			return int(logSizeFactor * float64(min(max(LogSize.Get(h.runtime.Settings), 4<<10), 512<<20)))
		},
		GetHashIntervalTicks: func() int {
			return int((HashInterval.Get(h.runtime.Settings) + core.TickInterval - 1) / core.TickInterval)
		},
		CopyStorage:         io.copyStorage,
		IsApplySaturated:    io.isApplySaturated,
		SkipRestartRecovery: fault.IsDefectEnabled(fault.SkipRestartRecovery),
	}
}

func (h *Host) attachDriver(current *driver) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, placement := range h.placements {
		current.protocol.SetPlacement(id, placement)
	}
	h.driver.Store(current)
	h.markStarted()
}

func (h *Host) detachDriver(alarm string) {
	h.storageStatus.Store(new(StorageStatus))
	h.driver.Store(nil)
	for _, status := range h.ListStatuses() {
		h.Group(status.Group).publishStatus(Status{Group: status.Group, Role: RoleAbsent, Alarm: alarm})
	}
}

// runEventLoop processes everything that is queued before each Flush, so that
// messages, log writes and proposals are batched in proportion to the load.
func (d *driver) runEventLoop() {
	for _, status := range d.host.ListStatuses() {
		d.host.Group(status.Group).publishStatus(Status{Group: status.Group, Role: RoleAbsent}) // clears the alarm
	}
	d.protocol.Flush() // publishes the status of every replica
	d.host.storageStatus.Store(&StorageStatus{IsOpen: true})
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	var spare []func()
	for {
		d.protocol.Flush()
		select {
		case <-d.wake:
			spare = d.runQueuedEvents(spare, false)
		case <-d.pacer.timer.C:
			runEvents(d.pacer.takeRound(false))
		case <-ticker.C:
			spare = d.runQueuedEvents(spare, false)
			d.protocol.Tick()
			d.checkLineage()
			d.host.publishPeers(d.protocol)
		case <-d.ctx.Done():
			d.runQueuedEvents(spare, true)
			runEvents(d.pacer.takeRound(true))
			d.protocol.Stop()
			return
		}
	}
}

func (d *driver) runQueuedEvents(spare []func(), isLast bool) []func() {
	d.queue.Lock()
	events := d.queue.events
	d.queue.events, d.queue.size, d.queue.isClosed = spare, 0, isLast
	d.queue.Unlock()
	runEvents(events)
	clear(events)
	return events[:0]
}

func runEvents(events []func()) {
	for _, event := range events {
		event()
	}
}

// submit queues a request of size bytes for the event loop. d may be nil.
func (d *driver) submit(id GroupID, size int, event func()) error {
	if d == nil {
		return &NotLeaderError{Group: id}
	}
	d.queue.Lock()
	defer d.queue.Unlock()
	if d.queue.isClosed {
		return &NotLeaderError{Group: id}
	}
	if d.queue.size > maxQueuedBytes {
		return ErrOverloaded
	}
	d.queue.size += size + eventOverheadBytes
	d.appendEventLocked(event)
	return nil
}

// post queues an event that must not be refused, such as a completion.
func (d *driver) post(event func()) {
	d.queue.Lock()
	defer d.queue.Unlock()
	d.appendEventLocked(event)
}

func (d *driver) appendEventLocked(event func()) {
	if d.queue.events = append(d.queue.events, event); len(d.queue.events) == 1 {
		wait.SendSignal(d.wake)
	}
}
