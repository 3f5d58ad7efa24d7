package staging

import (
	"errors"
	"io/fs"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
)

// newPackageArea returns an area with the package "p", whose file "f" is to be replaced and whose file "ignored" is linked.
func newPackageArea(t *testing.T) (memfs.FS, Area, []PackageEntry, Snapshot) {
	disk := memfs.FS{Volume: memfs.NewVolume(time.Now)}
	area := newArea(disk, true, "remote")
	downloadPath := area.GetDownloadPath(1, 1)
	require.NoError(t, errors.Join(localfs.MakeDirectories(disk, area.getDirectory()), disk.MakeDirectory("p"),
		disk.WriteFile("p/f", []byte("base")), disk.WriteFile("p/ignored", []byte("ignored")), disk.WriteFile(downloadPath, []byte("remote"))))
	current, err := area.TakeSnapshot("p")
	require.NoError(t, err)
	entries := []PackageEntry{{Path: ".", Kind: localfs.KindDirectory}, {Path: "f", Source: downloadPath, IsDownload: true}, {Path: "ignored", Source: "p/ignored"}}
	return disk, area, entries, current
}

// findPath returns the path of an entry with identity, as a descriptor reaches it, or "".
func findPath(t *testing.T, area Area, identity uint64) string {
	entries, err := area.TakeSnapshot(".")
	require.NoError(t, err)
	for entryPath, info := range entries {
		if info.Identity == identity {
			return entryPath
		}
	}
	return ""
}

// readAfterRestart returns the data of all files once the staging directory is empty.
func readAfterRestart(t *testing.T, disk memfs.FS, area Area) (contents []string) {
	_, err := area.RecoverDisplaced()
	require.NoError(t, errors.Join(err, area.RemoveDownloads()))
	drainRetention(t, area)
	entries, err := area.TakeSnapshot(".")
	require.NoError(t, err)
	for entryPath := range entries {
		require.NotContains(t, entryPath, "staging/")
		if data, err := disk.ReadFile(entryPath); err == nil {
			contents = append(contents, string(data))
		}
	}
	return contents
}

func TestSaveThroughAWorkingDirectorySurvivesAtEveryStepAndCrashPoint(t *testing.T) {
	const operationLimit = 60
	for _, name := range []string{"new", "f"} {
		for writeIndex := range operationLimit {
			for _, crashIndex := range []int{writeIndex, writeIndex + 1, writeIndex + 2, math.MaxInt} {
				disk, area, entries, current := newPackageArea(t)
				operationCount, isWritten := 0, false
				intercept := func(string, string) error {
					if directory := findPath(t, area, current["."].Identity); operationCount == writeIndex && directory != "" {
						isWritten = disk.WriteFile(directory+"/"+name, []byte("user")) == nil
					}
					if operationCount++; operationCount > crashIndex {
						return errors.New("crashed")
					}
					return nil
				}
				_, err := newArea(memfs.FS{Volume: disk.Volume, Intercept: intercept}, true, "remote").InstallPackage(entries, "p", current)
				if contents := readAfterRestart(t, disk, area); isWritten {
					require.Contains(t, contents, "user", "write of %q before operation %d, crash before operation %d", name, writeIndex, crashIndex)
				} else if crashIndex == math.MaxInt {
					require.NoError(t, err)
					require.Less(t, operationCount, operationLimit)
					require.ElementsMatch(t, []string{"remote", "ignored"}, contents)
				}
			}
		}
	}
}

func TestRecoveryKeepsAFileThatIsOpenForWriting(t *testing.T) {
	for _, displacedPath := range []string{"p", "p/f"} {
		disk, area, _, current := newPackageArea(t)
		displaced, err := area.TakeSnapshot(displacedPath)
		require.NoError(t, errors.Join(err, disk.SetUsage("p/f", localfs.OpenForWriting), disk.Rename(displacedPath, area.getSwapPath(displacedPath, displaced, nil, nil))))
		readAfterRestart(t, disk, area)
		require.Contains(t, findPath(t, area, current["f"].Identity), "recovered")
	}
}

// interruptedExchange fails after the first rename of an exchange that is not atomic.
type interruptedExchange struct {
	memfs.FS
	onInterruption func()
}

func (f interruptedExchange) Exchange(stagedPath, targetPath string) error {
	if targetPath != "p" {
		return f.FS.Exchange(stagedPath, targetPath)
	}
	err := f.Rename(targetPath, stagedPath+localfs.ExchangeSuffix)
	f.onInterruption()
	return errors.Join(err, fs.ErrExist)
}

func TestInterruptedExchangeKeepsTheIgnoredFilesOfAPackage(t *testing.T) {
	for _, isCrash := range []bool{true, false} {
		disk, area, entries, current := newPackageArea(t)
		var crashError error
		filesystem := interruptedExchange{memfs.FS{Volume: disk.Volume, Intercept: func(string, string) error { return crashError }}, func() {
			if isCrash {
				crashError = errors.New("crashed")
			} else {
				require.NoError(t, disk.MakeDirectory("p"))
			}
		}}
		_, err := newArea(filesystem, true, "remote").InstallPackage(entries, "p", current)
		require.Error(t, err)
		area.FindVacatedPath = func(name string) string { return name }
		require.Contains(t, readAfterRestart(t, disk, area), "ignored")
		if isCrash {
			require.Equal(t, "p/ignored", findPath(t, area, current["ignored"].Identity))
		}
	}
}
