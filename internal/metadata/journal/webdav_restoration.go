package journal

import (
	"math"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A gateway of 7b4767fc accepts the removal of an unseen entry, and restores the entry if the device creates its path again.
// Gateways are upgraded after the shards, so a query without omits_restoration gets the answer of that release.

// maxRestorationEntries replaces maxSeenEntries for such a gateway, which does not examine a directory in pages.
const maxRestorationEntries = 4096

// describeRestoration completes answer for target, which is the occupant of query.Path or nil.
func (v *view) describeRestoration(query *journalpb.Query, target *entry, answer *journalpb.WebDAVAnswer) {
	device, isSampled := query.Webdav.GetDevice(), query.Webdav.GetIsSampled()
	if target != nil {
		answer.IsSeen = v.isRestorationTreeSeen(target.node, device, isSampled) && v.areLogsSeen(target, device)
		answer.ChangedBackupOf = v.findChangedBackupSource(target, device)
	}
	if target != rootEntry && (target == nil || target.isDirectory() || !answer.IsSeen) {
		v.describeDisplacedEntry(query.Path, device, isSampled, answer)
	}
}

// isRestorationTreeSeen examines the first maxSeenEntries if isSampled. Otherwise a directory with more than maxRestorationEntries is unseen.
func (v *view) isRestorationTreeSeen(root *node, device string, isSampled bool) bool {
	entryLimit := maxRestorationEntries
	if isSampled {
		entryLimit = maxSeenEntries
	}
	isSeen, isComplete := v.isTreeSeen(root, device, entryLimit)
	return isSeen && (isSampled || isComplete)
}

// findChangedBackupSource returns the name from which device renamed file within its directory, if that name is occupied again
// and another device has written file since. That save was meant for the document that now has the name.
func (v *view) findChangedBackupSource(file *entry, device string) string {
	if file.Kind != kindFile || v.isRevisionSeen(file.node, device) {
		return ""
	}
	revision, isChanged := file.node, false
	for range maxAuthorLookups {
		previous := v.withSeq(revision.Revision - 1).getNode(file.FileId)
		switch {
		case previous == nil || previous.ParentId != file.ParentId:
			return ""
		case previous.Name == file.Name:
			revision, isChanged = previous, true
		case isChanged && revision.Device == device && api.FoldName(previous.Name) != api.FoldName(file.Name) && v.findChild(file.parent, previous.Name) != nil:
			return previous.Name
		default:
			return ""
		}
	}
	return ""
}

// describeDisplacedEntry selects a former occupant of path that device has removed without having seen it, and that no other device
// has changed since. The candidates are the last one that device removed and that was no directory, and otherwise the last of all.
// It looks past maxAuthorLookups files that other devices have removed, as they do in concurrent saves.
func (v *view) describeDisplacedEntry(path, device string, isSampled bool, answer *journalpb.WebDAVAnswer) {
	search := occupantSearch{view: v, remainingFormerLinks: math.MaxInt}
	skippedCount := 0
	search.yield = func(occupant *entry) bool {
		removalSeq := search.interval.end
		if removalSeq > v.seq || occupant.isDirectory() && answer.HasFormerOccupant {
			return true
		}
		answer.HasFormerOccupant = true
		if v.getEntryHeader(removalSeq).GetDevice() != device {
			skippedCount++
			return occupant.isDirectory() || skippedCount < maxAuthorLookups
		}
		current := v.getNode(occupant.FileId)
		isDisplaced := !current.GetIsPurged() && (current.GetRevision() < removalSeq || current.GetDevice() == device) &&
			!v.withSeq(removalSeq-1).isRestorationTreeSeen(occupant.node, device, isSampled) && (occupant.isDirectory() || !v.isRevisionSeen(current, device))
		if isDisplaced {
			answer.DisplacedEntry, answer.DisplacedSeq, answer.MovedEntry = encodeFileInfo(occupant), removalSeq-1, nil
			if moved := v.findByID(occupant.FileId); moved != nil {
				answer.MovedEntry = encodeFileInfo(moved)
			}
		}
		return occupant.isDirectory()
	}
	search.visitDirectory(rootEntry.node, path, seqRange{start: 0, end: v.seq + 1})
}
