package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A losing version stays at its path until the winning one is staged, so that the path is never vacant.

// maxWinnerDownloadCount is the number of failed downloads of one file after which the losing
// version becomes a conflict copy anyway. Until then it has no copy on the server.
const maxWinnerDownloadCount = 6

// stageWinner returns the remote version of root, which has members, once all its files are staged.
// The version has no nodes if none is to take the path of the losing one.
func (r *conflictResolver) stageWinner(ctx context.Context, root *tree.Node, members []*tree.Node) (packageVersion, error) {
	if root.Local == nil || root.Remote == nil || root.Local.Location != root.Remote.Location {
		return packageVersion{}, nil
	}
	if err := r.checkExclusiveRename(root); errors.Is(err, errUnsafeRenames) {
		return packageVersion{}, nil
	} else if err != nil {
		return packageVersion{}, err
	}
	members = slices.DeleteFunc(slices.Clone(members), func(member *tree.Node) bool {
		return !root.IsDirectory() && (member.Remote == nil || member.Remote.Parent != root.Remote.Parent)
	})
	for _, member := range members {
		switch {
		case !root.IsDirectory() || member.Local == nil || member.IsBeneath(root):
		case root.IsBeneath(member):
			return packageVersion{}, nil
		default: // One side has moved it across the boundary of the package.
			return packageVersion{}, cmp.Or(r.disk.splitSubtree(member, !member.IsMoved(tree.Local)), errPostponed)
		}
	}
	version := r.downloads.selectPackageVersion(root, members, true)
	if r.downloads.hasFailedDownload(version) {
		return packageVersion{}, nil
	}
	return version, r.downloads.stageMembers(ctx, version)
}

// isWinnerMember reports whether node, although it may be in sync, is staged for a winning version or with its group.
func (r *conflictResolver) isWinnerMember(node *tree.Node) bool {
	if len(r.downloads.versions) == 0 {
		return false
	}
	root := node.FindDocument()
	if members := r.trees.FindGroup(node); root == node && members != nil {
		root = members[0]
	}
	version := r.downloads.versions[root]
	return version.isWinner() && len(version.nodes) > 1 || version.retainedMembers[node]
}

// saveWithoutDirectoryIdentities makes a scan after a crash match the directories of the package root by name.
// By identity, it would take the conflict copy for a user's rename of the package.
// It precedes prepareLocation, because it fsyncs the directories that are marked as changed.
func (r *conflictResolver) saveWithoutDirectoryIdentities(root *tree.Node) error {
	if !root.IsDirectory() {
		return nil
	}
	for _, node := range r.trees.ListSubtree(tree.Local, root) {
		if fingerprint := node.Fingerprint; node.IsDirectory() {
			node.Fingerprint = localfs.Fingerprint{}
			r.trees.MarkChanged(node)
			defer func() { node.Fingerprint = fingerprint; r.trees.MarkChanged(node) }()
		}
	}
	return r.saveStateDurably()
}

// exchangeWithWinner moves the local entry of node to copyLocation and puts winner at its path in one step.
// The caller records the conflict copy in the trees, and then calls recordWinner.
func (r *conflictResolver) exchangeWithWinner(node *tree.Node, winner packageVersion, copyLocation tree.Location) (recordWinner func(), err error) {
	if len(winner.nodes) == 0 {
		return func() {}, r.disk.renameEntry(node, copyLocation)
	}
	if err := r.saveWithoutDirectoryIdentities(node); err != nil {
		return nil, err
	}
	area, targetPath := r.getStagingArea(node.Local.Parent), node.GetPath(tree.Local)
	if area.CopyPath, err = r.disk.prepareLocation(copyLocation); err != nil {
		return nil, err
	}
	current, err := area.TakeSnapshot(targetPath)
	if err != nil {
		return nil, err
	} else if current["."].Fingerprint() != node.Fingerprint {
		return nil, localfs.ErrChanged
	}
	r.RequestScan(area.CopyPath, true)
	defer func() {
		for _, member := range winner.nodes {
			delete(r.jobs.staged, member)
		}
	}()
	if node.IsDirectory() {
		installed, entries := r.downloads.listPackageEntries(node, winner)
		area.Origins = r.describeOrigins(nil, winner.indexMembers(node, installed))
		fingerprints, err := area.InstallPackage(entries, targetPath, current)
		return func() { r.downloads.recordInstalledPackage(node, winner, installed, fingerprints) }, err
	}
	version := winner.states[node].Remote
	stagedPath := r.jobs.findStagedPath(node, version)
	if node.Kind == localfs.KindSymlink {
		if stagedPath, err = area.StageSymlink(version.Target); err != nil {
			return nil, err
		}
	}
	area.Origins = r.describeOrigins(nil, map[string]versionedNode{".": {node, version}})
	fingerprint, err := area.InstallFile(stagedPath, targetPath, new(current["."]))
	return func() { r.disk.recordInstalledVersion(node, version, fingerprint) }, err
}
