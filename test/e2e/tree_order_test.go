package e2e

import (
	"math/rand/v2"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestRestoreAndCopyPairEntriesOfAnyNames(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	namespace, random := f.CreateNamespace(f.Admin, "names"), rand.New(rand.NewPCG(1, 0))
	// "a" is a prefix of names whose next byte sorts before and after the slash.
	names := []string{"a", "a b", "a.b", "a0", "B", "c", "\u00c9", "e\u0301x", "\u00df", "z"}
	describeTree := func(root string) map[string]string {
		entries := map[string]string{}
		for file, err := range f.Admin.List(t.Context(), namespace, client.Tree, client.Query{Path: root, Limit: 7}) {
			require.NoError(t, err)
			entries[file.Path[len(root):]] = string(file.Kind) + file.Target
		}
		return entries
	}
	changeTree := func() (seq api.Seq) {
		for range 60 {
			entryPath := "tree"
			for range 1 + random.IntN(3) {
				entryPath = path.Join(entryPath, names[random.IntN(len(names))])
			}
			operation := api.Operation{Op: api.OpSymlink, Path: entryPath, Attributes: api.Attributes{Target: names[random.IntN(len(names))]}}
			if existing, err := f.Admin.Stat(t.Context(), namespace, client.Query{Path: entryPath}); err == nil {
				operation = api.NewDeleteOperation(existing, seq)
			}
			if result, err := f.Admin.Apply(t.Context(), namespace, operation); api.GetCode(err) != api.CodeConflict { // A parent may be a symlink.
				require.NoError(t, err)
				seq = result.Seq
			}
		}
		return seq
	}
	past := client.Location{Namespace: namespace, Path: "tree", Seq: changeTree()}
	expected := describeTree("tree")
	changeTree()
	require.NotEqual(t, expected, describeTree("tree"))
	var reportedCount int
	result, err := f.Admin.Restore(client.WithTreeProgress(t.Context(), func(doneCount, _ int) { reportedCount = doneCount }), past)
	require.NoError(t, err)
	require.Equal(t, expected, describeTree("tree"))
	require.Equal(t, result.OperationCount, reportedCount)
	for attempt := range 2 {
		result, err = f.Admin.Copy(t.Context(), past, client.Location{Namespace: namespace, Path: "copy"})
		require.NoError(t, err)
		require.Equal(t, attempt == 1, result.OperationCount == 0)
		require.Equal(t, expected, describeTree("copy"))
	}
}
