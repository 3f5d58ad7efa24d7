package audit

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/batching"
)

// maxFlushDelay is how long a flush waits for its predecessor, which a control group without a quorum may hold up.
const maxFlushDelay = 250 * time.Millisecond

// SharedRelay lets concurrent requests share the flushes of a shard. A flush relays the
// whole outbox, so the cost of one flush for each request grows with the square of their number.
type SharedRelay struct {
	Relay Relay
	// queues holds a *batching.Queue[chan<- error] by shard index.
	queues sync.Map
}

// FlushOutbox returns the result of a Relay.FlushOutbox that has started after the call.
func (s *SharedRelay) FlushOutbox(ctx context.Context, shardIndex int) error {
	queue, _ := s.queues.LoadOrStore(shardIndex, &batching.Queue[chan<- error]{
		MaxLength: math.MaxInt, MaxDelay: maxFlushDelay,
		RunBatch: func(results []chan<- error) {
			err := s.Relay.FlushOutbox(context.Background(), shardIndex)
			for _, result := range results {
				result <- err
			}
		},
	})
	result := make(chan error, 1)
	queue.(*batching.Queue[chan<- error]).AddItem(result)
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrNotCopied, ctx.Err())
	}
}
