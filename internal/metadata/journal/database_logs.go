package journal

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// checkDatabaseLogs refuses a commit that leaves the log of a replaced database beside the new version. The base revision
// of a database does not show that the committer has seen its log, so only an operation with the log's own base can delete that.
// It runs after the operations, so their order does not matter. Only a gateway can read content:
// if commit.Databases lacks a file that has stale logs, the commit is refused and t.unclassifiedContents lists the content.
func (t *transaction) checkDatabaseLogs(commit *journalpb.Commit) *refusal {
	for index, step := range commit.Operations {
		if op := api.Op(step.Op); op != api.OpPut && op != api.OpCopy && op != api.OpRestore && op != api.OpMove {
			continue
		}
		file := t.findByID(t.result.FileIds[index])
		if file == nil || file.Kind != kindFile {
			continue
		}
		for _, suffix := range api.DatabaseLogSuffixes {
			if reason := cmp.Or(t.checkLog(commit.Databases, step, file, suffix), t.checkUndeletedLog(commit.Databases, step, file, suffix)); reason != nil {
				reason.OperationIndex = new(uint32(index))
				return reason
			}
		}
	}
	if len(t.unclassifiedContents) > 0 {
		return newRefusal(CodeStalePins, "%d files that may be databases are not classified", len(t.unclassifiedContents))
	}
	return t.checkCommitLimits()
}

func containsHash(hashes, expected []byte) bool {
	for hash := range slices.Chunk(hashes, block.HashSize) {
		if bytes.Equal(hash, expected) {
			return true
		}
	}
	return false
}

// checkLog conflicts if file is a database that replaces other content, and the commit leaves its log with suffix as it is.
func (t *transaction) checkLog(databases *journalpb.Databases, step *operation, file *entry, suffix string) *refusal {
	if file.Size < api.DatabaseHeaderSize {
		return nil
	}
	log := t.findChild(file.parent, file.Name+suffix)
	if log == nil || log.Kind != kindFile || log.Revision == t.getNextSeq() {
		return nil
	}
	// Without a previous database, the log of a new one was uploaded first.
	previous := t.findPreviousDatabase(file, log)
	isNewOrUnchanged := previous == nil || bytes.Equal(previous.ContentId, file.ContentId)
	// An undeleted database fits only the log that it had.
	switch {
	case isNewOrUnchanged && !isCheckedUndeletion(databases, step) || t.hasSourceLog(step, file, log, suffix) || !t.usesLogSuffix(databases, file.node, suffix):
		return nil
	case !databases.RefusesStaleLogs:
		return t.deleteStaleLog(databases, log, previous, suffix)
	case log.Size == 0:
		return nil
	}
	return newConflict(t.getPreviousRevision(file), "the log %q (revision %d) belongs to another version of the database and would corrupt this one; merge its transactions, and delete it before the save",
		log.getPath(), log.Revision)
}

func isCheckedUndeletion(databases *journalpb.Databases, step *operation) bool {
	return databases.RefusesStaleLogs && api.Op(step.Op) == api.OpRestore && step.BaseRevision == 0
}

// checkUndeletedLog conflicts if step undeletes log, whose name ends with suffix, beside a database that has changed since.
func (t *transaction) checkUndeletedLog(databases *journalpb.Databases, step *operation, log *entry, suffix string) *refusal {
	databaseName, hasSuffix := strings.CutSuffix(log.Name, suffix)
	if !hasSuffix || log.Size == 0 || !isCheckedUndeletion(databases, step) {
		return nil
	}
	database := t.findChild(log.parent, databaseName)
	source, _ := t.findRestoreSource(step, log)
	if database == nil || database.Kind != kindFile || source == nil {
		return nil
	}
	past := t.getCommittedView().withSeq(step.SourceRevision)
	if hasSameContent(past.findChild(source.parent, databaseName), database) || !t.usesLogSuffix(databases, database.node, suffix) {
		return nil
	}
	return newConflict(0, "the log %q belongs to another version of the database %q and would corrupt the current one", log.getPath(), database.Name)
}

// usesLogSuffix reports whether revision is a database whose log has suffix. If that is unknown, it extends t.unclassifiedContents.
func (t *transaction) usesLogSuffix(databases *journalpb.Databases, revision *node, suffix string) bool {
	switch {
	case revision.Size < api.DatabaseHeaderSize || containsHash(databases.OtherContentIds, revision.ContentId):
		return false
	case !containsHash(databases.ContentIds, revision.ContentId):
		t.unclassifiedContents = append(t.unclassifiedContents, t.getContent(revision))
		return false
	}
	return containsHash(databases.DuckdbContentIds, revision.ContentId) == (suffix == api.DuckDBLogSuffix)
}

// findPreviousDatabase returns the last revision that had the name of file before this commit, or nil if log is newer than its removal.
func (t *transaction) findPreviousDatabase(file, log *entry) *node {
	committed := t.getCommittedView()
	for fileID, lifetime := range committed.scanLinkHistory(file.parent.node, api.FoldName(file.Name)) {
		if log.Revision > lifetime.end {
			break
		}
		return committed.withSeq(min(lifetime.end-1, t.head.Seq)).getNode(fileID)
	}
	return nil
}

// hasSourceLog reports whether step copies or restores a version that had a log with the content of log.
func (t *transaction) hasSourceLog(step *operation, file, log *entry, suffix string) bool {
	past, reason := t.getCommittedView().selectSeq(step.SourceRevision)
	if reason != nil {
		return false
	}
	var source *entry
	switch api.Op(step.Op) {
	case api.OpCopy:
		source, _ = past.selectEntry(step.SourceFileId, step.Source)
	case api.OpRestore:
		source, _ = t.findRestoreSource(step, file)
	}
	if source == nil || source.parent == nil || !bytes.Equal(source.ContentId, file.ContentId) {
		return false
	}
	sourceLog := past.findChild(source.parent, source.Name+suffix)
	return sourceLog != nil && bytes.Equal(sourceLog.ContentId, log.ContentId)
}
