package staging

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
)

// unstableIdentities gives a file another identity while it has a swap name, as a volume that derives inode numbers from paths does.
type unstableIdentities struct{ memfs.FS }

func (f unstableIdentities) Stat(entryPath string) (localfs.Info, error) {
	info, err := f.FS.Stat(entryPath)
	if info.Kind == localfs.KindFile && strings.HasPrefix(path.Base(entryPath), swapPrefix) {
		info.Identity += 1 << 32
	}
	return info, err
}

func TestInstallationEndsIfEveryDiscardedFileSeemsChanged(t *testing.T) {
	disk, area, entries, current := newPackageArea(t)
	operationCount := 0
	intercept := func(string, string) error {
		operationCount++
		require.Less(t, operationCount, 1000)
		return nil
	}
	_, err := newArea(unstableIdentities{memfs.FS{Volume: disk.Volume, Intercept: intercept}}, true, "remote").InstallPackage(entries, "p", current)
	require.NoError(t, err)
	require.Subset(t, readAfterRestart(t, disk, area), []string{"remote", "ignored"})
}
