package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// mountKey identifies one mount of a volume.
type mountKey struct {
	volumePath string
	mountID    uint64
}

// capabilityCache holds the result of one successful probe of each mount.
type capabilityCache map[mountKey]localfs.Capabilities

func (c capabilityCache) getCapabilities(filesystem localfs.Filesystem, key mountKey) (localfs.Capabilities, error) {
	if capabilities, isKnown := c[key]; isKnown {
		return capabilities, nil
	}
	directoryPath := localfs.JoinPath(key.volumePath, names.StateDirectory)
	if err := localfs.MakeDirectories(filesystem, directoryPath); err != nil {
		return localfs.Capabilities{}, err
	}
	capabilities, err := filesystem.ProbeCapabilities(directoryPath)
	if err == nil {
		c[key] = capabilities
	}
	return capabilities, err
}

// getCapabilities returns those of the volume of the directory parent.
func (d *syncedDirectory) getCapabilities(parent *tree.Node) (localfs.Capabilities, error) {
	volume := d.findVolume(parent)
	return d.capabilities.getCapabilities(d.config.Filesystem, mountKey{volume.GetPath(tree.Local), d.scanner.GetMountID(volume)})
}
