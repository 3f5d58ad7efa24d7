//go:build !faults

package fault

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsAvailable reports whether this binary can inject faults.
const IsAvailable = false

// IsDefectEnabled returns false.
func IsDefectEnabled(Defect) bool { return false }

// IsReachable returns true.
func IsReachable(string) bool { return true }

// WaitUntilReachable returns at once.
func WaitUntilReachable(context.Context, string) error { return nil }

// WrapFS returns filesystem.
func WrapFS(filesystem vfs.FS) vfs.FS { return filesystem }

// PollConditions returns at once.
func PollConditions(context.Context) {}
