package journal

import (
	"cmp"
	"iter"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// maxJournalRangeBytes bounds a journal range, except for its last entry.
const maxJournalRangeBytes = 4 << 20

// AnswerQuery reads snapshot, which must be consistent. The answer is
// valid only if snapshot.Err is nil afterwards.
func AnswerQuery(snapshot kv.Reader, query *journalpb.Query) *journalpb.Answer {
	return AnswerIndexedQuery(snapshot, query, nil)
}

// AnswerIndexedQuery is AnswerQuery whose searches use and update nameCache.
func AnswerIndexedQuery(snapshot kv.Reader, query *journalpb.Query, nameCache *nameindex.Cache) (answer *journalpb.Answer) {
	defer recoverDamage(func(damage damageError) {
		answer = &journalpb.Answer{Refusal: damage.newRefusal(cmp.Or(query.GetNamespace(), query.GetCommand().GetNamespace()))}
	})
	checked := newCheckedReader(snapshot)
	status := checked.shard.SplitStatus
	reason := checkQueryOwnership(status, query)
	if reason != nil {
		return &journalpb.Answer{Refusal: reason}
	}
	state, answer := &writeBuffer{Reader: hideMovedKeys(checked, status), nameCache: nameCache}, &journalpb.Answer{}
	switch query.GetType() {
	case journalpb.Query_GET_SPLIT_STATUS:
		answer.SplitStatus = status
	case journalpb.Query_FIND_NAMESPACE:
		reason = (&view{state: state, namespace: query.Namespace}).loadHead()
	case journalpb.Query_UNSPECIFIED:
		reason = newRefusal(api.CodeInvalidRequest, "query has no type")
	case journalpb.Query_LIST_NAMESPACES:
		answer.Memberships = listNamespaces(state, query.User, query.Namespace, query.ArrivalUnixNano)
		listFurtherNamespaces(state, query, answer)
	case journalpb.Query_LIST_ALL_NAMESPACES:
		listAllNamespaces(state, query, answer)
	case journalpb.Query_GET_HEADS:
		readHeads(state, checked.shard, query, answer)
	case journalpb.Query_GET_ACCOUNT_VERSION:
		answer.Seq = getAccountVersion(state, query.HistoryId)
	case journalpb.Query_LIST_REFERENCES:
		reason = listReferences(state, query, answer)
	case journalpb.Query_FIND_REVISIONS:
		if query.ChecksRecords {
			reason = checkRecords(state, query, answer)
		} else {
			reason = findRevisions(state, query, answer)
		}
	case journalpb.Query_FILTER_REFERENCED_BLOCKS:
		answer.Blocks = filterReferencedBlocks(state, query.Blocks)
	case journalpb.Query_LIST_LOST_BLOCKS:
		listLostBlocks(state, query, answer)
	case journalpb.Query_LIST_AUDIT_RECORDS:
		answer.AuditRecords, answer.HasMore = listAuditRecords(state, query.Offset)
	case journalpb.Query_PLAN_REPLAY:
		answer.ReplayCommand, reason = planReplay(state, query)
	case journalpb.Query_PLAN_PURGE:
		reason = planPurge(state, query, answer)
	case journalpb.Query_PREVIEW_COMMIT:
		reason = previewCommit(state, query.Command, query.ArrivalUnixNano, answer)
	default:
		current := view{state: state, namespace: query.Namespace, caller: query.Caller, nowUnixNano: query.ArrivalUnixNano}
		if reason = current.authorizeQuery(query); reason == nil {
			current.seq, answer.Seq = current.head.Seq, current.head.Seq
			reason = current.answerMemberQuery(query, answer)
		}
	}
	if reason != nil {
		return &journalpb.Answer{Refusal: reason}
	}
	return answer
}

func (v *view) answerMemberQuery(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	if (query.Type == journalpb.Query_FIND_MISSING_BLOCKS || query.Type == journalpb.Query_READ_PAGE) && v.hasPendingPurge() {
		return newPendingPurgeRefusal()
	}
	switch query.Type {
	case journalpb.Query_GET_NAMESPACE:
		if query.Member != "" {
			answer.RoleVersions = v.getRoleVersions(query.Member)
		}
		if query.Member != "" && query.Member == query.User {
			answer.RoleVersions.WriteVersion = v.getWriteVersion(query.User)
		}
		answer.Memberships = append(answer.Memberships, v.getMembership(query.User))
		answer.LastPurgeSeq, answer.FeedPosition = v.head.LastPurgeSeq, getShardState(v.state).FeedPosition
		if query.IncludesForks {
			answer.Forks = v.listForks()
		}
	case journalpb.Query_LIST_MEMBERS:
		answer.Memberships, answer.GroupMemberships = v.listMembers(), v.listGroupMembers()
	case journalpb.Query_STAT_FILE, journalpb.Query_OPEN_FILE:
		return v.describeFile(query, answer)
	case journalpb.Query_READ_PAGE:
		if answer.Blocks = v.getPageBlocks(query.Hashes); len(answer.Blocks) == 0 {
			return newMissingBlocksRefusal(nil, query.Hashes)
		}
		answer.IsPageCommitted = v.getPageHeader(query.Hashes).GetReferenceCount() > 0
	case journalpb.Query_FIND_MISSING_BLOCKS:
		if query.IncludesStaged {
			answer.Hashes = v.findUncommittedBlocks(query.Blocks)
		} else {
			answer.Hashes = v.findMissingBlocks(query.Blocks)
		}
	case journalpb.Query_GET_SUMMARY, journalpb.Query_SCAN_BLOCKS, journalpb.Query_LIST_SUPERSEDED, journalpb.Query_LIST_LAST_VERSION_BLOCKS:
		return v.answerAdministrationQuery(query, answer)
	case journalpb.Query_READ_JOURNAL:
		return v.readJournal(query, answer)
	case journalpb.Query_FIND_SEQ:
		answer.Seq = v.findSeq(query.TimeUnixNano)
	case journalpb.Query_LIST_CHILDREN, journalpb.Query_LIST_TREE:
		return v.listDirectory(query, answer)
	case journalpb.Query_SEARCH_NAMES:
		return v.searchNames(query, answer)
	case journalpb.Query_LIST_DELETED:
		return v.listDeleted(query, answer)
	case journalpb.Query_PLAN_UNDELETION:
		return v.planUndeletion(query, answer)
	case journalpb.Query_LIST_HISTORY:
		return v.listHistory(query, answer)
	case journalpb.Query_LIST_LOCKS:
		for _, file := range v.listLockedFiles() {
			answer.Locks = append(answer.Locks, v.getLock(file))
		}
	case journalpb.Query_DESCRIBE_WEBDAV:
		answer.Webdav = &journalpb.WebDAVAnswer{}
		return v.answerWebDAVQuery(query, answer.Webdav)
	case journalpb.Query_LIST_LOST_RANGES:
		v.listLostRanges(query, answer)
	case journalpb.Query_LIST_CONFLICTS:
		return v.listConflicts(query, answer)
	default:
		return newRefusal(api.CodeInvalidRequest, "query type %d is unknown", query.Type)
	}
	return nil
}

func getLimit(query *journalpb.Query, maxLimit uint32) int {
	return int(min(cmp.Or(query.Limit, api.DefaultListLimit), maxLimit))
}

// appendFileInfo adds file to answer as an api.FileInfo with op.
func appendFileInfo(answer *journalpb.Answer, file *entry, op string) {
	answer.Entries = append(answer.Entries, encodeRecord(&wire.JournalEntry{
		Seq: file.Revision, User: file.User, Device: file.Device, TimeUnixNano: file.TimeUnixNano,
		Changes: []*wire.Change{file.newStateChange(api.ChangeOp(op))},
	}))
}

func checkNotPurged(file *entry) *refusal {
	if file.IsPurged {
		return newRefusal(api.CodePurged, "%q was purged by an administrator", file.getPath())
	}
	return nil
}

// selectEntry returns the readable entry with fileID or, if that is 0, at path. An empty path is the root directory.
func (v *view) selectEntry(fileID uint64, path string) (*entry, *refusal) {
	var found *entry
	if fileID != 0 || path == "" {
		found = v.findByID(cmp.Or(fileID, rootID))
	} else if err := api.ValidatePath(path); err != nil {
		return nil, convertValidationError(err)
	} else {
		found = v.findByPath(rootEntry, path)
	}
	if found == nil {
		description := describeTarget(&operation{FileId: fileID, Path: path})
		return nil, newRefusal(api.CodeNotFound, "%s does not exist at seq %d", description, min(v.seq, v.head.Seq))
	}
	return found, checkNotPurged(found)
}

func (v *view) describeFile(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	selected, reason := v.selectSeq(query.Seq)
	if reason != nil {
		return reason
	}
	file, reason := selected.selectEntry(query.FileId, query.Path)
	if v.head.LastPurgeSeq > 0 && reason.GetCode() == string(api.CodeNotFound) {
		if last := selected.findLastSelected(query, v.state.getReadCost()+maxRecentOccupantCost); last != nil && last.IsPurged {
			return checkNotPurged(last)
		}
	}
	if reason != nil {
		return reason
	}
	appendFileInfo(answer, file, "")
	if query.Type == journalpb.Query_OPEN_FILE {
		if reason := checkContentNotPurged(file.node); reason != nil {
			return reason
		}
		content := v.getContent(file.node)
		if isPaged(file.node) {
			requireContent(content)
		}
		answer.Contents = append(answer.Contents, content)
		if query.FileId == 0 && query.Seq == 0 {
			answer.PathRevision = v.getPathRevision(file, rootID)
		}
	}
	return nil
}

// findLastSelected returns the entry that query selects or, if there is none, last selected. costLimit is that of findRecentOccupant.
func (v *view) findLastSelected(query *journalpb.Query, costLimit int) *entry {
	if query.FileId != 0 {
		return v.findLastState(query.FileId)
	}
	return v.findRecentOccupant(query.Path, costLimit)
}

func (v *view) readJournal(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	if _, reason := v.selectSeq(query.Seq); reason != nil || query.Seq == v.head.Seq {
		return reason
	}
	lastSeq := min(query.Seq+uint64(getLimit(query, api.MaxListLimit)), v.head.Seq)
	remainingBytes := int(min(cmp.Or(query.MaxBytes, maxJournalRangeBytes), maxJournalRangeBytes))
	isPurged := v.listPendingPurges()
	for key, stored := range v.scanEntries(query.Seq+1, lastSeq) {
		_, seq := cutLastInteger(key)
		journalEntry, damage := v.readJournalEntry(seq, stored)
		if damage != nil && len(answer.Entries) == 0 {
			panic(damage)
		} else if damage != nil {
			break // The next read reports it.
		}
		maskChanges(journalEntry, isPurged)
		v.maskLockChange(journalEntry)
		if len(stored) > maxVersion1EntryBytes {
			omitLongOldPaths(journalEntry)
		}
		encoded := encodeRecord(journalEntry)
		answer.Entries = append(answer.Entries, encoded)
		if remainingBytes -= len(encoded); remainingBytes <= 0 {
			break
		}
	}
	answer.HasMore = query.Seq+uint64(len(answer.Entries)) < v.head.Seq
	return nil
}

// maxVersion1EntryBytes is the size up to which an entry is sent as it is stored. Format version 1 did not count
// old paths against MaxEntryBytes, so it may have stored entries that no message can hold.
const maxVersion1EntryBytes = 4 * MaxEntryBytes

// maxVersion1OldPathBytes bounds the memory of a replayed commit of version 1. Beyond it, the commit does not store the old paths that reads omit.
const maxVersion1OldPathBytes = 128 << 20

// omitLongOldPaths removes the old paths that exceed the path limits, in place. Devices apply moves by file ID.
func omitLongOldPaths(journalEntry *wire.JournalEntry) {
	for _, change := range journalEntry.Changes {
		if len(change.OldPath) > api.MaxPathBytes {
			change.OldPath = ""
		}
	}
}

// scanEntries yields a range of the journal. A scan seeks in every level of the
// storage engine, so the few recent entries that a watcher has missed are looked up instead.
func (v *view) scanEntries(firstSeq, lastSeq uint64) iter.Seq2[[]byte, []byte] {
	const maxLookupCount = 16
	if lastSeq-firstSeq >= maxLookupCount {
		return v.state.Scan(newKey(prefixEntry, v.namespace, firstSeq), newKey(prefixEntry, v.namespace, lastSeq+1))
	}
	return func(yield func(key, value []byte) bool) {
		for seq := firstSeq; seq <= lastSeq; seq++ {
			key := newKey(prefixEntry, v.namespace, seq)
			if encoded, found := v.state.Get(key); !found || !yield(key, encoded) {
				return
			}
		}
	}
}

// previewCommit executes a commit and discards its writes. For a purge it returns only a recorded result.
func previewCommit(state *writeBuffer, command *journalpb.Command, nowUnixNano int64, answer *journalpb.Answer) *refusal {
	if command.GetCommit() == nil && command.GetPurge() == nil {
		return newRefusal(api.CodeInvalidRequest, "the previewed command is not a commit")
	}
	execution := newTransaction(getShardState(state), state, &Events{}, command, nowUnixNano)
	if answer.RecordedResult = execution.findRecordedResult(); answer.RecordedResult != nil || command.GetPurge() != nil {
		return answer.RecordedResult.GetRefusal()
	}
	if reason := execution.executeCommand().Refusal; reason != nil && reason.Code != string(CodeStalePins) {
		return reason
	}
	for _, source := range execution.sources {
		requireContent(source)
	}
	answer.Contents, answer.UnclassifiedContents = execution.sources, execution.unclassifiedContents
	return nil
}
