package repair

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestFsckNamesCurrentAndOldRevisionsWithLostBlocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	current, old := c.saveFile("art/logo.psd", 0, 4), c.saveFile("cut.prproj", 0, 4)
	successor := c.saveFile(old.path, old.seq, 4)
	c.waitForThreeCopies()
	require.Zero(t, c.RunCLI(c.AdminToken, "fsck").ExitCode)

	c.corruptCopies(current.getBlockHash(1), 3)
	c.corruptCopies(old.getBlockHash(2), 3)
	result := c.RunCLI(c.AdminToken, "fsck")
	require.Equal(t, 1, result.ExitCode)
	for _, damaged := range []revision{current, old} {
		require.Contains(t, result.Stdout, fmt.Sprintf("project:%s revision %d ", damaged.path, damaged.seq))
		_, err := c.Admin.ReadFile(newShortContext(t), c.namespace, damaged.path, damaged.seq)
		require.Error(t, err)
	}
	require.NotContains(t, result.Stdout, fmt.Sprintf("revision %d ", successor.seq))

	require.Zero(t, c.runGC().TrashedCopies)
	report := c.runFsck()
	require.Equal(t, []uint64{12, 2, 0}, []uint64{report.CheckedBlocks, report.LostBlocks, report.UnderReplicatedBlocks})

	// Saving the same bytes under any name restores the lost blocks.
	for _, damaged := range []revision{current, old} {
		_, err := c.Admin.WriteFile(t.Context(), c.namespace, fmt.Sprint("recovered-", damaged.seq), 0, damaged.generateContent())
		require.NoError(t, err)
	}
	c.requireIntact()
}

func TestFsckReportsACorruptCopyAndRepairReplacesIt(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	saved := c.saveFile("take.wav", 0, 300)
	c.waitForThreeCopies()
	c.corruptCopies(saved.getBlockHash(7), 1)
	report := c.runFsck()
	require.True(t, report.Damaged)
	require.EqualValues(t, 1, report.CorruptCopies)
	require.Equal(t, saved.getBlockHash(7).String(), report.Blocks[0].Hash)
	testcluster.WaitUntil(t, "the copy is replaced", func() bool { return !c.runFsck().Damaged })
	c.requireIntact()
}

func TestScrubReplacesCorruptCopiesThatNobodyReads(t *testing.T) {
	c := startCluster(t, localcluster.Options{Settings: map[string]string{"scrub.interval": "1s", "storage.min_hedge_delay": "10s"}})
	saved := c.saveFile("take.wav", 0, 20)
	c.waitForThreeCopies()
	recordCount := c.countRecords()
	c.corruptCopies(saved.getBlockHash(3), 2)
	testcluster.WaitUntil(t, "two new copies are written", func() bool { return c.countRecords() >= recordCount+2 })
	testcluster.WaitUntil(t, "the copies are durable", func() bool { return c.RunCLI(c.AdminToken, "fsck", "--quick").ExitCode == 0 })
	c.requireIntact()
}

// newShortContext ends the SDK's retries of a read that cannot succeed.
func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}
