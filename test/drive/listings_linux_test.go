package drive

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

const largeDirectoryLength = 1500

// testLargeDirectories uses each directory at once, while most of its stubs are not yet written.
func testLargeDirectories(t *testing.T, ana, ben *device) {
	getName := func(index int) string { return fmt.Sprintf("frame %04d", index) }
	for _, directory := range []string{"read", "created", "renamed"} {
		commit := client.Commit{IdempotencyKey: client.NewIdempotencyKey()}
		for index := range largeDirectoryLength {
			commit.Operations = append(commit.Operations, api.Operation{Op: api.OpPut, Path: directory + "/" + getName(index)})
		}
		_, err := ben.Commit(t.Context(), ben.namespace, commit)
		require.NoError(t, err)
	}
	ana.startDrive()
	entries, err := os.ReadDir(ana.getPath("read"))
	require.NoError(t, err)
	require.Len(t, entries, largeDirectoryLength)
	require.Equal(t, largeDirectoryLength, strings.Count(ana.runShell("ls -l read"), "\n-rw"))

	_, err = os.OpenFile(ana.getPath("created/"+getName(largeDirectoryLength/2)), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	require.ErrorIs(t, err, os.ErrExist)
	ana.writeFile("created/new", "new")
	require.NoError(t, os.Remove(ana.getPath("created/"+getName(1))))
	entries, err = os.ReadDir(ana.getPath("created"))
	require.NoError(t, err)
	require.Len(t, entries, largeDirectoryLength)

	ana.writeFile("renamed/"+getName(7), "edited")
	require.NoError(t, os.Rename(ana.getPath("renamed"), ana.getPath("final")))
	require.Error(t, os.Remove(ana.getPath("final")))
	ana.waitUntilSynced()
	listing, err := ben.ListPage(t.Context(), ben.namespace, client.Tree, client.Query{Limit: api.MaxListLimit})
	require.NoError(t, err)
	require.Len(t, listing.Files, 3*(1+largeDirectoryLength))
	require.Equal(t, "edited", ana.readFile("final/"+getName(7)))
	require.Empty(t, ben.listConflicts())
}
