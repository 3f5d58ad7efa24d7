package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// transaction is the execution of one command. Its view includes its own writes.
type transaction struct {
	view
	shard   *journalpb.ShardState
	buffer  *writeBuffer
	events  *Events
	command *journalpb.Command
	result  *journalpb.Result
	// leaderTime is in Unix nanoseconds, and may decrease between commands.
	leaderTime int64
	// isVersion1 is set for a Raft entry of format version 1.
	isVersion1 bool

	// changes become the journal entry with the next seq.
	changes     []*wire.Change
	changeBytes int
	// oldPathBytes is counted only for version 1, whose changeBytes exclude it.
	oldPathBytes int
	// changedDirectories may hold duplicates. Their subtree seqs are written
	// last, so that operations compare bases with the state before the commit.
	changedDirectories []*node
	// lastMarkedDirectory is in changedDirectories, with its ancestors.
	lastMarkedDirectory *entry
	// movedSubtreeSeqs holds, by directory ID, the highest subtree seq among the directories that this commit moved beneath it.
	movedSubtreeSeqs map[uint64]uint64
	// lockedIDsByDirectory holds a sorted superset of the locked files beneath each directory. It is built on first use.
	lockedIDsByDirectory map[uint64][]uint64
	examinedLockCount    int
	// lockIndexCost is the cost of building lockedIDsByDirectory, in lookups.
	lockIndexCost int
	// committedState is nil until getCommittedView is called.
	committedState *writeBuffer
	// candidateIDsByParent indexes the first indexedChangeCount changes, and the links of the scanned directories.
	candidateIDsByParent                                     map[uint64][]uint64
	isDirectoryScanned                                       map[uint64]bool
	indexedChangeCount, scannedLinkCount, measuredEntryCount int
	// isRedundantRemoval is set if the command removes a user who is not a member.
	isRedundantRemoval bool
	// isRepeatedPurge is set if the command purges a file that is already purged.
	isRepeatedPurge bool
	// revocation goes to the outbox with the audit record.
	revocation *journalpb.Revocation
	// quotaRefusal is set by countBlocks.
	quotaRefusal *refusal
	// initialStoredBytes is the usage before a commit.
	initialStoredBytes int64
	// isCreatingParents is set while createParents creates directories.
	isCreatingParents bool
	// The next two fields serve markPurgedBlock.
	hasMarkedBlocks                bool
	hasUncommittedPagesByNamespace map[uint64]bool
	// sources holds the contents that copies and restores use.
	sources        []*journalpb.Content
	sourceRefCount int
	// lastDirectory serves consecutive operations that change no directory.
	lastDirectory resolvedDirectory
	// unclassifiedContents holds the contents for which checkDatabaseLogs lacks a classification.
	unclassifiedContents []*journalpb.Content
	// undeletedIDs serves indexFormerChildren.
	undeletedIDs []uint64
	// missingPages holds the concatenated hashes of the absent pages that the commit names.
	missingPages []byte
}

func newTransaction(shard *journalpb.ShardState, buffer *writeBuffer, events *Events, command *journalpb.Command, leaderTime int64) transaction {
	return transaction{
		view:       view{state: buffer, namespace: command.Namespace, seq: currentSeq, caller: command.Caller, nowUnixNano: leaderTime},
		shard:      shard,
		buffer:     buffer,
		events:     events,
		command:    command,
		result:     &journalpb.Result{},
		leaderTime: leaderTime,
	}
}

// executeCommand is the only path by which the state changes. It checks the
// idempotency key, then the form and the role, and then runs the action, which
// checks bases, locks, block claims and the GC fence. It leaves the writes in the buffer.
func (t *transaction) executeCommand() *journalpb.Result {
	if recorded := t.findRecordedResult(); recorded != nil {
		return recorded
	}
	if err := ValidateCommand(t.command); err != nil {
		return &journalpb.Result{Refusal: convertValidationError(err)}
	}
	if reason := t.authorizeCommand(); reason != nil {
		return &journalpb.Result{Refusal: reason}
	}
	if t.command.UploadLink != nil {
		if reason := t.authorizeUploadLink(); reason != nil {
			return &journalpb.Result{Refusal: reason}
		}
	}
	if isBlockedByPurge(t.command, t.shard) {
		return &journalpb.Result{Refusal: newPendingPurgeRefusal()}
	}
	if reason := t.executeActionOrRefuse(); reason != nil {
		t.buffer.discardWrites()
		t.result = &journalpb.Result{Refusal: reason}
	} else {
		t.appendEntry()
		t.recordFirstCommit()
		t.result.Seq = t.head.GetSeq()
		if t.isAudited() {
			t.storeAuditRecord()
		}
	}
	t.recordResult()
	return t.result
}

