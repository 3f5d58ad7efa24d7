package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStorageDelayIgnoresOneHotShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timed := &timedEffects{taskTimers: map[GroupID]*operationTimer{0: {}, 1: {}, 2: {}}}
		finishHot := timed.startTimer(timed.taskTimers[1], func() {})
		time.Sleep(time.Second)
		require.Zero(t, timed.getDelay())

		finishOther := timed.startTimer(timed.taskTimers[2], func() {})
		time.Sleep(time.Second)
		require.Equal(t, time.Second, timed.getDelay())
		finishHot()
		finishOther()
		time.Sleep(2 * time.Second)
		require.Zero(t, timed.getDelay())

		timed.startTimer(&timed.logTimer, func() {})
		time.Sleep(300 * time.Millisecond)
		require.Equal(t, 300*time.Millisecond, timed.getDelay())
	})
}
