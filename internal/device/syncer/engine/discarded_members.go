package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// verifyDiscardedMembers returns errPostponed until each file of members whose inode version does not keep has been read.
// The planner verifies only those whose bytes change, not one that gets a new mtime, becomes ignored or is copied.
func (d *packageDownloader) verifyDiscardedMembers(members []*tree.Node, version packageVersion) (err error) {
	for _, member := range members {
		isKept := version.states[member].remote != nil && !version.needsDownload(member) && !d.isExcluded(member)
		if isKept || member.Kind != localfs.KindFile || member.Local == nil {
			continue
		}
		needsRead := member.Verification != tree.Verified
		if !needsRead && !version.requestedReads[member] && !d.jobs.requestedFinalReads[member] {
			info, statErr := d.config.Filesystem.Stat(member.GetPath(tree.Local))
			needsRead = statErr == nil && lacksChangeTime(info) // The installation reports the error.
		}
		if needsRead {
			member.Verification, version.requestedReads[member], err = tree.VerificationDue, true, errPostponed
			d.queue.pushNode(member)
		}
	}
	return err
}

// isReadingMembers reports whether such a read is running. Its descriptor would pass for that of an application.
func (d *packageDownloader) isReadingMembers(version packageVersion) bool {
	for member := range version.requestedReads {
		if d.jobs.running[member] != "" {
			return true
		}
	}
	return false
}
