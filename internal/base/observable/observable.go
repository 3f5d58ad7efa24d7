// Package observable holds a value that goroutines read without a lock and wait on.
package observable

import (
	"context"
	"sync/atomic"
)

// Value holds an immutable value that readers load without a lock and can wait on.
// Store must be called once before any other method.
type Value[T any] struct {
	current atomic.Pointer[observedValue[T]]
}

type observedValue[T any] struct {
	value    T
	replaced chan struct{}
}

// Load returns the current value.
func (o *Value[T]) Load() T { return o.current.Load().value }

// Store replaces the value and wakes the waiters.
func (o *Value[T]) Store(value T) {
	if previous := o.current.Swap(&observedValue[T]{value: value, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// WaitUntil returns the first value that satisfies condition, or the latest value and ctx.Err().
func (o *Value[T]) WaitUntil(ctx context.Context, condition func(T) bool) (T, error) {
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
