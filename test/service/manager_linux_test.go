package service

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestManager(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("TMPDIR", t.TempDir())
	for name, run := range map[string]func(*testing.T, *testcluster.Cluster, testcluster.Device){
		"LazyEngine": testLazyEngine, "UnsentChangesOpenEngine": testUnsentChangesOpenEngine, "FailureIsIsolated": testFailureIsIsolated,
		"OneNamespaceTwice": testOneNamespaceTwice, "Memberships": testMemberships, "ThrottledVerification": testThrottledVerification,
	} {
		t.Run(name, func(t *testing.T) { run(t, cluster, cluster.CreateDevice("ana", name)) })
	}
}

func startManager(t *testing.T, device testcluster.Device) *syncer.Manager {
	manager := syncer.NewManager(t.Context(), syncer.Config{Options: engine.NewDefaultOptions(), Client: device.Client, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(manager.Close)
	return manager
}

func newDirectory(t *testing.T, namespace api.NamespaceID) syncer.Directory {
	path, err := syncer.ResolvePath(filepath.Join(t.TempDir(), "root"))
	require.NoError(t, err)
	return syncer.Directory{Path: path, Binding: syncer.Binding{Namespace: namespace}}
}

// newLazyDirectory counts the engines of the directory in startCount.
func newLazyDirectory(t *testing.T, namespace api.NamespaceID, startCount *atomic.Int64) syncer.Directory {
	directory := newDirectory(t, namespace)
	directory.IdleTimeout = time.Millisecond
	directory.Frontend = &syncer.Frontend{Configure: func(*engine.Config) error { startCount.Add(1); return nil }}
	return directory
}

func waitForLocalFile(t *testing.T, path, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, path+" has "+expected, func() bool {
		content, _ := os.ReadFile(path)
		return string(content) == expected
	})
}

func waitForRemoteFile(t *testing.T, device testcluster.Device, namespace api.NamespaceID, path, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, "the server has "+path, func() bool {
		content, _ := device.ReadFile(t.Context(), namespace, path, 0)
		return string(content) == expected
	})
}

func writeRemoteFile(t *testing.T, device testcluster.Device, namespace api.NamespaceID, path, content string) {
	t.Helper()
	_, err := device.WriteFile(t.Context(), namespace, path, 0, []byte(content))
	require.NoError(t, err)
}

func waitUntilIdle(t *testing.T, handle *syncer.Handle) {
	t.Helper()
	testcluster.WaitUntil(t, "the engine is closed", func() bool { return !handle.IsOpen() && handle.GetStatus(t.Context()).State == status.Synced })
}

func testLazyEngine(t *testing.T, cluster *testcluster.Cluster, ana testcluster.Device) {
	var startCount atomic.Int64
	directory := newLazyDirectory(t, cluster.CreateNamespace(ana.Client, "lazy"), &startCount)
	manager := startManager(t, ana)
	handle := manager.Add(directory)[0]
	waitUntilIdle(t, handle)
	require.NoDirExists(t, directory.Path)

	_, release, err := handle.Acquire(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory.Path, "local"), []byte("1"), 0o644))
	handle.RequestScan("local", false)
	release()
	waitUntilIdle(t, handle)
	content, err := ana.ReadFile(t.Context(), directory.Namespace, "local", 0)
	require.NoError(t, err)
	require.Equal(t, "1", string(content))

	handle.Remove()
	_, _, err = handle.Acquire(t.Context())
	require.ErrorIs(t, err, syncer.ErrStopped)
	previousCount := startCount.Load()
	handle = manager.Add(directory)[0]
	waitUntilIdle(t, handle)
	require.Equal(t, previousCount, startCount.Load())
	require.Equal(t, 1, handle.GetLastReport().EntryCount)

	writeRemoteFile(t, ana, directory.Namespace, "remote", "2")
	waitForLocalFile(t, filepath.Join(directory.Path, "remote"), "2")
	waitUntilIdle(t, handle)
	require.NoError(t, handle.Call(t.Context(), func(running *engine.Engine) error {
		require.Equal(t, 2, running.BuildReport().EntryCount)
		return nil
	}))
}

func testUnsentChangesOpenEngine(t *testing.T, cluster *testcluster.Cluster, ana testcluster.Device) {
	directory := newLazyDirectory(t, cluster.CreateNamespace(ana.Client, "unsent"), new(atomic.Int64))
	manager := startManager(t, ana)
	handle := manager.Add(directory)[0]
	require.NoError(t, handle.Call(t.Context(), func(*engine.Engine) error { return nil }))
	waitUntilIdle(t, handle)
	_, _, err := handle.Acquire(t.Context())
	require.NoError(t, err)
	manager.Close()
	require.NoError(t, os.WriteFile(filepath.Join(directory.Path, "unsent"), []byte("1"), 0o644))
	startManager(t, ana).Add(directory)
	waitForRemoteFile(t, ana, directory.Namespace, "unsent", "1")
}