func (t *transaction) authorizeCommand() *refusal {
	if reason := t.checkLimitedDevice(); reason != nil {
		return reason
	}
	if isAdministrativeCommand(t.command) {
		return t.loadHead()
	}
	switch action := t.command.Action.(type) {
	case *journalpb.Command_ExpireMember:
		return t.loadHead()
	case *journalpb.Command_CreateNamespace, *journalpb.Command_RaiseFence, *journalpb.Command_ExpirePages, *journalpb.Command_AdvanceAge,
		*journalpb.Command_DeleteAuditRecords, *journalpb.Command_RecordLostBlocks, *journalpb.Command_RaiseAccountVersion:
		return nil
	case *journalpb.Command_Purge:
		return t.loadHead()
	case *journalpb.Command_UpdateNamespace:
		return t.authorizeUser(t.command.User, api.RoleOwner)
	case *journalpb.Command_SetMember:
		if isLeaving := action.SetMember.User == t.command.User && action.SetMember.Role == ""; isLeaving {
			return t.authorizeUser(t.command.User, api.RoleViewer)
		}
		return t.authorizeUser(t.command.User, api.RoleOwner)
	default:
		return t.authorizeUser(t.command.User, api.RoleEditor)
	}
}

func (t *transaction) executeAction() *refusal {
	if t.command.UploadLink != nil {
		return t.executeLinkAction()
	}
	if reason := t.checkNotArchived(); reason != nil {
		return reason
	}
	switch action := t.command.Action.(type) {
	case *journalpb.Command_Commit:
		return t.executeCommit(action.Commit)
	case *journalpb.Command_StagePage:
		return t.stagePage(action.StagePage)
	case *journalpb.Command_CreateNamespace:
		return t.createNamespace(action.CreateNamespace.Name)
	case *journalpb.Command_SetMember:
		return t.executeSetMember(action.SetMember)
	case *journalpb.Command_ExpireMember:
		t.isRedundantRemoval = !t.removeIfExpired(action.ExpireMember)
	case *journalpb.Command_AcquireLock:
		return t.acquireLock(action.AcquireLock.Path, action.AcquireLock.FileId)
	case *journalpb.Command_ReleaseLock:
		return t.releaseLock(action.ReleaseLock.Path, action.ReleaseLock.IsForced, action.ReleaseLock.Expected)
	case *journalpb.Command_Webdav:
		return t.executeWebDAVCommand(action.Webdav)
	case *journalpb.Command_Purge:
		return t.purgeFile(action.Purge)
	case *journalpb.Command_PurgeSuperseded:
		return t.purgeSuperseded(action.PurgeSuperseded)
	case *journalpb.Command_UpdateNamespace:
		return t.updateNamespace(action.UpdateNamespace)
	case *journalpb.Command_CountUsage:
		return t.countUsage()
	case *journalpb.Command_RaiseFence:
		t.shard.Fence = max(t.shard.Fence, action.RaiseFence.Epoch)
	case *journalpb.Command_RaiseAccountVersion:
		t.raiseAccountVersion(action.RaiseAccountVersion)
	case *journalpb.Command_ExpirePages:
		t.result.HasMore = t.erasePurgedRevisions() || t.expirePages(action.ExpirePages.BeforeUnixNano) || t.sweepPurgedBlocks()
		if !t.result.HasMore {
			t.shard.PurgingNamespaces = nil
		}
	case *journalpb.Command_AdvanceAge:
		if t.shard.Age == action.AdvanceAge.ExpectedAge {
			t.shard.Age++
		}
	case *journalpb.Command_RecordLostBlocks:
		t.recordLostBlocks(action.RecordLostBlocks)
	case *journalpb.Command_DeleteAuditRecords:
		t.deleteAuditRecords(action.DeleteAuditRecords.Ids)
	}
	return nil
}

// getNextSeq returns the seq that the command takes if it changes the tree.
func (t *transaction) getNextSeq() uint64 { return t.head.Seq + 1 }

// getEntryTime never decreases within a namespace, so that a time maps to one seq.
func (t *transaction) getEntryTime() int64 { return max(t.leaderTime, t.head.TimeUnixNano) }

func (t *transaction) addChange(change *wire.Change) {
	t.changes = append(t.changes, change)
	t.changeBytes += change.SizeVT()
}

func (t *transaction) addFileResult(file *node) {
	t.result.FileIds = append(t.result.FileIds, file.FileId)
	t.result.Revisions = append(t.result.Revisions, file.Revision)
}

func (t *transaction) storeHead() { t.buffer.setRecord(newKey(prefixHead, t.namespace), t.head) }

// appendEntry adds the changes, if any, to the journal and to the feed.
func (t *transaction) appendEntry() {
	if len(t.changes) == 0 {
		return
	}
	t.recordFork()
	seq := t.getNextSeq()
	t.head.Seq, t.head.TimeUnixNano = seq, t.getEntryTime()
	t.storeHead()
	for _, directory := range t.changedDirectories {
		t.buffer.setValue(newSubtreeSeqKey(t.namespace, directory), appendInteger(nil, seq))
	}
	journalEntry := &wire.JournalEntry{
		Seq: seq, User: t.command.User, Device: t.command.Device, TimeUnixNano: t.head.TimeUnixNano, Changes: t.changes,
	}
	frame := wire.EntryFrame{Namespace: api.NamespaceID(t.namespace), Seq: api.Seq(seq), Encoded: t.buffer.encodeInArena(journalEntry)}
	t.events.Frames = frame.AppendTo(t.events.Frames)
	t.storeJournalEntry(seq, journalEntry)
}
