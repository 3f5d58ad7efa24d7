package control

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/wait"
)

// observable holds an immutable value that readers load without a lock and can wait on.
// store must be called once before any other method.
type observable[T any] struct {
	current atomic.Pointer[observedValue[T]]
}

type observedValue[T any] struct {
	value    T
	replaced chan struct{}
}

func (o *observable[T]) load() T { return o.current.Load().value }

func (o *observable[T]) store(value T) {
	if previous := o.current.Swap(&observedValue[T]{value: value, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// waitUntil returns the first value that satisfies condition, or the latest value and ctx.Err().
func (o *observable[T]) waitUntil(ctx context.Context, condition func(T) bool) (T, error) {
	for {
		current := o.current.Load()
		if condition(current.value) {
			return current.value, nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return current.value, ctx.Err()
		}
	}
}

// sendSignal wakes the receiver of signal, a channel of capacity 1, without blocking.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// runOnSignal calls handle after each signal until ctx ends. It returns nil, for use in an errgroup.
func runOnSignal(ctx context.Context, signal <-chan struct{}, handle func(context.Context)) error {
	for {
		select {
		case <-signal:
			handle(ctx)
		case <-ctx.Done():
			return nil
		}
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	if delay := time.Until(deadline); delay > 0 {
		_ = wait.Sleep(ctx, delay) // The caller checks ctx.
	}
}
