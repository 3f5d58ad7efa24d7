package engine

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// packageVersion is a package or group as the server had it when its download began.
type packageVersion struct {
	// nodes has parents first.
	nodes  []*tree.Node
	states map[*tree.Node]tree.State
	// downloadCounts is nil unless the version has won a conflict. It then shares no file with the local one.
	downloadCounts map[*tree.Node]int
	// isCopied means that a hard link has failed, so the version is staged like a winner.
	isCopied bool
	// retainedMembers get a new inode even if they are unchanged; see selectRetainedMembers.
	retainedMembers map[*tree.Node]bool
}

func (v packageVersion) isWinner() bool { return v.downloadCounts != nil }

// selectPackageVersion returns the version of root, which now has members on the server, to download. That stays the same while newer
// versions only add entries or rewrite files, so that saves which come faster than the link still arrive.
func (d *packageDownloader) selectPackageVersion(root *tree.Node, members []*tree.Node, isWinner bool) packageVersion {
	version, isStarted := d.versions[root]
	isObsolete := func(node *tree.Node) bool {
		state := version.states[node]
		if node.Kind == localfs.KindSymlink && !node.Remote.Equal(state.Remote) {
			return true // After a crash, adoptSupersededDownloads recognizes only files.
		}
		return node.Remote == nil || node.Remote.Location != state.Remote.Location || node.FileID != state.FileID || !node.Synced.Equal(state.Synced)
	}
	if !isStarted || version.isWinner() != isWinner || len(version.nodes) == 0 || slices.ContainsFunc(version.nodes, isObsolete) {
		version = d.capturePackageVersion(members, isWinner)
	}
	if !isWinner {
		version.retainedMembers = d.selectRetainedMembers(version.nodes)
	}
	d.versions[root] = version
	return version
}

func (d *packageDownloader) capturePackageVersion(members []*tree.Node, isWinner bool) packageVersion {
	version := packageVersion{nodes: slices.DeleteFunc(members, d.isExcluded), states: map[*tree.Node]tree.State{}}
	if isWinner {
		version.downloadCounts = map[*tree.Node]int{}
	}
	for _, node := range version.nodes {
		version.states[node] = node.CaptureState()
	}
	return version
}

func (v packageVersion) needsDownload(node *tree.Node) bool {
	return v.isWinner() || v.retainedMembers[node] || node.Local == nil || node.Local.Content != v.states[node].Remote.Content
}

// indexMembers returns members of the package root with their entries in v, by relative path.
func (v packageVersion) indexMembers(root *tree.Node, members []*tree.Node) map[string]versionedNode {
	indexed := make(map[string]versionedNode, len(members))
	for _, member := range members {
		indexed[tree.GetRelativePath(tree.Remote, root, member)] = versionedNode{member, v.states[member].Remote}
	}
	return indexed
}

// hasFailedDownload reports whether a file of version has failed maxWinnerDownloadCount times.
func (d *packageDownloader) hasFailedDownload(version packageVersion) bool {
	for node, count := range version.downloadCounts {
		if count >= maxWinnerDownloadCount && !d.jobs.isRunning(node) && d.jobs.findStagedPath(node, version.states[node].Remote) == "" {
			return true
		}
	}
	return false
}

// checkSpaceForCopy returns an error unless the files that version would link fit on the volume of the package root once more.
func (d *packageDownloader) checkSpaceForCopy(root *tree.Node, version packageVersion) error {
	var byteCount int64
	for _, member := range version.nodes {
		if member.Kind == localfs.KindFile && !version.needsDownload(member) && d.jobs.findStagedPath(member, version.states[member].Remote) == "" {
			byteCount += member.Local.Size
		}
	}
	if byteCount <= d.config.Filesystem.GetFreeBytes(root.GetPath(tree.Local)) {
		return nil
	}
	d.retained.RequestSpace(d.getStagingArea(root.Local.Parent).VolumePath)
	return fmt.Errorf("this volume cannot link the unchanged files of the package, and needs %s of free space to copy them", humanize.Bytes(uint64(byteCount)))
}

// isNewestVersion reports whether v has the remote entry of each of members.
func (d *packageDownloader) isNewestVersion(v packageVersion, members []*tree.Node) bool {
	return !slices.ContainsFunc(members, func(member *tree.Node) bool {
		return !member.Remote.Equal(v.states[member].Remote) && !d.isExcluded(member)
	})
}
