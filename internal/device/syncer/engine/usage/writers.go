package usage

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

type descriptorCheck struct {
	fingerprint localfs.Fingerprint
	isReadWrite bool
}

// TrackNode follows every change of node.
func (u *Monitor) TrackNode(node *tree.Node) {
	if !node.NeedsHash() {
		delete(u.descriptorChecks, node)
	}
}

// MayHashWhileOpen reports whether node, unchanged for unchangedDuration, syncs although it is open for writing.
func (u *Monitor) MayHashWhileOpen(node *tree.Node, unchangedDuration time.Duration) bool {
	if unchangedDuration < u.Delays.GetMinOpenDelay() {
		return false
	}
	_, isLocked := u.findLockFile(node.Local.Location)
	return unchangedDuration >= u.Delays.GetOpenDelay(saves.OpenFile{HasLockFile: isLocked, IsEstablished: node.Synced != nil || u.isInDatabase(node), IsReadWrite: func() bool {
		if u.descriptorChecks[node].fingerprint != node.Fingerprint {
			u.descriptorChecks[node] = descriptorCheck{node.Fingerprint, u.Filesystem.IsOpen(node.GetPath(tree.Local), localfs.OpenForUpdate)}
		}
		return u.descriptorChecks[node].isReadWrite
	}})
}

// isInDatabase reports whether node is a database with a log, or that log, which each session creates again.
func (u *Monitor) isInDatabase(node *tree.Node) bool {
	return slices.ContainsFunc(u.Trees.FindGroup(node), func(member *tree.Node) bool { return member.Local != nil && names.IsDatabaseLog(member.Local.Name) })
}

// A write through a mapping or another hard link causes no notification. A full scan finds it by
// the fingerprint. On a volume that hides mapped writes, only the bytes of the file show it.
const (
	contentCheckInterval = 5 * time.Minute
	// linkPollIdleFactor bounds the share of time spent on polling hard links.
	linkPollIdleFactor = 100
)

// PollLinkedFiles requests scans of the changed files that have other hard links.
func (u *Monitor) PollLinkedFiles() {
	startTime := u.Now()
	if len(u.Scanner.LinkedFiles) == 0 || startTime.Before(u.linkPollTime) {
		return
	}
	for node := range u.Scanner.LinkedFiles {
		if node.Local == nil {
			delete(u.Scanner.LinkedFiles, node)
			continue
		}
		path := node.GetPath(tree.Local)
		if info, err := u.Filesystem.Stat(path); err == nil && info.Fingerprint() != node.Fingerprint {
			u.Inbox.RequestScan(path, false)
		}
	}
	u.linkPollTime = startTime.Add(max(workqueue.MaxIdleTime, linkPollIdleFactor*u.Now().Sub(startTime)))
}

// CheckVolumeContents follows each full scan, and reads files at most once in contentCheckInterval.
func (u *Monitor) CheckVolumeContents() {
	if !u.Now().Before(u.contentCheckTime) {
		u.findHiddenWrites(u.Trees.All())
		u.contentCheckTime = u.Now().Add(contentCheckInterval)
	}
}

// RequestContentCheck makes the next CheckVolumeContents read the files.
func (u *Monitor) RequestContentCheck() { u.contentCheckTime = time.Time{} }

// findHiddenWrites reads those of nodes that are on a volume that hides mapped writes.
// It discards the content ID of each one that has changed, and reports whether there was any.
func (u *Monitor) findHiddenWrites(nodes iter.Seq[*tree.Node]) (isFound bool) {
	var files []*transfer.File
	var checkedNodes []*tree.Node
	hidesWrites := map[string]bool{} // By the path of a volume.
	for node := range nodes {
		if node.Kind != localfs.KindFile || node.Local == nil || node.NeedsHash() || node.IsStub() || node.Local.Size == 0 {
			continue
		}
		volumePath := u.Volumes.GetVolumePath(node.Local.Parent)
		if _, isKnown := hidesWrites[volumePath]; !isKnown {
			hidesWrites[volumePath] = u.Filesystem.HidesMappedWrites(volumePath)
		}
		if hidesWrites[volumePath] {
			checkedNodes = append(checkedNodes, node)
			files = append(files, &transfer.File{NodeID: node.ID, Path: node.GetPath(tree.Local), Fingerprint: node.Fingerprint, Content: node.Local.Content})
		}
	}
	u.Transfers.VerifyFiles(context.Background(), files)
	for index, file := range files {
		if node := checkedNodes[index]; file.Err != nil {
			isFound = true
			u.Trees.ClearContentID(node)
		}
	}
	return isFound
}
