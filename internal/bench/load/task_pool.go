package load

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxActiveTasks bounds the memory of a worker while the cluster is stalled.
	maxActiveTasks = 100_000
	pollInterval   = 10 * time.Millisecond
)

var errTooManyTasks = errors.New("the load generator reached its limit of requests in flight")

// taskPool starts each task at once. It reuses goroutines, because a new one
// grows its stack several times on the way through the HTTP client.
type taskPool struct {
	queue       chan func()
	activeCount atomic.Int64
	goroutines  sync.WaitGroup
}

func newTaskPool() *taskPool { return &taskPool{queue: make(chan func())} }

func (p *taskPool) startTask(task func()) error {
	if p.activeCount.Add(1) > maxActiveTasks {
		p.activeCount.Add(-1)
		return errTooManyTasks
	}
	select {
	case p.queue <- task:
	default:
		p.goroutines.Go(func() {
			for next := task; next != nil; next = <-p.queue {
				next()
				p.activeCount.Add(-1)
			}
		})
	}
	return nil
}

func (p *taskPool) waitUntilIdle() {
	for p.activeCount.Load() > 0 {
		time.Sleep(pollInterval)
	}
}

func (p *taskPool) stopGoroutines() {
	close(p.queue)
	p.goroutines.Wait()
}
