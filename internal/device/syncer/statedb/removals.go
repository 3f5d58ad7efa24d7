package statedb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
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

// RecordVacancy stores the vacancy of name in the directory parentID. Of an earlier one it keeps only the file ID.
func (d *Database) RecordVacancy(parentID api.FileID, name string, vacancy Vacancy) error {
	if earlier, isFound := d.FindVacancy(parentID, name); isFound && earlier.FileID != vacancy.FileID {
		if err := d.store.Set(encodeEarlierVacancyKey(earlier.FileID, parentID, name), []byte{1}, pebble.NoSync); err != nil {
			return err
		}
	}
	record, _ := binary.Append(nil, binary.BigEndian, vacancy) // Its size is fixed.
	return d.store.Set(encodeVacancyKey(parentID, name), record, pebble.NoSync)
}

// FindVacancy returns the last vacancy of name in the directory parentID.
func (d *Database) FindVacancy(parentID api.FileID, name string) (vacancy Vacancy, isFound bool) {
	record, _ := d.readValue(encodeVacancyKey(parentID, name))
	_, err := binary.Decode(record, binary.BigEndian, &vacancy)
	return vacancy, err == nil
}

// HasLeftLocation reports whether fileID has ever left name in the directory parentID.
func (d *Database) HasLeftLocation(fileID, parentID api.FileID, name string) bool {
	if vacancy, isFound := d.FindVacancy(parentID, name); !isFound || vacancy.FileID == fileID {
		return isFound
	}
	record, _ := d.readValue(encodeEarlierVacancyKey(fileID, parentID, name))
	return len(record) > 0
}

// encodeEarlierVacancyKey differs from each result of encodeVacancyKey, because a name has no slash.
func encodeEarlierVacancyKey(fileID, parentID api.FileID, name string) []byte {
	return encodeVacancyKey(parentID, fmt.Sprintf("%s/%d", name, fileID))
}

func encodeVacancyKey(parentID api.FileID, name string) []byte {
	return encodePathKey(vacancyPrefix, fmt.Sprintf("%d/%s", parentID, name))
}

// HasSupersededData is IsSupersededVersion for any mtime. dataID is as in Vacancy.
func (d *Database) HasSupersededData(fileID api.FileID, dataID block.Hash) bool {
	versions, _ := d.readValue(encodeVersionKey(fileID))
	for version := range slices.Chunk(versions, versionBytes) {
		if bytes.HasPrefix(version, dataID[:8]) {
			return true
		}
	}
	return false
}

// GetDataID identifies the bytes of a file, or the target of a symlink.
func GetDataID(content tree.Content) block.Hash {
	if content.Target != "" {
		return block.Sum([]byte(content.Target))
	}
	return content.ID
}

// NewVacancy describes the remote entry of node as having left its path at removalTime.
func NewVacancy(node *tree.Node, removalTime int64) Vacancy {
	content := node.Remote.Content
	return Vacancy{RemovalTime: removalTime, ModifiedTime: content.ModifiedTime, FileID: node.FileID, Size: content.Size, DataID: GetDataID(content)}
}
