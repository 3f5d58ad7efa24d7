package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

const (
	deliveriesPerSecondPerShard = 100_000
	maxShardCount               = 32
)

var clockOrigin = time.Now()

// readClock returns the monotonic time that all recorded instants use.
func readClock() time.Duration { return time.Since(clockOrigin) }

// recorder accumulates measurements in shards, which bounds lock contention.
type recorder struct {
	shards                []recorderShard
	duration              time.Duration
	hasInjectedRoundTrips bool
	// measurementStart is the readClock value at the end of warm-up.
	measurementStart   atomic.Int64
	hasSafetyViolation atomic.Bool
}

type recorderShard struct {
	sync.Mutex
	*report.Result
	_ [48]byte // One shard per cache line.
}

func newRecorder(options Options, deliveryRate float64) *recorder {
	r := &recorder{
		shards:                make([]recorderShard, min(1+int(deliveryRate/deliveriesPerSecondPerShard), maxShardCount)),
		duration:              options.Workload.Duration.Duration(),
		hasInjectedRoundTrips: options.Workload.InjectsRoundTrips(),
	}
	r.measurementStart.Store(math.MaxInt64)
	for index := range r.shards {
		r.shards[index].Result = report.NewResult(report.Parameters{
			Workload:        options.Workload.Name,
			Seed:            options.Workload.Seed,
			DurationSeconds: float64(options.Workload.Duration),
			SavesPerSecond:  options.Workload.SumSaveRates(),
			WorkerCount:     options.WorkerCount,
		})
	}
	for _, group := range options.Workload.Groups {
		r.shards[0].GetGroup(group.Name)
	}
	return r
}

func (r *recorder) updateResult(update func(*report.Result)) {
	shard := &r.shards[rand.IntN(len(r.shards))]
	shard.Lock()
	defer shard.Unlock()
	update(shard.Result)
}

// updateCounts applies update to the counts of group and of the second that
// contains instant, unless instant is outside the measured interval.
func (r *recorder) updateCounts(group string, instant time.Duration, update func(*report.Counts)) {
	if offset := instant - time.Duration(r.measurementStart.Load()); offset >= 0 && offset < r.duration {
		r.updateResult(func(result *report.Result) {
			update(result.GetGroup(group))
			update(result.GetSecond(int(offset / time.Second)))
		})
	}
}

// clampToEnd maps an instant after the measured interval into its last second, so that late events still count.
func (r *recorder) clampToEnd(instant time.Duration) time.Duration {
	start := time.Duration(r.measurementStart.Load())
	return start + min(instant-start, r.duration-1)
}

// selectInstant returns the instant under which an activity from start to end counts: its start, so that a
// stall shows in every second that it affects. It is inside the measured interval unless end precedes that.
func (r *recorder) selectInstant(start, end time.Duration) time.Duration {
	return r.clampToEnd(max(start, min(end, time.Duration(r.measurementStart.Load()))))
}

func (r *recorder) recordError(activity string, err error) {
	category := cmp.Or(string(api.GetCode(err)), "transport")
	if errors.Is(err, context.DeadlineExceeded) {
		category += " timeout"
	}
	r.updateResult(func(result *report.Result) {
		result.Errors.Add(activity+": "+category, fmt.Sprintf("%s: %v", time.Now().Format(time.StampMilli), err))
	})
}

func (r *recorder) recordViolation(group string, violation history.Violation) {
	if violation.Promise != history.TimelyDelivery {
		r.hasSafetyViolation.Store(true)
	}
	r.updateResult(func(result *report.Result) {
		result.GetGroup(group).Violations++
		result.AddViolations(violation)
	})
}

// sumShards requires that nothing records concurrently.
func (r *recorder) sumShards() *report.Result {
	sum := report.NewResult(r.shards[0].Parameters)
	for index := range r.shards {
		sum.Add(r.shards[index].Result)
	}
	return sum
}
