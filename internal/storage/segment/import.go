package segment

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// ImportDirectoryName is the Options.ImportDirectory inside a storage node's data directory.
const ImportDirectoryName = "import"

// importSegments gives the segments in Options.ImportDirectory the IDs after lastID, and returns the
// highest ID in use. After a crash each segment is in one of the two directories, and a call moves the rest.
func (s *Store) importSegments(lastID uint32) (uint32, error) {
	filesystem, directory := s.options.FS, s.options.ImportDirectory
	if directory == "" {
		return lastID, nil
	}
	names, err := filesystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return lastID, nil
	} else if err != nil {
		return 0, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	slices.Sort(names)
	for _, name := range names {
		stem := filesystem.PathJoin(directory, strings.TrimSuffix(name, segmentSuffix))
		lastID++
		if err := filesystem.Rename(stem+segmentSuffix, s.files.getPath(lastID, segmentSuffix)); err != nil {
			return 0, err
		}
		// The summary stays behind. A scan verifies each record, so a corrupt one replaces no intact copy.
		s.files.add(&segmentFile{id: lastID})
	}
	s.options.Logger.Info("imported segments", "directory", directory, "segment_count", len(names))
	return lastID, errors.Join(atomicfile.SyncDirectoryOn(filesystem, s.options.Directory), atomicfile.SyncDirectoryOn(filesystem, directory))
}
