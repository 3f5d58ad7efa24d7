package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing/synctest"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var errLost error = rpc.Errorf(rpc.Unavailable, "the simulation has lost the message")

// event is work that an actor has handed to the scheduler. Only events touch the state of the simulation.
type event struct {
	// label orders the events that actors have added concurrently.
	label   string
	dueStep int
	run     func()
}

// scheduler runs one event at a time, once all actors are blocked, in an order that depends only on the seed.
type scheduler struct {
	random *rand.Rand
	// These percentages apply to each message.
	lossPercent, duplicatePercent, delayPercent int

	stepCount int
	events    []event
	trace     []string

	mutex     sync.Mutex
	newEvents []event
}

func (s *scheduler) drawPercent(percent int) bool { return s.random.IntN(100) < percent }

func (s *scheduler) recordTrace(format string, arguments ...any) {
	s.trace = append(s.trace, fmt.Sprintf("%5d ", s.stepCount)+fmt.Sprintf(format, arguments...))
}

func (s *scheduler) scheduleEvent(added event) {
	if added.dueStep = s.stepCount; s.drawPercent(s.delayPercent) {
		added.dueStep += s.random.IntN(1 << s.random.IntN(10))
	}
	s.events = append(s.events, added)
}

func (s *scheduler) runStep() {
	s.stepCount++
	synctest.Wait()
	slices.SortStableFunc(s.newEvents, func(a, b event) int { return strings.Compare(a.label, b.label) })
	for _, added := range s.newEvents {
		s.scheduleEvent(added)
	}
	s.newEvents = s.newEvents[:0]
	var dueIndexes []int
	for index, candidate := range s.events {
		if candidate.dueStep <= s.stepCount {
			dueIndexes = append(dueIndexes, index)
		}
	}
	if len(dueIndexes) == 0 || s.drawPercent(10) {
		time.Sleep(time.Duration(1 + s.random.Int64N(int64(20*time.Millisecond))))
	} else {
		index := dueIndexes[s.random.IntN(len(dueIndexes))]
		selected := s.events[index]
		s.events = slices.Delete(s.events, index, index+1)
		selected.run()
	}
	synctest.Wait()
}

type outcome[T any] struct {
	value T
	err   error
}

// waitForEvent adds an event that passes its outcome to finish. The event runs even if ctx ends first.
func waitForEvent[T any](ctx context.Context, s *scheduler, label string, run func(finish func(T, error))) (value T, err error) {
	if ctx.Err() != nil {
		return value, ctx.Err()
	}
	finished := make(chan outcome[T], 1)
	s.mutex.Lock()
	s.newEvents = append(s.newEvents, event{label: label, run: func() {
		run(func(value T, err error) { finished <- outcome[T]{value, err} })
	}})
	s.mutex.Unlock()
	select {
	case result := <-finished:
		return result.value, result.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// callLocally runs access exactly once. It returns the zero value if ctx ends first.
func callLocally[T any](ctx context.Context, s *scheduler, label string, access func() T) T {
	value, _ := waitForEvent(ctx, s, label, func(finish func(T, error)) { finish(access(), nil) })
	return value
}

// callRemotely runs serve as a request that may be lost, delayed or duplicated, and whose reply may be lost or delayed.
func callRemotely[T any](ctx context.Context, s *scheduler, label string, serve func() (T, error)) (T, error) {
	return waitForEvent(ctx, s, label, func(finish func(T, error)) {
		var value T
		err := errLost
		if !s.drawPercent(s.lossPercent) {
			value, err = serve()
		}
		if s.drawPercent(s.duplicatePercent) {
			s.events = append(s.events, event{dueStep: s.stepCount + s.random.IntN(500), run: func() { _, _ = serve() }})
		}
		if s.drawPercent(s.lossPercent) {
			value, err = *new(T), errLost
		}
		s.scheduleEvent(event{run: func() { finish(value, err) }})
	})
}
