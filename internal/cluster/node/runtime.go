// Package node provides what every server role shares: configuration, identity,
// the data directory lock, listeners and the monitoring endpoints.
package node

import (
	"crypto/tls"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessera-drive/tessera/internal/base/datadir"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
	"github.com/tessera-drive/tessera/internal/transport/ticketkey"
)

// Role is the service that a node runs.
type Role string

// Server roles.
const (
	RoleMetadata Role = "metadata"
	RoleStorage  Role = "storage"
	RoleGateway  Role = "gateway"
)

// Runtime is the environment in which a role runs. Run builds it for a real
// process; a simulation fills it with an in-memory filesystem and network.
type Runtime struct {
	ClusterID string
	NodeID    string
	Role      Role
	// Domain is the node's failure domain.
	Domain string
	// Site is the data centre that contains Domain, or empty.
	Site string
	// Host identifies the machine. It is empty in a local cluster, where each node simulates its own machine.
	Host string
	// Weight is a storage node's relative capacity. Zero leaves it to the control group.
	Weight float64
	// DiskBytes is the size of a storage node's filesystem, or 0 if unknown.
	DiskBytes uint64
	// Address is the advertised RPC address.
	Address string
	// Seeds are RPC addresses of metadata nodes.
	Seeds []string

	// DataDirectory exists on FS and is locked by this process. The names "identity*", "disk+*", "unidentified-*"
	// and "node.lock" in it are reserved. The names of a role's data must match roleDataPattern.
	DataDirectory string
	FS            vfs.FS
	// DirectoryVersion is the format version of DataDirectory.
	DirectoryVersion DirectoryVersion
	// IndexDirectory is empty, or holds the block indexes of one or more storage nodes.
	IndexDirectory string
	// Disk holds DataDirectory open. It is nil in a simulation.
	Disk *datadir.Directory
	// DirectoryAlarms describe the data in DataDirectory that the node does not use because its owner is unknown.
	DirectoryAlarms []string

	// Server is already serving; the role registers its handlers.
	Server *rpc.Server
	// Peers authorizes the requests of Server.
	Peers PeerAuthorizer
	// NewPool returns a pool with this node's credentials, which is closed after the role returns.
	NewPool func() *rpc.Pool

	Settings *settings.Store
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
	// SetReady sets the answer of the readiness endpoint.
	SetReady func(isReady bool)

	// HTTPListener is the plain TCP listener for devices, on gateways only.
	HTTPListener net.Listener
	// HTTPTLS holds the certificate for HTTPListener. It is nil for plaintext on loopback.
	HTTPTLS *tls.Config
	// TicketKeys encrypts the session tickets of HTTPTLS, and is nil if that is.
	TicketKeys *ticketkey.Keyring
	// TicketFileKey encrypts TicketKeys on the disk. It derives from the private key in the credentials directory.
	TicketFileKey [32]byte
	// URL is the base URL at which devices reach this gateway.
	URL string
}
