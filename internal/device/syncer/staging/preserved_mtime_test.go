package staging

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
)

func writeWithFixedTime(disk memfs.FS, filePath, data string) error {
	return errors.Join(disk.WriteFile(filePath, []byte(data)), disk.SetModifiedTime(filePath, 1))
}

func newAreaWithDownload(t *testing.T, localData string) (disk memfs.FS, area Area, downloadPath string, current Snapshot) {
	disk = memfs.FS{Volume: memfs.NewVolume(time.Now)}
	area = newArea(disk, true, "peer")
	downloadPath = area.GetDownloadPath(1, 1)
	require.NoError(t, errors.Join(localfs.MakeDirectories(disk, area.getDirectory()), disk.MakeDirectory("p"),
		writeWithFixedTime(disk, "p/f", localData), writeWithFixedTime(disk, downloadPath, "peer")))
	current, err := area.TakeSnapshot("p")
	require.NoError(t, err)
	return disk, area, downloadPath, current
}

// readAllFiles returns the first four bytes of each file of area that retention does not release.
func readAllFiles(t *testing.T, area Area) (contents []string) {
	drainRetention(t, area)
	entries, err := area.TakeSnapshot(".")
	require.NoError(t, err)
	for filePath, info := range entries {
		if info.Kind == localfs.KindFile {
			file, err := area.Filesystem.Open(filePath)
			require.NoError(t, err)
			data := make([]byte, 4)
			count, _ := file.ReadAt(data, 0)
			contents = append(contents, string(data[:count]))
			require.NoError(t, file.Close())
		}
	}
	return contents
}

func TestMemberEditThatKeepsSizeAndMtimeSurvivesAnInstallation(t *testing.T) {
	for writeIndex := range maxOperationCount {
		disk, area, downloadPath, current := newAreaWithDownload(t, "base")
		operationCount, isWritten := 0, false
		intercept := func(string, string) error {
			if operationCount++; operationCount == writeIndex+1 {
				isWritten = writeWithFixedTime(disk, "p/f", "user") == nil
			}
			return nil
		}
		entries := []PackageEntry{{Path: ".", Kind: localfs.KindDirectory}, {Path: "f", Source: downloadPath, IsDownload: true}}
		_, _ = newArea(memfs.FS{Volume: disk.Volume, Intercept: intercept}, true, "peer").InstallPackage(entries, "p", current)
		if isWritten {
			require.Contains(t, readAllFiles(t, area), "user", "writeIndex %d", writeIndex)
		}
	}
}

func TestLoserWithTheSizeAndMtimeOfTheWinnerSurvivesACrash(t *testing.T) {
	for crashIndex := range maxOperationCount {
		disk, area, downloadPath, current := newAreaWithDownload(t, "user")
		operationCount := 0
		intercept := func(string, string) error {
			if operationCount++; operationCount > crashIndex {
				return errors.New("crashed")
			}
			return nil
		}
		_, _ = Area{Filesystem: memfs.FS{Volume: disk.Volume, Intercept: intercept}, VolumePath: ".", CopyPath: "p/copy"}.InstallFile(downloadPath, "p/f", new(current["f"]))
		_, err := area.RecoverDisplaced()
		require.NoError(t, errors.Join(err, area.RemoveDownloads()))
		require.Contains(t, readAllFiles(t, area), "user", "crashIndex %d", crashIndex)
	}
}
