package repository

import (
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

func TestIncrementTransfersOnlyNewBlocksAndEachPointRestores(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(40)
	first, firstBlocks := cluster.requireBackup(t, store), maps.Clone(cluster.blocks)
	added := cluster.addBlocks(7)
	second := cluster.requireBackup(t, store)
	require.Equal(t, 47, cluster.fetchedCount)
	require.Equal(t, []int64{47, 7, added.Size()}, []int64{second.BlockCount, second.NewBlockCount, second.NewBlockBytes})
	requireRestoredBlocks(t, store, first.ID, firstBlocks)
	requireRestoredBlocks(t, store, "1", firstBlocks)
	requireRestoredBlocks(t, store, "", cluster.blocks)
	_, err := restorePoint(t.Context(), store, "3", nil)
	require.ErrorContains(t, err, `0 restore points match "3"`)

	resumed := maps.Clone(firstBlocks)
	_, err = restorePoint(t.Context(), store, "", resumed)
	require.NoError(t, err)
	require.Equal(t, cluster.blocks, resumed)

	for name, data := range store.objects {
		require.NotContains(t, string(data), "content of block", name)
		require.NotContains(t, string(data), string(added[0].Hash[:]), name)
		require.NotContains(t, string(data), "alice", name)
	}
}

func TestFailureOfAnyWriteKeepsEarlierPointsAndLosesNoStoredPack(t *testing.T) {
	for _, hasEarlierPoint := range []bool{false, true} {
		cluster, base := newFakeCluster(), newMemoryStore()
		if cluster.addBlocks(5); hasEarlierPoint {
			cluster.requireBackup(t, base)
		}
		earlierBlocks := maps.Clone(cluster.blocks)
		cluster.addBlocks(12)
		for step := 0; ; step++ {
			store := base.clone()
			store.remainingWriteCount, store.keepsFailedWrite = step/2, step%2 == 1
			_, err := cluster.runBackup(t, store)
			if err == nil {
				require.Greater(t, step, 16)
				break
			}
			require.ErrorIs(t, err, errInjected)
			if store.remainingWriteCount = -1; hasEarlierPoint {
				require.False(t, verifyStore(t, store, VerifyOptions{}).IsDamaged)
				requireRestoredBlocks(t, store, "1", earlierBlocks)
			}
			cluster.requireBackup(t, store)
			report := verifyStore(t, store, VerifyOptions{})
			require.False(t, report.IsDamaged)
			require.Equal(t, block.List(slices.Collect(maps.Keys(cluster.blocks))).Size(), report.VerifiedBytes, "each block is stored once")
			requireRestoredBlocks(t, store, "", cluster.blocks)
		}
	}
}

func TestDamageToAnyObjectIsReportedNeverRestoredAndRepairedByTheNextBackup(t *testing.T) {
	cluster, base := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(8)
	cluster.requireBackup(t, base)
	random := rand.New(rand.NewPCG(1, 0))
	damages := map[string]func(data []byte) []byte{
		"flipped bit": func(data []byte) []byte {
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			return data
		},
		"flipped last bit": func(data []byte) []byte { return append(data[:len(data)-1], data[len(data)-1]^1) },
		"truncated":        func(data []byte) []byte { return data[:random.IntN(len(data))] },
		"emptied":          func(data []byte) []byte { return data[:0] },
		"deleted":          func([]byte) []byte { return nil },
		"swapped":          func([]byte) []byte { return base.objects[base.listNames(metadataDirectory)[0]] },
	}
	for _, name := range base.listNames("") {
		directory, _, _ := strings.Cut(name, "/")
		for _, kind := range slices.Sorted(maps.Keys(damages)) {
			store := base.clone()
			if store.objects[name] = damages[kind](slices.Clone(base.objects[name])); kind == "deleted" {
				delete(store.objects, name)
			}
			// The trailers replace an index object, and an operator may delete a point.
			if slices.Equal(store.objects[name], base.objects[name]) || kind == "deleted" && (directory == indexDirectory || directory == pointDirectory) {
				continue
			}
			restored := map[block.Ref][]byte{}
			missingCount, err := restorePoint(t.Context(), store, "", restored)
			for ref, data := range restored {
				require.Equal(t, cluster.blocks[ref], data)
			}
			if err == nil {
				require.Len(t, restored, len(cluster.blocks)-int(missingCount))
			} else {
				require.ErrorContains(t, err, name+" is damaged", kind)
			}
			for range 2 {
				report := verifyStore(t, store, VerifyOptions{})
				require.True(t, report.IsDamaged, "%s %s", name, kind)
				require.Equal(t, name, report.DamagedObjects[0].Name, kind)
				require.Equal(t, err == nil && missingCount == 0, report.Points[0].IsWhole, "%s %s", name, kind)
			}

			summary := cluster.requireBackup(t, store)
			require.Less(t, summary.NewBlockCount, summary.BlockCount)
			requireRestoredBlocks(t, store, "", cluster.blocks)
			require.False(t, verifyStore(t, store, VerifyOptions{Point: "2"}).IsDamaged, "%s %s", name, kind)
			if directory != metadataDirectory && directory != pointDirectory {
				requireRestoredBlocks(t, store, "1", cluster.blocks)
				require.False(t, verifyStore(t, store, VerifyOptions{IsIndexOnly: true}).IsDamaged)
			}
		}
	}
}

func TestBackupReplacesMissingPacksAndIndexesWithoutAVerification(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(20)
	cluster.requireBackup(t, store)
	delete(store.objects, store.listNames(indexDirectory)[0])
	requireRestoredBlocks(t, store, "", cluster.blocks)
	require.Zero(t, cluster.requireBackup(t, store).NewBlockCount)
	require.Len(t, store.listNames(indexDirectory), 1)

	delete(store.objects, store.listNames(packDirectory)[0])
	require.True(t, verifyStore(t, store.clone(), VerifyOptions{IsIndexOnly: true}).IsDamaged)
	require.NotZero(t, cluster.requireBackup(t, store).NewBlockCount)
	requireRestoredBlocks(t, store, "", cluster.blocks)
}

func TestUnreachableStoreIsNotDamage(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(3)
	cluster.requireBackup(t, store)
	store.readError = errors.New("connection refused")
	opened, err := Open(t.Context(), store, testPassword)
	require.NoError(t, err)
	_, err = opened.Verify(t.Context(), VerifyOptions{}, new(Progress))
	require.ErrorIs(t, err, store.readError)
	require.Empty(t, store.listNames(damageDirectory))
	_, err = restorePoint(t.Context(), store, "", nil)
	require.ErrorIs(t, err, store.readError)
}

func TestPurgedBlockIsRecordedAndLostBlockFailsThePoint(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	purged := cluster.addBlocks(6)[0]
	cluster.fetchError = api.NewProblem(api.CodeBlockLost, "the block has no valid copy")
	_, err := cluster.runBackup(t, store)
	require.ErrorContains(t, err, "tessera fsck")
	_, err = restorePoint(t.Context(), store, "", nil)
	require.ErrorIs(t, err, ErrNoPoint)

	cluster.fetchError, cluster.isCollected[purged] = nil, true
	require.EqualValues(t, 1, cluster.requireBackup(t, store).PurgedBlockCount)
	require.False(t, verifyStore(t, store, VerifyOptions{}).IsDamaged)
	expected := maps.Clone(cluster.blocks)
	delete(expected, purged)
	requireRestoredBlocks(t, store, "", expected)

	cluster.isCollected[purged] = false // A user saves the same bytes again.
	require.EqualValues(t, 1, cluster.requireBackup(t, store).NewBlockCount)
	requireRestoredBlocks(t, store, "", cluster.blocks)
}

func TestConcurrentBackupsWithoutALockAreBothWhole(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	cluster.requireBackup(t, store)
	cluster.addBlocks(30)
	var backups errgroup.Group
	summaries := make([]Summary, 3)
	for index := range summaries {
		backups.Go(func() (err error) {
			summaries[index], err = cluster.runBackup(t, store)
			return err
		})
	}
	require.False(t, verifyStore(t, store, VerifyOptions{}).IsDamaged)
	require.NoError(t, backups.Wait())
	for _, summary := range summaries {
		requireRestoredBlocks(t, store, summary.ID, cluster.blocks)
	}
}

// A backup indexes the packs that a concurrent one has not indexed yet, and that one then indexes them too.
func TestBackupSucceedsWithAPackInTwoIndexObjects(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(30)
	cluster.requireBackup(t, store)
	firstObjects := maps.Clone(store.objects)
	maps.DeleteFunc(store.objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, indexDirectory+"/") })
	cluster.requireBackup(t, store)
	maps.Copy(store.objects, firstObjects)

	require.Zero(t, cluster.requireBackup(t, store).NewBlockCount)
	requireRestoredBlocks(t, store, "", cluster.blocks)
}

