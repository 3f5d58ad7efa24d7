package drive

import (
	"path/filepath"

	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// ResolveConfig returns config with absolute paths, for a Run in another process, or the error with which Run would refuse them.
func ResolveConfig(config Config) (Config, error) {
	stateDirectory, err := config.GetStateDirectory()
	if err == nil {
		config.CacheDirectory, err = syncer.ResolvePath(filepath.Dir(stateDirectory))
	}
	if err == nil {
		config.Mountpoint, _, err = resolveDirectories(config)
	}
	return config, err
}
