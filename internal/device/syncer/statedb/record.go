package statedb

import (
	"encoding/binary"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Tags of an entry in a node record.
const (
	entryAbsent byte = iota
	entryPresent
	entryRepeated // Equal to the preceding entry.
)

// hasHighFlagsBit in the kind of a node record means that a second byte of flags follows the first.
const hasHighFlagsBit = 0x80

// defaultNodeIDLimit applies to a state without Metadata.NodeIDLimit.
const defaultNodeIDLimit = 1 << 28

func appendNode(buffer []byte, node *tree.Node) []byte {
	if node.Flags>>8 == 0 {
		buffer = append(buffer, byte(node.Kind), byte(node.Flags))
	} else {
		buffer = append(buffer, byte(node.Kind)|hasHighFlagsBit, byte(node.Flags), byte(node.Flags>>8))
	}
	buffer = appendIntegers(buffer, uint64(node.FileID), uint64(node.Revision), uint64(node.ConflictOf), node.Fingerprint.Identity, node.Fingerprint.Stamp)
	var previous *tree.Entry
	for _, entry := range [...]*tree.Entry{node.Local, node.Synced, node.Remote} {
		if entry != nil && entry == previous {
			buffer = append(buffer, entryRepeated)
		} else {
			buffer = appendEntry(buffer, entry)
		}
		previous = entry
	}
	if buffer = appendIntegers(buffer, uint64(node.Base)); hasFormerFileID(node.Flags, node.FileID) {
		buffer = appendIntegers(buffer, uint64(node.FormerFileID))
	}
	if node.ReadPath != nil {
		buffer = appendText(buffer, *node.ReadPath)
	}
	return buffer
}

// hasFormerFileID reports whether the record of a node with flags and fileID holds Node.FormerFileID.
func hasFormerFileID(flags tree.Flags, fileID api.FileID) bool {
	return flags&tree.Reincluded != 0 && fileID == 0
}

func appendEntry(buffer []byte, entry *tree.Entry) []byte {
	if entry == nil {
		return append(buffer, entryAbsent)
	}
	var isExecutable uint64
	if entry.IsExecutable {
		isExecutable = 1
	}
	buffer = appendIntegers(append(buffer, entryPresent), uint64(entry.Parent.ID), uint64(entry.Size), uint64(entry.ModifiedTime), isExecutable)
	buffer = append(buffer, entry.ID[:]...)
	return appendText(appendText(buffer, entry.Name), entry.Target)
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendText(buffer []byte, text string) []byte {
	return append(appendIntegers(buffer, uint64(len(text))), text...)
}

// recordReader decodes a record. After the first error it returns zero values.
type recordReader struct {
	trees   *tree.Tree
	idLimit tree.NodeID
	data    []byte
	err     error
}

func (r *recordReader) setError(format string, arguments ...any) {
	if r.data = nil; r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
	}
}

func (r *recordReader) readInteger() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.setError("record ends inside an integer")
		return 0
	}
	r.data = r.data[length:]
	return value
}

func (r *recordReader) readBytes(length uint64) (value []byte) {
	if length > uint64(len(r.data)) {
		r.setError("field of %d bytes exceeds the remaining %d", length, len(r.data))
		return nil
	}
	value, r.data = r.data[:length], r.data[length:]
	return value
}

func (r *recordReader) loadNode(id uint64) *tree.Node {
	if id > uint64(r.idLimit) {
		r.setError("node ID %d exceeds %d", id, r.idLimit)
		return r.trees.Root()
	}
	return r.trees.LoadNode(tree.NodeID(id))
}

func (r *recordReader) readEntry(previous *tree.Entry) *tree.Entry {
	switch byte(r.readInteger()) {
	case entryAbsent:
		return nil
	case entryRepeated:
		return previous
	}
	entry := &tree.Entry{}
	entry.Parent = r.loadNode(r.readInteger())
	entry.Size, entry.ModifiedTime, entry.IsExecutable = int64(r.readInteger()), int64(r.readInteger()), r.readInteger() != 0
	copy(entry.ID[:], r.readBytes(block.HashSize))
	entry.Name = string(r.readBytes(r.readInteger()))
	entry.Target = string(r.readBytes(r.readInteger()))
	return entry
}

func decodeNode(trees *tree.Tree, idLimit tree.NodeID, id uint32, record []byte) error {
	reader := recordReader{trees: trees, idLimit: idLimit, data: record}
	node := reader.loadNode(uint64(id))
	header := reader.readBytes(2)
	var highFlags []byte
	if reader.err == nil && header[0]&hasHighFlagsBit != 0 {
		highFlags = reader.readBytes(1)
	}
	fileID, revision, conflictOf := api.FileID(reader.readInteger()), api.Seq(reader.readInteger()), api.FileID(reader.readInteger())
	fingerprint := localfs.Fingerprint{Identity: reader.readInteger(), Stamp: reader.readInteger()}
	local := reader.readEntry(nil)
	synced := reader.readEntry(local)
	remote := reader.readEntry(synced)
	if len(reader.data) > 0 {
		node.Base = readbase.Base(reader.readInteger())
	} else if reader.err == nil && tree.Flags(header[1])&tree.AuthoredHere != 0 { // Version 1 has no base, but knows what was written here.
		node.Base = readbase.Current
	}
	if len(reader.data) > 0 && highFlags != nil && hasFormerFileID(tree.Flags(highFlags[0])<<8, fileID) {
		node.FormerFileID = api.FileID(reader.readInteger())
	}
	if len(reader.data) > 0 {
		node.ReadPath = new(string(reader.readBytes(reader.readInteger())))
	}
	if node.ID == tree.RootID {
		reader.setError("the root has a record")
	}
	if reader.err != nil {
		return fmt.Errorf("node %d: %w", id, reader.err)
	}
	node.Kind, node.Flags = localfs.Kind(header[0]&^hasHighFlagsBit), tree.Flags(header[1])
	if highFlags != nil {
		node.Flags |= tree.Flags(highFlags[0]) << 8
	}
	node.Revision, node.ConflictOf, node.Fingerprint = revision, conflictOf, fingerprint
	trees.SetFileID(node, fileID)
	trees.SetEntries(node, local, synced, remote)
	return nil
}
