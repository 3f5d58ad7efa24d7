package staging

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
)

// FuzzRecoverDisplacedKeepsChangedFile checks that any name survives the encoding in a swap path.
func FuzzRecoverDisplacedKeepsChangedFile(f *testing.F) {
	f.Add("final-cut-2.mov")
	f.Add(strings.Repeat("\u00e9", 120) + ".psd")
	f.Fuzz(func(t *testing.T, name string) {
		if api.ValidatePath(name) != nil || strings.Contains(name, "/") {
			return
		}
		disk := memfs.FS{Volume: memfs.NewVolume(time.Now)}
		area := Area{Filesystem: disk, VolumePath: "."}
		require.NoError(t, localfs.MakeDirectories(disk, area.getDirectory()))
		require.NoError(t, disk.WriteFile(area.getSwapPath(name, nil, nil, map[string]retention.Origin{".": {}}), []byte("unsynced")))
		recoveredNames, err := area.RecoverDisplaced()
		require.NoError(t, err)
		require.Len(t, recoveredNames, 1)
		content, err := disk.ReadFile(names.AddLabel(recoveredNames[0], "recovered 1"))
		require.NoError(t, err)
		require.Equal(t, "unsynced", string(content))
	})
}
