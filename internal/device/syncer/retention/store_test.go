package retention

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

type fingerprintMap map[int64]localfs.Fingerprint

func (m fingerprintMap) FindRecord(key int64) (localfs.Fingerprint, bool) {
	value, isFound := m[key]
	return value, isFound
}
func (m fingerprintMap) SetRecord(key int64, value localfs.Fingerprint) { m[key] = value }
func (m fingerprintMap) DeleteRecord(key int64)                         { delete(m, key) }

type fixture struct {
	*Store
	t               *testing.T
	disk            memfs.FS
	now             time.Time
	lists           map[uint64]block.List
	operationCounts map[string]int
	// intercept, if set, is called before each operation of the store.
	intercept    func(operation string)
	changedNames []string
	// groupKey is that of the files that retainFile adds.
	groupKey uint32
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Unix(1e9, 0), lists: map[uint64]block.List{}, operationCounts: map[string]int{}}
	now := func() time.Time { return f.now }
	f.disk = memfs.FS{Volume: memfs.NewVolume(now)}
	require.NoError(t, MakeDirectory(f.disk, "."))
	f.Store = NewStore(Config{
		Filesystem: memfs.FS{Volume: f.disk.Volume, Intercept: func(operation, _ string) error {
			if f.operationCounts[operation]++; f.intercept != nil {
				f.intercept(operation)
			}
			return nil
		}},
		Now: now, StartJob: func(work, complete func()) { work(); complete() }, HashedFiles: fingerprintMap{},
		FindBlockList: func(_ tree.NodeID, contentKey uint64) (block.List, bool) {
			return f.lists[contentKey], f.lists[contentKey] != nil
		},
	})
	return f
}

// retainFile displaces a file that has the content of parts, with a descriptor.
func (f *fixture) retainFile(name string, parts ...string) memfs.Descriptor {
	var list block.List
	for _, part := range parts {
		list = append(list, block.New([]byte(part)).Ref)
	}
	contentKey := GetContentKey(list.ContentID())
	if len(list) > 1 {
		f.lists[contentKey] = list
	}
	require.NoError(f.t, f.disk.WriteFile(name, []byte(strings.Join(parts, ""))))
	descriptor, err := f.disk.OpenHidden(name)
	require.NoError(f.t, errors.Join(err, f.RetainFile(".", name, name, Origin{ContentKeys: [2]uint64{contentKey}, GroupKey: f.groupKey})))
	return descriptor
}

func (f *fixture) runStep() {
	f.RunStep(f.t.Context(), block.Chunking{Chunker: block.Fixed, BlockSize: 128}, func(files []File) (err error) {
		for _, file := range files {
			f.changedNames = append(f.changedNames, file.Name)
			err = errors.Join(err, f.disk.Rename(file.GetPath(), file.Name))
		}
		return err
	})
}

func (f *fixture) runFor(duration time.Duration) {
	for endTime := f.now.Add(duration); f.now.Before(endTime); f.now = f.now.Add(f.GetIdleTime(time.Second)) {
		f.runStep()
	}
}

func TestClosedFileIsReadOnceWhateverItsBlockBoundaries(t *testing.T) {
	f := newFixture(t)
	for name, parts := range map[string][]string{"empty": nil, "one block": {strings.Repeat("a", 300)}, "realigned": {"ab", "cde", "f"}} {
		f.retainFile(name, parts...).Close()
	}
	f.runFor(time.Second)
	require.Empty(t, f.changedNames)
	require.Equal(t, [2]int{3, 3}, [2]int{f.operationCounts["open"], f.operationCounts["unlink"]})
}

func TestFileIsHashedAgainAfterItsLastClose(t *testing.T) {
	f := newFixture(t)
	descriptor := f.retainFile("mapped", "ab", "cd")
	f.runFor(time.Minute)
	require.Equal(t, 1, f.operationCounts["open"])
	require.NoError(t, f.disk.AlterData(descriptor.ListPaths()[0], []byte("x"))) // A write through a mapping sets no timestamp.
	descriptor.Close()
	f.runFor(time.Minute)
	require.Equal(t, []string{"mapped"}, f.changedNames)
}

func TestWriteAndCloseBeforeAnyOperationIsNotLost(t *testing.T) {
	for writeIndex := range 8 {
		f := newFixture(t)
		descriptor, operationCount := f.retainFile("take", "r1"), 0
		f.intercept = func(string) {
			if operationCount++; operationCount == writeIndex+1 {
				descriptor.Rewrite([]byte("r2"), true)
				descriptor.Close()
			}
		}
		f.runFor(time.Minute)
		require.Equal(t, []string{"take"}, f.changedNames, "writeIndex %d", writeIndex)
	}
}

func TestFileThatIsSeenOpenOutlivesMaxAge(t *testing.T) {
	f := newFixture(t)
	filePath := f.retainFile("take", "r1").ListPaths()[0]
	require.NoError(t, f.disk.SetUsage(filePath, localfs.OpenForWriting))
	f.now = f.now.Add(2 * MaxAge)
	f.runFor(time.Minute)
	require.Zero(t, f.operationCounts["unlink"])
}

