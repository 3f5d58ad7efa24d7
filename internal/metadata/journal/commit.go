package journal

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// MaxEntryBytes bounds the encoded changes of one commit, created parents included.
const MaxEntryBytes = 8 << 20

type operation = journalpb.Operation

func (t *transaction) executeCommit(commit *journalpb.Commit) *refusal {
	// Claims are evaluated before the operations add references. They are reported
	// afterwards, so that a device uploads nothing for a commit that conflicts.
	missingBlocks := t.findMissingBlocks(commit.Pins.GetClaimedBlocks())
	hasBlocks := false
	t.initialStoredBytes = t.head.GetAccounting().GetStoredBytes()
	for index, step := range commit.Operations {
		target, reason := t.executeMarkedOperation(step)
		reason = cmp.Or(reason, t.quotaRefusal)
		if reason == nil && target.isDirectory() {
			t.lastDirectory = resolvedDirectory{}
		}
		// A limit of the commit names no operation, so that a device splits the commit and blocks no entry.
		shouldNameOperation := reason != nil || t.isVersion1
		if reason = cmp.Or(reason, t.checkCommitLimits()); reason != nil {
			if shouldNameOperation {
				reason.OperationIndex = new(uint32(index))
			}
			return reason
		}
		t.addFileResult(target.node)
		hasBlocks = hasBlocks || countRefs(step) > 0
	}
	if hasBlocks || len(t.sources) > 0 {
		if reason := t.checkPins(commit.Pins, missingBlocks); reason != nil {
			return reason
		}
	}
	if len(t.undeletedIDs) > 0 && t.shard.FormatVersion >= 3 {
		if reason := t.indexFormerChildren(); reason != nil {
			return reason
		}
	}
	if commit.Databases == nil {
		return nil
	}
	return t.checkDatabaseLogs(commit)
}

func (t *transaction) checkCommitLimits() *refusal {
	if t.changeBytes > MaxEntryBytes {
		return newRefusal(api.CodeTooLarge, "the commit's changes exceed %d bytes; split the commit", MaxEntryBytes)
	}
	if t.countLookups() > maxCommitLookups && !t.isVersion1 {
		return newRefusal(api.CodeTooLarge, "the commit reads more than %d records; split the commit", maxCommitLookups)
	}
	if t.examinedLockCount > maxExaminedLocks {
		return newRefusal(api.CodeTooLarge, "the commit needs more than %d lock checks; split the commit", maxExaminedLocks)
	}
	return nil
}

// executeOperation returns the target in its new state.
func (t *transaction) executeOperation(step *operation) (*entry, *refusal) {
	if step.ConflictOf > t.head.LastFileId || step.ConflictOf == rootID || t.isSkippedID(step.ConflictOf) {
		return nil, newRefusal(api.CodeInvalidRequest, "conflict_of is %d, which is not the ID of an entry", step.ConflictOf)
	}
	target := t.findTarget(step)
	if api.Op(step.Op) == api.OpMkdir && target != nil && target.isDirectory() {
		return target, nil
	}
	if reason := t.checkPreconditions(step, target); reason != nil {
		return nil, reason
	}
	switch api.Op(step.Op) {
	case api.OpPut:
		return t.putFile(step, target)
	case api.OpSymlink:
		return t.writeState(step, target, &node{Kind: kindSymlink, Attributes: step.Attributes})
	case api.OpMkdir:
		return t.writeState(step, target, &node{Kind: kindDirectory, Attributes: step.Attributes})
	case api.OpCopy:
		return t.copyFile(step, target)
	case api.OpRestore:
		return t.restoreEntry(step, target)
	case api.OpMove:
		return target, t.moveEntry(step, target)
	case api.OpDelete:
		t.deleteEntry(target, api.ChangeDelete)
	case api.OpResolve:
		t.resolveConflict(target)
	}
	return target, nil
}

// isSkippedID reports whether a new history has skipped fileID, which may be 0. Version 2 accepted such an ID.
func (t *transaction) isSkippedID(fileID uint64) bool {
	return fileID != 0 && t.shard.FormatVersion >= 3 && t.getNode(fileID) == nil
}

