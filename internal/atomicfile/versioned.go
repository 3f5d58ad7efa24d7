package atomicfile

import (
	"errors"
	"fmt"
)

// ErrUnsupportedFormat means that a file is valid JSON with another format version.
var ErrUnsupportedFormat = errors.New("unsupported format")

// ReadVersionedJSON is ReadJSON for an object whose format_version must be expectedVersion.
// It checks the version first, because the other fields may have other types in another version.
func ReadVersionedJSON(path string, expectedVersion int, value any) error {
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err := ReadJSON(path, &header); err != nil {
		return err
	}
	if header.FormatVersion != expectedVersion {
		return fmt.Errorf("%w: %s has format version %d, and this release reads version %d", ErrUnsupportedFormat, path, header.FormatVersion, expectedVersion)
	}
	return ReadJSON(path, value)
}
