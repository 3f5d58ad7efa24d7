package statedb

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	versionBytes    = 16 // A content ID prefix and the mtime.
	maxVersionCount = 128
)

func appendVersion(versions []byte, content tree.Content) []byte {
	if content.Target != "" {
		content.ID = block.Sum([]byte(content.Target))
	}
	versions = binary.BigEndian.AppendUint64(append(versions, content.ID[:8]...), uint64(content.ModifiedTime))
	return versions[max(0, len(versions)-maxVersionCount*versionBytes):]
}

func encodeVersionKey(fileID api.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{versionPrefix}, uint64(fileID))
}

func encodeFormerVersionKey(path string) []byte { return encodePathKey(formerVersionPrefix, path) }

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

// ArchiveVersions files the versions of each local file under its path, because
// file IDs lose their meaning when the server's history is replaced.
func (d *Database) ArchiveVersions(trees *tree.Tree) error {
	for node := range trees.All() {
		if node.IsDirectory() || node.Local == nil || node.Synced == nil {
			continue
		}
		key := encodeFormerVersionKey(node.GetPath(tree.Local))
		archived, _ := d.readValue(key) // From an earlier history change.
		if err := d.store.Set(key, appendVersion(append(archived, d.readAncestorVersions(node)...), node.Synced.Content), pebble.NoSync); err != nil {
			return err
		}
	}
	return d.store.DeleteRange([]byte{versionPrefix}, []byte{versionPrefix + 1}, pebble.NoSync)
}

// readAncestorVersions returns the superseded versions that are known to precede node.Synced.
func (d *Database) readAncestorVersions(node *tree.Node) []byte {
	versions, _ := d.readValue(encodeVersionKey(node.FileID))
	switch offset := findVersionOffset(versions, node.Synced.Content); {
	case node.Remote != nil && node.Remote.HasSameData(node.Synced.Content):
		return versions
	case offset >= 0: // A download is pending.
		return versions[:offset]
	case node.Remote != nil && hasLastVersion(versions, node.Remote.Content): // The commit of node.Synced is acknowledged, and its journal entry is pending.
		return versions
	}
	return nil
}

// RebindFormerVersions gives the archived versions at path to the file that is now in sync there. A later file at path does not descend from them.
func (d *Database) RebindFormerVersions(path string, fileID api.FileID) {
	if archived, _ := d.readValue(encodeFormerVersionKey(path)); archived != nil {
		versions, _ := d.readValue(encodeVersionKey(fileID))
		// The next Save reports a failure of the store.
		_ = d.store.Set(encodeVersionKey(fileID), append(archived, versions...), pebble.NoSync)
		_ = d.store.Delete(encodeFormerVersionKey(path), pebble.NoSync)
	}
}

// MoveFormerVersions gives the archived versions at oldPath to newPath.
func (d *Database) MoveFormerVersions(oldPath, newPath string) {
	if archived, _ := d.readValue(encodeFormerVersionKey(oldPath)); archived != nil {
		// The next Save reports a failure of the store.
		_ = d.store.Set(encodeFormerVersionKey(newPath), archived, pebble.NoSync)
		_ = d.store.Delete(encodeFormerVersionKey(oldPath), pebble.NoSync)
	}
}

// IsFormerVersion reports whether the local file at path descends from content in an archived history.
func (d *Database) IsFormerVersion(path string, content tree.Content) bool {
	versions, _ := d.readValue(encodeFormerVersionKey(path))
	return containsVersion(versions, content)
}

// IsLastFormerVersion reports whether content is what the local file at path had synced when its history was archived.
func (d *Database) IsLastFormerVersion(path string, content tree.Content) bool {
	versions, _ := d.readValue(encodeFormerVersionKey(path))
	return hasLastVersion(versions, content)
}

// IsLaterFormerVersion reports whether the archived versions at path have content after the last occurrence of earlier.
func (d *Database) IsLaterFormerVersion(path string, content, earlier tree.Content) bool {
	versions, _ := d.readValue(encodeFormerVersionKey(path))
	for offset := findVersionOffset(versions, earlier); offset >= 0; offset = findVersionOffset(versions, earlier) {
		versions = versions[offset+versionBytes:]
	}
	return containsVersion(versions, content)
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
