// Package httpapi serves the public HTTP API, on a device's own connections and on its channel.
//
// Each group of endpoints has one file that registers them with registerEndpoint.
package httpapi

import (
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/accounts/audit"
	"github.com/tessera-drive/tessera/internal/accounts/revocations"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/announcements"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/gateway/thumbnail"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// Config holds the parts of a gateway that the endpoints use.
type Config struct {
	Runtime   *node.Runtime
	Metrics   prometheus.Registerer
	Control   *agent.Client
	Shards    *shard.Client
	Files     *files.Service
	Hub       *fanout.Hub
	Admission *admission.Controller
	Buffers   *admission.Budget
	// Announcements receives the announcements of devices, and has those for their subscriptions.
	Announcements *announcements.Relay
	// Revocations receives each revocation before it is acknowledged.
	Revocations *revocations.Log
	// CheckStorage returns the problem that sends a request to another gateway, or nil.
	CheckStorage func() error
	// IsInStorm reports that many devices are still connecting.
	IsInStorm func() bool
	// IsIsolated reports whether a shard is unreachable in either direction.
	IsIsolated func(shardIndex int) bool
	// IsIsolatedFromAllShards reports whether IsIsolated holds for every shard.
	IsIsolatedFromAllShards func() bool
}

// Handler holds what the endpoints share.
type Handler struct {
	runtime  *node.Runtime
	control  *agent.Client
	admin    *admin.Client
	accounts *accounts.Client
	shards   *shard.Client
	files    *files.Service
	hub      *fanout.Hub
	channels *channel.Server
	mux      *http.ServeMux
	metrics  *metrics

	announcements *announcements.Relay
	thumbnails    *thumbnail.Service
	linkPasswords *accounts.LinkPasswords

	checkStorage            func() error
	isIsolated              func(shardIndex int) bool
	isIsolatedFromAllShards func() bool

	revocations *revocations.Log
	auditRelay  audit.SharedRelay
	maintenance *maintenance
	admission   *admission.Controller
	buffers     *admission.Budget
	members     knownMembers
	detached    *detachedRequests
	grantIssuer atomic.Pointer[cachedIssuer]

	// measurementSlots has an element for each running usage request.
	measurementSlots chan struct{}
	resolvedNames    resolvedNames
}

// NewHandler returns the handler of all endpoints. The caller must run the server that Channels returns.
func NewHandler(config Config) *Handler {
	h := &Handler{
		runtime: config.Runtime, control: config.Control, admin: admin.NewClient(config.Runtime, config.Control), accounts: config.Control.Accounts,
		shards: config.Shards, files: config.Files, hub: config.Hub, metrics: newMetrics(config.Metrics), thumbnails: thumbnail.NewService(),
		checkStorage: config.CheckStorage, isIsolated: config.IsIsolated, isIsolatedFromAllShards: config.IsIsolatedFromAllShards, revocations: config.Revocations,
		maintenance: &maintenance{pool: config.Runtime.NewPool()},
		admission:   config.Admission, buffers: config.Buffers, members: newKnownMembers(), linkPasswords: accounts.NewLinkPasswords(),
		measurementSlots: make(chan struct{}, maxConcurrentMeasurements),
		detached:         newDetachedRequests(), announcements: config.Announcements, resolvedNames: newResolvedNames(),
	}
	h.auditRelay.Relay = audit.Relay{Shards: h.shards, Log: h.accounts, Copier: h.revocations.Copier}
	h.channels, h.mux = channel.NewServer(h, channel.Config{
		Buffers: config.Buffers, Admission: config.Admission, NewCommitHandler: h.newChannelCommits, ServeWatches: h.serveWatchBatch, IsInStorm: config.IsInStorm,
	}), h.newMux()
	return h
}

// Channels returns the server of the device channels, whose requests h serves.
func (h *Handler) Channels() *channel.Server { return h.channels }

// NewServerHandler returns the handler for an http.Server. Its requests wait briefly until started is closed.
func (h *Handler) NewServerHandler(started <-chan struct{}) http.Handler {
	return echoRequestID(limitBodyTime(delayUntilStarted(started, h)))
}
