package conflict

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// FindCopyName returns the first conflict name for name that is not taken, and under which the copy would join no group.
func FindCopyName(name string, identity api.Identity, date time.Time, isTaken func(name string) bool) string {
	for attempt := 1; ; attempt++ {
		candidate := names.FormatConflictName(name, GetAuthor(identity), date, attempt)
		if candidate != name && !isTaken(candidate) && !isTaken(companions.GetPrimaryName(candidate)) && !slices.ContainsFunc(companions.ListCompanionNames(candidate), isTaken) {
			return candidate
		}
	}
}

// GetAuthor returns the author in the names of the conflict copies that identity makes.
func GetAuthor(identity api.Identity) names.Author {
	return names.Author{User: identity.User, Device: identity.DeviceName}
}

// NewGuard returns the operations that make two concurrent commits to a document conflict, even if they change different files.
// They move its root, which is called name in parentID, to the unused temporaryName and back. That requires baseRevision and advances it.
func NewGuard(rootID api.FileID, baseRevision api.Seq, parentID api.FileID, name, temporaryName string) [2]api.Operation {
	departure := api.Operation{Op: api.OpMove, FileID: rootID, BaseRevision: baseRevision, DestinationParentID: parentID, Destination: temporaryName}
	arrival := departure
	arrival.Destination = name
	return [...]api.Operation{departure, arrival}
}
