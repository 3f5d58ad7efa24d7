package node

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// DirectoryVersion is the format version in the identity records of a data directory. A release refuses a directory
// above its own version, so the version rises only when the cluster is finalized. The zero value stores nothing.
type DirectoryVersion struct {
	directory string
	owner     identity
	version   atomic.Uint32
}

// claim is claimDirectory at the version of directory, or at api.BaseClusterVersion if that is higher.
func (v *DirectoryVersion) claim(directory string, owner identity, logger *slog.Logger) error {
	// claimDirectory reports the errors of these reads.
	fileVersion, _ := checkIdentityFile(directory, owner)
	owner.FormatVersion = max(fileVersion, api.BaseClusterVersion)
	names, _ := listMatchingNames(directory, markerPattern)
	for _, name := range names {
		marked, _ := parseMarkerName(name)
		owner.FormatVersion = max(owner.FormatVersion, marked.FormatVersion)
	}
	v.directory, v.owner = directory, owner
	v.version.Store(uint32(owner.FormatVersion))
	return claimDirectory(directory, owner, logger)
}

// Get returns the durable version.
func (v *DirectoryVersion) Get() uint32 { return v.version.Load() }

// Raise durably sets the version unless it is already as high. It must not be called concurrently.
func (v *DirectoryVersion) Raise(version uint32) error {
	if version <= v.Get() {
		return nil
	}
	if version > directoryFormatVersion {
		return fmt.Errorf("the version is %d, and this release supports up to %d", version, directoryFormatVersion)
	}
	if v.directory != "" {
		raised := v.owner
		raised.FormatVersion = int(version)
		if err := raiseIdentity(v.directory, raised); err != nil {
			return err
		}
	}
	v.version.Store(version)
	return nil
}

// raiseIdentity writes nothing to a directory without an identity, such as the mount point of a disk that was unmounted.
func raiseIdentity(directory string, raised identity) error {
	hasMarker, err := claimMarkers(directory, raised)
	if err != nil {
		return err
	}
	if hasMarker {
		// The marker suffices, so a full disk does not prevent a finalization. The next start rewrites the file.
		_ = atomicfile.WriteJSON(filepath.Join(directory, IdentityFileName), raised)
		return atomicfile.SyncDirectory(directory) // An earlier attempt may have renamed the marker and failed to sync.
	}
	if fileVersion, _ := checkIdentityFile(directory, raised); fileVersion == 0 {
		return fmt.Errorf("%s has no identity record of node %s", directory, raised.NodeID)
	}
	return writeIdentity(directory, raised)
}
