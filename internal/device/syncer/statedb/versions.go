package statedb

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	versionBytes    = 16 // A content ID prefix and the mtime.
	maxVersionCount = 128
)

func appendVersion(versions []byte, content tree.Content) []byte {
	version := fork.GetVersion(content)
	versions = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(versions, version.DataPrefix), uint64(version.ModifiedTime))
	return versions[max(0, len(versions)-maxVersionCount*versionBytes):]
}

func encodeVersionKey(fileID api.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{versionPrefix}, uint64(fileID))
}

func encodePathKey(prefix byte, path string) []byte {
	hash := block.Sum([]byte(path))
	return append([]byte{prefix}, hash[:16]...)
}

// RecordSupersededVersion remembers that a file had content before its current revision.
func (d *Database) RecordSupersededVersion(fileID api.FileID, content tree.Content) error {
	versions, _ := d.readValue(encodeVersionKey(fileID))
	if hasLastVersion(versions, content) {
		return nil
	}
	return d.store.Set(encodeVersionKey(fileID), appendVersion(versions, content), pebble.NoSync)
}

// IsSupersededVersion reports whether a file is known to have had content before its current revision.
func (d *Database) IsSupersededVersion(fileID api.FileID, content tree.Content) bool {
	versions, _ := d.readValue(encodeVersionKey(fileID))
	return containsVersion(versions, content)
}

func encodeCommitTimeKey(fileID api.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{commitTimePrefix}, uint64(fileID))
}

// RecordCommitTime stores when this device committed the data of a file, in Unix nanoseconds.
func (d *Database) RecordCommitTime(fileID api.FileID, commitTime int64) error {
	return d.store.Set(encodeCommitTimeKey(fileID), binary.AppendVarint(nil, commitTime), pebble.NoSync)
}

// FindCommitTime returns that time, or 0.
func (d *Database) FindCommitTime(fileID api.FileID) int64 {
	encoded, _ := d.readValue(encodeCommitTimeKey(fileID))
	commitTime, _ := binary.Varint(encoded)
	return commitTime
}

// ListSupersededVersions returns the versions that a file had before its current revision, oldest first.
func (d *Database) ListSupersededVersions(fileID api.FileID) (versions []fork.Version) {
	encoded, _ := d.readValue(encodeVersionKey(fileID))
	for ; len(encoded) >= versionBytes; encoded = encoded[versionBytes:] {
		versions = append(versions, fork.Version{DataPrefix: binary.BigEndian.Uint64(encoded), ModifiedTime: int64(binary.BigEndian.Uint64(encoded[8:]))})
	}
	return versions
}

func containsVersion(versions []byte, content tree.Content) bool {
	return findVersionOffset(versions, content) >= 0
}

func hasLastVersion(versions []byte, content tree.Content) bool {
	return bytes.HasSuffix(versions, appendVersion(nil, content))
}

// findVersionOffset returns the byte offset of the first occurrence of content in versions, or -1.
func findVersionOffset(versions []byte, content tree.Content) int {
	expected := appendVersion(nil, content)
	for offset := 0; offset < len(versions); offset += versionBytes {
		if bytes.HasPrefix(versions[offset:], expected) {
			return offset
		}
	}
	return -1
}
