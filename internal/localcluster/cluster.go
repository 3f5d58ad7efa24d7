// Package localcluster runs a cluster on the loopback interface, with one
// process, directory and simulated machine for each node. It serves "tessera
// up", the load generator and the multi-process tests.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	_ "github.com/tessera-drive/tessera/internal/gateway" // Declares settings that bootstrap validates.
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	_ "github.com/tessera-drive/tessera/internal/storage/server" // Declares settings that bootstrap validates.
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Defaults for a new cluster.
const (
	DefaultStorageNodeCount  = 10
	DefaultMetadataNodeCount = 5
	DefaultGatewayCount      = 2
	DefaultDomainCount       = 5
	DefaultBlockSize         = 64 << 10
)

const (
	logDirectoryName = "logs"
	startTimeout     = 5 * time.Minute
)

// Options configures Start. A zero count keeps the value of an existing cluster, or selects the default.
type Options struct {
	// Executable is the absolute path of the tessera binary.
	Executable string
	Directory  string
	// Port is the first gateway's port; the others follow it. Zero selects free ports once.
	Port int

	StorageNodeCount, MetadataNodeCount, GatewayCount, DomainCount int
	// SiteCount changes the default counts of a new cluster, and divides the domains of one without sites.
	SiteCount int
	// These counts apply to a new cluster only.
	ShardCount, VoterCount, PartitionCount int
	// ClusterVersion applies to a new cluster only, and defaults to the highest that Executable supports.
	ClusterVersion uint32
	// Restore, unless it is nil, fills a new cluster from a backup.
	Restore *Restore

	Settings    map[string]string
	IsPlaintext bool
	// Environment is the initial Node.Environment of every node.
	Environment []string
}

// Cluster is a running local cluster. It embeds its Manifest.
type Cluster struct {
	layout
	// Directory is the absolute form of Options.Directory.
	Directory string

	options Options
	lock    io.Closer
}

// Start creates or reopens the cluster in options.Directory, and returns once
// it accepts saves and has written its manifest. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: directory, options: options}
	if err := cluster.prepareDirectory(); err != nil {
		cluster.releaseResources()
		return nil, err
	}
	if options.Restore == nil { // The duration of a restore depends on its size.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, startTimeout)
		defer cancel()
	}
	if err := cluster.startNodes(ctx); err != nil {
		return nil, errors.Join(err, cluster.Kill())
	}
	return cluster, nil
}

// Exists reports whether directory holds a cluster.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, layoutFileName))
	return err == nil
}

