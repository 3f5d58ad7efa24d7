package install

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A losing version stays at its path until the winning one is staged, so that the path is never vacant.

// maxWinnerDownloadCount is the number of failed downloads of one file after which the losing
// version becomes a conflict copy anyway. Until then it has no copy on the server.
const maxWinnerDownloadCount = 6

// stageWinner returns the remote version of root, which has members, once all its files are staged.
// The version has no nodes if none is to take the path of the losing one.
func (r *ConflictResolver) stageWinner(ctx context.Context, root *tree.Node, members []*tree.Node) (packageVersion, error) {
	if root.Local == nil || root.Remote == nil || root.Local.Location != root.Remote.Location {
		return packageVersion{}, nil
	}
	if err := r.Volumes.CheckExclusiveRename(root); errors.Is(err, volumes.ErrUnsafeRenames) {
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
			return packageVersion{}, cmp.Or(r.Disk.splitSubtree(member, !member.IsMoved(tree.Local)), workqueue.ErrPostponed)
		}
	}
	version := r.Downloads.selectPackageVersion(root, members, true)
	if r.Downloads.hasFailedDownload(version) {
		return packageVersion{}, nil
	}
	return version, r.Downloads.stageMembers(ctx, version)
}

// saveWithoutDirectoryIdentities makes a scan after a crash match the directories of the package root by name.
// By identity, it would take the conflict copy for a user's rename of the package.
// It precedes prepareLocation, because it fsyncs the directories that are marked as changed.
func (r *ConflictResolver) saveWithoutDirectoryIdentities(root *tree.Node) error {
	if !root.IsDirectory() {
		return nil
	}
	for _, node := range r.Trees.ListSubtree(tree.Local, root) {
		if fingerprint := node.Fingerprint; node.IsDirectory() {
			node.Fingerprint = localfs.Fingerprint{}
			r.Trees.MarkChanged(node)
			defer func() { node.Fingerprint = fingerprint; r.Trees.MarkChanged(node) }()
		}
	}
	return r.Store.SaveStateDurably()
}

// exchangeWithWinner moves the local entry of node to copyLocation and puts winner at its path in one step.
// The caller records the conflict copy in the trees, and then calls recordWinner.
func (r *ConflictResolver) exchangeWithWinner(node *tree.Node, winner packageVersion, copyLocation tree.Location) (recordWinner func(), err error) {
	if len(winner.nodes) == 0 {
		return func() {}, r.Disk.renameEntry(node, copyLocation)
	}
	if err := r.saveWithoutDirectoryIdentities(node); err != nil {
		return nil, err
	}
	area, targetPath := r.Volumes.GetStagingArea(node.Local.Parent), node.GetPath(tree.Local)
	if area.CopyPath, err = r.Disk.prepareLocation(copyLocation); err != nil {
		return nil, err
	}
	current, err := area.TakeSnapshot(targetPath)
	if err != nil {
		return nil, err
	} else if current["."].Fingerprint() != node.Fingerprint {
		return nil, localfs.ErrChanged
	}
	r.Inbox.RequestScan(area.CopyPath, true)
	defer r.Jobs.DropDownloads(winner.nodes...)
	if node.IsDirectory() {
		installed, entries := r.Downloads.listPackageEntries(node, winner)
		area.Origins = r.Disk.describeOrigins(nil, winner.indexMembers(node, installed))
		fingerprints, err := area.InstallPackage(entries, targetPath, current)
		return func() { r.Downloads.recordInstalledPackage(node, winner, installed, fingerprints) }, err
	}
	version := winner.states[node].Remote
	stagedPath := r.Jobs.FindStagedPath(node, version)
	if node.Kind == localfs.KindSymlink {
		if stagedPath, err = area.StageSymlink(version.Target); err != nil {
			return nil, err
		}
	}
	area.Origins = r.Disk.describeOrigins(nil, map[string]versionedNode{".": {node, version}})
	fingerprint, err := area.InstallFile(stagedPath, targetPath, new(current["."]))
	return func() { r.Disk.recordInstalledVersion(node, version, fingerprint) }, err
}

// After a conflict, the winner is at the path of the document. A save that then writes only a part of it lacks the previous losing save.

// maxComparedPrefixSize bounds the time for which a step hashes a file.
const maxComparedPrefixSize = 256 << 20

// supersedesCopy reports whether the local version of document has, or has written again, each edit in ownCopy.
func (r *ConflictResolver) supersedesCopy(ctx context.Context, document, ownCopy *tree.Node) bool {
	return !slices.ContainsFunc(r.Trees.ListSubtree(tree.Local, ownCopy), func(copied *tree.Node) bool {
		if copied.IsDirectory() {
			return false
		}
		member := r.Trees.FindByPath(tree.Local, path.Join(document.GetPath(tree.Local), tree.GetRelativePath(tree.Local, ownCopy, copied)))
		switch {
		case member == nil:
			return true
		case member.Local.HasSameData(copied.Local.Content), r.Database.IsSupersededVersion(member.FileID, copied.Local.Content):
			return false
		}
		return member.Synced != nil && (member.Local.HasSameData(member.Synced.Content) || r.mayExtendSyncedData(ctx, member))
	})
}

func (r *ConflictResolver) mayExtendSyncedData(ctx context.Context, node *tree.Node) bool {
	if node.Kind != localfs.KindFile || node.Local.Size <= node.Synced.Size {
		return false
	}
	installedID := node.Synced.ID
	if installedID == readbase.UnknownContentID && node.Remote != nil {
		installedID = node.Remote.ID
	}
	if node.Synced.Size > maxComparedPrefixSize {
		return installedID == node.Synced.ID // Otherwise CheckSave has discarded the base.
	}
	file, err := r.Volumes.OpenLocalFile(node)
	if err != nil {
		return true
	}
	defer file.Close()
	prefix, err := r.Transfers.Chunking.HashFile(ctx, file, node.Synced.Size)
	return err != nil || prefix.ContentID() == installedID
}