func (t *transaction) findTarget(step *operation) *entry {
	if step.FileId != 0 {
		return t.findByID(step.FileId)
	}
	if directory, name := t.findDirectory(step.ParentId, step.Path); directory != nil {
		return t.findChild(directory, name)
	}
	return nil
}

// resolvedDirectory is the entry at path, which is empty or ends with a slash, beneath startID.
type resolvedDirectory struct {
	startID uint64
	path    string
	entry   *entry
}

// findDirectory resolves all but the last name of path from startID. The result is nil if it does not exist, and may be a file.
func (t *transaction) findDirectory(startID uint64, path string) (directory *entry, name string) {
	nameOffset, last := strings.LastIndexByte(path, '/')+1, &t.lastDirectory
	if last.entry == nil || last.startID != startID || last.path != path[:nameOffset] {
		*last = resolvedDirectory{startID, path[:nameOffset], t.findByID(cmp.Or(startID, rootID))}
		if nameOffset > 0 {
			last.entry = t.findByPath(last.entry, path[:nameOffset-1])
		}
	}
	return last.entry, path[nameOffset:]
}

func describeTarget(step *operation) string {
	if step.FileId != 0 {
		return fmt.Sprintf("file ID %d", step.FileId)
	}
	return strconv.Quote(step.Path)
}

// checkPreconditions checks the base revision and the locks for every operation. target is nil if it does not exist.
func (t *transaction) checkPreconditions(step *operation, target *entry) *refusal {
	op := api.Op(step.Op)
	requiresTarget := op == api.OpMove || op == api.OpDelete || op == api.OpResolve || op == api.OpCheck
	if target == nil {
		if step.BaseRevision != 0 || requiresTarget || (step.FileId != 0 && op != api.OpRestore) {
			return newConflict(0, "%s does not exist", describeTarget(step))
		}
		return nil
	}
	revision := t.getRequiredBase(step, target)
	if target.isDirectory() && (op == api.OpDelete || op == api.OpCheck) {
		revision = max(revision, t.getLastChangeBeneath(target))
	}
	isCurrentBase := func(base uint64) bool {
		if target.isDirectory() {
			return revision <= base && base <= t.head.Seq
		}
		return base == revision
	}
	isCurrent := isCurrentBase(step.BaseRevision) || slices.ContainsFunc(step.OtherBaseRevisions, isCurrentBase)
	// An entry that this commit created has revision 0, but a second creation must not replace it.
	isRepeatedCreation := step.BaseRevision == 0 && step.FileId == 0 && !requiresTarget
	if (!isCurrent || isRepeatedCreation) && !fault.IsDefectEnabled(fault.SkipBaseCheck) {
		return newConflict(revision, "%q exists with revision %d, and base_revision is %d", target.getPath(), revision, step.BaseRevision)
	}
	if op == api.OpCheck {
		return nil // It changes nothing, so no lock applies.
	}
	return t.checkLocks(target)
}

// getLastChangeBeneath returns the last seq before this commit at which anything
// that is now beneath directory changed.
func (t *transaction) getLastChangeBeneath(directory *entry) uint64 {
	return max(t.getSubtreeSeq(directory.node), t.movedSubtreeSeqs[directory.FileId])
}

// createParents resolves all but the last name of path from startID, creating missing directories.
func (t *transaction) createParents(startID uint64, path string) (parent *entry, name string, reason *refusal) {
	if parent, name = t.findDirectory(startID, path); parent != nil && parent.isDirectory() {
		return parent, name, nil
	}
	if parent = t.findByID(cmp.Or(startID, rootID)); parent == nil {
		return nil, "", newConflict(0, "the parent with file ID %d does not exist", startID)
	}
	for {
		if !parent.isDirectory() {
			return nil, "", newConflict(0, "%q is a %s, expected a directory", parent.getPath(), parent.Kind)
		}
		name, remainder, hasRemainder := strings.Cut(path, "/")
		if !hasRemainder {
			return parent, name, nil
		}
		child := t.findChild(parent, name)
		if child == nil {
			child = t.newEntry(kindDirectory)
			if reason := t.linkEntry(child, parent, name); reason != nil {
				return nil, "", reason
			}
			t.isCreatingParents = true
			t.finishRevision(child, api.ChangeMkdir)
			t.isCreatingParents = false
		}
		parent, path = child, remainder
	}
}
