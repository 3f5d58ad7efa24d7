package syncer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/siblings"
)

const (
	// gatewayRefreshInterval is how long a running process may not know of a new gateway.
	gatewayRefreshInterval = 5 * time.Minute
	// backgroundStartsPerSecond spaces the idle engines that remote changes reopen, as after a long disconnection.
	backgroundStartsPerSecond = 10
)

// Manager runs the engines of a changing set of directories with one client, and so with one bandwidth limit.
// The failure of an engine pauses only its own directory. Its methods are safe for concurrent use.
type Manager struct {
	ctx              context.Context
	cancel           context.CancelFunc
	config           Config
	logins           *loginFollower
	losses           lossPoller
	backgroundStarts *rate.Limiter
	verifications    verificationPacer
	goroutines       sync.WaitGroup
	// isSingle means that Run has one directory, whose failure ends the process.
	isSingle bool
	// onStartError, if set, receives the reason why a directory cannot be claimed, which is then not retried.
	onStartError func(err error)

	mutex      sync.Mutex
	groups     []*group
	pathMapper localfs.PathMapper
}

// group holds up to api.MaxCursorsPerWatch directories with distinct namespaces. They share a watch stream
// and order their moves in memory. Directories of different groups treat each other as those of other processes.
type group struct {
	*Manager
	stream   *stream
	siblings *siblings.Registry
	// rootPaths has the namespace of each claimed directory by its path.
	rootPaths sync.Map
	// handles is guarded by Manager.mutex.
	handles map[api.NamespaceID]*Handle
}

// NewManager returns a manager without directories, which runs until ctx ends or Close is called. It ignores config.Directories.
func NewManager(ctx context.Context, config Config) *Manager {
	m := &Manager{config: config, backgroundStarts: rate.NewLimiter(backgroundStartsPerSecond, backgroundStartsPerSecond)}
	m.ctx, m.cancel = context.WithCancel(ctx)
	m.logins = &loginFollower{client: config.Client, listStreams: m.listStreams, logger: config.Logger, loadLogin: config.LoadLogin, fingerprint: config.Login.Fingerprint}
	m.logins.token, m.logins.adoptsAnyFirstLogin = config.Login.Config.Token, config.AdoptsAnyFirstLogin
	m.verifications.bytesPerSecond = config.VerificationRate
	if config.IsOnce {
		return m
	}
	if config.LoadLogin != nil {
		m.goroutines.Go(func() { m.logins.run(m.ctx) })
	}
	m.goroutines.Go(func() {
		for wait.Sleep(m.ctx, gatewayRefreshInterval) == nil {
			_, _ = config.Client.GetIdentity(m.ctx) // It updates the client's gateways. After a failure they stay.
		}
	})
	return m
}

// GetClient returns the client of the engines.
func (m *Manager) GetClient() *client.Client { return m.config.Client }

// SetPathMapper keeps all directories from following symlinks through the mount that this process serves, until remove is called.
func (m *Manager) SetPathMapper(mapper localfs.PathMapper) (remove func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pathMapper = mapper
	return func() { m.SetPathMapper(nil) }
}

func (m *Manager) getPathMapper() localfs.PathMapper {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.pathMapper
}

// Add starts syncing directories, and returns their handles in the same order. After Close, the handles are stopped.
func (m *Manager) Add(directories ...Directory) []*Handle {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	handles := make([]*Handle, len(directories))
	for index, directory := range directories {
		owner := m.findGroupLocked(directory.Namespace)
		handles[index] = newHandle(owner, directory)
		owner.handles[directory.Namespace] = handles[index]
		owner.siblings.AddEngine(directory.Namespace)
	}
	// No engine starts before all are registered, because each may be the destination of another's moves.
	for _, handle := range handles {
		if m.ctx.Err() == nil {
			m.goroutines.Go(handle.run)
		} else {
			close(handle.done)
		}
	}
	return handles
}

func (m *Manager) findGroupLocked(namespace api.NamespaceID) *group {
	for _, candidate := range m.groups {
		if candidate.handles[namespace] == nil && len(candidate.handles) < api.MaxCursorsPerWatch {
			return candidate
		}
	}
	added := &group{Manager: m, stream: newStream(m.config.Client, m.config.Logger), handles: map[api.NamespaceID]*Handle{}}
	if !m.isSingle {
		added.siblings = siblings.NewRegistry(nil)
	}
	if m.groups = append(m.groups, added); !m.config.IsOnce && m.ctx.Err() == nil {
		m.goroutines.Go(func() { added.stream.deliverEntries(m.ctx) })
	}
	return added
}

func (m *Manager) listStreams() (streams []*stream) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, current := range m.groups {
		streams = append(streams, current.stream)
	}
	return streams
}

// ListHandles returns the handles that have not been removed, in no particular order.
func (m *Manager) ListHandles() (handles []*Handle) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, current := range m.groups {
		handles = slices.AppendSeq(handles, maps.Values(current.handles))
	}
	return handles
}

// Close stops all engines and waits for them.
func (m *Manager) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.goroutines.Wait()
}
