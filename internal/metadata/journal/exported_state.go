package journal

import (
	"bytes"
	"fmt"
	"iter"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// These functions read the state of a shard from a backup, without a cluster and without regard to membership.

// exportedPageLength is the number of entries of one directory that a walk holds.
const exportedPageLength = 1024

// ExportedNamespace describes a namespace in a backup.
type ExportedNamespace struct {
	ID   api.NamespaceID
	Name string
	// Owner is the first of its owners.
	Owner string
	Seq   api.Seq
}

// ExportedEntry is the current revision of a file, directory or symlink in a backup.
type ExportedEntry struct {
	FileID       api.FileID
	Revision     api.Seq
	TimeUnixNano int64
	Path         string
	Kind         api.Kind
	Size         int64
	ModifiedTime time.Time // As in api.FileInfo.GetModifiedTime.
	IsExecutable bool
	Target       string
	// Blocks yields each block with its offset. It is valid during the visit.
	Blocks iter.Seq2[uint64, block.Ref]
}

func checkExportedVersion(shard *journalpb.ShardState) error {
	if !isSupportedVersion(shard.FormatVersion) {
		return fmt.Errorf("shard state has format version %d, this release supports 1 to %d", shard.FormatVersion, FormatVersion)
	}
	return nil
}

// ExportedReferenceParser reads the pairs of one shard, in key order.
type ExportedReferenceParser struct{ splitStatus *journalpb.SplitStatus }

// ParseReference returns the block that a pair references for a namespace of the shard, if any.
// It fails at the state of a later version, which may reference blocks in other ways.
func (p *ExportedReferenceParser) ParseReference(key, value []byte) (ref block.Ref, isReference bool, err error) {
	switch {
	case len(key) == 1 && key[0] == prefixShardState:
		var shard journalpb.ShardState
		if err := shard.UnmarshalVTUnsafe(value); err != nil {
			return ref, false, fmt.Errorf("decode the shard state: %w", err)
		}
		p.splitStatus = shard.SplitStatus // Only its integers are used, and those do not alias value.
		return ref, false, checkExportedVersion(&shard)
	case len(key) == 0 || key[0] != prefixBlockReference:
		return ref, false, nil
	}
	var reference journalpb.BlockReference
	if len(key) != 1+block.HashSize+integerSize || reference.UnmarshalVTUnsafe(value) != nil {
		return ref, false, fmt.Errorf("the block reference with key %x is malformed", key)
	}
	if _, namespace := cutLastInteger(key); !isOwner(p.splitStatus, namespace) {
		return ref, false, nil
	}
	ref = block.Ref{Hash: block.Hash(key[1:]), Size: reference.Size}
	return ref, true, ref.Validate()
}

// IsNamespaceListKey selects the keys that ListExportedNamespaces reads. They precede all others.
func IsNamespaceListKey(key []byte) bool { return len(key) == 0 || key[0] <= prefixMember }

// IsTreeKey selects the keys that WalkExportedTree reads.
func IsTreeKey(key []byte, namespace api.NamespaceID) bool {
	if len(key) == 0 {
		return false
	}
	switch key[0] {
	case prefixShardState:
		return true
	case prefixHead, prefixNode, prefixLink, prefixPagedContent, prefixPageHeader, prefixPageBlocks:
		return bytes.HasPrefix(key, newKey(key[0], uint64(namespace)))
	}
	return false
}

func openExportedState(state kv.Reader) (*writeBuffer, error) {
	reader := newCheckedReader(state)
	return &writeBuffer{Reader: reader}, checkExportedVersion(reader.shard)
}

// ListExportedNamespaces returns the namespaces that a shard owns.
func ListExportedNamespaces(state kv.Reader) (namespaces []ExportedNamespace, err error) {
	buffer, err := openExportedState(state)
	if err != nil {
		return nil, err
	}
	status := getShardState(buffer).SplitStatus
	for key, head := range decodeRecords[journalpb.Head](scanPrefix(buffer, newKey(prefixHead))) {
		_, id := cutLastInteger(key)
		if !isOwner(status, id) {
			continue
		}
		namespace := ExportedNamespace{ID: api.NamespaceID(id), Name: head.Name, Seq: api.Seq(head.Seq)}
		for _, member := range (&view{state: buffer, namespace: id}).listMembers() {
			if namespace.Owner == "" && api.Role(member.Role) == api.RoleOwner {
				namespace.Owner = member.User
			}
		}
		namespaces = append(namespaces, namespace)
	}
	return namespaces, state.Err()
}

// WalkExportedTree calls visit for each current entry of namespace, with each directory before its entries.
func WalkExportedTree(state kv.Reader, namespace api.NamespaceID, visit func(ExportedEntry) error) error {
	buffer, err := openExportedState(state)
	if err != nil {
		return err
	}
	current := &view{state: buffer, namespace: uint64(namespace)}
	if !isOwner(getShardState(buffer).SplitStatus, current.namespace) || current.loadHead() != nil {
		err = fmt.Errorf("the shard has no namespace %s", namespace)
	} else {
		current.seq = current.head.Seq
		err = current.walkExportedDirectory(rootEntry, visit)
	}
	if storageError := state.Err(); storageError != nil {
		return storageError
	}
	return err
}

func (v *view) walkExportedDirectory(directory *entry, visit func(ExportedEntry) error) error {
	for afterName := ""; ; {
		links := v.listLinks(directory.node, afterName, exportedPageLength)
		if len(links) == 0 {
			return nil
		}
		afterName = links[len(links)-1].foldedName
		for index, scanned := range v.scanNodes(links) {
			child := &entry{node: scanned, parent: directory}
			if scanned == nil {
				if child = v.getChild(directory, links[index].fileID); child == nil {
					return fmt.Errorf("the node of file ID %d is unreadable", links[index].fileID)
				}
			}
			if isPaged(child.node) {
				if err := catchDamage(func() { requireContent(v.getContent(child.node)) }); err != nil {
					return fmt.Errorf("read %q: %w", child.getPath(), err)
				}
			}
			attributes := child.Attributes
			times := api.FileInfo{Time: time.Unix(0, child.TimeUnixNano)}
			times.ModifiedTime = wire.DecodeTime(attributes.GetMtimeSeconds(), attributes.GetMtimeNanos())
			err := visit(ExportedEntry{
				FileID: api.FileID(child.FileId), Revision: api.Seq(child.Revision), TimeUnixNano: child.TimeUnixNano,
				Path: child.getPath(), Kind: api.Kind(child.Kind), Size: child.Size, Blocks: v.iterateBlocks(child.node, 0),
				ModifiedTime: times.GetModifiedTime(), IsExecutable: attributes.GetIsExecutable(), Target: attributes.GetTarget(),
			})
			if err == nil && child.isDirectory() {
				err = v.walkExportedDirectory(child, visit)
			}
			if err != nil {
				return err
			}
		}
	}
}
