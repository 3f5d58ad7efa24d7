// Package load generates one worker's share of a workload through the SDK,
// records what its devices send and receive, and checks that record.
package load

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

const (
	// requestTimeout is the time after which a small save or download counts as failed.
	requestTimeout = 10 * time.Second
	// minBytesPerSecond extends requestTimeout for large transfers.
	minBytesPerSecond = 2 << 20
	// parallelism bounds the requests in flight during setup and verification.
	parallelism = 64
)

// Options configures a Generator.
type Options struct {
	Workload                 workload.Workload
	WorkerIndex, WorkerCount int
	// Split, if set, divides the watchers of large namespaces among the workers.
	Split *Split

	Gateways           []string
	CAFile             string
	AdministratorToken string

	// ReadBackFraction is the share of revisions that Verify reads back.
	ReadBackFraction float64
	// SampledBlockLimit bounds report.Result.SampledBlocks.
	SampledBlockLimit int

	// DuplicateFraction is the share of new content that repeats recent content of any namespace.
	DuplicateFraction float64
	// ReadsPerSecond is the rate of reads of current revisions, for the linearizability check.
	ReadsPerSecond float64
	// PurgesPerSecond is the rate of attempts to purge a deleted file.
	PurgesPerSecond float64
	// OnAcknowledged, if set, receives the blocks of each acknowledged file.
	OnAcknowledged func(block.List)
}

// Generator runs the namespaces that are assigned to one worker. Call SetUp,
// Generate and Verify in that order, and Close in any case.
type Generator struct {
	// Outages are the intervals in which P7 does not apply.
	Outages history.Outages

	options       Options
	tlsConfig     *tls.Config
	administrator *client.Client
	identity      api.Identity // Of administrator.
	namespaces    []*namespace
	devices       []*device
	recorder      *recorder
	tasks         *taskPool
	recent        recentActivity

	watchContext context.Context
	stopWatches  context.CancelFunc
	watches      sync.WaitGroup
}

// New returns a Generator without contacting the cluster.
func New(options Options) (*Generator, error) {
	if len(options.Gateways) == 0 {
		return nil, errors.New("the cluster has no gateway URL")
	}
	g := &Generator{options: options, tasks: newTaskPool()}
	var err error
	if g.tlsConfig, err = client.LoadTLSConfig(options.CAFile); err != nil {
		return nil, err
	}
	if g.administrator, err = g.newClient(options.AdministratorToken, 0); err != nil {
		return nil, err
	}
	deliveryRate := 0.0
	assignNamespaces := options.Workload.AssignNamespaces
	if options.Split != nil {
		assignNamespaces = options.Workload.SplitNamespaces
	}
	for _, assignment := range assignNamespaces(options.WorkerCount)[options.WorkerIndex] {
		space := newNamespace(g, assignment)
		g.namespaces, g.devices = append(g.namespaces, space), append(g.devices, space.devices...)
		deliveryRate += space.group.SavesPerSecond * assignment.Share * float64(len(space.devices))
	}
	selectDownloaders(g.namespaces)
	g.recorder = newRecorder(options, deliveryRate)
	g.watchContext, g.stopWatches = context.WithCancel(context.Background())
	return g, nil
}

// Close ends all watch streams and closes all connections.
func (g *Generator) Close() {
	g.stopWatches()
	g.watches.Wait()
	g.tasks.waitUntilIdle()
	g.tasks.stopGoroutines()
	g.administrator.Close()
	for _, member := range g.devices {
		if member.client != nil {
			member.client.Close()
		}
	}
}

// HasSafetyViolation reports whether a violation other than of P7 has been recorded so far.
func (g *Generator) HasSafetyViolation() bool { return g.recorder.hasSafetyViolation.Load() }

func computeTimeout(byteCount int64) time.Duration {
	return requestTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

// runInParallel calls run for each item, parallelism at a time, until the first error.
func runInParallel[T any](ctx context.Context, items []T, run func(context.Context, T) error) error {
	queue := make(chan T, len(items))
	for _, item := range items {
		queue <- item
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range min(parallelism, len(items)) {
		group.Go(func() error {
			for item := range queue {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := run(ctx, item); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
