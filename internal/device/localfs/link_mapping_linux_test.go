package localfs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// X196. The mount point does not exist, so any access to it would fail.
func TestResolveLinksReadsOnlyMappedPaths(t *testing.T) {
	basePath, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	mountpoint, backingPath := filepath.Join(basePath, "mount"), filepath.Join(basePath, "backing")
	for _, directoryPath := range []string{"backing/v1", "backing/v2", "external"} {
		require.NoError(t, os.MkdirAll(filepath.Join(basePath, directoryPath), 0o700))
	}
	for linkPath, target := range map[string]string{
		"backing/relative": "v1", "backing/absolute": mountpoint + "/relative", "backing/nested": "../external", "external/back": "../mount/v2", "backing/loop": "loop",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(basePath, linkPath)))
	}
	mapPath := func(path string) string { return strings.Replace(path, mountpoint, backingPath, 1) }
	var resolver LinkResolver
	for linkPath, expected := range map[string][]string{"relative": {"v1"}, "absolute": {"v1"}, "nested": {"v2"}, "loop": nil} {
		targetPaths, err := resolver.ResolveLinks(t.Context(), mountpoint, []string{linkPath}, mapPath)
		require.NoError(t, err, linkPath)
		require.Equal(t, expected, targetPaths, linkPath)
	}
}
