package staging

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"math"
	"path"
	"strings"
	"syscall"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
)

// manifest says what becomes of each entry of a displaced package, or of its assembly if a crash precedes the exchange.
// Its keys are hashes, because JSON cannot hold every file name.
type manifest struct {
	// Origins has the files that are retained, by hashPath.
	Origins map[uint64]retention.Origin `json:"origins"`
	// Redundant has the symlinks, and the files that the other version links, by hashEntry. They are removed.
	Redundant map[uint64]bool `json:"redundant"`
	// CarriedPaths has the entries that move into the package at TargetPath, by hashPath.
	CarriedPaths map[uint64]bool `json:"carried_paths"`
	TargetPath   string          `json:"target_path"`
}

func hashPath(relativePath string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(relativePath))
	return hash.Sum64()
}

func hashEntry(relativePath string, info localfs.Info) uint64 {
	if info.Kind == localfs.KindSymlink { // Its identity may not survive a remount.
		return Snapshot{relativePath: info}.ComputeChecksum()
	}
	return hashPath(fmt.Sprint(relativePath, "/", info.Identity))
}

// newManifest describes the replacement of current, at targetPath, with staged. entries are those of staged.
func newManifest(origins map[string]retention.Origin, entries []PackageEntry, targetPath string, current, staged Snapshot) manifest {
	created := manifest{Origins: map[uint64]retention.Origin{}, Redundant: map[uint64]bool{}, CarriedPaths: map[uint64]bool{}, TargetPath: targetPath}
	for relativePath, origin := range origins {
		created.Origins[hashPath(relativePath)] = origin
	}
	for _, snapshot := range [...]Snapshot{current, staged} {
		for relativePath, info := range snapshot {
			if info.Kind == localfs.KindSymlink {
				created.Redundant[hashEntry(relativePath, info)] = true
			}
		}
	}
	for _, entry := range entries {
		if entry.IsCarried {
			created.CarriedPaths[hashPath(entry.Path)] = true
		} else if sourcePath := strings.TrimPrefix(entry.Source, targetPath+"/"); entry.isHardLink() {
			created.Redundant[hashEntry(sourcePath, current[sourcePath])], created.Redundant[hashEntry(entry.Path, staged[entry.Path])] = true, true
		}
	}
	return created
}

func (m manifest) isRedundant(relativePath string, info localfs.Info) bool {
	return m.Redundant[hashEntry(relativePath, info)]
}

// omitCarriedEntries returns snapshot without the carried entries and their descendants. A change to those keeps no package.
func (m manifest) omitCarriedEntries(snapshot Snapshot) Snapshot {
	if len(m.CarriedPaths) == 0 {
		return snapshot
	}
	examined := maps.Clone(snapshot)
	maps.DeleteFunc(examined, func(relativePath string, _ localfs.Info) bool {
		for relativePath != "." && !m.CarriedPaths[hashPath(relativePath)] {
			relativePath = path.Dir(relativePath)
		}
		return relativePath != "."
	})
	return examined
}

// takeExaminedSnapshot is TakeSnapshot without the carried entries.
func (a Area) takeExaminedSnapshot(rootPath string) (Snapshot, error) {
	snapshot, err := a.TakeSnapshot(rootPath)
	return a.manifest.omitCarriedEntries(snapshot), err
}

// getManifestPath is the same for each name that the package at displacedPath takes.
func getManifestPath(displacedPath string) string {
	_, suffix, _ := strings.Cut(path.Base(displacedPath), "-")
	return path.Dir(displacedPath) + "/" + manifestPrefix + strings.TrimSuffix(suffix, localfs.ExchangeSuffix)
}

// writeManifest precedes the displacement of a package to displacedPath.
func (a Area) writeManifest(displacedPath string) error {
	data, err := json.Marshal(a.manifest)
	if err != nil {
		return err
	}
	file, err := a.Filesystem.OpenWritable(getManifestPath(displacedPath))
	if err == nil {
		_, err = file.WriteAt(data, 0)
		err = errors.Join(err, file.Truncate(int64(len(data))), file.Sync(), file.Close())
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil // The removal frees space. Without a manifest, a crash keeps what remains.
	}
	return err
}

// readManifest returns an empty manifest if it is absent, incomplete or of format version 4. The package is then kept.
func (a Area) readManifest(displacedPath string) (stored manifest, err error) {
	file, err := a.Filesystem.Open(getManifestPath(displacedPath))
	if localfs.IsAbsent(err) {
		return manifest{}, nil
	} else if err != nil {
		return manifest{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if json.Unmarshal(data, &stored) != nil {
		return manifest{}, err
	}
	return stored, err
}
