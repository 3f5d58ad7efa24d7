package statedb

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const timeBytes = 8

func encodeDeletionKey(fileID api.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{deletionPrefix}, uint64(fileID))
}

// RecordDeletion stores that the server deleted a file, which had content, at deletionTime in Unix nanoseconds.
func (d *Database) RecordDeletion(fileID api.FileID, content tree.Content, deletionTime int64) error {
	versions, _ := d.readValue(encodeVersionKey(fileID))
	return d.store.Set(encodeDeletionKey(fileID), append(binary.BigEndian.AppendUint64(nil, uint64(deletionTime)), appendVersion(versions, content)...), pebble.NoSync)
}

// ForgetDeletion runs when a file exists on the server, and may have been undeleted.
func (d *Database) ForgetDeletion(fileID api.FileID) error {
	record, err := d.readValue(encodeDeletionKey(fileID))
	if record == nil && err == nil {
		return nil
	}
	return errors.Join(err, d.store.Delete(encodeDeletionKey(fileID), pebble.NoSync))
}

// WasDeletedAfter reports whether a file that had content at revisionTime is known to have been deleted later.
func (d *Database) WasDeletedAfter(fileID api.FileID, content tree.Content, revisionTime int64) bool {
	record, _ := d.readValue(encodeDeletionKey(fileID))
	return len(record) > timeBytes && int64(binary.BigEndian.Uint64(record)) > revisionTime && containsVersion(record[timeBytes:], content)
}

// Vacancy describes how an entry last left a remote path. Times are Unix nanoseconds.
type Vacancy struct {
	// RemovalTime is that of the deletion or move.
	RemovalTime int64
	// ModifiedTime is the last mtime of a file.
	ModifiedTime int64
}

// RecordVacancy stores the vacancy of path.
func (d *Database) RecordVacancy(path string, vacancy Vacancy) error {
	record, _ := binary.Append(nil, binary.BigEndian, vacancy) // Its size is fixed.
	return d.store.Set(encodePathKey(vacancyPrefix, path), record, pebble.NoSync)
}

// FindVacancy returns the last vacancy of path.
func (d *Database) FindVacancy(path string) (vacancy Vacancy, isFound bool) {
	record, _ := d.readValue(encodePathKey(vacancyPrefix, path))
	_, err := binary.Decode(record, binary.BigEndian, &vacancy)
	return vacancy, err == nil
}
