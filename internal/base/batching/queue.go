// Package batching lets concurrent callers share one execution of an expensive operation.
package batching

import (
	"sync"
	"time"
)

// Queue starts a batch when the previous one has finished, so an item does not wait in an idle queue.
// A batch starts after all of its items were added. A Queue is safe for concurrent use.
type Queue[Item any] struct {
	// RunBatch receives the items in order, on a goroutine of its own.
	RunBatch func(items []Item)
	// MaxLength bounds the items of one batch. It must be positive.
	MaxLength int
	// MaxDelay is how long a batch waits for its predecessor to finish.
	MaxDelay time.Duration

	mutex   sync.Mutex
	pending []Item
	// isDelaying is set while a new batch must wait.
	isDelaying bool
}

// AddItem does not block.
func (q *Queue[Item]) AddItem(item Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pending = append(q.pending, item); !q.isDelaying {
		q.isDelaying = true
		go q.runNextBatch()
	}
}

func (q *Queue[Item]) runNextBatch() {
	for {
		batch := q.takeBatch()
		if len(batch) == 0 {
			return
		}
		successor := time.AfterFunc(q.MaxDelay, q.runNextBatch)
		if q.RunBatch(batch); !successor.Stop() {
			return
		}
	}
}

func (q *Queue[Item]) takeBatch() (batch []Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	length := min(len(q.pending), q.MaxLength)
	batch, q.pending, q.isDelaying = q.pending[:length:length], q.pending[length:], length > 0
	if len(q.pending) == 0 {
		q.pending = nil
	}
	return batch
}
