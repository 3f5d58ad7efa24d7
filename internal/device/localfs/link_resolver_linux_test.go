package localfs

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResolveLinksFindsPathsThatReturnToTheRoot(t *testing.T) {
	basePath := t.TempDir()
	rootPath := filepath.Join(basePath, "synced")
	for _, directoryPath := range []string{"synced/v1", "synced/v2/shot", "external/nested", "bin"} {
		require.NoError(t, os.MkdirAll(filepath.Join(basePath, directoryPath), 0o700))
	}
	require.NoError(t, os.WriteFile(filepath.Join(basePath, "bin/python3.11"), nil, 0o600))
	for linkPath, target := range map[string]string{
		"link": "synced/v1", "external/nested/shot": "../../synced/v2/shot", "external/self": ".", "bin/python3": "python3.11", "root": "synced",
		"synced/chained": filepath.Join(basePath, "link"), "synced/nested": "../external", "synced/python": "../bin/python3",
		"synced/dangling": "../absent", "synced/loop": "loop", "synced/root": "../root",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(basePath, linkPath)))
	}
	var resolver LinkResolver
	for linkPath, expected := range map[string][]string{"chained": {"v1"}, "nested": {"v2/shot"}, "root": {"."}, "python": nil, "dangling": nil, "loop": nil} {
		targetPaths, err := resolver.ResolveLinks(t.Context(), rootPath, []string{linkPath}, nil)
		require.NoError(t, err, linkPath)
		require.Equal(t, expected, targetPaths, linkPath)
	}
}

func TestBlockedResolutionFailsLaterOnesUntilItReturns(t *testing.T) {
	var resolver LinkResolver
	ctx, cancel := context.WithCancel(t.Context())
	release := make(chan struct{})
	_, err := resolver.runResolution(ctx, func() ([]string, error) { cancel(); <-release; return nil, nil })
	require.ErrorIs(t, err, context.Canceled)
	_, err = resolver.ResolveLinks(t.Context(), t.TempDir(), nil, nil)
	require.ErrorIs(t, err, errResolutionTimeout)
	close(release)
	require.Eventually(t, func() bool { return !resolver.isRunning.Load() }, time.Minute, time.Millisecond)
	_, err = resolver.ResolveLinks(t.Context(), t.TempDir(), nil, nil)
	require.NoError(t, err)
}
