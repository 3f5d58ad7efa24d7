// Package officecache runs an office cache, which fetches each block across the office's link once.
//
// A cache is not part of the cluster and is not trusted. It holds no credential, and sees only encrypted blocks under
// encrypted IDs. It serves them to whoever shows a gateway's unexpired grant. See docs/contributors/office-cache.md.
package officecache

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/officecache/store"
)

const (
	// DefaultRetention lets a block outlast a weekend.
	DefaultRetention = 72 * time.Hour

	retentionCheckInterval = time.Second
	failureLogInterval     = time.Minute
	headerTimeout          = 10 * time.Second
	idleTimeout            = 2 * time.Minute
	maxHeaderBytes         = 16 << 10
)

// Gateways is the part of client.Client that a cache uses. It needs no token.
type Gateways interface {
	GetCacheVerifier(ctx context.Context) (api.CacheVerifier, error)
	FetchEncryptedBlocks(ctx context.Context, namespace api.NamespaceID, grantToken string, query api.EncryptedBlockQuery, readBlock func(io.Reader) error) error
}

// Config configures Run.
type Config struct {
	Gateways      Gateways
	DataDirectory string
	// Capacity bounds the bytes of the blocks on the disk.
	Capacity int64
	// Retention is the time after its last grant at which a block is deleted.
	Retention     time.Duration
	ListenAddress string
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// MonitoringAddress is empty to disable metrics.
	MonitoringAddress string
	Logger            *slog.Logger
}

// Cache holds the state of the process.
type Cache struct {
	gateways Gateways
	store    *store.Store
	verifier verifier
	buffers  *semaphore.Weighted
	metrics  metrics

	logger                           *slog.Logger
	writeFailureLog, fetchFailureLog rate.Sometimes

	// fetchContext ends the goroutines of fetches.
	fetchContext context.Context
	fetches      sync.WaitGroup

	// mutex guards arrivals. A block leaves that only after it has entered the store.
	mutex    sync.Mutex
	arrivals map[block.Ref]*arrival
}

// Run serves devices until ctx ends.
func Run(ctx context.Context, config Config) error {
	blocks, err := store.Open(config.DataDirectory, config.Capacity, time.Now())
	if err != nil {
		return err
	}
	defer blocks.Close()
	group, ctx := errgroup.WithContext(ctx)
	c := &Cache{
		gateways: config.Gateways, store: blocks, buffers: semaphore.NewWeighted(maxBufferedBytes), logger: config.Logger,
		writeFailureLog: rate.Sometimes{Interval: failureLogInterval}, fetchFailureLog: rate.Sometimes{Interval: failureLogInterval},
		fetchContext: ctx, arrivals: map[block.Ref]*arrival{},
	}
	monitoringRuntime := &node.Runtime{}
	monitoringRuntime.Role = "cache"
	monitoringServer := node.NewMonitoringServer(monitoringRuntime)
	c.registerMetrics(monitoringRuntime.Metrics, config.Capacity)
	deviceServer := &http.Server{
		Handler: c.NewHandler(), ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(c.logger.Handler(), slog.LevelDebug),
	}
	group.Go(func() error {
		return c.runServer(ctx, "serving devices", deviceServer, config.ListenAddress, config.TLS)
	})
	if config.MonitoringAddress != "" {
		group.Go(func() error {
			return c.runServer(ctx, "serving metrics", monitoringServer, config.MonitoringAddress, nil)
		})
	}
	group.Go(func() error { return c.runVerifier(ctx, monitoringRuntime.SetReady) })
	group.Go(func() error {
		for {
			blocks.DeleteUnused(time.Now().Add(-config.Retention))
			if err := wait.Sleep(ctx, retentionCheckInterval); err != nil {
				return err
			}
		}
	})
	err = group.Wait()
	c.fetches.Wait()
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// runServer logs message with the server's URL, and returns once ctx and all requests have ended. A grant bounds each request.
func (c *Cache) runServer(ctx context.Context, message string, server *http.Server, address string, tlsConfig *tls.Config) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	scheme := "http"
	if tlsConfig != nil {
		scheme, listener = "https", tls.NewListener(listener, tlsConfig)
	}
	c.logger.Info(message, "url", scheme+"://"+listener.Addr().String())
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*api.CacheGrantLifetime)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		_ = server.Close() // The only error is that of the closed listener.
	}
	if err := <-failure; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return ctx.Err()
}

// runVerifier keeps the cluster's key and time current, and logs each change between success and failure.
func (c *Cache) runVerifier(ctx context.Context, setReady func(bool)) error {
	for isFirst, wasConnected := true, false; ; isFirst = false {
		err := c.verifier.refresh(ctx, c.gateways)
		if err == nil && !wasConnected {
			err = c.verifier.refresh(ctx, c.gateways) // The handshakes made the first sample of the time imprecise.
		}
		setReady(c.verifier.getState(time.Now()) != nil)
		if ctx.Err() == nil && (isFirst || wasConnected != (err == nil)) {
			if wasConnected = err == nil; wasConnected {
				c.logger.Info("connected to the cluster")
			} else {
				c.logger.Warn("no gateway answers, or the cluster does not support caches yet; retrying", "error", err)
			}
		}
		if err := wait.Sleep(ctx, verifierRefreshInterval); err != nil {
			return err
		}
	}
}
