package engine

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// No rename both moves an entry into or out of a package and replaces that package. A remote move
// across its boundary therefore becomes a download, which is built from the local blocks, and a deletion.

// crossing is an entry that is in a package on one side only.
type crossing struct {
	node *tree.Node
	// isCopyable is false if the subtree has local changes or omitted entries, which only a rename takes along.
	isCopyable bool
}

func (d *packageDownloader) listCrossings(root *tree.Node, members []*tree.Node) (crossings []crossing) {
	isInRemotePackage := map[*tree.Node]bool{}
	for _, node := range d.trees.ListSubtree(tree.Remote, root) {
		isInRemotePackage[node] = true
	}
	needsRename := func(node *tree.Node) bool {
		return node == root || node.Local != node.Synced || node.HasFlag(tree.MountPoint) || d.scanner.HasOmittedEntries(node) || d.isExcluded(node)
	}
	for _, node := range members {
		if node.Local != nil && node.Remote != nil && (node.IsBeneath(root) != isInRemotePackage[node] || d.isExcluded(node)) {
			crossings = append(crossings, crossing{node, !slices.ContainsFunc(d.trees.ListSubtree(tree.Local, node), needsRename)})
		}
	}
	return crossings
}

func areCopyable(crossings []crossing) bool {
	return !slices.ContainsFunc(crossings, func(current crossing) bool { return !current.isCopyable })
}

// stageCrossings returns errPostponed until each file that crosses is staged, so that none is fetched after its local copy is gone.
func (d *packageDownloader) stageCrossings(ctx context.Context, crossings []crossing) (err error) {
	if !areCopyable(crossings) {
		return nil
	}
	for _, current := range crossings {
		for _, node := range d.trees.ListSubtree(tree.Local, current.node) {
			if node.Kind != localfs.KindFile || node.Remote == nil || d.jobs.findStagedPath(node, node.Remote) != "" {
				continue
			}
			if d.jobs.retainedDownloads[node], err = struct{}{}, errPostponed; !d.isBusy(node) {
				_ = d.jobs.startJob(ctx, downloadJob, node) // If its lane is full, a later pass starts it.
			}
		}
	}
	return err
}

// applyCrossings runs when the package is staged and unused. The next pass installs it, unless it is updated entry by entry at once.
func (d *packageDownloader) applyCrossings(crossings []crossing) error {
	for _, current := range crossings {
		if err := d.usage.checkUnused(current.node); err != nil {
			return err
		}
	}
	if !areCopyable(crossings) {
		return errPerEntry
	}
	for _, current := range crossings {
		if current.node.Local == nil { // It was beneath another.
			continue
		}
		d.accesses.recordReadPaths(current.node, current.node.GetPath(tree.Local))
		if err := d.disk.splitSubtree(current.node, true); err != nil {
			return err
		}
	}
	return nil
}
