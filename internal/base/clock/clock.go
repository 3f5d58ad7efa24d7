// Package clock estimates the cluster's time, which is the median of several nodes' wall clocks.
// Every stored time and every expiry uses it, so that one wrong clock changes neither.
package clock

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// MaxSkew is the offset from the cluster's time above which a node raises an alarm.
	MaxSkew = 10 * time.Second
	// MinPeerCount is the number of peers with which the median outvotes one wrong clock.
	MinPeerCount = 2
)

// Sample is a peer's wall clock, read between SendTime and ReceiveTime. Those two need a monotonic reading.
type Sample struct {
	PeerTime, SendTime, ReceiveTime time.Time
}

// GetOffset returns the offset of the peer's clock from now that is nearest to zero and consistent with the sample.
// Clocks that agree within the round-trip time therefore have an offset of exactly zero.
func (s Sample) GetOffset(now time.Time) time.Duration {
	wallOffset := s.PeerTime.Sub(now.Round(0))
	return min(max(0, wallOffset+now.Sub(s.ReceiveTime)), wallOffset+now.Sub(s.SendTime))
}

// Clock is safe for concurrent use. The zero value follows the local clock.
type Clock struct {
	// samples is nil if no comparison is expected, and empty until the first one.
	samples atomic.Pointer[[]Sample]
}

// ExpectSamples makes IsCompared report false until SetSamples receives a sample.
func (c *Clock) ExpectSamples() { c.samples.CompareAndSwap(nil, new([]Sample)) }

// SetSamples stores one sample for each peer that answered. If too few did, it keeps a larger earlier set,
// which the monotonic clock extrapolates.
func (c *Clock) SetSamples(samples []Sample) {
	if len(samples) >= min(MinPeerCount, len(c.getSamples())) {
		c.samples.Store(&samples)
	}
}

func (c *Clock) getSamples() []Sample {
	if samples := c.samples.Load(); samples != nil {
		return *samples
	}
	return nil
}

// CountPeers returns the number of other clocks that Now includes.
func (c *Clock) CountPeers() int { return len(c.getSamples()) }

// IsCompared reports false while Now would return a local time that no peer has checked.
func (c *Clock) IsCompared() bool { return c.samples.Load() == nil || c.CountPeers() > 0 }

// Now returns the cluster's time, without a monotonic reading.
func (c *Clock) Now() time.Time {
	now := time.Now()
	return now.Round(0).Add(computeMedianOffset(c.getSamples(), now))
}

// GetSkew returns how far the local clock is ahead of the cluster's time.
func (c *Clock) GetSkew() time.Duration { return -computeMedianOffset(c.getSamples(), time.Now()) }

// computeMedianOffset includes the local clock. Of an even count it takes the earlier one: journal
// times never decrease, so a time that is too early lasts for one entry, and one that is too late persists.
func computeMedianOffset(samples []Sample, now time.Time) time.Duration {
	offsets := make([]time.Duration, 1, 8)
	for _, sample := range samples {
		offsets = append(offsets, sample.GetOffset(now))
	}
	slices.Sort(offsets)
	return offsets[len(samples)/2]
}
