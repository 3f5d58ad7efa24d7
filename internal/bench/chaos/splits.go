package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/runner"
)

const (
	// maxSplitCount keeps the number of groups within what one machine runs.
	maxSplitCount = 48
	// maxSplitOffset spreads the steps of a split, which takes under a second, over the starts of a round's faults.
	maxSplitOffset = 2500 * time.Millisecond
)

// splitPlanner has its own random source, so that the faults of a seed do not depend on it.
type splitPlanner struct {
	random     *rand.Rand
	namespaces []api.NamespaceID
}

func (r *run) newSplitPlanner() *splitPlanner {
	p := &splitPlanner{random: rand.New(rand.NewPCG(r.Workload.Seed, maxSplitCount))}
	if r.Defect == "" { // The rounds that expose a defect depend on their timing.
		p.namespaces = r.generator.ListNamespaceIDs()
	}
	p.random.Shuffle(len(p.namespaces), func(i, j int) { p.namespaces[i], p.namespaces[j] = p.namespaces[j], p.namespaces[i] })
	p.namespaces = p.namespaces[:min(len(p.namespaces), maxSplitCount)]
	return p
}

// startSplit gives the next namespace a group of its own during a round. waitForSplit fails unless that finishes within RecoveryTimeout of its call.
func (r *run) startSplit(ctx context.Context, p *splitPlanner) (waitForSplit func() (hasWaited bool, err error)) {
	if len(p.namespaces) == 0 {
		return func() (bool, error) { return false, nil }
	}
	namespace, startTime := p.namespaces[0], time.Now().Add(time.Duration(p.random.Int64N(int64(maxSplitOffset))))
	p.namespaces = p.namespaces[1:]
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		runner.SleepUntil(ctx, startTime)
		result <- r.injector.RecordOperation("split", nil, func() error {
			for {
				if _, err := r.cluster.Administrator.SplitShard(ctx, namespace); err == nil || !runner.SleepUntil(ctx, time.Now().Add(statusInterval)) {
					return err
				}
			}
		})
	}()
	return func() (bool, error) {
		defer cancel()
		defer time.AfterFunc(r.RecoveryTimeout, cancel).Stop()
		isRunning := len(result) == 0
		return isRunning, <-result
	}
}
