package multiraft

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/internal/raft/archive"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
	"github.com/tessera-drive/tessera/internal/raft/wal"
)

// effects implements core.Effects with one goroutine for the log and one per
// group for its state machine. Only the event loop calls its methods.
type effects struct {
	*driver
	log           *wal.Log
	logMutex      sync.Mutex // Excludes writes while the log is copied.
	logJobs       chan func()
	groupWorkers  map[GroupID]*groupWorker
	snapshotSlots *semaphore.Weighted
	hashSlot      *semaphore.Weighted
	workers       sync.WaitGroup
}

type groupWorker struct {
	jobs        chan func()
	utilization utilization
}

func newEffects(current *driver, log *wal.Log) *effects {
	io := &effects{
		driver: current, log: log, groupWorkers: make(map[GroupID]*groupWorker),
		snapshotSlots: semaphore.NewWeighted(maxConcurrentSnapshots), hashSlot: semaphore.NewWeighted(1),
	}
	io.logJobs = io.startWorker()
	io.workers.Go(func() { current.snapshotSender.expireViews(current.ctx) })
	io.workers.Go(current.watchDisplacedDirectories)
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
	for _, worker := range e.groupWorkers {
		close(worker.jobs)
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
	e.host.sender.sendBatch(to.Address, batch)
}

func (e *effects) WriteLog(records []*replicapb.LogRecord, isCheckpoint bool, done func()) {
	e.logJobs <- func() {
		startTime := time.Now()
		e.logMutex.Lock()
		defer e.logMutex.Unlock()
		e.complete(e.log.Write(records, isCheckpoint), done)
		e.host.metrics.logWriteSeconds.Observe(time.Since(startTime).Seconds())
	}
}

func (e *effects) RunTask(task *state.Task, done func()) {
	worker := e.groupWorkers[task.Group]
	if worker == nil {
		worker = &groupWorker{jobs: e.startWorker()}
		e.groupWorkers[task.Group] = worker
	}
	e.host.metrics.appliedEntries.Add(float64(len(task.Entries)))
	worker.jobs <- func() {
		startTime := time.Now()
		err := e.store.RunTask(task)
		endTime := time.Now()
		e.complete(err, func() {
			worker.utilization.addTask(endTime.Sub(startTime), endTime)
			done()
		})
	}
}

// isApplySaturated reports that the goroutine of a group, or the cores of the node, are mostly applying.
func (e *effects) isApplySaturated(id GroupID) bool {
	now := time.Now()
	var total float64
	for _, worker := range e.groupWorkers {
		total += worker.utilization.getValue(now)
	}
	worker := e.groupWorkers[id]
	return worker != nil && max(worker.utilization.getValue(now), total/float64(runtime.GOMAXPROCS(0))) >= saturatedUtilization
}

func (e *effects) FlushState(pages []*replicapb.LogRecord, holds archive.Holds, done func()) {
	e.workers.Go(func() {
		err := e.store.Flush()
		if err == nil && time.Now().After(e.host.archiveResumeTime) {
			e.archive.Append(pages)
			e.archive.Trim(LogRetention.Get(e.host.runtime.Settings), holds)
		}
		e.complete(err, done)
	})
}

func (e *effects) ReadArchive(id GroupID, replicaID, afterIndex uint64, done func(*replicapb.LogRecord)) {
	e.workers.Go(func() {
		record := e.archive.ReadPage(id, replicaID, afterIndex)
		e.host.metrics.archiveReadEntries.Add(float64(len(record.GetEntries())))
		e.post(func() { done(record) })
	})
}

func (e *effects) PublishStatus(status Status) { e.host.Group(status.Group).publishStatus(status) }
