package repository

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

// discardingStore acknowledges the writes beneath directory, and stores none of them.
type discardingStore struct {
	*memoryStore
	directory string
}

func (s discardingStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, s.directory+"/") {
		return nil
	}
	return s.memoryStore.Put(ctx, name, data)
}

func TestBackupFailsIfAnAcknowledgedWriteIsNotStored(t *testing.T) {
	for _, directory := range []string{keyDirectory, packDirectory, metadataDirectory, pointDirectory} {
		cluster, store := newFakeCluster(), newMemoryStore()
		cluster.addBlocks(10)
		_, err := cluster.runBackup(t, discardingStore{store, directory})
		require.Error(t, err, directory)
		require.Empty(t, store.listNames(pointDirectory), directory)
		cluster.requireBackup(t, store)
		requireRestoredBlocks(t, store, "", cluster.blocks)
	}
}

// interruptedCluster calls beforeFetch before it sends any block.
type interruptedCluster struct {
	*fakeCluster
	beforeFetch func() error
}

func (c interruptedCluster) FetchBackupBlocks(ctx context.Context, historyID string, refs block.List, receive func(block.Ref, []byte)) error {
	if err := c.beforeFetch(); err != nil {
		return err
	}
	return c.fakeCluster.FetchBackupBlocks(ctx, historyID, refs, receive)
}

func (c *fakeCluster) runInterruptedBackup(t *testing.T, store objectstore.Store, beforeFetch func() error) error {
	_, err := (&Backup{Source: interruptedCluster{c, sync.OnceValue(beforeFetch)}, Store: store, Password: testPassword}).Run(t.Context())
	return err
}

func openDirectory(t *testing.T, path string) objectstore.Store {
	store, err := objectstore.Open(path, nil)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func TestBackupFailsIfAReusedPackDisappears(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(5)
	cluster.requireBackup(t, store)
	cluster.addBlocks(1)
	reusedName := store.listNames(packDirectory)[0]
	require.ErrorContains(t, cluster.runInterruptedBackup(t, store, func() error {
		delete(store.objects, reusedName)
		return nil
	}), reusedName)
}

func TestBackupWritesNothingToADirectoryThatReplacesItsRepository(t *testing.T) {
	cluster, parent := newFakeCluster(), t.TempDir()
	first, second, detached := filepath.Join(parent, "first"), filepath.Join(parent, "second"), filepath.Join(parent, "detached")
	cluster.requireBackup(t, openDirectory(t, first))
	cluster.requireBackup(t, openDirectory(t, second))
	cluster.addBlocks(5)
	require.ErrorContains(t, cluster.runInterruptedBackup(t, openDirectory(t, first), func() error {
		if err := os.Rename(first, detached); err != nil {
			return err
		}
		return os.Rename(second, first)
	}), "unmounted, moved or replaced")
	for _, path := range []string{first, detached} {
		report := verifyStore(t, openDirectory(t, path), VerifyOptions{})
		require.False(t, report.IsDamaged)
		require.Len(t, report.Points, 1)
	}
}

func TestVerificationOfADetachedDirectoryIsNotDamage(t *testing.T) {
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "repository")
	cluster.requireBackup(t, openDirectory(t, path))
	opened, err := Open(t.Context(), openDirectory(t, path), testPassword)
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, path+".detached"))
	require.NoError(t, os.Mkdir(path, 0o700))
	_, err = opened.Verify(t.Context(), VerifyOptions{}, new(Progress))
	require.ErrorContains(t, err, "unmounted, moved or replaced")
}

func TestPacksBehindSymlinksAreListed(t *testing.T) {
	cluster, path, bulkDirectory := newFakeCluster(), t.TempDir(), t.TempDir()
	cluster.addBlocks(5)
	cluster.requireBackup(t, openDirectory(t, path))
	packDirectories, err := filepath.Glob(filepath.Join(path, packDirectory, "*"))
	require.NoError(t, err)
	for _, directory := range packDirectories {
		target := filepath.Join(bulkDirectory, filepath.Base(directory))
		require.NoError(t, os.Rename(directory, target))
		require.NoError(t, os.Symlink(target, directory))
	}
	require.NoError(t, os.Symlink(".", filepath.Join(path, packDirectory, "loop")))
	require.Zero(t, cluster.requireBackup(t, openDirectory(t, path)).NewBlockCount)
	requireRestoredBlocks(t, openDirectory(t, path), "", cluster.blocks)
}
