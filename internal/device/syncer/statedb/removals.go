package statedb

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// Vacancy describes how an entry last left a remote path. Times are Unix nanoseconds.
type Vacancy struct {
	// RemovalTime is that of the deletion or move.
	RemovalTime int64
	// ModifiedTime is the last mtime of a file.
	ModifiedTime int64
	FileID       api.FileID
	Size         int64
	// DataID is the last content ID of a file, or the hash of the target of a symlink.
	DataID block.Hash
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
