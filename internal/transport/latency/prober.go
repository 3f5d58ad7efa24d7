package latency

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodProbe rpc.Method = 630

	// probeInterval is the mean. Jitter keeps probes out of phase with a periodic stall.
	probeInterval = 200 * time.Millisecond
	// A measurement is the sample of rank slowRank from the top, so one stall of under 400 ms has no effect.
	slowRank = 3
	// Latency covers windowSize samples, and so a node that is slow a fifth of the time, as with packet loss.
	// RoundTrip covers the last roundTripWindowSize, so that it also falls within a second.
	windowSize          = 15
	roundTripWindowSize = 5
	// PeakDelay loses 1/peakDecayDivisor at each sample.
	peakDecayDivisor = 100
)

// HandleProbes makes a node answer probes. fillReply and receiveReport may be nil, and must not block.
func HandleProbes(server *rpc.Server, fillReply func(*latencypb.Reply), receiveReport func(*latencypb.Report)) {
	incarnation := rand.Uint64() | 1
	server.Handle(methodProbe, func(request *rpc.Request) {
		defer request.Release()
		reply := &latencypb.Reply{Incarnation: incarnation}
		if fillReply != nil {
			fillReply(reply)
		}
		request.Reply(reply, nil)
		if report := new(latencypb.Report); receiveReport != nil && report.UnmarshalVT(request.Body) == nil && report.Caller != "" {
			receiveReport(report)
		}
	})
}

// SendProbe sends one probe behind the requests that pool has for address. handleResult must not block.
func SendProbe(pool *rpc.Pool, address string, handleResult func(roundTrip time.Duration, err error)) {
	startTime := time.Now()
	pool.Start(address, methodProbe, nil, func(_ []byte, err error) { handleResult(time.Since(startTime), err) })
}

// Prober measures the nodes of one role. Set its fields before Run.
type Prober struct {
	// Pool should be the one that carries requests, so that probes wait behind them.
	Pool          *rpc.Pool
	ListAddresses func() []string
	// BuildReport, if set, receives each new table and returns the request of the next probes.
	BuildReport func(Table) *latencypb.Report

	table atomic.Pointer[Table]

	mutex   sync.Mutex
	targets map[string]*target
}

// target has at most one probe in flight.
type target struct {
	// startTime is that of the probe in flight, or zero.
	startTime   time.Time
	incarnation uint64
	// result is that of the last probe that ended.
	result    Measurement
	window    [windowSize]Measurement
	peakDelay time.Duration
}

// GetTable returns the latest measurements.
func (p *Prober) GetTable() Table {
	if table := p.table.Load(); table != nil {
		return *table
	}
	return nil
}

// ListLatest is GetTable with the Gateway of each node's latest reply.
func (p *Prober) ListLatest() Table {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	table := slices.Clone(p.GetTable())
	for index := range table {
		if node := p.targets[table[index].Address]; node != nil {
			table[index].Gateway = node.result.Gateway
		}
	}
	return table
}

// GetCurrentMinRoundTrip returns the shortest of the nodes' latest round trips, unsmoothed, or 0 if there is no node.
func (p *Prober) GetCurrentMinRoundTrip() (shortest time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, isFirst := time.Now(), true
	for _, node := range p.targets {
		if roundTrip := node.getCurrentSample(now).RoundTrip; isFirst || roundTrip < shortest {
			shortest, isFirst = roundTrip, false
		}
	}
	return shortest
}

// Run probes until ctx ends.
func (p *Prober) Run(ctx context.Context) {
	for wait.Sleep(ctx, probeInterval*3/4+rand.N(probeInterval/2)) == nil {
		table := p.takeSamples(p.ListAddresses(), time.Now())
		p.table.Store(&table)
		report := new(latencypb.Report)
		if p.BuildReport != nil {
			report = p.BuildReport(table)
		}
		p.startProbes(report)
	}
}

func (p *Prober) takeSamples(addresses []string, now time.Time) (table Table) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.targets
	p.targets = make(map[string]*target, len(addresses))
	for _, address := range addresses {
		if p.targets[address] = previous[address]; p.targets[address] == nil {
			p.targets[address] = new(target)
		}
		measurement := p.targets[address].takeSample(now)
		measurement.Address = address
		table = append(table, measurement)
	}
	return table
}

func (p *Prober) startProbes(report *latencypb.Report) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, node := range p.targets {
		if !node.startTime.IsZero() {
			continue
		}
		node.startTime = time.Now()
		p.Pool.Start(address, methodProbe, report, func(body []byte, err error) {
			var reply latencypb.Reply
			if err != nil || reply.UnmarshalVT(body) != nil {
				reply.Reset()
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			node.finishProbe(&reply, time.Now())
		})
	}
}

// finishProbe takes an empty reply for a failure. A failure or a restart counts as slowRank samples, because it is no outlier.
func (t *target) finishProbe(reply *latencypb.Reply, now time.Time) {
	roundTrip := min(now.Sub(t.startTime), Unreachable)
	t.result, t.startTime = Measurement{RoundTrip: roundTrip, Latency: min(roundTrip+time.Duration(reply.DelayNs), Unreachable), Delay: time.Duration(reply.DelayNs), CPUFraction: reply.CpuFraction, Gateway: reply.Gateway}, time.Time{}
	if reply.Incarnation == 0 || t.incarnation != 0 && reply.Incarnation != t.incarnation {
		t.result = Measurement{RoundTrip: Unreachable, Latency: Unreachable}
		for range slowRank - 1 {
			t.addSample(t.result)
		}
	}
	t.incarnation = reply.Incarnation
}

func (t *target) getCurrentSample(now time.Time) Measurement {
	sample := t.result
	if !t.startTime.IsZero() {
		age := min(now.Sub(t.startTime), Unreachable)
		sample.RoundTrip, sample.Latency = max(age, sample.RoundTrip), max(age, sample.Latency)
	}
	return sample
}

func (t *target) takeSample(now time.Time) Measurement {
	t.addSample(t.getCurrentSample(now))
	sorted := t.window
	recent := sorted[windowSize-roundTripWindowSize:]
	slices.SortFunc(recent, func(a, b Measurement) int { return cmp.Compare(b.RoundTrip, a.RoundTrip) })
	roundTrip := recent[slowRank-1].RoundTrip
	slices.SortFunc(sorted[:], func(a, b Measurement) int { return cmp.Compare(b.Latency, a.Latency) })
	// A closed disk or a node without peers reports Unreachable, which is no sign of load.
	if t.peakDelay -= t.peakDelay / peakDecayDivisor; sorted[slowRank-1].Delay < Unreachable {
		t.peakDelay = max(t.peakDelay, sorted[slowRank-1].Delay)
	}
	return Measurement{
		RoundTrip: roundTrip, Latency: sorted[slowRank-1].Latency, Delay: max(sorted[slowRank-1].Delay, t.result.Delay),
		PeakDelay: t.peakDelay, SustainedLatency: sorted[windowSize-slowRank].Latency, CPUFraction: t.result.CPUFraction, Gateway: t.result.Gateway,
	}
}

func (t *target) addSample(sample Measurement) {
	copy(t.window[:], t.window[1:])
	t.window[windowSize-1] = sample
}
