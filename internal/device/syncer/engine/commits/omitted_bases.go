package commits

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// DropOmittedBases keeps the pending commit from giving a base to an entry that has left the local tree at an omitted location.
func (c *Queue) DropOmittedBases(isOmittedLocation func(location tree.Location, isDirectory bool) bool) {
	if c.State.Commit == nil {
		return
	}
	commit := *c.State.Commit // Save writes only a new pointer.
	for index, effect := range commit.Effects {
		isStaged := commit.Operations[index].Op == api.OpMove && commit.Operations[index].FileID != effect.Node.FileID
		if !isStaged && effect.Node.Local == nil && effect.Synced != nil && isOmittedLocation(effect.Synced.Location, effect.Node.IsDirectory()) {
			commit.Effects[index].Synced = nil
		}
	}
	c.State.Commit = &commit
}
