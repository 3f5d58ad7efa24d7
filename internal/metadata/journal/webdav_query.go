package journal

import (
	"math"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

const (
	// maxWebDAVAnswerBytes bounds the states of one answer, except for the last.
	maxWebDAVAnswerBytes = 1 << 20
	// maxSeenEntries bounds the entries of a directory that isTreeSeen examines.
	maxSeenEntries = 4096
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
	device := query.Webdav.GetDevice()
	if target != nil {
		answer.Entry, answer.States = encodeFileInfo(target), append(answer.States, v.describeWebDAVState(target.FileId))
		answer.IsSeen = device != "" && v.isTreeSeen(target.node, device)
	}
	if device != "" && target != rootEntry && (target == nil || target.isDirectory()) {
		v.describeDisplacedEntry(query.Path, device, answer)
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
func (v *view) isTreeSeen(root *node, device string) bool {
	found := []*node{root}
	for index := 0; index < len(found); index++ {
		if found[index] == nil || len(found) > maxSeenEntries {
			return false
		}
		if found[index].Kind != kindDirectory {
			if !v.isRevisionSeen(found[index], device) {
				return false
			}
			continue
		}
		for _, link := range v.listLinks(found[index], "", maxSeenEntries) {
			found = append(found, v.getNode(link.fileID))
		}
	}
	return true
}

// describeDisplacedEntry selects a former occupant of path that device has removed without having seen it, and that no other device
// has changed since. The candidates are the last one that was no directory, and otherwise the last of all.
func (v *view) describeDisplacedEntry(path, device string, answer *journalpb.WebDAVAnswer) {
	search := occupantSearch{view: v, remainingFormerLinks: math.MaxInt}
	search.yield = func(occupant *entry) bool {
		removalSeq := search.interval.end
		if removalSeq > v.seq || occupant.isDirectory() && answer.HasFormerOccupant {
			return true
		}
		answer.HasFormerOccupant = true
		current := v.getNode(occupant.FileId)
		isDisplaced := !current.GetIsPurged() && (current.GetRevision() < removalSeq || current.GetDevice() == device) &&
			!v.withSeq(removalSeq-1).isTreeSeen(occupant.node, device) && (occupant.isDirectory() || !v.isRevisionSeen(current, device)) &&
			v.getJournalEntry(removalSeq).GetDevice() == device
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
