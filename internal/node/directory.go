package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/atomicfile"
)

const (
	directoryFormatVersion = 1
	identityFileName       = "identity.json"
	lockFileName           = "node.lock"
)

// identity ties a data directory to one node of one cluster.
type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeID        string `json:"node_id"`
	Role          Role   `json:"role"`
}

// LockDirectory creates directory if necessary and excludes other processes until the result is closed.
func LockDirectory(directory string) (io.Closer, error) {
	if err := atomicfile.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("directory %s is in use by another process, or cannot be locked: %w", directory, err)
	}
	return lock, nil
}

// claimDirectory records expected in a new data directory, and refuses a directory with another identity.
func claimDirectory(directory string, expected identity) error {
	path := filepath.Join(directory, identityFileName)
	var actual identity
	switch err := atomicfile.ReadJSON(path, &actual); {
	case errors.Is(err, os.ErrNotExist):
		// The entry of the new directory must be as durable as the data that will be acknowledged from it.
		return errors.Join(atomicfile.WriteJSON(path, expected), atomicfile.SyncDirectory(filepath.Join(directory, "..")))
	case err != nil:
		return fmt.Errorf("%w; if the directory belongs to node %s, delete that file and start again", err, expected.NodeID)
	case actual.FormatVersion != expected.FormatVersion:
		return fmt.Errorf("%s has format version %d, and this release reads version %d", path, actual.FormatVersion, expected.FormatVersion)
	case actual != expected:
		return fmt.Errorf("data directory %s belongs to %s node %s of cluster %s, not to %s node %s of cluster %s",
			directory, actual.Role, actual.NodeID, actual.ClusterID, expected.Role, expected.NodeID, expected.ClusterID)
	}
	return nil
}
