package flow

import (
	"context"
	"slices"
	"time"
)

const (
	// A transfer that takes less than minPreemptingDuration is limited by round trips, and pausing others would idle the link.
	minPreemptingDuration = 250 * time.Millisecond
	// A paused request moves one chunk in each maxPauseDuration, so that neither end takes it for a stalled one.
	maxPauseDuration = 400 * time.Millisecond
)

type preemptionKey struct{}

// WithPreemption lets a transfer that is overtakingFactor times smaller pause the requests made with the returned context.
func WithPreemption(ctx context.Context) context.Context {
	return context.WithValue(ctx, preemptionKey{}, true)
}

// isPreemptedLocked compares dueTime too, so that a request that has aged is not paused.
func (w *Window) isPreemptedLocked(large, small *Request) bool {
	return large.isPreemptible && small.remainingSize <= large.remainingSize/overtakingFactor && small.dueTime.Before(large.dueTime) &&
		float64(small.remainingSize) >= w.bytesPerSecond*minPreemptingDuration.Seconds()
}

func (w *Window) findPreemptor(current *Request) *Request {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.IndexFunc(w.inFlight, func(other *Request) bool { return w.isPreemptedLocked(current, other) }); index >= 0 {
		return w.inFlight[index]
	}
	return nil
}

// Yield precedes each chunk of the request. It returns when no request in flight preempts r, or after maxPauseDuration.
func (r *Request) Yield() {
	if r == nil || !r.isPreemptible {
		return
	}
	var timeout <-chan time.Time
	for preemptor := r.window.findPreemptor(r); preemptor != nil; preemptor = r.window.findPreemptor(r) {
		if timeout == nil {
			timeout = time.After(maxPauseDuration)
		}
		select {
		case <-preemptor.finished:
		case <-timeout:
			return
		case <-r.finished:
			return
		}
	}
}
