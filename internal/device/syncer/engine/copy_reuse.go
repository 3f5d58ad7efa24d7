package engine

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// After a conflict, the winner is at the path of the document. A save that then writes only a part of it lacks the previous losing save.

// maxComparedPrefixSize bounds the time for which a step hashes a file.
const maxComparedPrefixSize = 256 << 20

// supersedesCopy reports whether the local version of document has, or has written again, each edit in ownCopy.
func (r *conflictResolver) supersedesCopy(ctx context.Context, document, ownCopy *tree.Node) bool {
	return !slices.ContainsFunc(r.trees.ListSubtree(tree.Local, ownCopy), func(copied *tree.Node) bool {
		if copied.IsDirectory() {
			return false
		}
		member := r.trees.FindByPath(tree.Local, path.Join(document.GetPath(tree.Local), tree.GetRelativePath(tree.Local, ownCopy, copied)))
		switch {
		case member == nil:
			return true
		case member.Local.HasSameData(copied.Local.Content), r.config.Database.IsSupersededVersion(member.FileID, copied.Local.Content):
			return false
		}
		return member.Synced != nil && (member.Local.HasSameData(member.Synced.Content) || r.mayExtendSyncedData(ctx, member))
	})
}

func (r *conflictResolver) mayExtendSyncedData(ctx context.Context, node *tree.Node) bool {
	if node.Kind != localfs.KindFile || node.Local.Size <= node.Synced.Size {
		return false
	}
	installedID := node.Synced.ID
	if installedID == readbase.UnknownContentID && node.Remote != nil {
		installedID = node.Remote.ID
	}
	if node.Synced.Size > maxComparedPrefixSize {
		return installedID == node.Synced.ID // Otherwise checkSave has discarded the base.
	}
	file, err := r.openLocalFile(node)
	if err != nil {
		return true
	}
	defer file.Close()
	prefix, err := r.transfers.Chunking.HashFile(ctx, file, node.Synced.Size)
	return err != nil || prefix.ContentID() == installedID
}
