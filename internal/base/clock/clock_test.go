package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const year = 365 * 24 * time.Hour

// newSample returns a sample, taken age ago, of a peer whose clock is offset from the local one.
func newSample(now time.Time, offset, age, requestDelay, replyDelay time.Duration) Sample {
	readTime := now.Add(-age - replyDelay)
	return Sample{PeerTime: readTime.Round(0).Add(offset), SendTime: readTime.Add(-requestDelay), ReceiveTime: now.Add(-age)}
}

func TestOneWrongClockDoesNotMoveTheMedian(t *testing.T) {
	const maxDelay = 50 * time.Millisecond
	for seed := range uint64(2000) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		// Index 0 is the local clock.
		skews := make([]time.Duration, 1+MinPeerCount+random.IntN(5))
		wrongIndex := random.IntN(len(skews))
		skews[wrongIndex] = drawDuration(100*year) - 50*year
		var samples []Sample
		for _, skew := range skews[1:] {
			samples = append(samples, newSample(now, skew-skews[0], drawDuration(time.Hour), drawDuration(maxDelay), drawDuration(maxDelay)))
		}
		deviation := (skews[0] + computeMedianOffset(samples, now)).Abs()
		require.Less(t, deviation, maxDelay, "seed %d", seed)
		if wrongIndex != 0 {
			require.Zero(t, deviation, "seed %d", seed)
		}
	}
}

func TestEarlierOfTwoClocksIsUsed(t *testing.T) {
	now := time.Now()
	require.Equal(t, -year, computeMedianOffset([]Sample{newSample(now, -year, 0, 0, 0)}, now))
	require.Zero(t, computeMedianOffset([]Sample{newSample(now, year, 0, 0, 0)}, now))
}

func TestSamplesOutliveAnOutageOfThePeers(t *testing.T) {
	var clock Clock
	require.True(t, clock.IsCompared())
	clock.ExpectSamples()
	require.False(t, clock.IsCompared())
	behind := newSample(time.Now(), -year, 0, 0, 0)
	clock.SetSamples([]Sample{behind, behind, behind})
	clock.SetSamples([]Sample{newSample(time.Now(), 0, 0, 0, 0)})
	clock.SetSamples(nil)
	require.True(t, clock.IsCompared())
	require.InDelta(t, year.Seconds(), clock.GetSkew().Seconds(), 60)
}
