package atomicfile

import (
	"errors"
	"fmt"
)

// ErrUnsupportedFormat means that a file is valid JSON with another format version.
var ErrUnsupportedFormat = errors.New("unsupported format")

// ReadVersionedJSON is ReadJSON for an object whose format_version must be from 1 to maxVersion.
// It checks the version first, because the other fields may have other types in another version.
func ReadVersionedJSON(path string, maxVersion int, value any) error {
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err := ReadJSON(path, &header); err != nil {
		return err
	}
	if header.FormatVersion < 1 || header.FormatVersion > maxVersion {
		return fmt.Errorf("%w: %s has format version %d, and this release reads version %d", ErrUnsupportedFormat, path, header.FormatVersion, maxVersion)
	}
	return ReadJSON(path, value)
}
