package journal

import (
	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/api"
)

// maxAuthorLookups bounds the records that are read for the author of one side of a conflict.
const maxAuthorLookups = 64

// attributeConflict gives each side of a conflict the user, device and time of the change that it stands for.
// The last revision may be only a move. In particular, a device whose deletion lost to a change records
// that with a move, which makes the surviving entry a conflict of itself.
func (v *view) attributeConflict(conflictCopy, original *entry) (attributedCopy, attributedOriginal *entry) {
	edit := v.findLastEdit(conflictCopy.node)
	if original.FileId != conflictCopy.FileId {
		return withAuthor(conflictCopy, edit), withAuthor(original, v.findLastEdit(original.node))
	}
	if conflictCopy.isDirectory() {
		edit = v.findNewestEdit(conflictCopy.node)
	}
	deletion := v.rewindNode(original.node, func(_, previous *node) bool { return previous.ConflictOf == original.FileId })
	return withAuthor(conflictCopy, edit), withAuthor(original, deletion)
}

func withAuthor(file *entry, authored *node) *entry {
	attributed := proto.CloneOf(file.node)
	attributed.User, attributed.Device, attributed.TimeUnixNano = authored.User, authored.Device, authored.TimeUnixNano
	return &entry{node: attributed, parent: file.parent}
}

// rewindNode steps from current to its previous revision while shouldRewind holds.
func (v *view) rewindNode(current *node, shouldRewind func(current, previous *node) bool) *node {
	for range maxAuthorLookups {
		previous := v.withSeq(current.Revision - 1).getNode(current.FileId)
		if previous == nil || !shouldRewind(current, previous) {
			break
		}
		current = previous
	}
	return current
}

// findLastEdit returns the last revision of file that is not a move.
func (v *view) findLastEdit(file *node) *node {
	return v.rewindNode(file, func(current, previous *node) bool { return current.Op == string(api.ChangeMove) && !previous.IsDeleted })
}

// findNewestEdit returns the newest edit of directory and of the first entries beneath it, breadth first.
func (v *view) findNewestEdit(directory *node) *node {
	newest, found := v.findLastEdit(directory), []*node{directory}
	for index := 0; index < len(found) && len(found) < maxAuthorLookups; index++ {
		if found[index].Kind != kindDirectory {
			continue
		}
		for _, link := range v.listLinks(found[index], "", maxAuthorLookups-len(found)) {
			child := v.getNode(link.fileID)
			if found = append(found, child); child.Revision > newest.Revision {
				newest = child
			}
		}
	}
	return newest
}
