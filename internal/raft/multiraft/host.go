// Package multiraft replicates many state machines over the metadata nodes with
// Raft. The groups of a node share one write-ahead log, one Pebble database and
// one connection per peer. docs/contributors/metadata-replication.md describes the protocol.
//
// This package supplies goroutines, disks and sockets to the deterministic
// protocol in package core.
package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var (
	// HashInterval is the period of state hash comparisons.
	HashInterval = settings.Duration("metadata.hash_interval", time.Minute,
		"Period at which the replicas of a group compare hashes of the next 32 MiB of their state. 0 disables the comparison.")
	// LogSize is the growth of the shared log that triggers its truncation.
	LogSize = settings.Bytes("metadata.log_size", 64<<20,
		"Growth of a metadata node's Raft log that triggers its truncation, limited to between 4 KiB and 512 MiB.")
	// LogRetention is the size of the archive from which replicas catch up without a snapshot.
	LogRetention = settings.Bytes("metadata.log_retention", 16<<30,
		"Disk space for the applied Raft entries from which a metadata node that was away catches up. At most half of the free space is used.")
)

const (
	// StateDirectory is the name of the Pebble directory in a node's data directory.
	StateDirectory = "state"
	// ArchiveDirectory is the name of the log archive in StateDirectory, whose fate it shares.
	ArchiveDirectory = "log-archive"

	minReopenDelay = 250 * time.Millisecond
	maxReopenDelay = 4 * time.Second
	// archivePause follows a full disk. Otherwise the next segment could fill it again after every reopening.
	archivePause = 10 * time.Minute
)

// Host runs the replicas of one metadata node. It is safe for concurrent use.
type Host struct {
	// GetOldestReadAge, if set before Run, returns the duration of the oldest disk read in progress.
	GetOldestReadAge func() time.Duration
	// ProbeDisk, if set before Run, fails unless a new file can be written and read.
	ProbeDisk func() error
	// VerifyCopy, if set before Run, wraps the readers of snapshots and of ReadLong.
	VerifyCopy func(GroupID, kv.Reader) kv.Reader
	// DeriveLineage, if set before Run, returns the lineage of replicas whose stored lineage is 0.
	DeriveLineage func(replicas []StoredReplica) (Lineage, error)

	runtime      *node.Runtime
	factory      StateMachineFactory
	messagePool  *rpc.Pool
	snapshotPool *rpc.Pool
	sender       *messageSender
	metrics      *metrics
	requestMeter *pacing.Meter
	// driver is nil while the storage is closed.
	driver        atomic.Pointer[driver]
	peers         atomic.Pointer[peerSummary]
	timedEffects  atomic.Pointer[timedEffects]
	slowNodes     slowNodes
	storageStatus atomic.Pointer[StorageStatus]
	// lineage is that of the replicas, and clusterLineage that of the cluster map.
	lineage              atomic.Pointer[uint64]
	clusterLineage       atomic.Pointer[mapLineage]
	displacedDirectories atomic.Pointer[[]string]
	// started is closed after the first attempt to open the storage.
	started     chan struct{}
	markStarted func()
	// archiveResumeTime changes only while no driver runs.
	archiveResumeTime time.Time

	mutex      sync.RWMutex
	groups     map[GroupID]*Group
	placements map[GroupID]Placement
}

// StorageStatus tells whether the statuses of a Host show what its disk holds.
type StorageStatus struct {
	IsOpen bool
	// Failure is the error that closed the storage, or empty.
	Failure string
}

// GetStorageStatus returns the current StorageStatus.
func (h *Host) GetStorageStatus() StorageStatus { return *h.storageStatus.Load() }

// NewHost registers the replication handlers and metrics. Run starts the replicas.
func NewHost(runtime *node.Runtime, factory StateMachineFactory) (*Host, error) {
	host := &Host{
		requestMeter: pacing.NewMeter(busyRequestRate),
		runtime:      runtime, factory: factory, messagePool: runtime.NewPool(), snapshotPool: runtime.NewPool(),
		started: make(chan struct{}), groups: make(map[GroupID]*Group), placements: make(map[GroupID]Placement),
	}
	host.sender = newMessageSender(host.messagePool, runtime.NewPool())
	host.markStarted = sync.OnceFunc(func() { close(host.started) })
	host.peers.Store(new(peerSummary))
	host.storageStatus.Store(new(StorageStatus))
	host.displacedDirectories.Store(new([]string))
	var err error
	if host.metrics, err = registerMetrics(runtime.Metrics, host); err != nil {
		return nil, fmt.Errorf("register Raft metrics: %w", err)
	}
	host.registerHandlers()
	return host, nil
}

