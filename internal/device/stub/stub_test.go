package stub

import (
	"encoding/json"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
)

var placeholder = localfs.Placeholder{Namespace: 7, HistoryKey: 1, FileID: 2, Revision: 3, ContentID: block.Sum([]byte("list")), Size: 1 << 40}

func openFilesystem(t *testing.T, disk memfs.FS) *Filesystem {
	stubs, err := Open(Config{Filesystem: disk, Namespace: placeholder.Namespace})
	require.NoError(t, err)
	return stubs
}

// createDirectory returns an on-demand directory with a stub called clip.
func createDirectory(t *testing.T) (memfs.FS, *Filesystem) {
	disk := memfs.FS{Volume: memfs.NewVolume(time.Now)}
	stubs := openFilesystem(t, disk)
	require.NoError(t, disk.WriteFile("clip", stubs.EncodeStub(placeholder)))
	return disk, stubs
}

func statEntry(t *testing.T, stubs *Filesystem, entryPath string) localfs.Info {
	info, err := stubs.Stat(entryPath)
	require.NoError(t, err)
	return info
}

func TestStubHasItsLogicalSizeAndCannotBeOpened(t *testing.T) {
	_, stubs := createDirectory(t)
	info := statEntry(t, stubs, "clip")
	require.Equal(t, &placeholder, info.Placeholder)
	require.Equal(t, placeholder.Size, info.Size)
	entries, err := stubs.ReadDirectory(".")
	require.NoError(t, err)
	require.Contains(t, entries, info)
	_, err = stubs.Open("clip")
	require.ErrorIs(t, err, localfs.ErrNotPresent)
}

func TestNoFlippedOrTruncatedStubIsValid(t *testing.T) {
	_, stubs := createDirectory(t)
	for index := range Size {
		flipped, truncated := stubs.EncodeStub(placeholder), stubs.EncodeStub(placeholder)[:index]
		flipped[index] ^= 1 << (index % 8)
		for _, data := range [][]byte{flipped, truncated} {
			require.Nil(t, stubs.key.decodeStub(data))
			require.True(t, stubs.IsDamagedStub(data))
		}
	}
	require.False(t, stubs.IsDamagedStub([]byte("tessera")[1:]))
	require.Nil(t, new(secretKey).decodeStub(stubs.EncodeStub(placeholder)))
}

func FuzzDecodeStub(f *testing.F) {
	var key secretKey
	f.Add(key.encodeStub(placeholder))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded := decodeWithoutKey(data); decoded != nil {
			require.Equal(t, decoded, key.decodeStub(key.encodeStub(*decoded)))
		}
	})
}

func TestStubsSurviveTheLossOfTheKey(t *testing.T) {
	disk, stubs := createDirectory(t)
	foreign := placeholder
	foreign.Namespace++
	require.NoError(t, disk.WriteFile("foreign", new(secretKey).encodeStub(foreign)))
	before := statEntry(t, stubs, "clip")
	require.NoError(t, disk.AlterData(keyPath, []byte("damage")))
	_, err := Open(Config{Filesystem: disk, IsReadOnly: true})
	require.ErrorContains(t, err, "key")

	stubs = openFilesystem(t, disk)
	require.Equal(t, &placeholder, statEntry(t, stubs, "clip").Placeholder)
	require.True(t, statEntry(t, stubs, "clip").MatchesAfterRename(before))
	require.Nil(t, statEntry(t, stubs, "foreign").Placeholder)
}

func TestTruncationKeepsTheIdentityAcrossARestart(t *testing.T) {
	disk, stubs := createDirectory(t)
	require.NoError(t, disk.SetPermissions("clip", 0o750))
	before := statEntry(t, stubs, "clip")
	for _, expectedErr := range []error{nil, localfs.ErrChanged} {
		staged, err := stubs.StageEmpty(placeholder)
		require.NoError(t, err)
		require.ErrorIs(t, stubs.InstallStaged(staged, "clip"), expectedErr)
		staged.Discard()
	}
	stubs = openFilesystem(t, disk)
	after := statEntry(t, stubs, "clip")
	require.Equal(t, []any{before.Identity, before.Permissions, int64(0)}, []any{after.Identity, after.Permissions, after.Size})
	require.Equal(t, Overwritten, stubs.GetChange(before.Identity))
	file, err := stubs.Open("clip")
	require.NoError(t, err)
	opened, err := file.Stat()
	require.NoError(t, err)
	require.Equal(t, after.Fingerprint(), opened.Fingerprint())
}

func TestEvictionExchangesOnlyAClosedAndUnchangedFile(t *testing.T) {
	for name, useFile := range map[string]func(memfs.FS) error{
		"opened":  func(disk memfs.FS) error { return disk.SetUsage("cut", localfs.OpenForReading) },
		"written": func(disk memfs.FS) error { return disk.WriteFile("cut", []byte("r2")) },
		"unused":  func(memfs.FS) error { return nil },
	} {
		disk, stubs := createDirectory(t)
		require.NoError(t, disk.WriteFile("cut", []byte("r1")))
		before := statEntry(t, stubs, "cut")
		err := stubs.ReplaceInPlace("clip", "cut", before.Fingerprint(), func() error {
			require.NoError(t, useFile(disk))
			return stubs.Exchange("clip", "cut")
		})
		require.Equal(t, name == "unused", err == nil, name)
		require.Equal(t, name == "unused", statEntry(t, stubs, "cut").Placeholder != nil, name)
		require.Equal(t, before.Identity, statEntry(t, stubs, "cut").Identity, name)
		require.NotEqual(t, before.Identity, statEntry(t, stubs, "clip").Identity, name)
	}
}

