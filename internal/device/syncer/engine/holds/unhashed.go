package holds

import "github.com/tessera-drive/tessera/internal/device/syncer/tree"

// MayHoldUpload reports whether the local file of node is held, or may be once it is hashed.
func (g *Guard) MayHoldUpload(node *tree.Node) bool {
	if g.State.IsAlarmed() || g.State.IsRestoreCheckPending || g.GetUploadHold([]*tree.Node{node}) != nil || g.FindReturnedAncestor(node) != nil {
		return true
	}
	if g.Trees.FindRemoteCounterpart(node) == nil {
		return false
	}
	return g.rewrites.IsPending(node) || !g.isRenderOutput(node)
}
