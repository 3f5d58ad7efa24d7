package holds

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A user may delete and purge an omitted file on the server because it stays on this disk. When the rules include it
// again, that deletion applies only if the history still has its content. An upload would undo the purge, so it is blocked otherwise.

// LastCopyGuardConfig holds the dependencies of a LastCopyGuard.
type LastCopyGuardConfig struct {
	Trees   *tree.Tree
	Session interface {
		ListHistory(ctx context.Context, fileID api.FileID) iter.Seq2[api.Listing, error]
		RequestJournalRead()
		NeedsJournalRead() bool
	}
}

// LastCopyGuard protects the files that have tree.Reincluded.
type LastCopyGuard struct {
	LastCopyGuardConfig
	// unconfirmed holds those that have a remote entry, which may predate their deletion.
	unconfirmed tree.Set
	// isInHistory caches the server's answer for a node until that changes.
	isInHistory map[*tree.Node]bool
}

// NewLastCopyGuard returns a LastCopyGuard that tracks no node yet.
func NewLastCopyGuard(config LastCopyGuardConfig) *LastCopyGuard {
	return &LastCopyGuard{LastCopyGuardConfig: config, unconfirmed: tree.Set{}, isInHistory: map[*tree.Node]bool{}}
}

// TrackNode follows every change of node.
func (g *LastCopyGuard) TrackNode(node *tree.Node) {
	if !node.HasFlag(tree.Reincluded) {
		return
	}
	delete(g.isInHistory, node)
	isUnconfirmed := node.Local != nil && node.Remote != nil
	if isUnconfirmed && !g.unconfirmed.Contains(node) {
		g.Session.RequestJournalRead()
	}
	g.unconfirmed.SetMembership(node, isUnconfirmed)
}

// ClearConfirmedFlags follows each update of the remote tree. A file that exists at the end of the journal needs no further protection.
func (g *LastCopyGuard) ClearConfirmedFlags() {
	if len(g.unconfirmed) == 0 || g.Session.NeedsJournalRead() {
		return
	}
	for _, node := range tree.ListSortedNodes(g.unconfirmed) {
		node.SetFlag(tree.Reincluded, false)
		g.Trees.MarkChanged(node)
	}
	g.unconfirmed = tree.Set{}
}

// CheckRemovable returns an error if one of nodes is an unchanged file that the server has deleted, and may be its last copy.
func (g *LastCopyGuard) CheckRemovable(ctx context.Context, nodes []*tree.Node) (err error) {
	for _, node := range nodes {
		if !node.HasFlag(tree.Reincluded) || node.Remote != nil || node.Local == nil || node.Local.DiffersFrom(node.Synced) || node.IsStub() || node.FileID == 0 {
			continue
		}
		isInHistory, isCached := g.isInHistory[node]
		if !isCached {
			if isInHistory, err = g.findContent(ctx, node); err != nil {
				return fmt.Errorf("read the history of %q: %w", node.GetPath(tree.Local), err)
			}
			g.isInHistory[node] = isInHistory
		}
		if !isInHistory {
			return fmt.Errorf("%q was purged on the server while this device left it out, so it may be the last copy; "+
				"delete it, move it out of the synced directory, or rename it to upload it again", node.GetPath(tree.Local))
		}
	}
	return nil
}

// findContent reports whether a revision of node has its local content.
func (g *LastCopyGuard) findContent(ctx context.Context, node *tree.Node) (bool, error) {
	for page, err := range g.Session.ListHistory(ctx, node.FileID) {
		if remote.IsGone(err) {
			break
		} else if err != nil {
			return false, err
		}
		if slices.ContainsFunc(page.Files, func(file api.FileInfo) bool { return file.Op != api.ChangeDelete && file.ContentID == node.Local.ID }) {
			return true, nil
		}
	}
	return false, nil
}
