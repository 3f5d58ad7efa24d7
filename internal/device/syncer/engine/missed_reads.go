package engine

import (
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// recordMissedReads precedes the replacement of the file or package root. Events do not name
// descriptors, so the close of one can hide a later read through another. The atime still shows it.
func (l *accessLog) recordMissedReads(root *tree.Node) {
	if !l.isObserving() || root.Local == nil || findDocument(root).Base != readbase.Unused {
		return
	}
	for _, member := range l.trees.ListSubtree(tree.Local, root) {
		if l.wasReadWithoutEvent(member) {
			l.recordUse(member)
			return
		}
	}
}