func (c *Cluster) prepareDirectory() (err error) {
	// An existing cluster is locked before its ports are checked, for the clearer error.
	// A new one is locked afterwards, so that a refusal creates nothing.
	if Exists(c.Directory) {
		if c.lock, err = node.LockDirectory(c.Directory); err != nil {
			return err
		}
	}
	if err := os.Remove(filepath.Join(c.Directory, ManifestFileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := c.planLayout(); err != nil {
		return err
	}
	if c.lock == nil {
		if c.lock, err = node.LockDirectory(c.Directory); err != nil {
			return err
		}
		if err := pki.CreateAuthorityForCluster(c.getCredentialsDirectory(), c.options.Restore.getClusterID()); err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	}
	return errors.Join(os.MkdirAll(filepath.Join(c.Directory, logDirectoryName), 0o700), c.saveLayout())
}

func (c *Cluster) startNodes(ctx context.Context) error {
	if err := ForEachNode(c.Nodes, (*Node).Start); err != nil {
		return err
	}
	isNew := !c.IsBootstrapped
	group, groupContext := errgroup.WithContext(ctx)
	for _, member := range c.Nodes {
		group.Go(func() error { return member.WaitUntilReady(groupContext) })
	}
	if isNew {
		group.Go(func() error { return c.bootstrap(groupContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	administrator, err := c.NewClient(c.AdminToken)
	if err != nil {
		return err
	}
	defer administrator.Close()
	if !isNew && len(c.options.Settings) > 0 {
		if _, err := administrator.UpdateSettings(ctx, c.options.Settings); err != nil {
			return fmt.Errorf("apply settings: %w", err)
		}
	}
	// Listing namespaces is a linearizable read of every shard.
	if _, err := administrator.ListNamespaces(ctx); err != nil {
		return fmt.Errorf("wait for the journal shards: %w", err)
	}
	return c.WriteManifest()
}

func (c *Cluster) bootstrap(ctx context.Context) error {
	spec := metadata.BootstrapSpec{
		ShardCount: c.options.ShardCount, VoterCount: c.options.VoterCount, PartitionCount: c.options.PartitionCount,
		ExpectedStorageNodes: len(c.ListNodes(node.RoleStorage)), AdministratorToken: c.AdminToken, ClusterVersion: c.options.ClusterVersion,
		Settings: map[string]string{settings.BlockSize.Key: fmt.Sprint(DefaultBlockSize)},
	}
	maps.Copy(spec.Settings, c.options.Settings)
	for _, member := range c.ListNodes(node.RoleMetadata) {
		spec.Nodes = append(spec.Nodes, metadata.BootstrapNode{ID: member.ID, Address: member.Address, Domain: member.Domain, Site: member.Site})
	}
	if c.options.Restore != nil {
		return c.restoreFromPoint(ctx, spec)
	}
	pool, err := c.NewPool()
	if err != nil {
		return err
	}
	defer pool.Close()
	if spec.ClusterVersion == 0 {
		if spec.ClusterVersion, err = metadata.ReadSupportedVersion(ctx, pool, spec.Nodes); err != nil {
			return fmt.Errorf("bootstrap: %w", err)
		}
	}
	if err := metadata.Bootstrap(ctx, pool, spec); err != nil {
		return fmt.Errorf("bootstrap: %w", err)
	}
	c.IsBootstrapped = true
	return c.saveLayout()
}

// NewPool returns an RPC pool that the cluster's nodes accept. The caller closes it.
func (c *Cluster) NewPool() (*rpc.Pool, error) {
	return node.OpenAdministrativePool(c.getCredentialsDirectory(), c.options.IsPlaintext)
}

// WriteManifest writes cluster.json with the current process IDs.
func (c *Cluster) WriteManifest() error {
	return atomicfile.WriteJSON(filepath.Join(c.Directory, ManifestFileName), &c.Manifest)
}

// PlanNode adds a node to the layout without starting it. An empty domain is assigned round-robin.
func (c *Cluster) PlanNode(role node.Role, domain string) (*Node, error) {
	member, err := c.planNode(role, domain)
	if err != nil {
		return nil, err
	}
	c.deriveManifest()
	return member, c.saveLayout()
}

// AddNode starts the node of PlanNode and waits until it is ready.
func (c *Cluster) AddNode(ctx context.Context, role node.Role, domain string) (*Node, error) {
	member, err := c.PlanNode(role, domain)
	if err != nil {
		return nil, err
	}
	if err := member.Start(); err != nil {
		return nil, err
	}
	return member, errors.Join(member.WaitUntilReady(ctx), c.WriteManifest())
}

// Stop shuts every node down gracefully and releases the directory and ports.
func (c *Cluster) Stop() error { return c.shutDown((*Node).Stop) }

// Kill is Stop with SIGKILL.
func (c *Cluster) Kill() error { return c.shutDown((*Node).Kill) }

func (c *Cluster) shutDown(stopNode func(*Node) error) error {
	defer c.releaseResources()
	return ForEachNode(c.Nodes, func(member *Node) error {
		if member.process == nil {
			return nil
		}
		return stopNode(member)
	})
}

func (c *Cluster) releaseResources() {
	c.Ports.Release()
	if c.lock != nil {
		c.lock.Close()
		c.lock = nil
	}
}

// ForEachNode runs action on all nodes concurrently and returns the first error.
func ForEachNode(nodes []*Node, action func(*Node) error) error {
	var group errgroup.Group
	for _, member := range nodes {
		group.Go(func() error { return action(member) })
	}
	return group.Wait()
}
