package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Some backups leave the same state as deliberate work. Their rewrites of files are committed with supersession marks.
// Their other changes are neither committed nor undone: the disk and the server keep their versions until a user decides.

var errSuspectedChange = errors.New(`its change here may come from a restored backup; run "tessera resolve" with --confirm-deletes to commit it, or --restore-deletes to undo it`)

// holdAmbiguousChanges holds the changes that a backup explains as well as deliberate work does. isRecopied means that some are reverts.
func (r *restoreDetector) holdAmbiguousChanges(ctx context.Context) (isRecopied bool, _ error) {
	edited, err := r.findRecopiedEdits(ctx)
	if err != nil {
		return false, err
	}
	if len(edited) == 0 {
		deleted, err := r.findSuspectedDeletions(ctx)
		r.holdSuspectedChanges(deleted)
		return false, err
	}
	result, err := r.classifier.selectMarkOrCopy(ctx)
	if err != nil {
		return false, err
	}
	for _, node := range edited {
		if result == markedSave && node.Kind == localfs.KindFile {
			r.predecessors.recordUnrelatedVersion(node)
		} else {
			r.holdSuspectedChanges([]*tree.Node{node})
		}
	}
	for _, deleted := range r.listUnwatchedDeletions() {
		r.holdSuspectedChanges(deleted)
	}
	return true, nil
}

func (d *syncedDirectory) holdSuspectedChanges(nodes []*tree.Node) {
	for _, node := range nodes {
		if d.state.SuspectedChanges == nil {
			d.state.SuspectedChanges = map[tree.NodeID]bool{}
		}
		if node.IsDeletedLocally() || node.HasNewData() {
			d.state.SuspectedChanges[node.ID] = true
		}
	}
}

func (d *syncedDirectory) hasSuspectedChange(node *tree.Node) bool {
	return d.state.SuspectedChanges[node.ID]
}

// findWaitingMembers returns the other members of the packages and groups that have a suspected change.
func (d *syncedDirectory) findWaitingMembers() map[*tree.Node]bool {
	isWaiting := map[*tree.Node]bool{}
	for node := range d.trees.All() {
		if _, isVisited := isWaiting[node]; isVisited || !d.hasSuspectedChange(node) {
			continue
		}
		for _, member := range d.trees.ListDocumentMembers(node) {
			isWaiting[member] = !d.hasSuspectedChange(member)
		}
	}
	return isWaiting
}

// trackSuspectedChange ends the hold of node once it replaces no remote data. A later save stays held, because it may be based on the backup.
func (d *syncedDirectory) trackSuspectedChange(node *tree.Node) {
	if d.hasSuspectedChange(node) && !node.IsDeletedLocally() && !node.HasNewData() {
		delete(d.state.SuspectedChanges, node.ID)
		d.queue.cancelDelay(node)
	}
}

// keepEditedDocuments precedes a rejection. A package or group that also has new data which is not held becomes a whole conflict copy.
func (d *syncedDirectory) keepEditedDocuments() {
	isVisited := map[*tree.Node]bool{}
	for node := range d.trees.All() {
		if isVisited[node] || !d.hasSuspectedChange(node) {
			continue
		}
		members := d.trees.ListDocumentMembers(node)
		hasOtherChange := slices.ContainsFunc(members, func(member *tree.Node) bool {
			return !d.hasSuspectedChange(member) && (member.IsNew() || member.HasNewData() || member.IsMoved(tree.Local))
		})
		for _, member := range members {
			if isVisited[member] = true; hasOtherChange && d.hasSuspectedChange(member) && member.HasNewData() {
				delete(d.state.SuspectedChanges, member.ID)
				d.handleFailure(member, d.discardBase(member))
			}
		}
	}
}
