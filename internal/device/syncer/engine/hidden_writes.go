package engine

import (
	"context"
	"iter"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// A write through a mapping or another hard link causes no notification. A full scan finds it by
// the fingerprint. On a volume that hides mapped writes, only the bytes of the file show it.
const (
	contentCheckInterval = 5 * time.Minute
	// linkPollIdleFactor bounds the share of time spent on polling hard links.
	linkPollIdleFactor = 100
)

// pollLinkedFiles requests scans of the changed files that have other hard links.
func (u *usageMonitor) pollLinkedFiles() {
	startTime := u.config.Now()
	if len(u.scanner.LinkedFiles) == 0 || startTime.Before(u.linkPollTime) {
		return
	}
	for node := range u.scanner.LinkedFiles {
		if node.Local == nil {
			delete(u.scanner.LinkedFiles, node)
			continue
		}
		path := node.GetPath(tree.Local)
		if info, err := u.config.Filesystem.Stat(path); err == nil && info.Fingerprint() != node.Fingerprint {
			u.RequestScan(path, false)
		}
	}
	u.linkPollTime = startTime.Add(max(maxIdleTime, linkPollIdleFactor*u.config.Now().Sub(startTime)))
}

// checkVolumeContents follows each full scan, and reads files at most once in contentCheckInterval.
func (u *usageMonitor) checkVolumeContents() {
	if !u.config.Now().Before(u.contentCheckTime) {
		u.findHiddenWrites(u.trees.All())
		u.contentCheckTime = u.config.Now().Add(contentCheckInterval)
	}
}

// findHiddenWrites reads those of nodes that are on a volume that hides mapped writes.
// It discards the content ID of each one that has changed, and reports whether there was any.
func (u *usageMonitor) findHiddenWrites(nodes iter.Seq[*tree.Node]) (isFound bool) {
	var files []*transfer.File
	var checkedNodes []*tree.Node
	hidesWrites := map[string]bool{} // By the path of a volume.
	for node := range nodes {
		if node.Kind != localfs.KindFile || node.Local == nil || node.NeedsHash() || node.Local.Size == 0 {
			continue
		}
		volumePath := u.getStagingArea(node.Local.Parent).VolumePath
		if _, isKnown := hidesWrites[volumePath]; !isKnown {
			hidesWrites[volumePath] = u.config.Filesystem.HidesMappedWrites(volumePath)
		}
		if hidesWrites[volumePath] {
			checkedNodes = append(checkedNodes, node)
			files = append(files, &transfer.File{NodeID: node.ID, Path: node.GetPath(tree.Local), Fingerprint: node.Fingerprint, Content: node.Local.Content})
		}
	}
	u.transfers.VerifyFiles(context.Background(), files)
	for index, file := range files {
		if node := checkedNodes[index]; file.Err != nil {
			isFound = true
			u.trees.ClearContentID(node)
		}
	}
	return isFound
}
