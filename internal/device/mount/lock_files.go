package mount

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// isLockFile reports whether the new content of c marks a sibling document as open.
func (c *change) isLockFile() bool {
	return !c.IsDeleted && c.getKind() == api.KindFile && c.hasNewContent() &&
		names.IsLockFile(c.Name, c.node.file.GetSummary().Size, func(documentName string) bool { return c.ns.getCachedChild(c.ParentKey, documentName).exists() })
}

// isContendedLock reports whether c is a lock file whose name another device's file has. As in sync, each device then
// keeps its own: c is not data to send, and is committed only if it outlives the other.
func (c *change) isContendedLock() bool {
	if !c.isNew() || c.isInFlight || !c.isLockFile() {
		return false
	}
	occupant, isOccupied := c.ns.tree.GetChild(c.ParentKey, c.Name)
	return isOccupied && occupant.Kind == api.KindFile && c.ns.changes[occupant.FileID] == nil
}

// resolveLockContention separates the lock file c from the server's file, so that neither replaces or deletes the other.
func (c *change) resolveLockContention() {
	if !c.isNew() {
		c.detachFromRemote()
	}
}
