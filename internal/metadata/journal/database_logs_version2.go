package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// This file only replays Raft entries of format version 2.

// deleteStaleLog deletes log unless it is newer than previous, the replaced revision of its database.
func (t *transaction) deleteStaleLog(databases *journalpb.Databases, log *entry, previous *node, suffix string) *refusal {
	if databases.ClassifiesPreviousVersions {
		if !t.isDatabaseLog(databases, log.node, previous, suffix) {
			return nil
		}
		if log.Revision > previous.Revision {
			return newConflict(log.Revision, "the log %q has revision %d, which is newer than revision %d of its database", log.getPath(), log.Revision, previous.Revision)
		}
	}
	reason := t.checkLocks(log)
	if reason == nil {
		t.deleteEntry(log, api.ChangeDelete)
	}
	return reason
}

// isDatabaseLog reports whether sibling, which has the log suffix of a new database, is a log. The previous version may be empty,
// corrupt or lost, so the signature of sibling also counts. DuckDB's log is identified by suffix alone.
func (t *transaction) isDatabaseLog(databases *journalpb.Databases, sibling, previous *node, suffix string) bool {
	if suffix == api.DuckDBLogSuffix {
		return true
	}
	unclassifiedCount := len(t.unclassifiedContents)
	if t.usesLogSuffix(databases, previous, suffix) {
		return true
	}
	if len(t.unclassifiedContents) > unclassifiedCount || sibling.Size < api.DatabaseHeaderSize {
		return false
	}
	if !containsHash(databases.OtherContentIds, sibling.ContentId) && !containsHash(databases.ContentIds, sibling.ContentId) {
		t.unclassifiedContents = append(t.unclassifiedContents, t.getContent(sibling))
	}
	return containsHash(databases.SqliteLogContentIds, sibling.ContentId)
}
