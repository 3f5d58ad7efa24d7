package engine

import (
	"errors"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

var errUnsafeRenames = errors.New("this volume has neither hard links nor a rename that refuses to overwrite, so a download could destroy a file that is saved at the same moment; " +
	`sync to another volume, upload this one with "tessera import DIRECTORY REMOTE", or accept the risk with --allow-unsafe-renames`)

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
	capabilities, err := filesystem.ProbeCapabilities(localfs.JoinPath(key.volumePath, names.StateDirectory))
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

// checkExclusiveRename returns errUnsafeRenames if the local or remote location of node is on a volume without an exclusive rename.
func (d *syncedDirectory) checkExclusiveRename(node *tree.Node) error {
	for _, entry := range [...]*tree.Entry{node.Local, node.Remote} {
		if entry == nil || d.config.AllowsUnsafeRenames {
			continue
		}
		if capabilities, err := d.getCapabilities(entry.Parent); err != nil {
			return err
		} else if !capabilities.HasExclusiveRename {
			return errUnsafeRenames
		}
	}
	return nil
}