func TestDamageLosesOnlyTheRecordsThatItHits(t *testing.T) {
	const recordCount = 20
	for seed := range uint64(50) {
		disk, stubs := createDirectory(t)
		for identity := range uint64(recordCount) {
			stubs.log.beginChange(identity, Removed)()
		}
		data, err := disk.ReadFile(logPath)
		require.NoError(t, err)
		offset := rand.New(rand.NewPCG(seed, 0)).IntN(len(data))
		data[offset] ^= 0x10
		require.NoError(t, disk.WriteFile(logPath, append(data, "torn"...)))
		openFilesystem(t, disk).log.beginChange(recordCount, Removed)()
		stubs = openFilesystem(t, disk)
		for identity := range recordCount + 1 {
			require.Equal(t, identity != offset/recordSize, stubs.GetChange(uint64(identity)) == Removed, "seed %d, identity %d", seed, identity)
		}
	}
}

func TestOnlyChangesThatEndedBeforeTheScanAreDropped(t *testing.T) {
	disk, stubs := createDirectory(t)
	stubs.log.beginChange(1, Removed)()
	endLate := stubs.log.beginChange(2, Moved)
	stubs.log.beginChange(3, Removed)
	counts := stubs.CountRecords()
	endLate()
	require.NoError(t, stubs.DropRecords(counts.EndSeq, nil))
	for _, current := range []*Filesystem{stubs, openFilesystem(t, disk)} {
		require.Equal(t, []Change{0, Moved, Removed}, []Change{current.GetChange(1), current.GetChange(2), current.GetChange(3)})
	}
}

func TestCompactionKeepsTheRecordsThatArriveMeanwhile(t *testing.T) {
	for operationIndex, hasCrashed := 0, true; hasCrashed; operationIndex++ {
		disk, _ := createDirectory(t)
		var stubs *Filesystem
		remainingCount, isCompacting := operationIndex, false
		stubs = openFilesystem(t, memfs.FS{Volume: disk.Volume, Intercept: func(_, _ string) error {
			if isCompacting && remainingCount == operationIndex {
				stubs.log.beginChange(2, Removed)
			}
			if isCompacting {
				remainingCount--
			}
			if remainingCount < 0 {
				return syscall.EIO
			}
			return nil
		}})
		for identity := range uint64(minCompactedSize) / recordSize {
			stubs.log.beginChange(100+identity, Removed)()
		}
		stubs.log.beginChange(1, Moved)
		stubs.log.addAlias(3, 4)
		isCompacting = true
		hasCrashed = stubs.DropRecords(stubs.CountRecords().EndSeq, nil) != nil

		reopened := openFilesystem(t, disk)
		require.Equal(t, RecordCounts{ChangeCount: 2, AliasCount: 1}, reopened.CountRecords())
		require.True(t, hasCrashed || statEntry(t, reopened, logPath).Size == 3*recordSize)
	}
}

func TestRemovalIsRecordedOnAFullVolume(t *testing.T) {
	disk, stubs := createDirectory(t)
	disk.CapacityBytes = 1
	require.ErrorIs(t, disk.WriteFile("new", []byte("new")), syscall.ENOSPC)
	stubs.RecordRemoval("clip")()
	require.Equal(t, Removed, stubs.GetChange(statEntry(t, stubs, "clip").Identity))
}

func TestBudgetSelectsTheOldestFileOfAllDirectories(t *testing.T) {
	budget, now := NewBudget(100), time.Now()
	var startCount, wakeCount int
	stopped, err := json.Marshal(Share{ByteCount: 60, Next: &Rank{UseTime: 1}})
	require.NoError(t, err)
	budget.AddDirectory(1, stopped, func() { startCount++ }, now)
	running := Share{ByteCount: 40, Next: &Rank{UseTime: 2}, Wake: func() { wakeCount++ }}
	require.False(t, budget.UpdateShare(2, running, now))
	require.Zero(t, startCount)

	running.ByteCount++
	require.False(t, budget.UpdateShare(2, running, now))
	require.False(t, budget.UpdateShare(2, running, now.Add(time.Second)))
	require.Equal(t, 1, startCount)
	require.True(t, budget.UpdateShare(2, running, now.Add(startTimeout)), "an engine that does not start must not stop all evictions")

	require.False(t, budget.UpdateShare(1, Share{ByteCount: 60, Next: &Rank{IsAuthoredHere: true}, Wake: func() {}}, now))
	require.Equal(t, 1, wakeCount)
	budget.RemoveDirectory(1)
	require.EqualValues(t, 41, budget.GetUsedBytes())
	budget.SetLimitBytes(40, now)
	require.Equal(t, 2, wakeCount)
}
