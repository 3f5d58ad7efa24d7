package datadir

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestConfiguredMountPointWithoutAVolumeIsRefusedWithoutARecord(t *testing.T) {
	root, records := t.TempDir(), VolumeRecords(t.TempDir())
	require.NoError(t, os.Mkdir(filepath.Join(root, "share"), 0o700))
	require.NoError(t, os.Symlink("share", filepath.Join(root, "link")))
	mountPoints := ListConfiguredMountPoints(fstest.MapFS{
		"fstab": {Data: []byte("/dev/sda1 / ext4 defaults\n/dev/sda2 none swap sw\n\n#nas:/old " + root + "/retired nfs\n" +
			"nas:/a\t" + root + `/two\040words/ nfs noauto` + "\nnas:/b " + root + "/link nfs")},
		"systemd/system/unit.mount": {Data: []byte("[Mount]\nWhat=nas:/c\nWhere = " + root + "/unit\n")},
	})
	for name, isRefused := range map[string]bool{"two words": true, "share": true, "link": true, "unit": true, "retired": false, "other": false} {
		err := records.CheckMounted(filepath.Join(root, name, "repository"), mountPoints...)
		require.Equal(t, isRefused, err != nil, "%s: %v", name, err)
	}
}
