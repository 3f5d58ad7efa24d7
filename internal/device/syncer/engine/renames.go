package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// renamedFiles indexes, by synced location, the files that the server has renamed and that have left that location
// on disk too. An application may be between the steps of a save, which then belongs to the renamed file.
type renamedFiles struct {
	nodes     map[tree.Location]*tree.Node
	locations map[*tree.Node]tree.Location
}

func newRenamedFiles() renamedFiles {
	return renamedFiles{nodes: map[tree.Location]*tree.Node{}, locations: map[*tree.Node]tree.Location{}}
}

func (r *renamedFiles) trackNode(node *tree.Node) {
	if location, isTracked := r.locations[node]; isTracked {
		delete(r.nodes, location)
		delete(r.locations, node)
	}
	if node.Kind == localfs.KindFile && node.IsMoved(tree.Remote) && (node.Local == nil || node.IsMoved(tree.Local) && node.Local.Location != node.Remote.Location) {
		r.nodes[node.Synced.Location], r.locations[node] = node, node.Synced.Location
	}
}

// rebindToRenamedFile reports whether the new or moved local file node became the next version of the file that had its name.
func (x *executor) rebindToRenamedFile(node *tree.Node) bool {
	isNew := node.Synced == nil && node.Remote == nil
	// The temporary file of a save may have been committed before the application renamed it.
	isMovedOnlyLocally := node.IsMoved(tree.Local) && node.Remote != nil && node.Remote.Equal(node.Synced)
	if node.Kind != localfs.KindFile || !isNew && !isMovedOnlyLocally {
		return false
	}
	renamed := x.renamedFiles.nodes[node.Local.Location]
	if renamed == nil || x.trees.IsOccupied(tree.Remote, node.Local.Location) || x.jobs.running[renamed] != "" || x.commits.batch.actions[renamed] != planner.None {
		return false
	}
	x.rebindNode(node, renamed)
	return true
}
