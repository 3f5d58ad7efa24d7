package storage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestOnlyAFullGCRunRewritesSegmentsWithFewDeadBytes(t *testing.T) {
	// With three nodes there is no standby, whose handoff could pin the purged block.
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, Settings: map[string]string{
		"gc.grace_period": "0s", "gc.trash_period": "0s", "purge.enabled": "true", "storage.min_hedge_delay": "10s",
	}})
	require.NoError(t, c.saveNewFile())
	purged := testcluster.GenerateContent(-1, 1000)
	_, err := c.Admin.WriteFile(t.Context(), c.namespace, "purged", 0, purged)
	require.NoError(t, err)
	_, err = c.Admin.Purge(t.Context(), c.namespace, "purged")
	require.NoError(t, err)

	require.Zero(t, c.RunCLI(c.AdminToken, "gc", "run", "--quick").ExitCode)
	require.Len(t, c.findCopies(purged), 3)
	require.Zero(t, c.RunCLI(c.AdminToken, "gc", "run").ExitCode)
	require.Empty(t, c.findCopies(purged))
	c.requireReadable()
}

func TestDelayedWriteDoesNotSurviveASuccessfulGCRun(t *testing.T) {
	t.Parallel()
	const syncDelay = 4 * time.Second
	// With three nodes there is no standby, whose handoff would make the cycle wait for the slow node.
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, Settings: map[string]string{
		"gc.grace_period": "0s", "gc.trash_period": "0s", "storage.request_timeout": "1s",
	}})
	c.saveSmallFile()
	slow := c.FindNode("storage-0")
	require.NoError(t, slow.SetConditions(fault.Conditions{SyncDelay: syncDelay}))
	var abandoned [][]byte
	testcluster.WaitUntil(t, "an upload is abandoned before its fsync", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), syncDelay/8)
		defer cancel()
		abandoned = append(abandoned, testcluster.GenerateContent(-1-len(abandoned), 1000))
		content := abandoned[len(abandoned)-1]
		_, err := c.Admin.UploadBlocks(ctx, c.namespace, []block.Block{{Ref: block.Ref{Hash: block.Sum(content), Size: 1000}, Data: content}})
		return err != nil
	})
	require.NoError(t, slow.SetConditions(fault.Conditions{}))

	testcluster.WaitUntil(t, "a cycle reports nothing left", func() bool {
		report, err := c.Admin.RunGC(t.Context(), api.GCRequest{})
		require.NoError(t, err)
		return report.DeferredPartitions == 0 && len(report.SkippedNodes) == 0
	})
	testcluster.WaitUntil(t, "the delayed write has ended", func() bool { return c.saveNewFile() == nil })
	for _, content := range abandoned {
		require.Empty(t, c.findCopies(content))
	}
}
