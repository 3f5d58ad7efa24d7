package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// renamedFiles indexes, by synced location, the files that the server has renamed and that have left that location
// on disk too. An application may be between the steps of a save, which then belongs to the renamed file.
type renamedFiles struct {
	nodes     map[tree.Location]*tree.Node
	locations map[*tree.Node]tree.Location
}

func newRenamedFiles() *renamedFiles {
	return &renamedFiles{nodes: map[tree.Location]*tree.Node{}, locations: map[*tree.Node]tree.Location{}}
}

func (r *renamedFiles) findFile(location tree.Location) *tree.Node { return r.nodes[location] }

func (r *renamedFiles) trackNode(node *tree.Node) {
	if location, isTracked := r.locations[node]; isTracked {
		delete(r.nodes, location)
		delete(r.locations, node)
	}
	if node.Kind == localfs.KindFile && node.IsMoved(tree.Remote) && (node.Local == nil || node.IsMoved(tree.Local) && node.Local.Location != node.Remote.Location) {
		r.nodes[node.Synced.Location], r.locations[node] = node, node.Synced.Location
	}
}
