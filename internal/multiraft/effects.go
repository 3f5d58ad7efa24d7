package multiraft

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/internal/multiraft/replicapb"
	"github.com/tessera-drive/tessera/internal/multiraft/state"
	"github.com/tessera-drive/tessera/internal/multiraft/wal"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/wait"
)

const (
	maxConcurrentSnapshots = 4
	snapshotChunkTimeout   = 10 * time.Second
	// hashIdleFactor limits state hashing to a quarter of one core.
	hashIdleFactor = 3
)

// effects implements core.Effects with one goroutine for the log and one per
// group for its state machine. Only the event loop calls its methods.
type effects struct {
	*driver
	log           *wal.Log
	logJobs       chan func()
	groupJobs     map[GroupID]chan func()
	snapshotSlots *semaphore.Weighted
	hashSlot      *semaphore.Weighted
	workers       sync.WaitGroup
}

func newEffects(current *driver, log *wal.Log) *effects {
	io := &effects{
		driver: current, log: log, groupJobs: make(map[GroupID]chan func()),
		snapshotSlots: semaphore.NewWeighted(maxConcurrentSnapshots), hashSlot: semaphore.NewWeighted(1),
	}
	io.logJobs = io.startWorker()
	return io
}

// startWorker returns a channel that never blocks a sender with one outstanding job.
func (e *effects) startWorker() chan func() {
	jobs := make(chan func(), 1)
	e.workers.Go(func() {
		for job := range jobs {
			job()
		}
	})
	return jobs
}

func (e *effects) close() {
	close(e.logJobs)
	for _, jobs := range e.groupJobs {
		close(jobs)
	}
	e.workers.Wait()
}

// complete reports a finished storage operation, or stops the driver.
func (e *effects) complete(err error, done func()) {
	if err != nil {
		e.stop(err)
	} else {
		e.post(done)
	}
}

func (e *effects) Send(to Peer, batch *replicapb.Batch) {
	e.host.metrics.sentBatches.Inc()
	_ = e.host.messagePool.Send(to.Address, methodMessages, batch) // the protocol repeats lost messages
}

func (e *effects) WriteLog(records []*replicapb.LogRecord, isCheckpoint bool, done func()) {
	e.logJobs <- func() {
		startTime := time.Now()
		e.complete(e.log.Write(records, isCheckpoint), done)
		e.host.metrics.logWriteSeconds.Observe(time.Since(startTime).Seconds())
	}
}

func (e *effects) RunTask(task *state.Task, done func()) {
	if e.groupJobs[task.Group] == nil {
		e.groupJobs[task.Group] = e.startWorker()
	}
	e.host.metrics.appliedEntries.Add(float64(len(task.Entries)))
	e.groupJobs[task.Group] <- func() { e.complete(e.store.RunTask(task), done) }
}

func (e *effects) FlushState(done func()) {
	e.workers.Go(func() { e.complete(e.store.Flush(), done) })
}

func (e *effects) FetchSnapshot(id GroupID, source Peer, done func(*replicapb.AppliedState)) {
	e.workers.Go(func() {
		if e.snapshotSlots.Acquire(e.ctx, 1) != nil {
			return
		}
		defer e.snapshotSlots.Release(1)
		applied, err := e.store.ReceiveSnapshot(func(sink state.ChunkSink) error { return e.streamSnapshot(id, source, sink) })
		if err == nil {
			e.host.metrics.receivedSnapshots.Inc()
		} else if e.ctx.Err() == nil {
			e.host.runtime.Logger.Warn("snapshot transfer failed", "group", id, "source", source.NodeID, "error", err)
		}
		e.post(func() { done(applied) })
	})
}

func (e *effects) streamSnapshot(id GroupID, source Peer, sink state.ChunkSink) error {
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	timeout := time.AfterFunc(snapshotChunkTimeout, cancel)
	defer timeout.Stop()
	request := &replicapb.GroupRequest{Group: uint32(id)}
	return rpc.Stream(ctx, e.host.snapshotPool, source.Address, methodSnapshot, request, func(chunk *replicapb.SnapshotChunk) error {
		timeout.Stop()
		defer timeout.Reset(snapshotChunkTimeout)
		return sink(chunk)
	})
}

func (e *effects) DiscardSnapshot(keyspace uint32) {
	e.workers.Go(func() { e.complete(e.store.DiscardSnapshot(keyspace), func() {}) })
}

func (e *effects) HashState(id GroupID, done func(hash []byte)) {
	view, _, err := e.store.OpenView(id)
	if err != nil {
		e.stop(err)
		return
	}
	e.workers.Go(func() {
		defer view.Close()
		if e.hashSlot.Acquire(e.ctx, 1) != nil {
			return
		}
		defer e.hashSlot.Release(1)
		resumeTime := time.Now()
		hash, err := state.ComputeHash(view, func() error {
			err := wait.Sleep(e.ctx, min(hashIdleFactor*time.Since(resumeTime), 100*time.Millisecond))
			resumeTime = time.Now()
			return err
		})
		e.complete(err, func() { done(hash) })
	})
}

func (e *effects) PublishStatus(status Status) { e.host.Group(status.Group).publishStatus(status) }
