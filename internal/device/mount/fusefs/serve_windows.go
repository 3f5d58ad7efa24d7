package fusefs

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tessera-drive/tessera/internal/device/mount"
)

var errUnsupported = errors.New("tessera mount is not available on Windows; use tessera sync")

// IsAvailable is false, because Windows has no adapter.
func IsAvailable() bool { return false }

// RemoveStaleMount fails, because Windows has no adapter.
func RemoveStaleMount(string) error { return errUnsupported }

// Serve fails, because Windows has no adapter.
func Serve(context.Context, *mount.Filesystem, string, *slog.Logger, func()) (bool, error) {
	return false, errUnsupported
}
