package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func startClusterWithSmallBlocks(t *testing.T) *cluster {
	return startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, PartitionCount: 8, Settings: map[string]string{
		"purge.enabled": "true", "block.size": "4096",
	}})
}

// saveVersions returns the first revision of a new file that has each of contents in turn.
func (c *cluster) saveVersions(path string, contents ...[]byte) (firstRevision, lastRevision api.Seq) {
	for index, content := range contents {
		result, err := c.Admin.WriteFile(c.t.Context(), c.namespace, path, lastRevision, content)
		require.NoError(c.t, err)
		if lastRevision = result.Revision; index == 0 {
			firstRevision = lastRevision
		}
	}
	return firstRevision, lastRevision
}

func (c *cluster) purgeSuperseded() (purgedPaths []string) {
	require.NoError(c.t, c.Admin.PurgeSuperseded(c.t.Context(), c.namespace, client.SupersededPurge{}, func(file api.FileInfo) {
		purgedPaths = append(purgedPaths, file.Path)
	}))
	return purgedPaths
}

func TestFsckRecordsALossBeforeItReportsIt(t *testing.T) {
	t.Parallel()
	c := startClusterWithSmallBlocks(t)
	const fileCount = 5 // The monitor can win the race for some of them.
	for index := range fileCount {
		content := testcluster.GenerateContent(index, 1000)
		require.NoError(t, c.saveFile(fmt.Sprint("file-", index), content))
		c.corruptCopies(content, 3)
		report, err := c.Admin.RunFsck(t.Context(), api.FsckRequest{})
		require.NoError(t, err)
		require.EqualValues(t, index+1, report.LostBlocks)
		lost, err := c.Admin.ListLostRanges(t.Context(), c.namespace, api.FilePosition{})
		require.NoError(t, err)
		require.Len(t, lost.Ranges, index+1)
	}
}

func TestPurgeKeepsTheVersionsBeforeOneWithAnUnnoticedLoss(t *testing.T) {
	t.Parallel()
	c := startClusterWithSmallBlocks(t)
	first, firstRevisions := testcluster.GenerateContent(1, 1000), map[string]api.Seq{}
	var damagedPrefixes [][]byte
	for index, path := range []string{"current", "deleted", "paged"} {
		last := testcluster.GenerateContent(10+index, 1000)
		if damagedPrefixes = append(damagedPrefixes, last); path == "paged" {
			last = append(make([]byte, 1100*4096), last...)
		}
		firstRevision, lastRevision := c.saveVersions(path, first, last)
		if firstRevisions[path] = firstRevision; path == "deleted" {
			_, err := c.commit(api.Operation{Op: api.OpDelete, Path: path, BaseRevision: lastRevision})
			require.NoError(t, err)
		}
	}
	repairable := testcluster.GenerateContent(2, 1000)
	c.saveVersions("repairable", first, repairable)
	c.saveVersions("emptied", first, nil)
	for _, prefix := range damagedPrefixes {
		c.corruptCopies(prefix, 3)
	}
	c.corruptCopies(repairable, 2)

	require.ElementsMatch(t, []string{"repairable", "emptied"}, c.purgeSuperseded())
	for path, revision := range firstRevisions {
		actual, err := c.Admin.ReadFile(t.Context(), c.namespace, path, revision)
		require.NoError(t, err, path)
		require.Equal(t, first, actual, path)
	}
	c.waitForAlarm("project:paged")
}

func TestPurgeVerifiesTheLastVersionOnFullDisks(t *testing.T) {
	t.Parallel()
	c := startClusterWithSmallBlocks(t)
	first, readable, lost := testcluster.GenerateContent(1, 1000), testcluster.GenerateContent(2, 1000), testcluster.GenerateContent(3, 1000)
	c.saveVersions("readable", first, readable)
	c.saveVersions("lost", first, append(testcluster.GenerateContent(4, 4096), lost...))
	c.fillDisks(c.ListNodes("storage"))
	c.corruptCopies(readable, 2)
	c.corruptCopies(testcluster.GenerateContent(4, 4096), 1)
	c.corruptCopies(lost, 3)
	require.Equal(t, []string{"readable"}, c.purgeSuperseded())
}

func TestPurgeVerifiesTheLastVersionWithoutNodesForThreeCopies(t *testing.T) {
	t.Parallel()
	c := startClusterWithSmallBlocks(t)
	c.saveVersions("readable", testcluster.GenerateContent(1, 1000), testcluster.GenerateContent(2, 1000))
	storageNodes := c.ListNodes("storage")
	c.fillDisks(storageNodes)
	require.NoError(t, storageNodes[0].Kill())
	require.Equal(t, []string{"readable"}, c.purgeSuperseded())
}

func TestImportRestoresBlocksWhoseLossIsUnnoticed(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, PartitionCount: 8})
	card, configuration := t.TempDir(), t.TempDir()
	runImport := func(flags ...string) {
		for path, content := range c.contents {
			require.NoError(t, os.WriteFile(filepath.Join(card, path), content, 0o600))
		}
		command := c.NewCommand(c.AdminToken, append([]string{"import", card, "project:"}, flags...)...)
		command.Env = append(command.Env, "XDG_CONFIG_HOME="+configuration, "XDG_CACHE_HOME="+configuration)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	const largeSize = 24 << 20 // A commit verifies only the first 16 MiB that it carries over.
	small, large := testcluster.GenerateContent(1, 1000), testcluster.GenerateContent(2, largeSize)
	c.contents["small.mov"], c.contents["large.mov"] = small, large
	runImport("--update")
	c.corruptCopies(small, 3)
	c.corruptCopies(large[20<<20:][:1000], 3)
	c.contents["large.mov"] = append(large, "appended tag"...)
	runImport("--update")
	require.Len(t, c.findCopies(small), 3)
	require.Len(t, c.findCopies(large[20<<20:][:1000]), 3)
	c.requireReadable()
}
