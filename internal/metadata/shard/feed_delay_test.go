package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
)

func TestDelayEstimateFollowsQueueingButNotClockDrift(t *testing.T) {
	var estimator delayEstimator
	arrivalTime, streamAge := time.Unix(1, 0), time.Hour
	receiveMessages := func(count int, arrivalInterval time.Duration) (delay time.Duration) {
		for range count {
			arrivalTime, streamAge = arrivalTime.Add(arrivalInterval), streamAge+time.Second
			delay = estimator.estimateDelay(arrivalTime, streamAge)
		}
		return delay
	}
	require.Zero(t, receiveMessages(100_000, time.Second+500*time.Microsecond))
	require.InDelta(t, 5, receiveMessages(10, 1500*time.Millisecond).Seconds(), 0.02)
	require.Zero(t, receiveMessages(5, 0))
}

func TestFeedMessageEndsAtThePositionOfItsRemoval(t *testing.T) {
	source := &replica{lastPosition: 3, retained: []journal.Events{{Frames: []byte("a")}, {Removals: []Removal{{User: "ana"}}}, {Frames: []byte("b")}}}
	message, changed, err := source.readEvents(new(uint64))
	require.NoError(t, err)
	require.Nil(t, changed)
	require.EqualValues(t, 2, message.Position)
	require.Len(t, message.Removals, 1)
}
