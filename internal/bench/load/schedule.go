package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

// sleepUntil waits for a readClock value. It returns false if ctx ends first.
func sleepUntil(ctx context.Context, instant time.Duration) bool {
	if remaining := instant - readClock(); remaining < pollInterval {
		time.Sleep(remaining)
	} else {
		_ = wait.Sleep(ctx, remaining)
	}
	return ctx.Err() == nil
}

// Generate runs the warm-up from warmupStart and then the measured interval,
// and waits for the requests in flight. The end of ctx only ends the arrivals.
func (g *Generator) Generate(ctx context.Context, warmupStart time.Time) {
	untilStart := time.Until(warmupStart)
	origin := readClock() + untilStart + g.options.Workload.Warmup.Duration()
	g.recorder.measurementStart.Store(int64(origin))
	g.recorder.updateResult(func(result *report.Result) { result.MaxStartDelay = max(-untilStart, 0) })

	var schedulers sync.WaitGroup
	namespacesByGroup := make([][]*namespace, len(g.options.Workload.Groups))
	for _, space := range g.namespaces {
		namespacesByGroup[space.GroupIndex] = append(namespacesByGroup[space.GroupIndex], space)
	}
	seeds := rand.New(rand.NewPCG(g.options.Workload.Seed, uint64(g.options.WorkerIndex)))
	for _, namespaces := range namespacesByGroup {
		if len(namespaces) == 0 {
			continue
		}
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		schedulers.Go(func() { g.scheduleSaves(ctx, random, namespaces, origin) })
		for _, reconnect := range namespaces[0].group.Reconnects {
			random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
			schedulers.Go(func() { g.runReconnect(ctx, random, namespaces, reconnect, origin) })
		}
		if namespaces[0].group.RangeReadsPerSecond > 0 {
			random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
			schedulers.Go(func() { g.scheduleRangeReads(ctx, random, namespaces) })
		}
	}
	end := origin + g.recorder.duration
	schedulers.Go(func() { g.scheduleProbes(ctx, g.options.ReadsPerSecond, end, g.readCurrentRevision) })
	schedulers.Go(func() { g.scheduleProbes(ctx, g.options.PurgesPerSecond, end, g.purgeDeletedFile) })
	sleepUntil(ctx, origin)
	g.warmupTraffic = g.countLinkTraffic(nil)
	schedulers.Wait()
	sleepUntil(ctx, end)
	g.tasks.waitUntilIdle()
}

// scheduleArrivals is an open loop: it calls start at each arrival of process, with one of namespaces drawn by its share.
// Only the rate and the bursts of process are used. start must not wait for a response.
func (g *Generator) scheduleArrivals(ctx context.Context, random *rand.Rand, namespaces []*namespace, process *workload.Group,
	start func(space *namespace, seed uint64, intendedStart time.Duration)) {
	if namespaces = slices.DeleteFunc(slices.Clone(namespaces), func(space *namespace) bool { return space.IsRemote }); len(namespaces) == 0 {
		return
	}
	origin, totalShare, cumulativeShares := time.Duration(g.recorder.measurementStart.Load()), 0.0, make([]float64, len(namespaces))
	for index, space := range namespaces {
		totalShare += space.Share
		cumulativeShares[index] = totalShare
	}
	// A worker that starts late omits the missed part of the warm-up, but no measured arrival.
	arrival := min(max(-g.options.Workload.Warmup, workload.Seconds((readClock()-origin).Seconds())), 0)
	for {
		arrival = process.SampleArrival(random, totalShare, arrival)
		if arrival >= g.options.Workload.Duration || !sleepUntil(ctx, origin+arrival.Duration()) {
			return
		}
		seed := random.Uint64()
		start(namespaces[sort.SearchFloat64s(cumulativeShares, random.Float64()*totalShare)], seed, origin+arrival.Duration())
	}
}

func (g *Generator) scheduleSaves(ctx context.Context, random *rand.Rand, namespaces []*namespace, origin time.Duration) {
	group := namespaces[0].group
	g.scheduleArrivals(ctx, random, namespaces, group, func(space *namespace, seed uint64, intendedStart time.Duration) {
		writer := space.members[random.IntN(group.WritersPerNamespace)]
		err := g.tasks.startTask(func() {
			if delay := readClock() - intendedStart; intendedStart >= origin {
				g.recorder.updateResult(func(result *report.Result) { result.SchedulingDelay.Record(delay) })
			}
			writer.runSave(context.WithoutCancel(ctx), seed, intendedStart)
		})
		if err != nil {
			writer.recordSave(saveSample{intendedStart: intendedStart, err: err})
		}
	})
}

func (g *Generator) scheduleRangeReads(ctx context.Context, random *rand.Rand, namespaces []*namespace) {
	process := &workload.Group{SavesPerSecond: namespaces[0].group.RangeReadsPerSecond}
	g.scheduleArrivals(ctx, random, namespaces, process, func(space *namespace, seed uint64, intendedStart time.Duration) {
		reader := space.members[random.IntN(len(space.members))]
		if err := g.tasks.startTask(func() { reader.runRangeRead(context.WithoutCancel(ctx), seed, intendedStart) }); err != nil {
			space.recordRangeRead(intendedStart, err)
		}
	})
}

func (g *Generator) runReconnect(ctx context.Context, random *rand.Rand, namespaces []*namespace, reconnect workload.Reconnect, origin time.Duration) {
	duration := g.options.Workload.Duration
	if reconnect.At >= duration || !sleepUntil(ctx, origin+reconnect.At.Duration()) {
		return
	}
	var offline sync.WaitGroup
	for _, space := range namespaces {
		for _, joined := range space.members {
			// A device is drawn once, in its first namespace.
			if joined == joined.members[0] && random.Float64() < reconnect.DeviceFraction {
				offline.Go(func() { joined.disconnectUntil(ctx, origin+min(reconnect.At+reconnect.Offline, duration).Duration()) })
			}
		}
	}
	offline.Wait()
}

// scheduleProbes starts probe at a Poisson rate until the readClock value end.
func (g *Generator) scheduleProbes(ctx context.Context, rate float64, end time.Duration, probe func(context.Context)) {
	for rate > 0 && sleepUntil(ctx, min(readClock()+workload.Seconds(rand.ExpFloat64()/rate).Duration(), end)) && readClock() < end {
		if err := g.tasks.startTask(func() { probe(context.WithoutCancel(ctx)) }); err != nil {
			g.recorder.recordError("probe", err)
		}
	}
}
