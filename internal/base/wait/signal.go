package wait

import (
	"context"
	"time"
)

// SendSignal wakes the receiver of signal, a channel of capacity 1, without blocking.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// RunOnSignal calls handle after each signal until ctx ends. It returns nil, for use in an errgroup.
func RunOnSignal(ctx context.Context, signal <-chan struct{}, handle func(context.Context)) error {
	for {
		select {
		case <-signal:
			handle(ctx)
		case <-ctx.Done():
			return nil
		}
	}
}

// SleepUntil returns at deadline, or earlier if ctx ends.
func SleepUntil(ctx context.Context, deadline time.Time) {
	if delay := time.Until(deadline); delay > 0 {
		_ = Sleep(ctx, delay) // The caller checks ctx.
	}
}
