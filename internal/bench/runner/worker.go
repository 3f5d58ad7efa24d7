package runner

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/bench/load"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const (
	readyLine = "ready\n"
	// auditedBlockCount is the size of the sample that all workers together draw for the copy audit.
	auditedBlockCount = 20_000
	// A worker trades memory for CPU time, which it may share with the servers.
	workerGCPercent   = 300
	workerBallastSize = 64 << 20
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
		ReadBackFraction: options.ReadBackFraction, SampledBlockLimit: auditedBlockCount / options.Count,
	})
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	if err := generator.SetUp(ctx); err != nil {
		return nil, err
	}
	runtime.GC()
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
