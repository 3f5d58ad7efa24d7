package sync

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// formerChunking stands for a setting that the cluster had when a file was saved.
var formerChunking = block.Chunking{Chunker: block.ContentDefined, BlockSize: 16 << 10}

var originalData, editedData = testcluster.GenerateContent(10, 200_000), testcluster.GenerateContent(11, 200_000)

func (d *device) requireOnlyFile(name string, expected []byte) {
	require.Equal(d.t, []string{".", name}, slices.Sorted(maps.Keys(d.describeTree())))
	require.True(d.t, d.hasLocalContent(name, expected))
	d.requireRemoteContent(name, expected)
}

var chunkingScenarios = map[string]scenario{
	"chmod after a change of chunking is no edit": func(_ *testing.T, ana, ben *device) {
		ana.saveRemotely("cut", originalData, formerChunking)
		ana.syncOnce(0)
		ben.syncOnce(0)
		ana.saveByRename("cut", editedData)
		ben.runShell("chmod +x cut")
		ben.syncOnce(0)
		ana.syncOnce(0)
		ben.syncOnce(0)
		ana.requireOnlyFile("cut", editedData)
		ben.requireOnlyFile("cut", editedData)
	},
	"an existing copy with another block list is adopted": func(t *testing.T, ana, ben *device) {
		ana.saveRemotely("cut", originalData, formerChunking)
		ben.saveByRename("cut", originalData)
		ben.syncOnce(0)
		ben.requireOnlyFile("cut", originalData)
		require.Equal(t, 1, ben.countRevisions("cut"))
	},
	"the same edit with another block list is no conflict": func(_ *testing.T, ana, ben *device) {
		ana.saveRemotely("cut", originalData, block.Chunking{})
		ben.syncOnce(0)
		ben.saveByRename("cut", editedData)
		ana.saveRemotely("cut", editedData, formerChunking)
		ben.syncOnce(0)
		ben.requireOnlyFile("cut", editedData)
	},
	"an edit wins over a revision that only changes the block list": func(_ *testing.T, ana, ben *device) {
		ana.saveRemotely("cut", originalData, block.Chunking{})
		ben.syncOnce(0)
		ben.saveByRename("cut", editedData)
		ana.saveRemotely("cut", originalData, formerChunking)
		ben.syncOnce(0)
		ben.requireOnlyFile("cut", editedData)
	},
	"a revision that only changes the block list is neither downloaded nor unread": func(t *testing.T, ana, ben *device) {
		ana.saveRemotely("cut", originalData, block.Chunking{})
		ben.startSync()
		ben.waitForFile("cut")
		require.True(t, ben.hasLocalContent("cut", originalData)) // An application loads the file.
		ana.saveRemotely("cut", originalData, formerChunking)
		report := ben.waitForReport("the revision is applied", func(report status.Report) bool { return report.Cursor == 2 && report.State == status.Synced })
		ben.saveByRename("cut", editedData)
		require.Zero(t, ben.waitForState(status.Synced).ConflictCount)
		ben.requireOnlyFile("cut", editedData)
		require.EqualValues(t, len(originalData), report.DownloadedBytes)
	},
	"edits that differ in the last byte conflict whatever their block lists": func(t *testing.T, ana, ben *device) {
		ana.saveRemotely("cut", originalData, block.Chunking{})
		ben.syncOnce(0)
		localData, remoteData := slices.Clone(originalData), slices.Clone(originalData)
		localData[len(localData)-1]++
		remoteData[len(remoteData)-1]--
		ben.saveByRename("cut", localData)
		ana.saveRemotely("cut", remoteData, formerChunking)
		testcluster.RunCommand(t, ben.cluster.NewCommand(ben.Token, "sync", "--once", ben.namespace.String(), ben.root))
		names := slices.Sorted(maps.Keys(ben.describeTree()))[1:]
		require.Len(t, names, 2)
		ben.requireRemoteContent(names[0], remoteData)
		ben.requireRemoteContent(names[1], localData)
	},
	"a file restored from a backup is recognized under its former block list": func(_ *testing.T, ana, ben *device) {
		ana.saveRemotely("cut", originalData, formerChunking)
		ben.syncOnce(0)
		ben.runShell("cp -p cut ../backup")
		ana.saveRemotely("cut", editedData, block.Chunking{})
		ben.syncOnce(0)
		ben.runShell("cp -p ../backup cut")
		ben.syncOnce(0)
		ben.requireOnlyFile("cut", editedData)
	},
}
