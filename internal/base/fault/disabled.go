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

// IsMethodBlocked returns false.
func IsMethodBlocked(uint32) bool { return false }

// IsSplitStepBlocked returns false.
func IsSplitStepBlocked(string) bool { return false }

// WaitUntilReachable returns at once.
func WaitUntilReachable(context.Context, string) error { return nil }

// WrapFS returns filesystem.
func WrapFS(filesystem vfs.FS) vfs.FS { return filesystem }

// PollConditions returns at once.
func PollConditions(context.Context) {}

// Link is never impaired.
type Link struct{}

// IsImpaired returns false.
func (*Link) IsImpaired(string) bool { return false }

// Send calls deliver.
func (*Link) Send(_ string, _ int, deliver func()) { deliver() }