func testFailureIsIsolated(t *testing.T, cluster *testcluster.Cluster, ana testcluster.Device) {
	healthy, failing := newDirectory(t, cluster.CreateNamespace(ana.Client, "healthy")), newDirectory(t, cluster.CreateNamespace(ana.Client, "failing"))
	var isRepaired atomic.Bool
	failing.Frontend = &syncer.Frontend{Configure: func(*engine.Config) error {
		if isRepaired.Load() {
			return nil
		}
		return os.ErrInvalid
	}}
	writeRemoteFile(t, ana, healthy.Namespace, "file", "1")
	writeRemoteFile(t, ana, failing.Namespace, "file", "2")
	handles := startManager(t, ana).Add(healthy, failing)
	_, _, err := handles[1].Acquire(t.Context())
	require.ErrorIs(t, err, os.ErrInvalid)
	report := handles[1].GetStatus(t.Context())
	require.Equal(t, status.Paused, report.State)
	require.Equal(t, os.ErrInvalid.Error(), report.Reason)

	waitForLocalFile(t, filepath.Join(healthy.Path, "file"), "1")
	require.NoError(t, os.Remove(filepath.Join(healthy.Path, "file")))
	waitForRemoteFile(t, ana, healthy.Namespace, "file", "")
	isRepaired.Store(true)
	waitForLocalFile(t, filepath.Join(failing.Path, "file"), "2")
}

func testOneNamespaceTwice(t *testing.T, cluster *testcluster.Cluster, ana testcluster.Device) {
	namespace := cluster.CreateNamespace(ana.Client, "twice")
	first, second := newDirectory(t, namespace), newDirectory(t, namespace)
	handles := startManager(t, ana).Add(first, second)
	writeRemoteFile(t, ana, namespace, "early", "1")
	waitForLocalFile(t, filepath.Join(first.Path, "early"), "1")
	waitForLocalFile(t, filepath.Join(second.Path, "early"), "1")
	handles[0].Remove()
	writeRemoteFile(t, ana, namespace, "late", "2")
	waitForLocalFile(t, filepath.Join(second.Path, "late"), "2")
	require.NoFileExists(t, filepath.Join(first.Path, "late"))
}

func testThrottledVerification(t *testing.T, cluster *testcluster.Cluster, ana testcluster.Device) {
	directory := newDirectory(t, cluster.CreateNamespace(ana.Client, "throttled"))
	for _, name := range []string{"a", "b", "c", "d"} {
		writeRemoteFile(t, ana, directory.Namespace, name, name)
	}
	require.Zero(t, cluster.RunCLI(ana.Token, "sync", "--once", "throttled", directory.Path).ExitCode)
	crashed := cluster.NewCommand(ana.Token, "sync", "throttled", directory.Path)
	require.NoError(t, crashed.Start())
	require.NoError(t, os.WriteFile(filepath.Join(directory.Path, "before"), []byte("1"), 0o644))
	waitForRemoteFile(t, ana, directory.Namespace, "before", "1")
	require.NoError(t, crashed.Process.Kill())
	require.Error(t, crashed.Wait())

	manager := syncer.NewManager(t.Context(), syncer.Config{Options: engine.NewDefaultOptions(), VerificationRate: 1, Client: ana.Client, Logger: slog.New(slog.DiscardHandler)})
	defer manager.Close()
	handle := manager.Add(directory)[0]
	require.NoError(t, os.WriteFile(filepath.Join(directory.Path, "after"), []byte("2"), 0o644))
	waitForRemoteFile(t, ana, directory.Namespace, "after", "2")
	_, err := ana.WriteFile(t.Context(), directory.Namespace, "c", 3, []byte("replaced"))
	require.NoError(t, err)
	waitForLocalFile(t, filepath.Join(directory.Path, "c"), "replaced")
	testcluster.WaitUntil(t, "files wait for their verification", func() bool {
		return slices.ContainsFunc(handle.GetStatus(t.Context()).Pending, func(item status.Item) bool { return strings.Contains(item.Reason, "to be verified") })
	})
	handle.SendRequest(ipc.FinishVerification)
	testcluster.WaitUntil(t, "all files are verified", func() bool { return handle.GetStatus(t.Context()).State == status.Synced })
}

func testMemberships(t *testing.T, cluster *testcluster.Cluster, ana testcluster.Device) {
	ben, cachePath := cluster.CreateDevice("ben", "laptop"), filepath.Join(t.TempDir(), "cache", "namespaces.json")
	var namespaces []api.Namespace
	changeCount := 0
	recordChange := func(changed []api.Namespace) { namespaces, changeCount = changed, changeCount+1 }
	namespace := cluster.CreateNamespace(ana.Client, "followed", "ben")
	isListed := func() bool {
		return slices.ContainsFunc(namespaces, func(listed api.Namespace) bool { return listed.ID == namespace })
	}
	require.NoError(t, syncer.NewMembershipFollower(ben.Client, cachePath, recordChange).Refresh(t.Context()))
	require.True(t, isListed())

	namespaces = nil
	follower := syncer.NewMembershipFollower(ben.Client, cachePath, recordChange)
	require.True(t, isListed())
	writeRemoteFile(t, ana, namespace, "file", "1")
	require.NoError(t, follower.Refresh(t.Context()))
	require.Equal(t, 2, changeCount)
	require.NoError(t, ana.RemoveMember(t.Context(), namespace, "ben"))
	testcluster.WaitUntil(t, "the namespace is gone", func() bool { return follower.Refresh(t.Context()) == nil && !isListed() })
}
