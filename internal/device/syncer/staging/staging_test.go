package staging

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
)

const maxOperationCount = 50

var errCrashed = errors.New("crashed")

// replacement changes the directory "p", which holds the file "f" and matches current.
type replacement func(area Area, downloadPath string, current Snapshot) error

func TestUserWriteSurvivesAtEveryStepAndCrashPoint(t *testing.T) {
	for name, replace := range map[string]replacement{
		"install file": func(area Area, downloadPath string, current Snapshot) error {
			_, err := area.InstallFile(downloadPath, "p/f", new(current["f"]))
			return err
		},
		"install package": func(area Area, downloadPath string, current Snapshot) error {
			entries := []PackageEntry{{Path: ".", Kind: localfs.KindDirectory}, {Path: "f", Source: downloadPath, IsDownload: true}}
			_, err := area.InstallPackage(entries, "p", current)
			return err
		},
		"remove file": func(area Area, _ string, current Snapshot) error {
			return area.RemoveEntry("p/f", Snapshot{".": current["f"]})
		},
		"remove package": func(area Area, _ string, current Snapshot) error { return area.RemoveEntry("p", current) },
	} {
		t.Run(name, func(t *testing.T) {
			for writeIndex := range maxOperationCount {
				for crashIndex := writeIndex; crashIndex <= maxOperationCount; crashIndex++ {
					checkInterleaving(t, replace, strings.HasSuffix(name, "package"), writeIndex, crashIndex)
				}
			}
		})
	}
}

func checkInterleaving(t *testing.T, replace replacement, isPackage bool, writeIndex, crashIndex int) {
	disk := memfs.FS{Volume: memfs.NewVolume(time.Now)}
	area := newArea(disk, isPackage, "remote")
	downloadPath := area.GetDownloadPath(1, 1)
	require.NoError(t, errors.Join(localfs.MakeDirectories(disk, area.getDirectory()), disk.MakeDirectory("p"),
		disk.WriteFile("p/f", []byte("base")), disk.WriteFile(downloadPath, []byte("remote"))))
	current, err := area.TakeSnapshot("p")
	require.NoError(t, err)

	operationCount, isWritten := 0, false
	intercept := func(string, string) error {
		if operationCount == writeIndex {
			isWritten = disk.WriteFile("p/f", []byte("user")) == nil
		}
		if operationCount++; operationCount > crashIndex {
			return errors.New("crashed")
		}
		return nil
	}
	_ = replace(newArea(memfs.FS{Volume: disk.Volume, Intercept: intercept}, isPackage, "remote"), downloadPath, current)
	require.Less(t, operationCount, maxOperationCount)

	// After a restart the download resumes, and temporary files are removed.
	_, err = area.RecoverDisplaced()
	require.NoError(t, errors.Join(err, disk.WriteFile(downloadPath, []byte("remote")), area.RemoveDownloads()))
	drainRetention(t, area)
	remaining, err := area.TakeSnapshot(".")
	require.NoError(t, err)
	isFound := false
	for path := range remaining {
		require.NotContains(t, path, "staging/")
		require.NotContains(t, path, "displaced/")
		data, _ := disk.ReadFile(path)
		isFound = isFound || string(data) == "user"
	}
	require.Equal(t, isWritten, isFound, "write before operation %d, crash before operation %d", writeIndex, crashIndex)
}
