package statedb

import (
	"encoding/json"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// MaxCandidateCount bounds the deleted files that one new file is compared with, and the reverse.
const MaxCandidateCount = 8

// Deletion is a file with another device's change that a user here has deleted. The Predecessors of Path describe it.
type Deletion struct {
	FileID api.FileID `json:"file_id"`
	Path   string     `json:"path"`
	// CandidateIDs are the files of its type that were created since.
	CandidateIDs []tree.NodeID `json:"candidate_ids,omitempty"`
}

// encodeFileTypeKey cannot give the key of a path, because no path has a NUL byte.
func encodeFileTypeKey(listName, fileType string) PredecessorKey {
	return NewPathKey(listName + "\x00" + fileType)
}

// findList returns nil for an absent or unreadable record.
func findList[T any](d *Database, key PredecessorKey) (list []T) {
	if encoded, _ := d.readValue(key); encoded == nil || json.Unmarshal(encoded, &list) != nil {
		return nil
	}
	return list
}

// setRecord is durable with the next durable Save, which also reports a failure of the store.
func (d *Database) setRecord(key PredecessorKey, record any) {
	if encoded, err := json.Marshal(record); err == nil { // No field of a record can fail.
		_ = d.store.Set(key, encoded, pebble.NoSync)
	}
}

// FindCreations returns the last files of fileType that were created here, oldest first.
func (d *Database) FindCreations(fileType string) []tree.NodeID {
	return findList[tree.NodeID](d, encodeFileTypeKey("creations", fileType))
}

// SetCreations is durable like SetPredecessors.
func (d *Database) SetCreations(fileType string, nodeIDs []tree.NodeID) {
	d.setRecord(encodeFileTypeKey("creations", fileType), nodeIDs)
}

// FindDeletions returns the last deletions of files of fileType, oldest first.
func (d *Database) FindDeletions(fileType string) []Deletion {
	return findList[Deletion](d, encodeFileTypeKey("deletions", fileType))
}

// SetDeletions is durable like SetPredecessors.
func (d *Database) SetDeletions(fileType string, deletions []Deletion) {
	d.setRecord(encodeFileTypeKey("deletions", fileType), deletions)
}
