package journal

import (
	"math"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

const (
	// maxWebDAVAnswerBytes bounds the states of one answer, except for the last.
	maxWebDAVAnswerBytes = 1 << 20
	// maxSeenEntries bounds the entries of a directory that isTreeSeen examines.
	maxSeenEntries = 4096
	// maxSampledEntries replaces maxSeenEntries for a package, which is examined at each write beneath it.
	maxSampledEntries = 256
)

func (v *view) answerWebDAVQuery(query *journalpb.Query, answer *journalpb.WebDAVAnswer) *refusal {
	if fileIDs := query.Webdav.GetFileIds(); len(fileIDs) > 0 {
		for remainingBytes := maxWebDAVAnswerBytes; remainingBytes > 0 && len(answer.States) < len(fileIDs); {
			state := v.describeWebDAVState(fileIDs[len(answer.States)])
			answer.States, remainingBytes = append(answer.States, state), remainingBytes-state.SizeVT()
		}
		return nil
	}
	target := rootEntry
	if query.Path != "" {
		if err := api.ValidatePath(query.Path); err != nil {
			return convertValidationError(err)
		}
		parent, nameOffset := rootEntry, strings.LastIndexByte(query.Path, '/')+1
		if nameOffset > 0 {
			parent = v.findByPath(rootEntry, query.Path[:nameOffset-1])
		}
		if target = nil; parent != nil && parent.isDirectory() {
			answer.ParentId, answer.AncestorLeases = parent.FileId, v.listAncestorLeases(parent)
			target = v.findChild(parent, query.Path[nameOffset:])
		}
	}
	device, isSampled := query.Webdav.GetDevice(), query.Webdav.GetIsSampled()
	if target != nil {
		answer.Entry, answer.States = encodeFileInfo(target), append(answer.States, v.describeWebDAVState(target.FileId))
		if device != "" {
			answer.IsSeen = v.isTreeSeen(target.node, device, isSampled) && v.areLogsSeen(target, device)
			answer.ChangedBackupOf = v.findChangedBackupSource(target, device)
		}
	}
	if device != "" && target != rootEntry && (target == nil || target.isDirectory() || !answer.IsSeen) {
		v.describeDisplacedEntry(query.Path, device, isSampled, answer)
	}
	return nil
}

func encodeFileInfo(file *entry) []byte {
	var answer journalpb.Answer
	appendFileInfo(&answer, file, "")
	return answer.Entries[0]
}

func (v *view) describeWebDAVState(fileID uint64) *journalpb.WebDAVState {
	state := v.getWebDAVState(fileID)
	if v.head.LockCount > 0 && !state.OwnsLock {
		if lock := getRecord[journalpb.Lock](v.state, newKey(prefixLock, v.namespace, fileID)); lock != nil {
			state.Leases = append(state.Leases, &journalpb.Lease{User: lock.User, ExpiryUnixNano: math.MaxInt64})
		}
	}
	return state
}

// isRevisionSeen reports whether device has made or acknowledged every revision since, and including, the last write of the content of revision.
// Moving, deleting and undeleting a file do not show its content to the device.
func (v *view) isRevisionSeen(revision *node, device string) bool {
	state := v.getWebDAVState(revision.FileId)
	for range maxAuthorLookups {
		if state.SeenDevice == device && state.SeenRevision == revision.Revision {
			return true
		}
		if revision.Device != device {
			return false
		}
		previous := v.withSeq(revision.Revision - 1).getNode(revision.FileId)
		if previous == nil || revision.Op == string(api.ChangeUpdate) {
			return true
		}
		revision = previous
	}
	return false
}

// isTreeSeen is isRevisionSeen for root or, if that is a directory, for every file and symlink beneath it.
// With isSampled it examines the first maxSampledEntries. Otherwise a directory with more than maxSeenEntries is unseen.
func (v *view) isTreeSeen(root *node, device string, isSampled bool) bool {
	found, limit := []*node{root}, maxSeenEntries
	if isSampled {
		limit = maxSampledEntries
	}
	for index := 0; index < min(len(found), limit); index++ {
		if found[index] == nil || len(found) > limit && !isSampled {
			return false
		}
		if found[index].Kind != kindDirectory {
			if !v.isRevisionSeen(found[index], device) {
				return false
			}
			continue
		}
		if len(found) > limit {
			continue
		}
		for _, link := range v.listLinks(found[index], "", limit) {
			found = append(found, v.getNode(link.fileID))
		}
	}
	return true
}

// areLogsSeen reports whether device has seen the logs of file, which are part of its content if it is a database.
func (v *view) areLogsSeen(file *entry, device string) bool {
	return file.Kind != kindFile || !slices.ContainsFunc(api.DatabaseLogSuffixes[:], func(suffix string) bool {
		log := v.findChild(file.parent, file.Name+suffix)
		return log != nil && log.Size > 0 && !v.isRevisionSeen(log.node, device)
	})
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
		if v.getJournalEntry(removalSeq).GetDevice() != device {
			skippedCount++
			return occupant.isDirectory() || skippedCount < maxAuthorLookups
		}
		current := v.getNode(occupant.FileId)
		isDisplaced := !current.GetIsPurged() && (current.GetRevision() < removalSeq || current.GetDevice() == device) &&
			!v.withSeq(removalSeq-1).isTreeSeen(occupant.node, device, isSampled) && (occupant.isDirectory() || !v.isRevisionSeen(current, device))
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
