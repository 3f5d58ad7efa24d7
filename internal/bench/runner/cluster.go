package runner

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/bench/diskcheck"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const statusInterval = 250 * time.Millisecond

// ClusterOptions selects an existing cluster or describes a temporary one.
type ClusterOptions struct {
	// Options.Directory is the parent of the temporary directory. An empty
	// Options.Executable selects the tessera beside this program.
	localcluster.Options
	// ManifestPath is the cluster.json of an existing cluster.
	ManifestPath string
	// KeepsDirectory keeps the data and logs of a temporary cluster.
	KeepsDirectory bool
	// NeedsFaultBuild refuses servers that were built without the faults tag.
	NeedsFaultBuild bool
}

// Cluster is the system under test.
type Cluster struct {
	*localcluster.Manifest
	ManifestPath   string
	Administrator  *client.Client
	KeepsDirectory bool

	temporary *localcluster.Cluster
}

// OpenCluster attaches to the cluster at options.ManifestPath, or starts a temporary one.
func OpenCluster(ctx context.Context, options ClusterOptions) (*Cluster, error) {
	c := &Cluster{ManifestPath: options.ManifestPath, KeepsDirectory: options.KeepsDirectory}
	var err error
	if options.ManifestPath != "" {
		c.Manifest, err = localcluster.LoadManifest(options.ManifestPath)
	} else {
		err = c.startTemporaryCluster(ctx, options.Options)
	}
	if err == nil && options.NeedsFaultBuild {
		err = c.checkFaultBuild()
	}
	if err == nil {
		c.Administrator, err = c.NewClient(c.AdminToken)
	}
	if err == nil && options.ManifestPath != "" && len(options.Settings) > 0 {
		_, err = c.Administrator.UpdateSettings(ctx, options.Settings)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startTemporaryCluster(ctx context.Context, options localcluster.Options) (err error) {
	if options.Executable == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		options.Executable = filepath.Join(filepath.Dir(self), "tessera")
	}
	if options.Executable, err = filepath.Abs(options.Executable); err != nil {
		return err
	}
	if _, err := os.Stat(options.Executable); err != nil {
		return fmt.Errorf("find the server executable (see --tessera): %w", err)
	}
	if options.Directory, err = os.MkdirTemp(options.Directory, "tessera-bench-"); err != nil {
		return err
	}
	start := time.Now()
	if c.temporary, err = localcluster.Start(ctx, options); err != nil {
		return errors.Join(err, c.removeDirectory(options.Directory))
	}
	c.Manifest, c.ManifestPath = &c.temporary.Manifest, filepath.Join(c.temporary.Directory, localcluster.ManifestFileName)
	slog.Info("cluster is ready", "node_count", len(c.Nodes), "duration", time.Since(start), "directory", c.temporary.Directory)
	return nil
}

func (c *Cluster) checkFaultBuild() error {
	if !c.IsLocal() {
		return errRemoteFaults
	}
	executable := c.Nodes[0].Command[0]
	info, err := buildinfo.ReadFile(executable)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(info.Settings, func(setting debug.BuildSetting) bool {
		return setting.Key == "-tags" && slices.Contains(strings.Split(setting.Value, ","), "faults")
	}) {
		return fmt.Errorf("%s cannot inject network and disk faults; build one with \"go build -tags faults ./cmd/tessera\" and pass it as --tessera", executable)
	}
	return nil
}

// Close stops and removes a temporary cluster. It leaves an existing one running.
func (c *Cluster) Close() error {
	if c.Administrator != nil {
		c.Administrator.Close()
	}
	if c.temporary == nil {
		return nil
	}
	return errors.Join(c.temporary.Kill(), c.removeDirectory(c.temporary.Directory))
}

func (c *Cluster) removeDirectory(directory string) error {
	if c.KeepsDirectory {
		slog.Info("keeping the cluster's data and logs", "directory", directory)
		return nil
	}
	return os.RemoveAll(directory)
}

// IsLocal reports whether the nodes are processes on this machine.
func (c *Cluster) IsLocal() bool {
	return len(c.Nodes) > 0 && !slices.ContainsFunc(c.Nodes, func(member *localcluster.Node) bool {
		_, err := os.Stat(member.LogFile)
		return err != nil || len(member.Command) == 0
	})
}

// GetTemporary returns the cluster that OpenCluster started, or nil.
func (c *Cluster) GetTemporary() *localcluster.Cluster { return c.temporary }

// ListDisks returns the data directories of the storage nodes that are running.
func (c *Cluster) ListDisks() []diskcheck.Disk {
	var disks []diskcheck.Disk
	for _, member := range c.ListNodes(node.RoleStorage) {
		if member.IsRunning() {
			disks = append(disks, diskcheck.Disk{Directory: member.DataDirectory, Domain: member.Domain})
		}
	}
	return disks
}

// CheckCopies checks result.SampledBlocks on disk, adds any violations to result, and returns the block count.
func (c *Cluster) CheckCopies(result *report.Result) (int, error) {
	refs, err := block.UnpackList(result.SampledBlocks)
	if err != nil {
		return 0, err
	}
	violations, err := diskcheck.CheckCopies(c.ListDisks(), refs)
	result.AddViolations(violations...)
	return len(refs), err
}

// SleepUntil returns false if ctx ends before instant.
func SleepUntil(ctx context.Context, instant time.Time) bool {
	_ = wait.Sleep(ctx, time.Until(instant))
	return ctx.Err() == nil
}
