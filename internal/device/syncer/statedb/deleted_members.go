package statedb

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func encodeDeletedMemberKey(node *tree.Node) []byte {
	return encodePathKey(deletedMemberPrefix, "\x00"+node.FileID.String())
}

// RecordDeletedMember stores the versions of the remote entry of node, which a save of its package or group deletes.
func (d *Database) RecordDeletedMember(node *tree.Node) error {
	key := encodeDeletedMemberKey(node)
	earlier, _ := d.readValue(key)
	versions, _ := d.readValue(encodeVersionKey(node.FileID))
	return d.store.Set(key, appendVersion(append(earlier, versions...), node.Remote.Content), pebble.NoSync)
}

// IsDeletedMember reports whether RecordDeletedMember has stored the remote version of node.
func (d *Database) IsDeletedMember(node *tree.Node) bool {
	versions, _ := d.readValue(encodeDeletedMemberKey(node))
	return containsVersion(versions, node.Remote.Content)
}
