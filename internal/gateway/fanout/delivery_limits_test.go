package fanout

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// linkSink discards its data at bytesPerSecond. With 0 it accepts one send and then freezes.
type linkSink struct {
	stream         *Stream
	bytesPerSecond int
	isBusy         atomic.Bool
	receivedBytes  atomic.Int64
}

func (s *linkSink) IsWritable() bool { return !s.isBusy.Load() }
func (*linkSink) Close()             {}

func (s *linkSink) Send(data []byte) error {
	size := len(data)
	if s.isBusy.Store(true); s.bytesPerSecond > 0 {
		time.AfterFunc(time.Duration(size)*time.Second/time.Duration(s.bytesPerSecond), func() {
			s.receivedBytes.Add(int64(size))
			s.isBusy.Store(false)
			s.stream.Wake()
		})
	}
	return nil
}

func (h *harness) watchOverLinks(namespace api.NamespaceID, count, bytesPerSecond int) (last *linkSink) {
	for range count {
		last = h.watchAsDevice(fmt.Sprint(h.hub.openCount.Load()), namespace, 1, bytesPerSecond)
	}
	return last
}

func (h *harness) watchAsDevice(deviceID string, namespace api.NamespaceID, streamCount, bytesPerSecond int) (last *linkSink) {
	for range streamCount {
		stream, err := h.hub.Open(h.t.Context(), Identity{User: "ana", DeviceID: deviceID}, ChannelFrames, []api.Cursor{{Namespace: namespace}})
		require.NoError(h.t, err)
		last = &linkSink{stream: stream, bytesPerSecond: bytesPerSecond}
		stream.Start(last)
	}
	return last
}

// publishWithinLimit offers bytesPerSecond to namespace 1 as a shard would accept them. It calls observe with the total after each step.
func (h *harness) publishWithinLimit(bytesPerSecond int, duration time.Duration, observe func(publishedBytes int)) (publishedBytes int) {
	const stepsPerSecond = 10
	for step := range int(duration.Seconds() * stepsPerSecond) {
		frame := wire.EntryFrame{Namespace: 1, Seq: api.Seq(step + 1), Encoded: make([]byte, min(bytesPerSecond, h.getDeliveryLimit(1))/stepsPerSecond)}
		h.hub.Publish(0, &shard.FeedBatch{IsConfirmed: true, Entries: []wire.EntryFrame{frame}})
		publishedBytes += len(frame.Encoded)
		time.Sleep(time.Second / stepsPerSecond)
		observe(publishedBytes)
	}
	return publishedBytes
}

func (h *harness) getDeliveryLimit(namespace api.NamespaceID) int {
	return int(h.hub.GetFeedFilter(0).GetDeliveryLimit(namespace))
}

func TestDeliveryLimitIsTheCapacityDividedBySubscribers(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.watchOverLinks(1, 200, 1<<30)
		h.watchOverLinks(2, minLimitedSubscribers-1, 1<<30)
		last := h.watchOverLinks(3, minLimitedSubscribers, 1<<30)
		h.advanceTime(time.Second)
		require.InEpsilon(t, len(h.hub.workers)*bytesPerWorkerSecond/200, h.getDeliveryLimit(1), 0.01)
		require.Zero(t, h.getDeliveryLimit(2))
		require.Positive(t, h.getDeliveryLimit(3))

		last.stream.Close(ErrDisconnected)
		h.advanceTime(time.Second)
		require.Zero(t, h.getDeliveryLimit(3))
	})
}

func TestNamespaceSlowsToTheRateOfMostSubscribers(t *testing.T) {
	const linkRate, duration = 300 << 10, 30 * time.Second
	runWithHarness(t, 16<<20, func(t *testing.T, h *harness) {
		sink := h.watchOverLinks(1, minLimitedSubscribers, linkRate)
		h.advanceTime(time.Second)
		publishedBytes := h.publishWithinLimit(3*linkRate, duration, func(publishedBytes int) {
			require.Less(t, publishedBytes-int(sink.receivedBytes.Load()), 5*linkRate, "a delivery is 5 s late")
		})
		require.Greater(t, float64(publishedBytes), 0.7*linkRate*duration.Seconds())
	})
}

func TestFrozenSubscribersAndASlowMinorityDoNotSlowTheNamespace(t *testing.T) {
	const offeredRate = 1 << 20
	runWithHarness(t, 64<<20, func(t *testing.T, h *harness) {
		h.watchOverLinks(1, 20, 1<<30)
		h.watchOverLinks(1, 10, 100<<10)
		h.watchOverLinks(1, 100, 0)
		h.advanceTime(time.Second)
		h.publishWithinLimit(offeredRate, 15*time.Second, func(int) {})
		require.Greater(t, h.getDeliveryLimit(1), offeredRate)
	})
}

// It is the regression test of T105.
func TestOneDeviceWithManySlowStreamsDoesNotSlowTheNamespace(t *testing.T) {
	const offeredRate = 1 << 20
	runWithHarness(t, 64<<20, func(t *testing.T, h *harness) {
		h.watchOverLinks(1, minLimitedSubscribers, 1<<30)
		h.watchAsDevice("script", 1, 2*minLimitedSubscribers, 100<<10)
		h.advanceTime(time.Second)
		h.publishWithinLimit(offeredRate, 15*time.Second, func(int) { require.Greater(t, h.getDeliveryLimit(1), offeredRate) })
	})
}

func TestFairShareLeavesSmallDemandsRoomToDouble(t *testing.T) {
	require.InDelta(t, 100, computeFairShare(100, nil), 0)
	require.InDelta(t, 90, computeFairShare(100, []float64{0, 500, 5}), 0)
	require.InDelta(t, 45, computeFairShare(100, []float64{40, 500, 5}), 0)
	require.InDelta(t, 25, computeFairShare(100, []float64{24, 24, 24, 24}), 0)
}
