package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
)

const (
	minLaneWidth = 4
	// maxLaneWaiterCount bounds the queue of one tenant.
	maxLaneWaiterCount = 4096
	// After laneHoldTime a request is waiting for a slow device or a failed shard, not using a core.
	laneHoldTime = 500 * time.Millisecond
)

var errLaneFull = api.NewProblem(api.CodeOverloaded, "too many listings are in progress; retry later")

// Lane gives CPU-bound bulk requests half of the cores, and those of one tenant a quarter.
type Lane struct{ slots *Budget }

// NewLane returns an empty lane.
func NewLane() *Lane {
	slots := NewBudget(func() int64 { return int64(max(runtime.GOMAXPROCS(0)/2, minLaneWidth)) })
	slots.minQueueLimit = maxLaneWaiterCount
	return &Lane{slots: slots}
}

// Acquire waits for a slot, or returns a problem with api.CodeOverloaded. The caller must call release.
func (l *Lane) Acquire(ctx context.Context, tenant string) (release func(), err error) {
	if !l.slots.Acquire(ctx, tenant, 1, queueTimeout) {
		return nil, errLaneFull
	}
	releaseSlot := sync.OnceFunc(func() { l.slots.Release(tenant, 1) })
	timer := time.AfterFunc(laneHoldTime, releaseSlot)
	return func() {
		timer.Stop()
		releaseSlot()
	}, nil
}
