package repair

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (c *cluster) abandonUpload(content []byte) {
	var refs block.List
	for data := range slices.Chunk(content, blockSize) {
		refs = append(refs, block.New(data).Ref)
	}
	_, err := c.Admin.UploadContent(c.t.Context(), c.namespace, refs, bytes.NewReader(content), nil)
	require.NoError(c.t, err)
}

func (c *cluster) updateSetting(key, value string) {
	_, err := c.Admin.UpdateSettings(c.t.Context(), map[string]string{key: value})
	require.NoError(c.t, err)
}

func TestGCReturnsTheSpaceOfPurgedFilesAndAbandonedUploadsOnly(t *testing.T) {
	// A handoff after a hedged write pins the block, which would retain it for one more cycle.
	c := startCluster(t, localcluster.Options{Settings: map[string]string{"storage.min_hedge_delay": "10s"}})
	overwritten := c.saveFile("kept", 0, 10)
	c.saveFile("kept", overwritten.seq, 10)
	_, err := c.Admin.WriteFile(t.Context(), c.namespace, "purged", 0, append(overwritten.generateContent(), "unshared block"...))
	require.NoError(t, err)
	_, err = c.Admin.Purge(t.Context(), c.namespace, "purged")
	require.NoError(t, err)
	const abandonedCount = block.PageLength + 1
	c.abandonUpload(testcluster.GenerateContent(-1, abandonedCount*blockSize))

	report := c.runGC()
	require.Empty(t, report.SkippedNodes)
	require.EqualValues(t, 3*(abandonedCount+1), report.TrashedCopies)
	require.GreaterOrEqual(t, report.ReclaimedBytes, uint64(3*abandonedCount*blockSize))
	require.Equal(t, 3*20, c.countRecords())
	c.requireIntact()
}

func TestGCHonoursGracePeriodTrashPeriodSuspensionAndRoles(t *testing.T) {
	c := startCluster(t, localcluster.Options{Settings: map[string]string{
		"gc.grace_period": "1h", "gc.trash_period": "1h", "storage.min_hedge_delay": "10s",
	}})
	c.abandonUpload(testcluster.GenerateContent(-1, 10*blockSize))
	require.Zero(t, c.runGC().TrashedCopies)

	editor := c.CreateDevice("editor", "laptop")
	for _, arguments := range [][]string{{"gc", "run"}, {"gc", "resume"}, {"fsck"}} {
		require.Contains(t, c.RunCLI(editor.Token, arguments...).Stderr, api.CodeForbidden)
	}
	require.Contains(t, c.RunCLI(c.AdminToken, "gc", "run", "--grace-period=-1s").Stderr, api.CodeInvalidRequest)

	c.updateSetting("gc.suspended", "true")
	refused := c.RunCLI(c.AdminToken, "gc", "run", "--grace-period=0s")
	require.Equal(t, 1, refused.ExitCode)
	require.Contains(t, refused.Stderr, "tessera gc resume")
	require.Zero(t, c.RunCLI(c.AdminToken, "gc", "resume").ExitCode)

	report, err := c.Admin.RunGC(t.Context(), api.GCRequest{GracePeriod: "0s"})
	require.NoError(t, err)
	require.EqualValues(t, 30, report.TrashedCopies)
	require.Equal(t, 30, c.countRecords())
}

func TestSavesOfGarbageContentSurviveConcurrentCycles(t *testing.T) {
	c := startCluster(t, localcluster.Options{PartitionCount: 16, Settings: map[string]string{"gc.interval": "1s"}})
	c.waitForStatus("a periodic cycle has started", func(status api.Cluster) bool { return status.GCEpoch > 1 })
	scratch := c.CreateNamespace(c.Admin, "scratch")
	stopCycles := c.repeatInBackground(func(int) { c.runGC() })
	for index := range 40 {
		content := revision{seed: int(c.lastSeed.Load()) + 1, blockCount: 4}.generateContent()
		c.abandonUpload(content[:2*blockSize])
		_, err := c.Admin.WriteFile(t.Context(), scratch, fmt.Sprint(index), 0, content[2*blockSize:])
		require.NoError(t, err)
		_, err = c.Admin.Purge(t.Context(), scratch, fmt.Sprint(index))
		require.NoError(t, err)
		c.saveFile(fmt.Sprint("file-", index), 0, 4)
	}
	stopCycles()
	c.runGC()
	c.requireIntact()
}
