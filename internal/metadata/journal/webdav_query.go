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
	// maxSeenEntries bounds the entries of a directory that isTreeSeen examines. A gateway examines a larger one in pages.
	maxSeenEntries = 256
)

func (v *view) answerWebDAVQuery(query *journalpb.Query, answer *journalpb.WebDAVAnswer) *refusal {
	fileIDs, device := query.Webdav.GetFileIds(), query.Webdav.GetDevice()
	if len(fileIDs) > 0 && device != "" {
		answer.SeenFileIds = slices.DeleteFunc(slices.Clone(fileIDs), func(fileID uint64) bool {
			revision := v.getNode(fileID)
			return revision == nil || !v.isRevisionSeen(revision, device)
		})
		return nil
	}
	if len(fileIDs) > 0 {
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
			answer.ParentId, answer.ParentPath, answer.AncestorLeases = parent.FileId, parent.getPath(), v.listAncestorLeases(parent)
			if target = v.findChild(parent, query.Path[nameOffset:]); target == nil && device != "" && query.Webdav.GetOmitsRestoration() {
				v.describeDisplacedFile(parent, query.Path[nameOffset:], device, answer)
			}
		}
	}
	if target != nil {
		answer.Entry, answer.States = encodeFileInfo(target), append(answer.States, v.describeWebDAVState(target.FileId))
		if device != "" {
			isSeen, isComplete := v.isTreeSeen(target.node, device, maxSeenEntries)
			answer.IsSample = isSeen && !isComplete && query.Webdav.GetIsSampled()
			answer.IsSeen = answer.IsSample || isSeen && isComplete && v.areLogsSeen(target, device)
		}
	}
	if device != "" && !query.Webdav.GetOmitsRestoration() {
		v.describeRestoration(query, target, answer)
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

// isTreeSeen is isRevisionSeen for root or, if that is a directory, for the files and symlinks among its first entryLimit entries.
// isComplete reports that it has no other entries.
func (v *view) isTreeSeen(root *node, device string, entryLimit int) (isSeen, isComplete bool) {
	found := []*node{root}
	for index := 0; index < min(len(found), entryLimit); index++ {
		if found[index] == nil || found[index].Kind != kindDirectory && !v.isRevisionSeen(found[index], device) {
			return false, false
		}
		if found[index].Kind == kindDirectory && len(found) <= entryLimit {
			for _, link := range v.listLinks(found[index], "", entryLimit) {
				found = append(found, v.getNode(link.fileID))
			}
		}
	}
	return true, len(found) <= entryLimit
}

// areLogsSeen reports whether device has seen the logs of file, which are part of its content if it is a database.
func (v *view) areLogsSeen(file *entry, device string) bool {
	return file.Kind != kindFile || !slices.ContainsFunc(api.DatabaseLogSuffixes[:], func(suffix string) bool {
		log := v.findChild(file.parent, file.Name+suffix)
		return log != nil && log.Size > 0 && !v.isRevisionSeen(log.node, device)
	})
}

// describeDisplacedFile selects the last entry that had the unoccupied name in directory,
// if device has removed it and it is a directory or an unseen file.
func (v *view) describeDisplacedFile(directory *entry, name, device string, answer *journalpb.WebDAVAnswer) {
	for fileID, lifetime := range v.scanLinkHistory(directory.node, api.FoldName(name)) {
		current, former := v.getNode(fileID), v.withSeq(lifetime.end-1).findByID(fileID)
		isReadable := former != nil && (former.Kind == kindFile || former.isDirectory()) && !current.GetIsPurged() && !former.IsContentPurged
		if isReadable && current.GetDevice() == device && v.getEntryHeader(lifetime.end).GetDevice() == device &&
			(former.isDirectory() || !v.isRevisionSeen(current, device)) {
			answer.DisplacedEntry, answer.DisplacedSeq = encodeFileInfo(former), lifetime.end-1
			if moved := v.findByID(fileID); moved != nil {
				answer.MovedEntry = encodeFileInfo(moved)
			}
		}
		return
	}
}
