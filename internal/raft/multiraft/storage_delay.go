package multiraft

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
	"github.com/tessera-drive/tessera/internal/transport/latency"
)

// operationTimer times operations that run one at a time.
type operationTimer struct {
	startTime, endTime time.Time
	lastDuration       time.Duration
}

// getDelay counts a finished operation for as long as it took, so that one slow fsync of an idle node does not last.
func (t *operationTimer) getDelay(now time.Time) (delay time.Duration) {
	if now.Sub(t.endTime) < t.lastDuration {
		delay = t.lastDuration
	}
	if !t.startTime.IsZero() {
		delay = max(delay, now.Sub(t.startTime))
	}
	return delay
}

// timedEffects measures the log writes and state machine tasks of one driver.
type timedEffects struct {
	core.Effects

	mutex    sync.Mutex
	logTimer operationTimer
	// taskTimers has an element for each group that has run a task.
	taskTimers map[GroupID]*operationTimer
}

func (h *Host) measureEffects(io core.Effects) core.Effects {
	timed := &timedEffects{Effects: io, taskTimers: map[GroupID]*operationTimer{}}
	h.timedEffects.Store(timed)
	return timed
}

func (e *timedEffects) WriteLog(records []*replicapb.LogRecord, isCheckpoint bool, done func()) {
	e.Effects.WriteLog(records, isCheckpoint, e.startTimer(&e.logTimer, done))
}

func (e *timedEffects) RunTask(task *state.Task, done func()) {
	e.mutex.Lock()
	timer := e.taskTimers[task.Group]
	if timer == nil {
		timer = new(operationTimer)
		e.taskTimers[task.Group] = timer
	}
	e.mutex.Unlock()
	e.Effects.RunTask(task, e.startTimer(timer, done))
}

func (e *timedEffects) startTimer(timer *operationTimer, done func()) (finish func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	timer.startTime = time.Now()
	return func() {
		e.mutex.Lock()
		now := time.Now()
		*timer = operationTimer{endTime: now, lastDuration: now.Sub(timer.startTime)}
		e.mutex.Unlock()
		done()
	}
}

// getDelay takes the median over the groups, so that one busy shard does not count.
func (e *timedEffects) getDelay() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now, taskDelays := time.Now(), make([]time.Duration, 0, len(e.taskTimers))
	for _, timer := range e.taskTimers {
		taskDelays = append(taskDelays, timer.getDelay(now))
	}
	return max(e.logTimer.getDelay(now), latency.GetMedian(taskDelays))
}

// getStorageDelay returns the time that a request would now wait for this node's disk.
func (h *Host) getStorageDelay() time.Duration {
	if h.driver.Load() == nil {
		return latency.Unreachable
	}
	delay := h.timedEffects.Load().getDelay()
	if h.GetOldestReadAge != nil {
		delay = max(delay, h.GetOldestReadAge())
	}
	return delay
}
