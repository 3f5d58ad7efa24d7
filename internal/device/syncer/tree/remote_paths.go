package tree

// IsAtRemotePath reports whether the node and its ancestors have the same local and remote locations.
// Equal paths do not show that, because the server may have given the name of an ancestor to another directory.
func (n *Node) IsAtRemotePath() bool {
	for ; n.ID != RootID; n = n.Local.Parent {
		if n.Local == nil || n.Remote == nil || n.Local.Location != n.Remote.Location {
			return false
		}
	}
	return true
}
