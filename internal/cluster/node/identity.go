package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const (
	// directoryFormatVersion is the highest version that this release opens.
	directoryFormatVersion = api.LatestClusterVersion
	// IdentityFileName is a small file in every data directory, unless it was damaged.
	IdentityFileName = "identity.json"
)

var markerPattern = regexp.MustCompile(`^identity\+`)

// identity ties a data directory to one node of one cluster. It is stored twice:
//
//  1. As the name of an empty marker file, identity+VERSION+CLUSTER+ROLE+NODE. The marker has no
//     content that could be damaged, so it is authoritative. A format upgrade must rename it first.
//  2. In IdentityFileName, which decides only if there is no marker.
//
// See journal/damaged-start-files.md.
type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeID        string `json:"node_id"`
	Role          Role   `json:"role"`
}

func (i identity) formatMarkerName() string {
	return fmt.Sprintf("identity+%d+%s+%s+%s", i.FormatVersion, i.ClusterID, i.Role, i.NodeID)
}

// parseMarkerName requires that the last element of path matches markerPattern.
func parseMarkerName(path string) (identity, error) {
	fields := strings.Split(filepath.Base(path), "+")
	version, err := strconv.Atoi(fields[1])
	if err != nil || version < 1 || version > directoryFormatVersion {
		return identity{}, fmt.Errorf("%s has format version %s, and this release reads up to version %d", path, fields[1], directoryFormatVersion)
	}
	if len(fields) != 5 {
		return identity{}, fmt.Errorf("the name of %s has %d fields, expected 5", path, len(fields))
	}
	return identity{FormatVersion: version, ClusterID: fields[2], Role: Role(fields[3]), NodeID: fields[4]}, nil
}

// claimDirectory refuses a directory with another identity or format, without changing it.
// Otherwise it restores the missing or damaged records of expected. Data that has no intact
// record may belong to any node, so it is quarantined.
func claimDirectory(directory string, expected identity, logger *slog.Logger) error {
	hasMarker, err := claimMarkers(directory, expected)
	if err != nil {
		return err
	}
	fileVersion, err := checkIdentityFile(directory, expected)
	switch {
	case hasMarker && fileVersion == expected.FormatVersion:
		return nil
	case hasMarker || fileVersion == expected.FormatVersion:
		// One record suffices, so a full disk does not prevent the start.
		logger.Warn("rewrote an old, damaged or missing identity record", "directory", directory, "write_error", writeIdentity(directory, expected))
		return nil
	case fileVersion != 0:
		return writeIdentity(directory, expected)
	case err != nil:
		return err
	}
	if err := quarantineRoleData(directory); err != nil {
		return fmt.Errorf("quarantine the data without an identity in %s: %w", directory, err)
	}
	// The entry of a new directory must be as durable as the data that will be acknowledged from it.
	return errors.Join(writeIdentity(directory, expected), atomicfile.SyncDirectory(filepath.Join(directory, "..")))
}

// claimMarkers reports whether directory has a marker, and fails if any marker has another owner.
// It renames a marker of an older version, after which older releases refuse the directory.
func claimMarkers(directory string, expected identity) (hasMarker bool, err error) {
	names, err := listMatchingNames(directory, markerPattern)
	for _, name := range names {
		actual, err := parseMarkerName(filepath.Join(directory, name))
		if err == nil {
			err = checkOwner(directory, actual, expected)
		}
		if err != nil {
			return false, err
		}
	}
	for _, name := range names {
		if current := expected.formatMarkerName(); name != current {
			err = errors.Join(err, os.Rename(filepath.Join(directory, name), filepath.Join(directory, current)), atomicfile.SyncDirectory(directory))
		}
	}
	return len(names) > 0, err
}

// checkIdentityFile returns the format version of a file that names the owner of expected, and otherwise 0.
// A file that is missing or cannot be decoded is no error.
func checkIdentityFile(directory string, expected identity) (version int, err error) {
	var actual identity
	switch err = atomicfile.ReadVersionedJSON(filepath.Join(directory, IdentityFileName), directoryFormatVersion, &actual); {
	case err == nil:
		if err := checkOwner(directory, actual, expected); err != nil {
			return 0, err
		}
		return actual.FormatVersion, nil
	case errors.Is(err, atomicfile.ErrUnsupportedFormat), errors.As(err, new(syscall.Errno)) && !errors.Is(err, os.ErrNotExist):
		return 0, err
	}
	return 0, nil
}

func checkOwner(directory string, actual, expected identity) error {
	if actual.FormatVersion = expected.FormatVersion; actual == expected {
		return nil
	}
	return fmt.Errorf("data directory %s belongs to %s node %s of cluster %s, not to %s node %s of cluster %s",
		directory, actual.Role, actual.NodeID, actual.ClusterID, expected.Role, expected.NodeID, expected.ClusterID)
}

func writeIdentity(directory string, owner identity) error {
	if err := atomicfile.WriteBytes(filepath.Join(directory, owner.formatMarkerName()), 0o600, nil); err != nil {
		return err
	}
	return atomicfile.WriteJSON(filepath.Join(directory, IdentityFileName), owner)
}
