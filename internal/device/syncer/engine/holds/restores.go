package holds

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A backup brings back entries that were since deleted or moved on the server. Such an
// entry is held only if the server has had the data of each of its files at the same path.

var errReturnedEntry = errors.New(`looks restored from a backup, and was since deleted or moved on the server; delete it, or run "tessera resolve" with --confirm-deletes to upload it`)

// FindVacancy returns the entry that last left the path of the local entry node, by itself or with a moved ancestor.
func (g *Guard) FindVacancy(node *tree.Node) (vacancy statedb.Vacancy, isFound bool) {
	parent, name := node.Local.Parent, node.Local.Name
	if vacancy, isFound = g.Database.FindVacancy(parent.FileID, name); isFound || parent.ID == tree.RootID {
		return vacancy, isFound
	}
	if vacancy, isFound = g.FindVacancy(parent); !isFound {
		return vacancy, false
	}
	if moved := g.Trees.FindByFileID(vacancy.FileID); moved != nil && moved.Remote != nil {
		if child := g.Trees.FindChild(tree.Remote, tree.Location{Parent: moved, Name: name}); child != nil {
			return statedb.NewVacancy(child, vacancy.RemovalTime), true
		}
	}
	return g.Database.FindVacancy(vacancy.FileID, name)
}

// IsPastVersion reports whether the local file or symlink node has data that the entry which left its path once had.
func (g *Guard) IsPastVersion(node *tree.Node) bool {
	vacancy, isVacated := g.FindVacancy(node)
	dataID := statedb.GetDataID(node.Local.Content)
	return isVacated && (dataID == vacancy.DataID || g.Database.HasSupersededData(vacancy.FileID, dataID))
}

// MayHaveReturned reports whether holdReturnedEntries needs the hash of the local file node.
func (g *Guard) MayHaveReturned(node *tree.Node) bool {
	_, isVacated := g.FindVacancy(node)
	return isVacated
}

// describeReturnedEntry returns the key and the value of node in statedb.Metadata.ReturnedEntries. Neither a chmod nor a move of an ancestor changes them.
func describeReturnedEntry(node *tree.Node) (string, localfs.Fingerprint) {
	return fmt.Sprintf("%d/%s", node.Local.Parent.ID, node.Local.Name), localfs.Fingerprint{Identity: node.Fingerprint.Identity, Stamp: uint64(node.Local.ModifiedTime)}
}

// SetReturnedEntries holds nodes, which would undo a deletion or move, in place of the entries that were held.
func (g *Guard) SetReturnedEntries(nodes []*tree.Node) {
	g.State.ReturnedEntries = map[string]localfs.Fingerprint{}
	for _, node := range nodes {
		key, fingerprint := describeReturnedEntry(node)
		g.State.ReturnedEntries[key] = fingerprint
	}
}

// IsReturnedEntry is false once a user has saved or moved node.
func (g *Guard) IsReturnedEntry(node *tree.Node) bool {
	if len(g.State.ReturnedEntries) == 0 || node.Local == nil || node.Remote != nil {
		return false
	}
	key, actual := describeReturnedEntry(node)
	expected, isHeld := g.State.ReturnedEntries[key]
	return isHeld && actual == expected
}

// FindReturnedAncestor returns the held directory above the local entry of node, or nil.
func (g *Guard) FindReturnedAncestor(node *tree.Node) *tree.Node {
	if len(g.State.ReturnedEntries) == 0 || !node.IsInLocalTree() {
		return nil
	}
	for node.ID != tree.RootID {
		if node = node.Local.Parent; g.IsReturnedEntry(node) {
			return node
		}
	}
	return nil
}

// releaseReturnedAncestor ends the hold of a directory when new data is saved in it, or a synced entry is moved into it.
func (g *Guard) releaseReturnedAncestor(node *tree.Node) {
	if g.State.IsRestoreCheckPending || node.Synced == nil && (node.NeedsHash() || node.IsDirectory()) {
		return
	}
	if ancestor := g.FindReturnedAncestor(node); ancestor != nil && (node.Synced != nil || !g.IsPastVersion(node)) {
		key, _ := describeReturnedEntry(ancestor)
		delete(g.State.ReturnedEntries, key)
		g.Queue.CancelDelay(ancestor)
	}
}

// Some backups leave the same state as deliberate work. Their rewrites of files are committed with supersession marks.
// Their other changes are neither committed nor undone: the disk and the server keep their versions until a user decides.

var errSuspectedChange = errors.New(`its change here may come from a restored backup; run "tessera resolve" with --confirm-deletes to commit it, or --restore-deletes to undo it`)

// HoldSuspectedChanges holds the deletions and rewrites among nodes until a user decides.
func (g *Guard) HoldSuspectedChanges(nodes []*tree.Node) {
	for _, node := range nodes {
		if g.State.SuspectedChanges == nil {
			g.State.SuspectedChanges = map[tree.NodeID]bool{}
		}
		if node.IsDeletedLocally() || node.HasNewData() {
			g.State.SuspectedChanges[node.ID] = true
		}
	}
}

func (g *Guard) hasSuspectedChange(node *tree.Node) bool {
	return g.State.SuspectedChanges[node.ID]
}

// FindWaitingMembers returns the other members of the packages and groups that have a suspected change.
func (g *Guard) FindWaitingMembers() map[*tree.Node]bool {
	isWaiting := map[*tree.Node]bool{}
	for node := range g.Trees.All() {
		if _, isVisited := isWaiting[node]; isVisited || !g.hasSuspectedChange(node) {
			continue
		}
		for _, member := range g.Trees.ListDocumentMembers(node) {
			isWaiting[member] = !g.hasSuspectedChange(member)
		}
	}
	return isWaiting
}

// trackSuspectedChange ends the hold of node once it replaces no remote data. A later save stays held, because it may be based on the backup.
func (g *Guard) trackSuspectedChange(node *tree.Node) {
	if g.hasSuspectedChange(node) && !node.IsDeletedLocally() && !node.HasNewData() {
		delete(g.State.SuspectedChanges, node.ID)
		g.Queue.CancelDelay(node)
	}
}

// keepEditedDocuments precedes a rejection. A package or group that also has new data which is not held becomes a whole conflict copy.
func (g *Guard) keepEditedDocuments() {
	isVisited := map[*tree.Node]bool{}
	for node := range g.Trees.All() {
		if isVisited[node] || !g.hasSuspectedChange(node) {
			continue
		}
		members := g.Trees.ListDocumentMembers(node)
		hasOtherChange := slices.ContainsFunc(members, func(member *tree.Node) bool {
			return !g.hasSuspectedChange(member) && (member.IsNew() || member.HasNewData() || member.IsMoved(tree.Local))
		})
		for _, member := range members {
			if isVisited[member] = true; hasOtherChange && g.hasSuspectedChange(member) && member.HasNewData() {
				delete(g.State.SuspectedChanges, member.ID)
				g.Copies.ForceConflict(member)
			}
		}
	}
}

var errLostDeletion = errors.New(`was deleted or replaced after the backup from which the cluster was restored, perhaps by a move to another namespace; ` +
	`run "tessera resolve" with --confirm-deletes to repeat that, or --restore-deletes to keep the server's version`)

// rejectLostDeletions makes each file that took the place of a held deletion a conflict copy. RestoreDeletions handles the absent ones.
func (g *Guard) rejectLostDeletions() {
	for _, node := range g.LostChanges.ReleaseHolds() {
		if node.Local != nil {
			g.Copies.ForceConflict(node)
		}
	}
}