func TestRefusedBackupWritesNothing(t *testing.T) {
	cluster, base := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(3)
	cluster.requireBackup(t, base)
	for expectedText, change := range map[string]func(*Backup, map[string][]byte){
		"wrong password":     func(job *Backup, _ map[string][]byte) { job.Password = "other" },
		"belongs to cluster": func(job *Backup, _ map[string][]byte) { job.Source = &fakeCluster{clusterID: "other"} },
		"needs an empty directory": func(_ *Backup, objects map[string][]byte) {
			maps.DeleteFunc(objects, func(name string, _ []byte) bool { return slices.Contains(keyNames, name) })
		},
		"keys/1 is damaged": func(_ *Backup, objects map[string][]byte) {
			objects[keyNames[0]], objects[keyNames[1]] = nil, []byte("garbage")
		},
		"format version 2, this release supports 1": func(_ *Backup, objects map[string][]byte) {
			later := []byte(keyMagic + "\x00\x00\x00\x02")
			checksum := sha256.Sum256(later)
			objects[keyNames[0]] = append(later, checksum[:]...)
		},
	} {
		store := base.clone()
		job := &Backup{Source: cluster, Store: store, Password: testPassword}
		change(job, store.objects)
		store.remainingWriteCount = 0
		_, err := job.Run(t.Context())
		require.ErrorContains(t, err, expectedText)
	}
}

