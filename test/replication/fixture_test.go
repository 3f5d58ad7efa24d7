package replication

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// fixture records every acknowledged save in one namespace.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	voters    []*localcluster.Node
	namespace api.NamespaceID
	saveCount atomic.Int64
	// pathsByRevision maps an api.Seq to a path, which is also the file's content.
	pathsByRevision sync.Map
}

// startFixture truncates the log often, so that rejoining needs the archive or snapshots.
func startFixture(t *testing.T, voterCount int, environment ...string) *fixture {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{
		MetadataNodeCount: voterCount, PartitionCount: 16, Environment: environment,
		Settings: map[string]string{"metadata.log_size": "32KiB", "metadata.hash_interval": "2s"},
	})
	started := &fixture{Cluster: cluster, t: t, voters: cluster.ListNodes(node.RoleMetadata)}
	started.namespace = cluster.CreateNamespace(cluster.Admin, "project")
	cluster.WaitUntilHealthy()
	return started
}

func (f *fixture) saveFile() error {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	path := fmt.Sprintf("file-%d", f.saveCount.Add(1))
	saved, err := f.Admin.WriteFile(ctx, f.namespace, path, 0, []byte(path))
	if err != nil {
		return err
	}
	if earlier, isTaken := f.pathsByRevision.LoadOrStore(saved.Revision, path); isTaken {
		return fmt.Errorf("revision %d was acknowledged for both %s and %s", saved.Revision, earlier, path)
	}
	return nil
}

func (f *fixture) saveFiles(count int) {
	for range count {
		require.NoError(f.t, f.saveFile())
	}
}

// injectUnderLoad requires that no save fails during injectFaults, that the
// cluster becomes healthy, and that every acknowledged revision reads back.
func (f *fixture) injectUnderLoad(injectFaults func()) {
	ctx, stopWriters := context.WithCancel(f.t.Context())
	defer stopWriters()
	var writers errgroup.Group
	for range 3 {
		writers.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				err = f.saveFile()
			}
			return err
		})
	}
	injectFaults()
	f.WaitUntilHealthy()
	stopWriters()
	require.NoError(f.t, writers.Wait())
	for revision, path := range f.pathsByRevision.Range {
		content, err := f.Admin.ReadFile(f.t.Context(), f.namespace, path.(string), revision.(api.Seq))
		require.NoError(f.t, err, path)
		require.Equal(f.t, path, string(content))
	}
}

// saveDisk restarts voter to copy its disk. The returned function kills voter
// and restores that copy.
func (f *fixture) saveDisk(voter *localcluster.Node) (rollBack func()) {
	image := f.t.TempDir()
	require.NoError(f.t, voter.Kill())
	require.NoError(f.t, os.CopyFS(image, os.DirFS(voter.DataDirectory)))
	f.StartNodes(voter)
	return func() {
		require.NoError(f.t, voter.Wipe())
		require.NoError(f.t, os.CopyFS(voter.DataDirectory, os.DirFS(image)))
	}
}

func (f *fixture) waitForStatus(description string, isMet func(api.Cluster) bool) {
	testcluster.WaitUntil(f.t, description, func() bool {
		status, err := f.Admin.GetCluster(f.t.Context())
		return err == nil && isMet(status)
	})
}
