package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	goruntime "runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/fault"
	"github.com/tessera-drive/tessera/internal/heaptuning"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/settings"
)

// Run prepares the Runtime for config and calls runRole, which serves until ctx ends.
func Run(ctx context.Context, config Config, logger *slog.Logger, runRole func(context.Context, *Runtime) error) error {
	if err := config.complete(); err != nil {
		return err
	}
	goruntime.GOMAXPROCS(config.CPUCount)
	defer goruntime.KeepAlive(heaptuning.AllocateBallast(string(config.Role)))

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
	credentials, authority, err := obtainCredentials(ctx, &config, logger)
	if err != nil {
		return err
	}
	runtime := &Runtime{
		ClusterID: credentials.ClusterID(), NodeID: config.NodeID, Role: config.Role,
		Domain: config.Domain, Host: config.Host, Weight: config.Weight,
		Address: config.AdvertisedAddress, Seeds: config.Seeds,
		DataDirectory: config.DataDirectory, FS: fault.WrapFS(vfs.Default),
		Settings: new(settings.Store), Logger: logger.With("node", config.NodeID),
		HTTPListener: sockets.devices, URL: config.URL,
	}
	if runtime.HTTPTLS, runtime.TicketKeys, err = newDeviceTLSConfig(&config, credentials); err != nil {
		return err
	}
	if err := claimDirectory(config.DataDirectory, identity{directoryFormatVersion, runtime.ClusterID, config.NodeID, config.Role}, runtime.Logger); err != nil {
		return err
	}
	if runtime.DirectoryAlarms, err = listQuarantineAlarms(config.DataDirectory); err != nil {
		return err
	}
	for _, alarm := range runtime.DirectoryAlarms {
		runtime.Logger.Error(alarm)
	}
	var peerTLS *tls.Config
	if !config.IsPlaintext {
		peerTLS = credentials.NewPeerTLSConfig()
	}
	stopServices := startServices(runtime, sockets, peerTLS)
	defer stopServices()
	registerHandlers(runtime, authority)

	runtime.Logger.Info("node started", "role", config.Role, "address", runtime.Address, "domain", config.Domain, "cluster", runtime.ClusterID)
	if err := runRole(ctx, runtime); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// startServices completes runtime with the RPC server, pools and monitoring.
// They outlive the role's context, so that the role can shut down gracefully.
func startServices(runtime *Runtime, sockets listeners, peerTLS *tls.Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var services sync.WaitGroup
	runtime.Server = rpc.NewServer(rpc.ServerOptions{ClusterID: runtime.ClusterID, TLS: peerTLS, Authorize: authorizePeer, Logger: runtime.Logger})
	runtime.NewPool = func() *rpc.Pool {
		pool := rpc.NewPool(rpc.PoolOptions{ClusterID: runtime.ClusterID, Address: runtime.Address, TLS: peerTLS})
		context.AfterFunc(ctx, pool.Close)
		return pool
	}
	monitoring := newMonitoringServer(runtime)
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
