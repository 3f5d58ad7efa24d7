package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// On a volume without hard links, the unchanged files of a package are staged like downloads, from their local blocks.
// Each remote save repeats that copy, and a local save during it conflicts. These limits bound its duration and space.
const (
	maxCopiedPackageBytes     = 256 << 20
	maxCopiedPackageFileCount = 256
	copiedPackageSpaceDivisor = 4
)

// canCopyPackage reports whether the local package root can be replaced with a version that shares no file with it.
func (d *packageDownloader) canCopyPackage(root *tree.Node, version packageVersion, current staging.Snapshot) bool {
	// A write through an undetected descriptor of an unchanged file would be lost with its inode.
	if root.Local == nil || d.config.Filesystem.Traits().MayHideOpenFiles || d.getStagingArea(root.Local.Parent).VolumePath != "." {
		return false
	}
	for relativePath, info := range current {
		if info.HasOtherOwner || relativePath == "." && info.Permissions&0o200 == 0 { // A read-only root accepts no copy either.
			return false
		}
	}
	var fileCount, byteCount int64
	for _, member := range d.trees.ListSubtree(tree.Local, root) {
		if member.HasFlag(tree.MountPoint) || d.scanner.HasOmittedEntries(member) || isVerificationDue(member) {
			return false
		}
	}
	for _, member := range version.nodes {
		if member.Kind == localfs.KindFile && !version.needsDownload(member) {
			fileCount, byteCount = fileCount+1, byteCount+member.Local.Size
		}
	}
	return fileCount > 0 && fileCount <= maxCopiedPackageFileCount &&
		byteCount <= min(maxCopiedPackageBytes, d.config.Filesystem.GetFreeBytes(root.GetPath(tree.Local))/copiedPackageSpaceDivisor)
}

// hasFailedDownload reports whether a file of version has failed maxWinnerDownloadCount times.
func (d *packageDownloader) hasFailedDownload(version packageVersion) bool {
	for node, count := range version.downloadCounts {
		if count >= maxWinnerDownloadCount && d.jobs.running[node] == "" && d.jobs.findStagedPath(node, version.states[node].remote) == "" {
			return true
		}
	}
	return false
}
