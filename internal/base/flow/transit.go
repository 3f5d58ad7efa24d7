package flow

import "time"

// On a long, fast link a request is shorter than TCP needs to find its share. Many at once overflow the queue of the
// link, end together, and leave it idle for a round trip. A Window therefore also bounds the bytes that are in transit,
// and admits the next request as those of the others arrive. See journal/large-files.md.
const (
	// minPacedRoundTrip is the shortest round trip at which transit is bounded.
	minPacedRoundTrip = 10 * time.Millisecond
	// The bound is transitGain times the bandwidth-delay product, so that the rate can grow, and at least minTransitBytes.
	transitGain     = 2.5
	minTransitBytes = 12 << 20
	// After maxTransitRoundTrips a request no longer counts, because its connection or server is what delays it.
	maxTransitRoundTrips = 12
	// rateRoundTrips is the length of one sample of the rate.
	rateRoundTrips = 6
	// The first request of a connection spends about 12 round trips in the handshake and slow start. Once the first
	// requests reach minStartupRate in bytes per second, startupRequestCount connections go through both concurrently.
	minStartupRate      = 2 << 20
	startupRequestCount = 6
)

// transit measures the link. Window.mutex guards it.
type transit struct {
	// roundTripTime is 0 unless the link is paced.
	roundTripTime   time.Duration
	bytesPerSecond  float64
	sampleStartTime time.Time
	sampleBytes     int64
}

// RecordRoundTrip takes the minimum round-trip time of the request's connection, or 0 if that is unknown.
// It reports whether the caller must call RecordArrival.
func (r *Request) RecordRoundTrip(roundTripTime time.Duration) (needsArrivals bool) {
	if r == nil {
		return false
	}
	w := r.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.transit.roundTripTime = roundTripTime; roundTripTime < minPacedRoundTrip {
		w.transit.roundTripTime = 0
		w.admitRequestsLocked()
	}
	return w.transit.roundTripTime > 0
}

// RecordArrival reports that byteCount further bytes of the request have crossed the link.
func (r *Request) RecordArrival(byteCount int64) {
	w := r.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recordArrivalLocked(r, byteCount)
	w.admitRequestsLocked()
}

func (w *Window) recordArrivalLocked(r *Request, byteCount int64) {
	r.arrivedBytes, w.transit.sampleBytes = r.arrivedBytes+byteCount, w.transit.sampleBytes+byteCount
	sampleDuration := rateRoundTrips * w.transit.roundTripTime
	if w.deliveredBytes == 0 { // Slow start doubles the rate in each round trip.
		sampleDuration = w.transit.roundTripTime
	}
	if duration := time.Since(w.transit.sampleStartTime); duration > sampleDuration {
		w.transit.bytesPerSecond = float64(w.transit.sampleBytes) / duration.Seconds()
		w.transit.sampleStartTime, w.transit.sampleBytes = time.Now(), 0
	}
}

// startTransitLocked makes an admitted request count until it has arrived or has taken too long.
func (w *Window) startTransitLocked(admitted *Request) {
	if w.transit.roundTripTime > 0 {
		admitted.transitTimer = time.AfterFunc(maxTransitRoundTrips*w.transit.roundTripTime, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			admitted.transitTimer = nil
			w.admitRequestsLocked()
		})
	}
}

func (w *Window) hasTransitRoomLocked(next *Request) bool {
	var transitBytes int64
	for _, other := range w.inFlight {
		if other.transitTimer != nil && !w.isPreemptedLocked(other, next) {
			transitBytes += max(0, other.size-other.arrivedBytes)
		}
	}
	limit := max(minTransitBytes, int64(transitGain*w.transit.bytesPerSecond*w.transit.roundTripTime.Seconds()))
	return w.transit.roundTripTime == 0 || transitBytes+min(next.size, minTransitBytes/3) <= limit
}

// getMinRequestCountLocked returns the number of requests that are admitted regardless of their sizes.
func (w *Window) getMinRequestCountLocked() int {
	if w.deliveredBytes == 0 && w.transit.bytesPerSecond >= minStartupRate {
		return startupRequestCount
	}
	return minRequestCount
}
