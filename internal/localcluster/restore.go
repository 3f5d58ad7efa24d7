package localcluster

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Restore forms a new cluster from a restore point, in place of a bootstrap.
type Restore struct {
	PointID, ClusterID string
	// Run fills the running, empty nodes. It resumes after an interruption.
	Run func(ctx context.Context, spec metadata.BootstrapSpec, newPool func() *rpc.Pool) error
}

// getClusterID returns "" if r is nil.
func (r *Restore) getClusterID() string {
	if r == nil {
		return ""
	}
	return r.ClusterID
}

// planRestore keeps a restore from replacing a cluster, and an unfinished restore from being bootstrapped or mixed with another.
func (c *Cluster) planRestore() error {
	restore := c.options.Restore
	switch {
	case restore == nil && c.RestorePointID != "":
		return fmt.Errorf("the restore of point %s into %s has not finished; repeat the command with --restore", c.RestorePointID, c.Directory)
	case restore == nil:
	case c.RestorePointID == "" && Exists(c.Directory):
		return fmt.Errorf("%s already holds a cluster; start it without --restore, or restore into a new --dir", c.Directory)
	case c.RestorePointID != "" && c.RestorePointID != restore.PointID:
		return fmt.Errorf("%s holds an unfinished restore of point %s, and not %s; pass --point %[2]s, or use a new --dir", c.Directory, c.RestorePointID, restore.PointID)
	default:
		c.RestorePointID = restore.PointID
	}
	return nil
}

func (c *Cluster) restoreFromPoint(ctx context.Context, spec metadata.BootstrapSpec) error {
	newPool, err := node.LoadAdministrativeDialer(c.getCredentialsDirectory(), c.options.IsPlaintext)
	if err != nil {
		return err
	}
	spec.Settings = c.options.Settings // The point has the others.
	if err := c.options.Restore.Run(ctx, spec, newPool); err != nil {
		return fmt.Errorf("restore: %w", err)
	}
	c.IsBootstrapped, c.RestorePointID = true, ""
	return c.saveLayout()
}
