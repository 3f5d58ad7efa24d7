package listings

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A directory that was moved here survives its deletion on the server, with everything in it. The planner can keep only what is
// on disk, so the journal waits before such a deletion until the directory is listed and installed. That is called a rescue.

// rescueTimeout ends a rescue that makes no progress. What it has not installed stays in the server's history.
const rescueTimeout = time.Minute

type rescue struct {
	// missing holds the entries that have yet to be installed.
	missing      tree.Set
	progressTime time.Time
	// isAbandoned lets the next deletion pass.
	isAbandoned bool
}

// ListMovedSubtrees returns what is on the server beneath the directories that were moved here, and that the deletion of root would remove.
func (t *Tracker) ListMovedSubtrees(root *tree.Node) []*tree.Node {
	if !t.IsOnDemand || !root.IsDirectory() || root.ID == tree.RootID {
		return nil
	}
	return t.appendMovedNodes(nil, root, false)
}

// appendMovedNodes omits what only the server has moved beneath such a directory. That is elsewhere on disk, so the local move does not keep it.
func (t *Tracker) appendMovedNodes(nodes []*tree.Node, node *tree.Node, isParentMoved bool) []*tree.Node {
	isMoved := node.IsDirectory() && node.IsMoved(tree.Local) || isParentMoved && (node.Local == nil || !node.IsMoved(tree.Remote))
	if isMoved {
		nodes = append(nodes, node)
	}
	for _, child := range t.Trees.ListChildren(tree.Remote, node) {
		nodes = t.appendMovedNodes(nodes, child, isMoved)
	}
	return nodes
}

// isInstallable reports whether node is missing, and no ancestor that it would need was deleted here.
// A package that is on disk is complete in its own version, and takes no single member.
func (t *Tracker) isInstallable(node *tree.Node) bool {
	if root := tree.FindPackage(tree.Remote, node); root != nil && root.Local != nil {
		return false
	}
	for ; node.Local == nil; node = node.Remote.Parent {
		if node.Remote == nil || !t.isMissing(node) || t.Queue.IsBlocked(node) {
			return false
		}
	}
	return true
}

// StartRescue takes the result of ListMovedSubtrees once all of it is listed. It reports whether the deletion must wait.
func (t *Tracker) StartRescue(nodes []*tree.Node) bool {
	if t.rescue.isAbandoned {
		t.rescue = rescue{}
		return false
	}
	t.rescue = rescue{missing: tree.Set{}, progressTime: t.Now()}
	for _, node := range slices.Backward(nodes) {
		if node.Local == nil && t.isInstallable(node) {
			t.rescue.missing[node] = struct{}{}
			t.Queue.PushNode(node)
		}
	}
	return t.IsRescuing()
}

// UpdateRescue precedes each update of the remote tree.
func (t *Tracker) UpdateRescue() {
	for node := range t.rescue.missing {
		if node.Local != nil || !t.isInstallable(node) {
			delete(t.rescue.missing, node)
			t.rescue.progressTime = t.Now()
		}
	}
	if t.IsRescuing() && t.Now().Sub(t.rescue.progressTime).Abs() > rescueTimeout {
		t.rescue = rescue{isAbandoned: true}
	}
}

// IsRescuing reports whether the journal waits. The remote tree may then lack this device's last commit.
func (t *Tracker) IsRescuing() bool { return len(t.rescue.missing) > 0 }

// MayPlan reports whether an action of node may be planned and executed now.
func (t *Tracker) MayPlan(node *tree.Node) bool {
	return !t.IsListingRequired() && (!t.IsRescuing() || t.rescue.missing.Contains(node) && node.Local == nil)
}