// Run serves until ctx ends. After a full disk, a failed fsync or corruption it
// stops all replicas and reopens the storage, which then counts as a restart.
// It returns an error only for data in an unsupported format.
func (h *Host) Run(ctx context.Context) error {
	quarantine := damageQuarantine{filesystem: h.runtime.FS, dataDirectory: h.runtime.DataDirectory, probeDisk: h.ProbeDisk}
	backoff := retry.Backoff{Initial: minReopenDelay, Max: maxReopenDelay}
	for delay := minReopenDelay; ; delay = backoff.GetNextDelay(delay) {
		startTime := time.Now()
		err := h.runDriver(ctx)
		h.markStarted()
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, ErrUnsupportedFormat) {
			return err
		}
		if errors.Is(err, errSuperseded) {
			if err = h.moveStorageAside(); err == nil {
				continue
			}
		}
		h.storageStatus.Store(&StorageStatus{Failure: err.Error()})
		if time.Since(startTime) > time.Minute {
			delay = minReopenDelay
		}
		if errors.Is(err, syscall.ENOSPC) {
			h.archiveResumeTime = time.Now().Add(archivePause)
		}
		err = errors.Join(err, quarantine.handleFailure(err))
		h.metrics.storageFailures.Inc()
		h.runtime.Logger.Error("metadata storage failed; replicas are stopped", "error", err, "retry_delay", delay)
		if wait.Sleep(ctx, delay) != nil {
			return nil
		}
	}
}

// Group returns the handle of a group, whether or not this node has a replica.
// The handle stays valid for the life of the Host.
func (h *Host) Group(id GroupID) *Group {
	h.mutex.RLock()
	handle := h.groups[id]
	h.mutex.RUnlock()
	if handle != nil {
		return handle
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.groups[id] == nil {
		h.groups[id] = newGroup(h, id)
	}
	return h.groups[id]
}

// ListStatuses returns the groups that have a replica or an alarm on this node, by ID.
func (h *Host) ListStatuses() []Status {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	var statuses []Status
	for _, handle := range h.groups {
		if status := handle.Status(); status.Role != RoleAbsent || status.Alarm != "" {
			statuses = append(statuses, status)
		}
	}
	slices.SortFunc(statuses, func(a, b Status) int { return cmp.Compare(a.Group, b.Group) })
	return statuses
}

// Bootstrap durably creates the groups that list this node and that it does not
// know yet. Every initial node must receive the same lineage and placements.
func (h *Host) Bootstrap(ctx context.Context, lineage Lineage, placements map[GroupID]Placement) error {
	select {
	case <-h.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	var calls errgroup.Group
	for id, placement := range placements {
		calls.Go(func() error {
			return h.callCore(ctx, id, func(protocol *core.Node, done func(error)) {
				if !protocol.AdoptLineage(lineage) {
					done(rpc.Errorf(rpc.FailedPrecondition, "node %s holds the data of another bootstrap or restore", h.runtime.NodeID))
					return
				}
				h.lineage.Store(protocol.GetLineage())
				protocol.Bootstrap(id, placement, func() { done(nil) })
			})
		})
	}
	return calls.Wait()
}

// SetPlacement sets the desired nodes and leader of a group, in memory. The
// leader converges on it one member at a time. Without a placement a group keeps
// its nodes, and still replaces a replica that one of them has lost.
func (h *Host) SetPlacement(id GroupID, placement Placement) {
	placement.Nodes = slices.Clone(placement.Nodes)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.placements[id] = placement
	if current := h.driver.Load(); current != nil {
		current.post(func() { current.protocol.SetPlacement(id, placement) })
	}
}

// FlushState makes the applied state of all groups durable, and reports whether it has. A failure stops the replicas.
func (h *Host) FlushState() bool {
	current := h.driver.Load()
	return current != nil && current.store.Flush() == nil
}

// callCore runs start on the event loop and waits until it calls done.
func (h *Host) callCore(ctx context.Context, id GroupID, start func(protocol *core.Node, done func(error))) error {
	outcome := make(chan error, 1)
	done := func(err error) { outcome <- err }
	current := h.driver.Load()
	if err := current.submit(id, 0, func() { start(current.protocol, done) }); err != nil {
		return err
	}
	select {
	case err := <-outcome:
		return err
	case <-current.ctx.Done():
		return rpc.Errorf(rpc.Unavailable, "replicas on %s stopped: %v", h.runtime.NodeID, context.Cause(current.ctx))
	case <-ctx.Done():
		return ctx.Err()
	}
}
