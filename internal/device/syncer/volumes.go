package syncer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// The state of a synced directory is on its volume. A record outside the volume is therefore what
// tells a directory that is not yet mounted from a new one, which sync would fill on the disk beneath.

// volumeRegistry takes the place of a history ID in the registry.
const volumeRegistry = "volumes"

const volumeFormatVersion = 1

// volume is a mounted filesystem.
type volume struct {
	MountPoint string `json:"mount_point"`
	// RootIdentity is that of the directory at MountPoint, or 0 if it may change between mounts.
	RootIdentity uint64 `json:"root_identity,omitempty"`
}

type volumeRecord struct {
	FormatVersion int             `json:"format_version"`
	Path          string          `json:"path"`
	Namespace     api.NamespaceID `json:"namespace"`
	// RootID is Binding.getFirstRootID, or 0 in a record of an earlier release.
	RootID api.FileID `json:"root_id,omitempty"`
	volume
}

func statDirectory(path string) (localfs.Info, error) {
	root, err := localfs.OpenRootForReading(path)
	if err != nil {
		return localfs.Info{}, err
	}
	defer root.Close()
	return root.Stat(".")
}

// findVolume returns the volume of the directory at path, which has no symlinks.
func findVolume(path string) (volume, error) {
	info, err := statDirectory(path)
	for err == nil && !info.IsMountRoot && filepath.Dir(path) != path {
		// An ancestor that cannot be listed, such as /media/USER or /home, is often the parent of a mount point.
		parent, parentError := statDirectory(filepath.Dir(path))
		if parentError != nil || parent.Device != info.Device {
			break
		}
		path, info = filepath.Dir(path), parent
	}
	if info.HasWeakIdentity {
		info.Identity = 0
	}
	return volume{path, info.Identity}, err
}

// recordVolume stores the volume of d under both of its paths, because a symlink to it dangles while it is unmounted.
func (d Directory) recordVolume() error {
	if d.Frontend != nil { // Users do not name such a directory.
		return nil
	}
	current, err := findVolume(d.Path)
	if err != nil {
		return err
	}
	record := volumeRecord{volumeFormatVersion, d.Path, d.Namespace, d.getFirstRootID(), current}
	var failures []error
	registries := listRegistries(volumeRegistry)
	for _, registry := range registries {
		err := atomicfile.CreateDirectory(registry, 0o700)
		for _, path := range slices.Compact([]string{d.Path, d.GivenPath}) {
			recordPath := filepath.Join(registry, formatRegistryName(path))
			if stored, isStored := readVolumeRecord(recordPath); err == nil && path != "" && (!isStored || stored != record) {
				err = atomicfile.WriteJSON(recordPath, record)
			}
		}
		if err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) < len(registries) {
		return nil
	}
	return errors.Join(failures...)
}

func readVolumeRecord(recordPath string) (record volumeRecord, isValid bool) {
	err := atomicfile.ReadVersionedJSON(recordPath, volumeFormatVersion, &record)
	return record, err == nil
}

// MissingVolume is the reason why a directory that was synced before must not be created again.
type MissingVolume struct {
	volumeRecord
	// IsReplaced means that another volume is mounted in its place.
	IsReplaced bool
}

func (m *MissingVolume) Error() string {
	return fmt.Sprintf("%s was synced on a volume that is not mounted at %s; mount it, or start sync with --confirm to use the disk that is there now", m.Path, m.MountPoint)
}

// FindMissingVolume returns nil if the directory at givenPath, an absolute path, is a synced one or is on the volume that last had one there.
func FindMissingVolume(givenPath string) *MissingVolume {
	if _, err := os.Stat(getStatePath(givenPath, bindingName)); err == nil {
		return nil
	}
	resolvedPath, _ := ResolvePath(givenPath) // The caller reports the error when it opens the directory.
	for _, registry := range listRegistries(volumeRegistry) {
		for _, path := range []string{resolvedPath, givenPath} {
			record, isStored := readVolumeRecord(filepath.Join(registry, formatRegistryName(path)))
			if !isStored || isRetargeted(givenPath, resolvedPath, record.Path) {
				continue
			}
			current, err := findVolume(record.MountPoint)
			isMounted := err == nil && current.MountPoint == record.MountPoint
			if isMounted && (current == record.volume || record.MountPoint == string(filepath.Separator)) {
				return nil
			}
			return &MissingVolume{record, isMounted}
		}
	}
	return nil
}

// isRetargeted reports whether a symlink in givenPath now leads to an existing directory other than recordedPath.
func isRetargeted(givenPath, resolvedPath, recordedPath string) bool {
	_, err := os.Stat(givenPath)
	return err == nil && resolvedPath != recordedPath
}

// awaitVolume returns directory with its binding once its volume is mounted, or unchanged if ctx ends first.
func awaitVolume(ctx context.Context, logger *slog.Logger, directory Directory) (Directory, error) {
	if directory.Reopen == nil {
		return directory, nil
	}
	if missing := FindMissingVolume(directory.GivenPath); missing != nil {
		logger.Warn("sync is paused", "directory", directory.Path, "reason", missing)
		report := status.Report{Directory: directory.Path, Namespace: directory.Namespace, IsRunning: true, State: status.Paused, Reason: missing.Error()}
		var server sync.WaitGroup
		defer server.Wait()
		serverContext, cancel := context.WithCancel(ctx)
		defer cancel()
		server.Go(func() {
			_ = ipc.Serve(serverContext, directory.Path, func(ipc.Request) status.Report { return report }) // The log has the reason too.
		})
	}
	for FindMissingVolume(directory.GivenPath) != nil {
		if wait.Sleep(ctx, healthCheckInterval) != nil {
			return directory, nil
		}
	}
	return directory.Reopen(ctx)
}
