// Package retry repeats failed attempts and computes the delays between them.
package retry

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

// Do calls attempt, and again after delay while isRetryable accepts its error and ctx has not ended.
// It returns the result of the last attempt.
func Do(ctx context.Context, delay time.Duration, isRetryable func(error) bool, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !isRetryable(err) || wait.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// DoUntilSuccess calls attempt, and again after delay while it fails. It returns nil, or the error of ctx if that ends first.
func DoUntilSuccess(ctx context.Context, delay time.Duration, attempt func() error) error {
	if Do(ctx, delay, func(error) bool { return true }, attempt) != nil {
		return ctx.Err()
	}
	return nil
}

// Backoff is a delay that doubles from Initial up to Max.
type Backoff struct{ Initial, Max time.Duration }

// GetNextDelay returns the delay that follows previous, which is 0 before the first delay.
func (b Backoff) GetNextDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, b.Initial), b.Max)
}

// GetDelay returns the delay after the attempt with attemptIndex, counted from 0.
func (b Backoff) GetDelay(attemptIndex int) time.Duration {
	if b.Initial > b.Max>>attemptIndex {
		return b.Max
	}
	return b.Initial << attemptIndex
}
