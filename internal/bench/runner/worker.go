package runner

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/hugepages"
	"github.com/tessera-drive/tessera/internal/bench/load"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const (
	readyLine = "ready\n"
	// checkedBlockCount is the size of the sample that all workers together draw for the check of copies.
	checkedBlockCount = 20_000
	// A worker trades memory for CPU time, which it may share with the servers.
	workerGCPercent   = 300
	workerBallastSize = 64 << 20
	// maxPrefaultSize applies if GOGC sets a distant heap goal, or none.
	maxPrefaultSize   = 4 << 30
	prefaultPieceSize = 1 << 20
)

// WorkerOptions configures one load process.
type WorkerOptions struct {
	Workload         workload.Workload
	Index, Count     int
	ManifestPath     string
	ReadBackFraction float64
	ProfileDirectory string
	// Outage is empty, or the start and end of a planned loss of quorum relative to the end of the warm-up.
	Outage []time.Duration
	// MaxClockOffset, if positive, divides the watchers of large namespaces among the workers; see load.Split. It requires StartTime.
	MaxClockOffset time.Duration
	// StartTime is the start of the warm-up. If it is zero, the worker writes
	// "ready" to Output after setup and reads Unix nanoseconds from Input.
	StartTime time.Time
	Input     io.Reader
	Output    io.Writer
}

// RunWorker generates and checks one worker's share of a workload.
func RunWorker(ctx context.Context, options WorkerOptions) (*report.Result, error) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(workerGCPercent)
		defer runtime.KeepAlive(make([]byte, workerBallastSize))
	}
	manifest, err := localcluster.LoadManifest(options.ManifestPath)
	if err != nil {
		return nil, err
	}
	var split *load.Split
	if options.MaxClockOffset > 0 {
		split = &load.Split{RunID: options.StartTime.Unix(), MaxClockOffset: options.MaxClockOffset}
	}
	generator, err := load.New(load.Options{
		Workload: options.Workload, WorkerIndex: options.Index, WorkerCount: options.Count, Split: split,
		Gateways: manifest.Gateways, CAFile: manifest.CAFile, AdministratorToken: manifest.AdminToken,
		ReadBackFraction: options.ReadBackFraction, SampledBlockLimit: checkedBlockCount / options.Count,
	})
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	if err := generator.SetUp(ctx); err != nil {
		return nil, err
	}
	prefaultHeap()
	if options.StartTime.IsZero() { // It takes seconds, which could exceed a given start time.
		hugepages.CollapseMemory(ctx)
	}
	start, err := options.waitForStartTime()
	if err != nil {
		return nil, err
	}
	if len(options.Outage) > 0 {
		measurementStart := start.Add(options.Workload.Warmup.Duration())
		generator.Outages.Begin(measurementStart.Add(options.Outage[0]))
		generator.Outages.End(measurementStart.Add(options.Outage[1]))
	}
	var profiler errgroup.Group
	if options.ProfileDirectory != "" {
		profiler.Go(func() error { return profileWorker(ctx, options, start.Add(options.Workload.Warmup.Duration())) })
	}
	generator.Generate(ctx, start)
	if err := profiler.Wait(); err != nil {
		return nil, err
	}
	result, err := generator.Verify(ctx)
	if err != nil {
		return nil, err
	}
	result.ClockErrorMilliseconds = options.MaxClockOffset.Seconds() * 1000
	if len(options.Outage) > 0 {
		result.DeclaredOutageSeconds = [2]float64{options.Outage[0].Seconds(), options.Outage[1].Seconds()}
	}
	return result, nil
}

// prefaultHeap writes to the memory that the heap will use until its next collection. In a virtual machine, the first
// write to a page costs more than the work for which a simulated device allocates it, and a burst allocates gigabytes.
// It allocates garbage in small pieces, because the runtime would return the pages of one large object to the kernel.
func prefaultHeap() {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	countCycles := func() uint64 {
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	for size, cycleCount := 0, countCycles(); size < maxPrefaultSize && countCycles() == cycleCount; size += prefaultPieceSize {
		piece := make([]byte, prefaultPieceSize)
		for offset := 0; offset < len(piece); offset += os.Getpagesize() {
			piece[offset] = 1
		}
		runtime.KeepAlive(piece)
	}
}

func (o WorkerOptions) waitForStartTime() (time.Time, error) {
	if !o.StartTime.IsZero() {
		slog.Info("setup finished", "worker", o.Index, "time_until_start", time.Until(o.StartTime))
		return o.StartTime, nil
	}
	if _, err := io.WriteString(o.Output, readyLine); err != nil {
		return time.Time{}, err
	}
	var unixNanoseconds int64
	if _, err := fmt.Fscanln(o.Input, &unixNanoseconds); err != nil {
		return time.Time{}, fmt.Errorf("read the start time from standard input: %w", err)
	}
	return time.Unix(0, unixNanoseconds), nil
}
