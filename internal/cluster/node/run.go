package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	goruntime "runtime"
	"sync"

	"github.com/tessera-drive/tessera/internal/base/datadir"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/hugepages"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Run prepares the Runtime for config and calls runRole, which serves until ctx ends.
func Run(ctx context.Context, config Config, logger *slog.Logger, runRole func(context.Context, *Runtime) error) error {
	if err := config.complete(); err != nil {
		return err
	}
	goruntime.GOMAXPROCS(config.CPUCount)

	if !waitForMount(ctx, &config, logger) {
		return nil
	}
	var sockets listeners
	defer sockets.close()
	if err := sockets.open(&config); err != nil {
		return err
	}
	lock, err := LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	directory, err := datadir.Open(config.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	credentials, authority, err := obtainCredentials(ctx, &config, logger)
	if err != nil {
		return err
	}
	runtime := newRuntime(&config, credentials, logger)
	runtime.Disk, runtime.FS, runtime.HTTPListener = directory, fault.WrapFS(directory.NewFS()), sockets.devices
	certificate := newDeviceCertificate(&config, credentials)
	if runtime.HTTPTLS, runtime.TicketKeys, err = newDeviceTLSConfig(&config, certificate); err != nil {
		return err
	}
	if runtime.TicketFileKey, err = cmp.Or(authority, credentials).DeriveKey("ticket-keys"); err != nil {
		return err
	}
	if err := runtime.DirectoryVersion.claim(config.DataDirectory, identity{ClusterID: runtime.ClusterID, NodeID: config.NodeID, Role: config.Role}, runtime.Logger); err != nil {
		return err
	}
	if err := identifyDisk(runtime, &config); err != nil {
		return err
	}
	if runtime.DirectoryAlarms, err = listQuarantineAlarms(config.DataDirectory); err != nil {
		return err
	}
	for _, alarm := range runtime.DirectoryAlarms {
		runtime.Logger.Error(alarm)
	}
	stopServices := startServices(runtime, sockets, config.newPeerTLSConfig(credentials))
	defer stopServices()
	registerHandlers(runtime, authority)
	if config.Role == RoleGateway {
		certificate.startReloads(ctx, runtime)
	}

	runtime.Logger.Info("node started", "role", config.Role, "address", runtime.Address, "domain", config.Domain, "cluster", runtime.ClusterID)
	if err := runRole(ctx, runtime); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newRuntime(config *Config, credentials *pki.Credentials, logger *slog.Logger) *Runtime {
	return &Runtime{
		ClusterID: credentials.ClusterID(), NodeID: config.NodeID, Role: config.Role,
		Domain: config.Domain, Site: config.Site, Host: config.Host, Weight: config.Weight,
		Address: config.AdvertisedAddress, Seeds: config.Seeds, URL: config.URL, DataDirectory: config.DataDirectory, IndexDirectory: config.IndexDirectory,
		Settings: new(settings.Store), Logger: logger.With("node", config.NodeID),
	}
}

// newPeerTLSConfig returns nil for plaintext.
func (c *Config) newPeerTLSConfig(credentials *pki.Credentials) *tls.Config {
	if c.IsPlaintext {
		return nil
	}
	return credentials.NewPeerTLSConfig()
}

// newPoolFactory returns a Runtime.NewPool whose pools close when ctx ends.
func newPoolFactory(ctx context.Context, runtime *Runtime, peerTLS *tls.Config) func() *rpc.Pool {
	return func() *rpc.Pool {
		pool := rpc.NewPool(rpc.PoolOptions{ClusterID: runtime.ClusterID, Address: runtime.Address, TLS: peerTLS})
		context.AfterFunc(ctx, pool.Close)
		return pool
	}
}

// startServices completes runtime with the RPC server, pools and monitoring.
// They outlive the role's context, so that the role can shut down gracefully.
func startServices(runtime *Runtime, sockets listeners, peerTLS *tls.Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var services sync.WaitGroup
	runtime.Server = rpc.NewServer(rpc.ServerOptions{ClusterID: runtime.ClusterID, TLS: peerTLS, Authorize: runtime.Peers.authorizeMethod, Logger: runtime.Logger})
	runtime.NewPool = newPoolFactory(ctx, runtime, peerTLS)
	monitoring := NewMonitoringServer(runtime)
	services.Go(func() { hugepages.Run(ctx) })
	services.Go(func() { fault.PollConditions(ctx) })
	services.Go(func() { runtime.Server.Serve(ctx, sockets.peers) })
	if sockets.monitoring != nil {
		services.Go(func() {
			if err := monitoring.Serve(sockets.monitoring); !errors.Is(err, http.ErrServerClosed) {
				runtime.Logger.Error("monitoring server failed", "error", err)
			}
		})
	}
	return func() {
		cancel()
		monitoring.Close()
		services.Wait()
	}
}

// listeners are a node's sockets. Those without a configured address are nil.
type listeners struct{ peers, devices, monitoring net.Listener }

func (l *listeners) open(config *Config) error {
	listen := func(listener *net.Listener, address string) (err error) {
		if address != "" {
			*listener, err = net.Listen("tcp", address)
		}
		return err
	}
	return errors.Join(listen(&l.peers, config.ListenAddress), listen(&l.devices, config.HTTPAddress), listen(&l.monitoring, config.MonitoringAddress))
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.peers, l.devices, l.monitoring} {
		if listener != nil {
			listener.Close()
		}
	}
}
