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
	"github.com/tessera-drive/tessera/internal/bench/link"
	"github.com/tessera-drive/tessera/internal/bench/report"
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
	deviceSets    []*deviceSet
	links         map[string]*link.Link
	// warmupTraffic is what links had carried at the end of the warm-up.
	warmupTraffic map[string]report.LinkTraffic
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
	g := &Generator{options: options, tasks: newTaskPool(), links: map[string]*link.Link{}}
	var err error
	if g.tlsConfig, err = client.LoadTLSConfig(options.CAFile); err != nil {
		return nil, err
	}
	if g.administrator, err = g.newClient(options.AdministratorToken, 0, nil); err != nil {
		return nil, err
	}
	deliveryRate := 0.0
	assignNamespaces := options.Workload.AssignNamespaces
	if options.Split != nil {
		assignNamespaces = options.Workload.SplitNamespaces
	}
	for _, assignments := range groupByDeviceSet(assignNamespaces(options.WorkerCount)[options.WorkerIndex]) {
		set := g.addDeviceSet(assignments...)
		deliveryRate += set.namespaces[0].group.SavesPerSecond * set.sumShares() * float64(len(set.devices))
	}
	selectDownloaders(g.deviceSets)
	g.recorder = newRecorder(options, deliveryRate)
	g.watchContext, g.stopWatches = context.WithCancel(context.Background())
	return g, nil
}

func groupByDeviceSet(assignments []workload.Namespace) (sets [][]workload.Namespace) {
	setIndexes := map[[2]int]int{}
	for _, assignment := range assignments {
		key := [2]int{assignment.GroupIndex, assignment.DeviceSet}
		if _, isKnown := setIndexes[key]; !isKnown {
			setIndexes[key], sets = len(sets), append(sets, nil)
		}
		sets[setIndexes[key]] = append(sets[setIndexes[key]], assignment)
	}
	return sets
}

// Close ends all watch streams and closes all connections.
func (g *Generator) Close() {
	g.stopWatches()
	g.watches.Wait()
	g.tasks.waitUntilIdle()
	g.tasks.stopGoroutines()
	g.administrator.Close()
	for _, closed := range g.devices {
		if closed.client != nil {
			closed.client.Close()
			closed.directClient.Close()
		}
	}
	for _, shared := range g.links {
		shared.Close()
	}
}

// HasSafetyViolation reports whether a violation other than of P7 has been recorded so far.
func (g *Generator) HasSafetyViolation() bool { return g.recorder.hasSafetyViolation.Load() }

func computeTimeout(byteCount int64) time.Duration {
	return requestTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

// runInParallel calls run for each item, parallelism at a time, until the first error.
func runInParallel[T any](ctx context.Context, items []T, run func(context.Context, T) error) error {
	return runWithParallelism(ctx, parallelism, items, run)
}

func runWithParallelism[T any](ctx context.Context, workerCount int, items []T, run func(context.Context, T) error) error {
	queue := make(chan T, len(items))
	for _, item := range items {
		queue <- item
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range min(workerCount, len(items)) {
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
