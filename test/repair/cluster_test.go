// Package repair tests repair, garbage collection and fsck on clusters of real processes.
package repair

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const blockSize = 2048

// revision is an acknowledged save, whose content is generated from its seed.
type revision struct {
	path             string
	seq              api.Seq
	seed, blockCount int
}

func (r revision) generateContent() []byte {
	return testcluster.GenerateContent(r.seed, r.blockCount*blockSize)
}

func (r revision) getBlockHash(index int) block.Hash {
	return block.Sum(r.generateContent()[index*blockSize:][:blockSize])
}

type cluster struct {
	*testcluster.Cluster
	t         *testing.T
	namespace api.NamespaceID
	lastSeed  atomic.Int64

	mu        sync.Mutex
	revisions []revision
}

// startCluster starts a cluster with grace and trash periods of zero, unless options override them.
func startCluster(t *testing.T, options localcluster.Options) *cluster {
	settings := map[string]string{
		"block.size": fmt.Sprint(blockSize), "repair.out_delay": "2s",
		"gc.grace_period": "0s", "gc.trash_period": "0s", "purge.enabled": "true",
	}
	maps.Copy(settings, options.Settings)
	options.Settings = settings
	started := testcluster.Start(t, options)
	started.WaitUntilHealthy()
	return &cluster{Cluster: started, t: t, namespace: started.CreateNamespace(started.Admin, "project")}
}

func (c *cluster) saveFile(path string, base api.Seq, blockCount int) revision {
	saved := revision{path: path, seed: int(c.lastSeed.Add(1)), blockCount: blockCount}
	result, err := c.Admin.WriteFile(c.t.Context(), c.namespace, path, base, saved.generateContent())
	if saved.seq = result.Revision; assert.NoError(c.t, err, path) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.revisions = append(c.revisions, saved)
	}
	return saved
}

// repeatInBackground calls action until the returned function is called or the test fails.
func (c *cluster) repeatInBackground(action func(iteration int)) (stop func()) {
	var isStopped atomic.Bool
	var worker sync.WaitGroup
	worker.Go(func() {
		for iteration := 0; !isStopped.Load() && !c.t.Failed(); iteration++ {
			action(iteration)
			time.Sleep(20 * time.Millisecond)
		}
	})
	stop = func() {
		isStopped.Store(true)
		worker.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func (c *cluster) startWriter() (stop func()) {
	return c.repeatInBackground(func(iteration int) { c.saveFile(fmt.Sprint("load-", iteration), 0, 1+iteration%3) })
}

func (c *cluster) runFsck() api.FsckReport {
	report, err := c.Admin.RunFsck(c.t.Context(), api.FsckRequest{})
	require.NoError(c.t, err)
	return report
}

func (c *cluster) runGC() api.GCReport {
	report, err := c.Admin.RunGC(c.t.Context(), api.GCRequest{})
	assert.NoError(c.t, err)
	return report
}

// requireIntact checks that fsck finds no damage and that every revision reads back.
func (c *cluster) requireIntact() {
	report := c.runFsck()
	require.False(c.t, report.Damaged, "%+v", report.Blocks[:min(3, len(report.Blocks))])
	runConcurrently(len(c.revisions), func(index int) {
		saved := c.revisions[index]
		actual, err := c.Admin.ReadFile(c.t.Context(), c.namespace, saved.path, saved.seq)
		assert.NoError(c.t, err)
		assert.True(c.t, slices.Equal(saved.generateContent(), actual), "%+v differs", saved)
	})
}

func runConcurrently(count int, action func(index int)) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range 16 {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)); index <= count; index = int(nextIndex.Add(1)) {
				action(index - 1)
			}
		})
	}
	workers.Wait()
}

func (c *cluster) waitForStatus(description string, condition func(api.Cluster) bool) {
	testcluster.WaitUntil(c.t, description, func() bool {
		status, err := c.Admin.GetCluster(c.t.Context())
		return err == nil && !status.IsStale && condition(status)
	})
}

func (c *cluster) waitUntilOut(nodeID string) {
	c.waitForStatus(nodeID+" is out", func(status api.Cluster) bool {
		return slices.ContainsFunc(status.Nodes, func(listed api.Node) bool { return listed.ID == nodeID && listed.State == "out" })
	})
}

// waitForThreeCopies waits until the live nodes hold exactly three copies per saved block.
func (c *cluster) waitForThreeCopies() {
	expected := uint64(0)
	for _, saved := range c.revisions {
		expected += 3 * uint64(saved.blockCount)
	}
	c.waitForStatus("no copy is missing or surplus", func(status api.Cluster) bool {
		actual := uint64(0)
		for _, listed := range status.Nodes {
			if listed.State == "up" {
				actual += listed.BlockCount
			}
		}
		return status.Healthy && actual == expected
	})
}

// visitRecords calls visit for each record in the segment files of the storage nodes.
func (c *cluster) visitRecords(visit func(holder *localcluster.Node, file *os.File, hash block.Hash, dataOffset int64)) {
	for _, holder := range c.ListNodes(node.RoleStorage) {
		paths, err := filepath.Glob(filepath.Join(holder.DataDirectory, segment.FileGlob))
		require.NoError(c.t, err)
		for _, path := range paths {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			if os.IsNotExist(err) {
				continue // Compaction removed the segment.
			}
			require.NoError(c.t, err)
			_, err = segment.ScanFile(file, 0, func(hash block.Hash, dataOffset int64, _ int) { visit(holder, file, hash, dataOffset) })
			require.NoError(c.t, err)
			require.NoError(c.t, file.Close())
		}
	}
}

func (c *cluster) countRecords() (count int) {
	c.visitRecords(func(*localcluster.Node, *os.File, block.Hash, int64) { count++ })
	return count
}

// corruptCopies overwrites part of target on up to nodeCount of its members.
func (c *cluster) corruptCopies(target block.Hash, nodeCount int) {
	partitions, err := c.Admin.ListPartitions(c.t.Context())
	require.NoError(c.t, err)
	members := partitions[placement.FindPartition(target, len(partitions))].Members[:nodeCount]
	c.visitRecords(func(holder *localcluster.Node, file *os.File, hash block.Hash, dataOffset int64) {
		if hash == target && slices.Contains(members, holder.ID) {
			_, err := file.WriteAt([]byte("corruption"), dataOffset)
			require.NoError(c.t, err)
		}
	})
}
