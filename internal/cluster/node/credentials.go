package node

import (
	"errors"
	"log/slog"
	"path/filepath"
	"reflect"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/transport/pki"
)

// credentialsCopyName is a subdirectory of the credentials directory, so no key reaches a data disk.
const credentialsCopyName = "copy"

// loadCredentials is pki.Load with a second copy, from which it restores a damaged or missing file.
// A failed write is only logged, because directory may be read-only.
func loadCredentials(directory string, logger *slog.Logger) (*pki.Credentials, error) {
	copyDirectory := filepath.Join(directory, credentialsCopyName)
	primary, primaryError := pki.Load(directory)
	copied, copyError := pki.Load(copyDirectory)
	switch {
	case errors.Is(primaryError, atomicfile.ErrUnsupportedFormat):
	case primaryError != nil && copyError == nil:
		logger.Warn("restored the credentials from their copy", "directory", copyDirectory, "cause", primaryError, "write_error", copied.Save(directory))
		return copied, nil
	case primaryError == nil && !reflect.DeepEqual(primary, copied):
		if err := primary.Save(copyDirectory); err != nil {
			logger.Warn("writing a second copy of the credentials failed", "error", err)
		}
	}
	return primary, primaryError
}

// saveCredentials writes both copies.
func saveCredentials(credentials *pki.Credentials, directory string) error {
	if err := credentials.Save(directory); err != nil {
		return err
	}
	return credentials.Save(filepath.Join(directory, credentialsCopyName))
}
