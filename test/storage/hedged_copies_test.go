package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// startHedgingCluster returns a cluster of one partition with two standbys, and its members.
func startHedgingCluster(t *testing.T) (*cluster, []*localcluster.Node) {
	c, members := startClusterWithOnePartition(t, 5)
	_, err := c.Admin.UpdateSettings(t.Context(), map[string]string{
		"storage.min_hedge_delay": "", "repair.out_delay": "", "gc.grace_period": "0s", "gc.trash_period": "0s", "purge.enabled": "true",
	})
	require.NoError(t, err)
	return c, members
}

// saveHedgedFile returns a file whose write went to a standby too, and may still be waiting for the fsync of slow.
func (c *cluster) saveHedgedFile(slow *localcluster.Node) (path string) {
	require.NoError(c.t, slow.SetConditions(fault.Conditions{SyncDelay: 4 * time.Second}))
	testcluster.WaitUntil(c.t, "a write is hedged", func() bool {
		path = fmt.Sprint("file-", len(c.contents))
		c.saveSmallFile()
		return len(c.findHolders(c.contents[path])) > 3
	})
	require.NoError(c.t, slow.SetConditions(fault.Conditions{}))
	return path
}

// requireErasedByFirstCompleteCycle purges path, calls injectFault, and runs cycles until one reports nothing left.
func (c *cluster) requireErasedByFirstCompleteCycle(path string, injectFault func()) {
	_, err := c.Admin.Purge(c.t.Context(), c.namespace, path)
	require.NoError(c.t, err)
	injectFault()
	testcluster.WaitUntil(c.t, "a cycle reports nothing left", func() bool {
		report, err := c.Admin.RunGC(c.t.Context(), api.GCRequest{})
		return err == nil && report.DeferredPartitions == 0 && len(report.SkippedNodes) == 0
	})
	require.Empty(c.t, c.findCopies(c.contents[path]), "directly after the cycle")
	c.WaitUntilHealthy()
	c.saveSmallFile()
	require.Empty(c.t, c.findCopies(c.contents[path]), "after the repair")
}

func TestCompleteCycleErasesTheCopiesOfAHedgedWrite(t *testing.T) {
	t.Parallel()
	c, members := startHedgingCluster(t)
	c.requireErasedByFirstCompleteCycle(c.saveHedgedFile(members[1]), func() {})
}

func TestCompleteCycleErasesTheCopiesThatAConcurrentRepairMakes(t *testing.T) {
	t.Parallel()
	c, members := startHedgingCluster(t)
	for round := range 4 {
		path, restarted := fmt.Sprint("file-", len(c.contents)), members[round%2:][:2]
		c.saveSmallFile()
		c.requireErasedByFirstCompleteCycle(path, func() {
			for _, member := range restarted {
				require.NoError(t, member.Kill())
				require.NoError(t, member.Wipe())
			}
			c.StartNodes(restarted...)
		})
	}
}

func TestCommitCountsNoCorruptCopyOfAHedgedWrite(t *testing.T) {
	t.Parallel()
	c, members := startHedgingCluster(t)
	content := c.contents[c.saveHedgedFile(members[1])]
	c.waitForStatus("the standbys have handed off their copies", func(status api.Cluster) bool {
		return status.Healthy && !slices.ContainsFunc(status.Nodes, func(listed api.Node) bool {
			if slices.Contains(members, c.FindNode(listed.ID)) {
				return listed.BlockCount != uint64(len(c.contents))
			}
			return listed.BlockCount != 0
		})
	})
	testcluster.WaitUntil(t, "the dropped copies are erased", func() bool {
		_, err := c.Admin.RunGC(t.Context(), api.GCRequest{})
		return err == nil && len(c.findCopies(content)) == 3
	})
	c.corruptCopies(content, 3)
	_, err := c.Admin.Apply(t.Context(), c.namespace, api.Operation{Op: api.OpPut, Path: "duplicate", Blocks: []api.BlockClaim{{Ref: block.New(content).Ref}}})
	require.Equal(t, api.CodeMissingBlocks, api.GetCode(err), "%v", err)
}
