package staging

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// emptyTable loses every record.
type emptyTable struct{}

func (emptyTable) FindRecord(int64) (localfs.Fingerprint, bool) { return localfs.Fingerprint{}, false }
func (emptyTable) SetRecord(int64, localfs.Fingerprint)         {}
func (emptyTable) DeleteRecord(int64)                           {}

func newStore(filesystem localfs.Filesystem, now func() time.Time) *retention.Store {
	return retention.NewStore(retention.Config{
		Filesystem: filesystem, Now: now, StartJob: func(work, complete func()) { work(); complete() },
		HashedFiles:   emptyTable{},
		FindBlockList: func(tree.NodeID, uint64) (block.List, bool) { return nil, false },
	})
}

// newArea returns an area in which "base" is replaced with successorData: in the file "p/f", or with isPackage in that member of "p".
func newArea(filesystem localfs.Filesystem, isPackage bool, successorData string) Area {
	getKey := func(data string) uint64 {
		return retention.GetContentKey(block.List{block.New([]byte(data)).Ref}.ContentID())
	}
	origin := retention.Origin{ContentKeys: [2]uint64{getKey("base"), getKey(successorData)}}
	origins := map[string]retention.Origin{".": origin}
	if isPackage {
		origins = map[string]retention.Origin{"f": origin, "media/clip": {ContentKeys: [2]uint64{getKey("clip")}}}
	}
	return Area{Filesystem: filesystem, VolumePath: ".", Retention: newStore(filesystem, time.Now), Origins: origins}
}

// drainRetention examines the retained files of area as a later run would, and moves the changed ones to the root.
func drainRetention(t *testing.T, area Area) {
	store := newStore(area.Filesystem, func() time.Time { return time.Now().Add(time.Minute) })
	require.NoError(t, store.LoadVolume("."))
	for !store.IsSettled() {
		store.RunStep(t.Context(), block.Chunking{Chunker: block.Fixed, BlockSize: 1024}, func(files []retention.File) error {
			return area.keepEntry(files[0].GetPath(), files[0].Name)
		})
	}
}

func TestCarriedEntriesReachTheSuccessorAtEveryCrashPoint(t *testing.T) {
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		disk, area, entries, _ := newPackageArea(t)
		require.NoError(t, disk.MakeDirectory("p/cache"))
		require.NoError(t, disk.WriteFile("p/cache/render", []byte("render")))
		entries[2].IsCarried = true
		entries = append(entries, PackageEntry{Path: "cache", Kind: localfs.KindDirectory, IsCarried: true})
		current, err := area.TakeSnapshot("p")
		require.NoError(t, err)
		operationCount := 0
		hasCrashed = false
		disk.Intercept = func(operation, _ string) error {
			require.NotEqual(t, "link", operation)
			if operation == "exchange" && !hasCrashed {
				require.NoError(t, area.Filesystem.SetModifiedTime("p/ignored", 1)) // It keeps no package.
			}
			if operationCount++; operationCount > crashIndex {
				hasCrashed = true
				return errCrashed
			}
			return nil
		}
		_, err = newArea(disk, true, "remote").InstallPackage(entries, "p", current)
		require.True(t, hasCrashed || err == nil, "InstallPackage returned %v", err)
		disk.Intercept = nil
		require.Len(t, readAfterRestart(t, disk, area), 3, "crashIndex %d", crashIndex)
		installed, err := area.TakeSnapshot("p")
		require.NoError(t, err)
		maps.DeleteFunc(installed, func(relativePath string, info localfs.Info) bool {
			return info.Identity != current[relativePath].Identity
		})
		require.Contains(t, installed, "ignored", "crashIndex %d", crashIndex)
		require.Contains(t, installed, "cache/render", "crashIndex %d", crashIndex)
	}
}

// twoRenames exchanges as localfs does on a volume without an atomic exchange.
type twoRenames struct{ memfs.FS }

func (f twoRenames) Exchange(stagedPath, targetPath string) error {
	displacedPath := stagedPath + localfs.ExchangeSuffix
	if err := f.Rename(targetPath, displacedPath); err != nil {
		return err
	}
	if err := f.Rename(stagedPath, targetPath); err != nil {
		return errors.Join(err, f.Rename(displacedPath, targetPath))
	}
	return f.Rename(displacedPath, stagedPath)
}

func TestSaveBetweenTheTwoRenamesOfAnExchangeIsKept(t *testing.T) {
	for writeIndex := range maxOperationCount {
		for crashIndex := writeIndex; crashIndex <= maxOperationCount; crashIndex++ {
			disk, area, entries, current := newPackageArea(t)
			descriptor, err := disk.OpenHidden("p/f")
			require.NoError(t, err)
			operationCount := 0
			intercept := func(string, string) error {
				if operationCount == writeIndex {
					require.NoError(t, disk.WriteFile("p/f", []byte("save")))
				}
				operationCount++
				return map[bool]error{true: errCrashed}[operationCount > crashIndex]
			}
			_, _ = newArea(twoRenames{memfs.FS{Volume: disk.Volume, Intercept: intercept}}, false, "remote").InstallFile(entries[1].Source, "p/f", new(current["f"]))
			_, err = area.RecoverDisplaced()
			require.NoError(t, errors.Join(err, area.RemoveDownloads()))
			if operationCount > writeIndex {
				require.Contains(t, readAllFiles(t, area), "save", "writeIndex %d, crashIndex %d", writeIndex, crashIndex)
			}
			descriptor.Rewrite([]byte("late"), true)
			require.Contains(t, readAllFiles(t, area), "late", "writeIndex %d, crashIndex %d", writeIndex, crashIndex)
		}
	}
}
