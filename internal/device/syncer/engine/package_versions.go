package engine

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// packageVersion is a package or group as the server had it when its download began.
type packageVersion struct {
	// nodes has parents first.
	nodes  []*tree.Node
	states map[*tree.Node]nodeState
	// downloadCounts is nil unless the version has won a conflict. It then shares no file with the local one.
	downloadCounts map[*tree.Node]int
	// isCopied means that a hard link has failed, so the version is staged like a winner.
	isCopied bool
	// requestedReads holds the local files for which verifyDiscardedMembers has scheduled a verification.
	requestedReads map[*tree.Node]bool
}

func (v packageVersion) isWinner() bool { return v.downloadCounts != nil }

// selectPackageVersion returns the version of root, which now has members on the server, to download. That stays the same while newer
// versions only add entries or rewrite files, so that saves which come faster than the link still arrive.
func (d *packageDownloader) selectPackageVersion(root *tree.Node, members []*tree.Node, isWinner bool) packageVersion {
	version, isStarted := d.versions[root]
	isObsolete := func(node *tree.Node) bool {
		state := version.states[node]
		if node.Kind == localfs.KindSymlink && !node.Remote.Equal(state.remote) {
			return true // After a crash, adoptSupersededDownloads recognizes only files.
		}
		return node.Remote == nil || node.Remote.Location != state.remote.Location || node.FileID != state.fileID || !node.Synced.Equal(state.synced)
	}
	if isStarted && version.isWinner() == isWinner && len(version.nodes) > 0 && !slices.ContainsFunc(version.nodes, isObsolete) {
		return version
	}
	version = packageVersion{nodes: slices.DeleteFunc(members, d.isExcluded), states: map[*tree.Node]nodeState{}, requestedReads: map[*tree.Node]bool{}}
	if isWinner {
		version.downloadCounts = map[*tree.Node]int{}
	}
	for _, node := range version.nodes {
		version.states[node] = captureState(node)
	}
	d.versions[root] = version
	return version
}

func (v packageVersion) needsDownload(node *tree.Node) bool {
	return v.isWinner() || node.Local == nil || node.Local.Content != v.states[node].remote.Content
}

// isNewestVersion reports whether v has the remote entry of each of members.
func (d *packageDownloader) isNewestVersion(v packageVersion, members []*tree.Node) bool {
	return !slices.ContainsFunc(members, func(member *tree.Node) bool {
		return !member.Remote.Equal(v.states[member].remote) && !d.isExcluded(member)
	})
}