func TestRestartReadsOnlyChangedFiles(t *testing.T) {
	f := newFixture(t)
	f.retainFile("idle", "r1")
	descriptor := f.retainFile("tagged", "r1")
	f.runFor(time.Minute)
	descriptor.Rewrite([]byte("r2"), true)
	clear(f.operationCounts)
	f.Store = NewStore(f.config)
	require.NoError(t, f.LoadVolume("."))
	require.Len(t, f.ListProblems(), 1)
	f.runFor(time.Minute)
	require.Equal(t, []string{"tagged"}, f.changedNames)
	require.Equal(t, 1, f.operationCounts["open"])
}

func TestListingDuringAnExaminationOutdatesItsResult(t *testing.T) {
	f := newFixture(t)
	descriptor := f.retainFile("take", "r1")
	var completeJob func()
	f.config.StartJob = func(work, complete func()) { work(); completeJob = complete }
	f.runStep()
	descriptor.Rewrite([]byte("r2"), false)
	require.NoError(t, f.LoadVolume("."))
	completeJob()
	require.False(t, f.IsSettled())
	require.Len(t, f.ListProblems(), 1)
}

func TestGroupAboveTheBoundIsReleasedOnlyAsAWhole(t *testing.T) {
	f := newFixture(t)
	f.disk.CapacityBytes, f.disk.LacksExactProbe, f.groupKey = 1000, true, 1
	log, database := f.retainFile("catalog.db-wal", "log"), f.retainFile("catalog.db", strings.Repeat("d", 200))
	database.Close()
	f.runFor(time.Minute)
	require.Equal(t, [2]int{2, 0}, [2]int{f.operationCounts["open"], f.operationCounts["unlink"]})
	require.Error(t, f.CheckCapacity("."))
	log.Close()
	f.runFor(time.Minute)
	require.Equal(t, 2, f.operationCounts["unlink"])
	require.NoError(t, f.CheckCapacity("."))
}

func TestFilesWithoutAnyProbeBlockReplacementsOnlyAboveTheFreeSpace(t *testing.T) {
	f := newFixture(t)
	f.disk.CapacityBytes, f.disk.FreeBytes, f.disk.LacksExactProbe, f.disk.LacksInexactProbe = 1000, 700, true, true
	f.retainFile("take", strings.Repeat("a", 300)).Close()
	f.runFor(time.Minute)
	require.NoError(t, f.CheckCapacity("."))
	f.disk.FreeBytes = 299
	f.runFor(time.Minute)
	require.ErrorContains(t, f.CheckCapacity("."), "free some space")
	require.Zero(t, f.operationCounts["unlink"])
}

func TestOldestFilesAreReleasedAboveTheBound(t *testing.T) {
	f := newFixture(t)
	f.disk.CapacityBytes, f.disk.LacksExactProbe = 1000, true
	var descriptors []memfs.Descriptor
	for index := range 5 {
		descriptors = append(descriptors, f.retainFile(fmt.Sprint(index), strings.Repeat("a", 30)))
		if index > 0 {
			descriptors[index].Close()
		}
	}
	f.runFor(time.Minute)
	var isRetained []bool
	for _, descriptor := range descriptors {
		isRetained = append(isRetained, len(descriptor.ListPaths()) > 0)
	}
	require.Equal(t, []bool{true, false, false, true, true}, isRetained)
	require.NoError(t, f.CheckCapacity("."))
}

func TestBurstCostsAConstantNumberOfOperationsPerFile(t *testing.T) {
	const fileCount = 20_000
	for _, lacksExactProbe := range []bool{false, true} {
		f := newFixture(t)
		f.disk.LacksExactProbe = lacksExactProbe
		for index := range fileCount {
			f.retainFile(fmt.Sprint(index), "r1").Close()
			f.now = f.now.Add(time.Millisecond)
			f.runStep()
		}
		f.runFor(time.Minute)
		require.True(t, f.IsSettled())
		require.Equal(t, fileCount, f.operationCounts["open"])
		require.Less(t, f.operationCounts["stat"], 5*fileCount)
		require.Zero(t, f.operationCounts["readdir"])
	}
}

func TestLongestNameFitsWithTheStagingAffixes(t *testing.T) {
	origin := Origin{[2]uint64{math.MaxUint64, math.MaxUint64}, math.MaxInt32, math.MaxUint64, math.MaxUint64, math.MaxUint32, math.MaxUint32}
	name := origin.FormatName(strings.Repeat("n", MaxNameBytes))
	require.LessOrEqual(t, len(fmt.Sprintf("swap-%x-%[1]x-%s.old.link", uint64(math.MaxUint64), name)), api.MaxNameBytes)
}

func FuzzFileNameRoundTrips(f *testing.F) {
	f.Add("cut-2@final.mov", uint64(1), int64(-1))
	f.Add("1-2-@1.2.3.4.5.6@cut", uint64(math.MaxUint64), int64(1))
	f.Fuzz(func(t *testing.T, name string, number uint64, displacementTime int64) {
		if parsed, isValid := parseFile(".", name); isValid {
			require.Equal(t, name, parsed.formatName())
		}
		expected := File{Origin{ContentKeys: [2]uint64{number}, FileID: api.FileID(number)}, name, ".", displacementTime, number}
		if parsed, isValid := parseFile(".", expected.formatName()); name != "" {
			require.True(t, isValid)
			require.Equal(t, expected, parsed)
		}
	})
}
