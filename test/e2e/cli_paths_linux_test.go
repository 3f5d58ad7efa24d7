package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestFileCommandsWithSpecialPaths(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.saveFile("docs/cut", 0, 5)
	archive := f.CreateNamespace(f.Admin, "archive")

	// A namespace root is copied under the name of its namespace, and is never moved.
	f.runAsAdmin(2, "mv", "project:", "archive:moved")
	require.Empty(t, f.readTree(archive))
	f.runAsAdmin(0, "cp", "project:", "archive:", "--whole-namespace")
	require.Contains(t, f.readTree(archive), "project/docs/cut")

	// This file reports a size of 0, and the destination is a directory without a trailing slash.
	expected, err := os.ReadFile("/proc/version")
	require.NoError(t, err)
	f.runAsAdmin(0, "put", "/proc/version", "project:docs")
	require.Equal(t, string(expected), f.runAsAdmin(0, "get", "project:docs/version", "-"))
	f.runAsAdmin(2, "put", "-", "project:docs/")
	f.runAsAdmin(3, "put", "/proc/version", "project:docs/cut/child")

	// A path in a synced directory stands for its remote path.
	directory := t.TempDir()
	localPath := filepath.Join(directory, "docs", "cut")
	f.runAsAdmin(0, "sync", "project", directory, "--once")
	require.Contains(t, f.runAsAdmin(0, "log", localPath), "create docs/cut")
	bob := f.CreateDevice("bob", "laptop")
	f.runAsAdmin(0, "share", "project", "bob")
	f.runAs(bob.Token, 0, "lock", localPath)

	// A move between namespaces that cannot delete its source copies nothing.
	require.Contains(t, f.runAsAdmin(1, "mv", "project:docs/cut", "archive:"), "nothing was changed")
	f.runAsAdmin(1, "get", "archive:cut", "-")
	f.runAs(bob.Token, 0, "unlock", localPath)
}
