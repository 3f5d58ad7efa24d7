package atomicfile

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCreatedDirectorySurvivesPowerLoss(t *testing.T) {
	for _, path := range []string{"/data", "/srv/tessera/data", "/srv/tessera/data/"} {
		filesystem := vfs.NewCrashableMem()
		if err := createDirectory(filesystem, path, 0o700); err != nil {
			t.Fatalf("createDirectory(%q): %v", path, err)
		}
		if _, err := filesystem.CrashClone(vfs.CrashCloneCfg{}).List(path); err != nil {
			t.Errorf("directory %q is absent after a power loss: %v", path, err)
		}
	}
}