func TestRetentionCoversTheObjectsThatAPointReuses(t *testing.T) {
	cluster, store := newFakeCluster(), newMemoryStore()
	cluster.addBlocks(10)
	cluster.requireBackup(t, store)
	cluster.addBlocks(10)
	_, err := (&Backup{Source: cluster, Store: store, Password: testPassword, Retention: time.Hour}).Run(t.Context())
	require.NoError(t, err)
	maps.DeleteFunc(store.objects, func(name string, _ []byte) bool { return !store.retainedNames[name] })
	requireRestoredBlocks(t, store, "2", cluster.blocks)
	require.Empty(t, verifyStore(t, store, VerifyOptions{}).DamagedObjects)
}

func TestStreamSpansParts(t *testing.T) {
	opened := &Repository{store: newMemoryStore(), masterKey: make([]byte, keySize)}
	expected := make([]byte, 2*partBytes+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	output := opened.newStreamWriter(t.Context())
	for chunk := range slices.Chunk(expected, partBytes*2/3) {
		_, err := output.Write(chunk)
		require.NoError(t, err)
	}
	parts, err := output.finishStream()
	require.NoError(t, err)
	require.Len(t, parts, 3)
	actual, err := io.ReadAll(opened.newStreamReader(t.Context(), parts))
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, actual))
}
