package retention

import (
	"fmt"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// File is a retained file. All its fields but VolumePath are stored in its name:
//
//	displacement time - boot key - origin and original name
type File struct {
	Origin
	// Name is the original name, truncated to MaxNameBytes.
	Name       string
	VolumePath string

	displacementTime int64 // In Unix nanoseconds.
	// bootKey is that of localfs.Volume at the displacement.
	bootKey uint64
}

const filePrefixFormat = "%x-%x-"

func getDirectory(volumePath string) string {
	return localfs.JoinPath(volumePath, names.StateDirectory+"/displaced")
}

// MakeDirectory creates the directory of the retained files of a volume. It precedes a displacement, which then needs no space.
func MakeDirectory(filesystem localfs.Filesystem, volumePath string) error {
	return localfs.MakeDirectories(filesystem, getDirectory(volumePath))
}

func (f File) formatName() string {
	return fmt.Sprintf(filePrefixFormat, uint64(f.displacementTime), f.bootKey) + f.FormatName(f.Name)
}

// GetPath returns the path of the file.
func (f File) GetPath() string { return getDirectory(f.VolumePath) + "/" + f.formatName() }

// parseFile reverses formatName. It reports false for a name that it did not return.
func parseFile(volumePath, encodedName string) (file File, isValid bool) {
	fields := strings.SplitN(encodedName, "-", 3)
	var displacementTime uint64
	if _, err := fmt.Sscanf(encodedName, filePrefixFormat, &displacementTime, &file.bootKey); err != nil || len(fields) < 3 {
		return File{}, false
	}
	file.VolumePath, file.displacementTime = volumePath, int64(displacementTime)
	file.Origin, file.Name, _ = ParseName(fields[2])
	return file, file.formatName() == encodedName
}

// getAge is negative if the clock was set back.
func (f File) getAge(now time.Time) time.Duration { return now.Sub(time.Unix(0, f.displacementTime)) }
