package install

import (
	"context"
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
func (d *PackageDownloader) selectPackageVersion(root *tree.Node, members []*tree.Node, isWinner bool) packageVersion {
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

// ForgetVersion ends the download of the package or group root.
func (d *PackageDownloader) ForgetVersion(root *tree.Node) { delete(d.versions, root) }

func (d *PackageDownloader) capturePackageVersion(members []*tree.Node, isWinner bool) packageVersion {
	version := packageVersion{nodes: slices.DeleteFunc(members, d.Selection.IsExcluded), states: map[*tree.Node]tree.State{}}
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
func (d *PackageDownloader) hasFailedDownload(version packageVersion) bool {
	for node, count := range version.downloadCounts {
		if count >= maxWinnerDownloadCount && !d.Jobs.IsRunning(node) && d.Jobs.FindStagedPath(node, version.states[node].Remote) == "" {
			return true
		}
	}
	return false
}

// checkSpaceForCopy returns an error unless the files that version would link fit on the volume of the package root once more.
func (d *PackageDownloader) checkSpaceForCopy(root *tree.Node, version packageVersion) error {
	var byteCount int64
	for _, member := range version.nodes {
		if member.Kind == localfs.KindFile && !version.needsDownload(member) && d.Jobs.FindStagedPath(member, version.states[member].Remote) == "" {
			byteCount += member.Local.Size
		}
	}
	if byteCount <= d.Filesystem.GetFreeBytes(root.GetPath(tree.Local)) {
		return nil
	}
	d.Retained.RequestSpace(d.Volumes.GetVolumePath(root.Local.Parent))
	return fmt.Errorf("this volume cannot link the unchanged files of the package, and needs %s of free space to copy them", humanize.Bytes(uint64(byteCount)))
}

// isNewestVersion reports whether v has the remote entry of each of members.
func (d *PackageDownloader) isNewestVersion(v packageVersion, members []*tree.Node) bool {
	return !slices.ContainsFunc(members, func(member *tree.Node) bool {
		return !member.Remote.Equal(v.states[member].Remote) && !d.Selection.IsExcluded(member)
	})
}

func (d *PackageDownloader) checkGroupReplaceable(members []*tree.Node) error {
	for _, member := range members {
		if member.Local != nil {
			if _, err := d.Disk.checkReplaceable(member); err != nil {
				d.Inbox.RequestNodeScan(member)
				return err
			}
		}
	}
	return nil
}

// selectRetainedMembers returns the local files of each group among nodes that the server has changed, and that an undetected process may
// have open. All of them are displaced, because a late write to one is valid only with the others, and must not reach the new version.
func (d *PackageDownloader) selectRetainedMembers(nodes []*tree.Node) map[*tree.Node]bool {
	isChanged := func(member *tree.Node) bool {
		return member.Remote.DiffersFrom(member.Synced) && !d.Selection.IsExcluded(member) && (member.Local == nil || member.Remote == nil || !member.Local.HasSameData(member.Remote.Content))
	}
	mayHaveHiddenDescriptor := func(member *tree.Node) bool { // A visible descriptor delays the replacement.
		return !d.Filesystem.IsKnownClosed(member.GetPath(tree.Local)) && !d.Filesystem.IsOpen(member.GetPath(tree.Local), localfs.OpenForReading)
	}
	selected := map[*tree.Node]bool{}
	for _, node := range nodes {
		members := d.Trees.FindGroup(node)
		if members == nil || members[0] != node || node.Local == nil || !slices.ContainsFunc(members, isChanged) {
			continue
		}
		members = slices.DeleteFunc(members, func(member *tree.Node) bool { return member.Local == nil })
		if slices.ContainsFunc(members, mayHaveHiddenDescriptor) {
			for _, member := range members {
				selected[member] = true
			}
		}
	}
	return selected
}

// DownloadGroup executes planner.DownloadGroup once all changed files are staged. It removes outdated
// companions first and installs new ones last, so that a crash never leaves a database with another's log.
func (d *PackageDownloader) DownloadGroup(ctx context.Context, members []*tree.Node) error {
	primary, companions := members[0], members[1:]
	d.Accesses.ForgetLocalDeletions(companions)
	version := d.selectPackageVersion(primary, slices.DeleteFunc(slices.Clone(members), func(member *tree.Node) bool { return member.Remote == nil }), false)
	if err := d.stageMembers(ctx, version); err != nil {
		return err
	}
	if err := d.checkGroupReplaceable(members); err != nil {
		return err
	}
	if delete(d.versions, primary); !d.isNewestVersion(version, members) || version.retainedMembers[primary] {
		return d.installStagedGroup(members, version)
	}
	for _, companion := range companions {
		if !primary.IsInSync() && companion.Local != nil && companion.Remote.DiffersFrom(companion.Synced) {
			if err := d.Disk.DeleteLocal(companion); err != nil {
				return err
			}
		}
	}
	return ErrPerEntry
}

// installStagedGroup puts the staged version of a group on disk, in the order of DownloadGroup. If it is not the newest, that follows.
func (d *PackageDownloader) installStagedGroup(members []*tree.Node, version packageVersion) error {
	if version.states[members[0]].Remote == nil {
		return nil // The next pass selects the newest version.
	}
	for _, companion := range members[1:] {
		var err error
		switch entry := version.states[companion].Remote; {
		case companion.Local == nil:
		case entry != nil && version.retainedMembers[companion] && companion.Local.Content == entry.Content:
			delete(version.retainedMembers, companion)
			err = d.installGroupMember(companion, entry) // After a crash, its absence would be a local deletion.
		case entry == nil || version.needsDownload(companion):
			err = d.Disk.DeleteLocal(companion)
		}
		if err != nil {
			return err
		}
	}
	for _, member := range version.nodes {
		if version.needsDownload(member) && !d.Selection.IsExcluded(member) {
			if err := d.installGroupMember(member, version.states[member].Remote); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *PackageDownloader) installGroupMember(member *tree.Node, entry *tree.Entry) error {
	var current *localfs.Info
	if member.Local != nil {
		info, err := d.Disk.checkReplaceable(member)
		if current = &info; err != nil {
			return err
		}
	}
	stagedPath := d.Jobs.FindStagedPath(member, entry)
	d.Jobs.DropDownloads(member)
	return d.Disk.installFile(member, entry, stagedPath, "", current)
}

// IsWinnerMember reports whether node, although it may be in sync, is staged for a winning version or with its group.
func (d *PackageDownloader) IsWinnerMember(node *tree.Node) bool {
	if len(d.versions) == 0 {
		return false
	}
	root := node.FindDocument()
	if members := d.Trees.FindGroup(node); root == node && members != nil {
		root = members[0]
	}
	version := d.versions[root]
	return version.isWinner() && len(version.nodes) > 1 || version.retainedMembers[node]
}
