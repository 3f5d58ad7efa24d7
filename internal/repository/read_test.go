package repository

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

// failingStore fails the reads of the names that begin with one of prefixes.
type failingStore struct {
	*memoryStore
	prefixes []string
}

func (s *failingStore) Read(ctx context.Context, name string, offset int64, buffer []byte) error {
	for _, prefix := range s.prefixes {
		if strings.HasPrefix(name, prefix) {
			return objectstore.ErrReadFailed
		}
	}
	return s.memoryStore.Read(ctx, name, offset, buffer)
}

// requireRepairOfOnePack checks that only the blocks of the damaged pack are missing, until a verification and a backup.
func requireRepairOfOnePack(t *testing.T, cluster *fakeCluster, store objectstore.Store, packName string) {
	missingCount, err := restorePoint(t.Context(), store, "", map[block.Ref][]byte{})
	require.NoError(t, err)
	require.Positive(t, missingCount)
	report := verifyStore(t, store, VerifyOptions{})
	require.Len(t, report.DamagedObjects, 1)
	require.Equal(t, packName, report.DamagedObjects[0].Name)
	require.Equal(t, missingCount, cluster.requireBackup(t, store).NewBlockCount)
	requireRestoredBlocks(t, store, "1", cluster.blocks)
}

func TestObjectThatFailsWhileOthersAreReadIsDamaged(t *testing.T) {
	cluster, store := newFakeCluster(), &failingStore{memoryStore: newMemoryStore()}
	cluster.addBlocks(20)
	cluster.requireBackup(t, store)
	store.prefixes = store.listNames(packDirectory)[:1]
	requireRepairOfOnePack(t, cluster, store, store.prefixes[0])
}

func TestStoreThatFailsEveryReadIsNotDamaged(t *testing.T) {
	cluster, store := newFakeCluster(), &failingStore{memoryStore: newMemoryStore()}
	cluster.addBlocks(5)
	cluster.requireBackup(t, store)
	opened, err := Open(t.Context(), store, testPassword)
	require.NoError(t, err)
	store.prefixes = []string{packDirectory, keyDirectory}
	_, err = opened.Verify(t.Context(), VerifyOptions{}, new(Progress))
	require.ErrorIs(t, err, objectstore.ErrReadFailed)
	require.Empty(t, store.listNames(damageDirectory))
}

func TestDirectoryEntryThatCannotBeReadIsDamaged(t *testing.T) {
	cluster, path := newFakeCluster(), t.TempDir()
	cluster.addBlocks(20)
	cluster.requireBackup(t, openDirectory(t, path))
	packPaths, err := filepath.Glob(filepath.Join(path, packDirectory, "*", "*"))
	require.NoError(t, err)
	// A loop of symlinks fails each system call, as a damaged inode does.
	require.NoError(t, os.Remove(packPaths[0]))
	require.NoError(t, os.Symlink(packPaths[0], packPaths[0]))
	requireRepairOfOnePack(t, cluster, openDirectory(t, path), filepath.ToSlash(packPaths[0][len(path)+1:]))
}

func TestBackupThatAnotherOvertakesExportsAgain(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(1)
	require.NoError(t, cluster.runInterruptedBackup(t, store, func() error {
		cluster.addBlocks(5)
		_, err := cluster.runBackup(t, store)
		return err
	}))
	requireRestoredBlocks(t, store, "", cluster.blocks)
}
