package multiraft

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// SnapshotRate limits the snapshots that one node sends.
var SnapshotRate = settings.Bytes("metadata.snapshot_rate", 256<<20,
	"Compressed bytes per second of all snapshots that one metadata node sends, at least 1 MiB.")

const (
	maxConcurrentSnapshots = 4
	snapshotChunkBytes     = 512 << 10
	snapshotChunkTimeout   = 10 * time.Second
	snapshotRetryDelay     = 200 * time.Millisecond
	// snapshotResumeTimeout is the longest interruption that a transfer survives.
	snapshotResumeTimeout = time.Minute
)

// snapshotSender serves this node's snapshots within SnapshotRate and half of its cores.
type snapshotSender struct {
	source  state.SnapshotSource
	limiter *rate.Limiter
	// cpuSlots is shared with the snapshots that this node receives, so that the other cores stay free for commits.
	cpuSlots *semaphore.Weighted
}

func newSnapshotSender(store *state.Store) *snapshotSender {
	return &snapshotSender{
		source:   state.SnapshotSource{Store: store, ChunkBytes: snapshotChunkBytes},
		limiter:  rate.NewLimiter(rate.Inf, snapshotChunkBytes),
		cpuSlots: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
	}
}

// expireViews closes the views of finished and abandoned transfers, and all views when ctx ends.
func (s *snapshotSender) expireViews(ctx context.Context) {
	defer s.source.Close()
	for wait.Sleep(ctx, snapshotResumeTimeout) == nil {
		s.source.CloseIdleViews()
	}
}

func (s *snapshotSender) readChunk(ctx context.Context, request *replicapb.SnapshotRequest) (*replicapb.SnapshotChunk, error) {
	if err := s.cpuSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.cpuSlots.Release(1)
	chunk, err := s.source.ReadChunk(request)
	if err != nil {
		return nil, rpc.Errorf(rpc.NotFound, "read a snapshot of group %d: %v", request.Group, err)
	}
	return chunk, nil
}

func (h *Host) handleSnapshot(ctx context.Context, request *replicapb.SnapshotRequest, send func(*replicapb.SnapshotChunk) error) error {
	current := h.driver.Load()
	if current == nil {
		return rpc.Errorf(rpc.NotFound, "the storage of %s is closed", h.runtime.NodeID)
	}
	for sender := current.snapshotSender; ; {
		chunk, err := sender.readChunk(ctx, request)
		if err != nil {
			return err
		}
		sender.limiter.SetLimit(rate.Limit(max(SnapshotRate.Get(h.runtime.Settings), 1<<20)))
		if err := sender.limiter.WaitN(ctx, min(len(chunk.Pairs), snapshotChunkBytes)); err != nil {
			return err
		}
		if err := send(chunk); err != nil || len(chunk.NextKey) == 0 {
			return err
		}
		request.StartKey = chunk.NextKey
	}
}

func (e *effects) FetchSnapshot(id GroupID, source Peer, onOpen, done func(*replicapb.AppliedState)) {
	e.workers.Go(func() {
		progress := &e.host.metrics.snapshotProgress
		progress.Store(id, 0.0)
		defer progress.Delete(id)
		if e.snapshotSlots.Acquire(e.ctx, 1) != nil {
			return
		}
		defer e.snapshotSlots.Release(1)
		receiver := e.store.NewSnapshotReceiver(id, rand.Uint64())
		var receivedBytes float64
		err := e.transferSnapshot(source, receiver, func(chunk *replicapb.SnapshotChunk) {
			if view := receiver.GetView(); receivedBytes == 0 {
				e.post(func() { onOpen(view) })
			}
			receivedBytes += float64(len(chunk.Pairs))
			e.host.metrics.receivedSnapshotBytes.Add(float64(len(chunk.Pairs)))
			progress.Store(id, min(receivedBytes/float64(chunk.EstimatedBytes), 0.99))
		})
		if receiver.IsComplete() {
			e.host.metrics.receivedSnapshots.Inc()
		} else if e.ctx.Err() == nil {
			e.host.runtime.Logger.Warn("snapshot transfer failed", "group", id, "source", source.NodeID, "error", err)
		}
		applied, err := receiver.Finish()
		e.complete(err, func() { done(applied) })
	})
}

// transferSnapshot resumes an interrupted transfer. It waits no longer than the work that a restart
// would repeat, so a small transfer from a dead source moves to another at once.
func (e *effects) transferSnapshot(source Peer, receiver *state.SnapshotReceiver, onChunk func(*replicapb.SnapshotChunk)) error {
	startTime := time.Now()
	for deadline := startTime; ; {
		var storeError error
		err := e.streamSnapshot(source, receiver.BuildRequest(), func(chunk *replicapb.SnapshotChunk) error {
			if storeError = e.storeChunk(receiver, chunk); storeError == nil {
				onChunk(chunk)
				deadline = time.Now().Add(min(time.Since(startTime), snapshotResumeTimeout))
			}
			return storeError
		})
		if receiver.IsComplete() || storeError != nil || rpc.GetCode(err) == rpc.NotFound ||
			time.Now().After(deadline) || wait.Sleep(e.ctx, snapshotRetryDelay) != nil {
			return err
		}
	}
}

func (e *effects) storeChunk(receiver *state.SnapshotReceiver, chunk *replicapb.SnapshotChunk) error {
	if err := e.snapshotSender.cpuSlots.Acquire(e.ctx, 1); err != nil {
		return err
	}
	defer e.snapshotSender.cpuSlots.Release(1)
	return receiver.AddChunk(chunk)
}

func (e *effects) streamSnapshot(source Peer, request *replicapb.SnapshotRequest, receive func(*replicapb.SnapshotChunk) error) error {
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	timeout := time.AfterFunc(snapshotChunkTimeout, cancel)
	defer timeout.Stop()
	return rpc.Stream(ctx, e.host.snapshotPool, source.Address, methodSnapshot, request, func(chunk *replicapb.SnapshotChunk) error {
		timeout.Stop()
		defer timeout.Reset(snapshotChunkTimeout)
		return receive(chunk)
	})
}

func (e *effects) DiscardSnapshot(keyspace uint32) {
	e.workers.Go(func() { e.complete(e.store.DiscardSnapshot(keyspace), func() {}) })
}
