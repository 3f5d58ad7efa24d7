package formats

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/wal"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/ticketkey/ticketkeypb"
)

// shapesByFixture lists what each archive must contain, as named by listShapes.
var shapesByFixture = map[string][]string{
	"version-1.zip": slices.Concat(shapesOfVersion1, shapesBeforeVersion4, []string{"ticket-keys keys"}),
	"version-2.zip": slices.Concat(shapesOfVersion1, shapesOfVersion2, shapesBeforeVersion4, []string{"ticket-keys keys"}),
	"version-3.zip": slices.Concat(shapesOfVersion1, shapesOfVersion2, shapesOfVersion3, shapesBeforeVersion4),
	"version-4.zip": slices.Concat(shapesOfVersion1, shapesOfVersion2, shapesOfVersion3, shapesBeforeVersion4),
	"version-5.zip": slices.Concat(shapesOfVersion1, shapesOfVersion2, shapesOfVersion3, shapesOfVersion4, prefixWords("file ", "identity+4+* gateways.json")),
	"version-6.zip": slices.Concat(shapesOfVersion1, shapesOfVersion2, shapesOfVersion3, shapesOfVersion4, shapesOfVersion5),
}

// From version 4 a leader finishes a pending purge at once, and a client keeps no versions by path.
var shapesBeforeVersion4 = []string{"table key U", "backup key U", "client key f"}

var shapesOfVersion1 = slices.Concat(
	prefixWords("table key ", keyKindsOfVersion1+" \x00i"), // The last is the progress of a restore.
	prefixWords("backup key ", keyKindsOfVersion1+" V"),
	prefixWords("ShardState.", "fence age written_audit_count deleted_audit_count"),
	prefixWords("client key ", "b c i l m n v"),
	prefixWords("Node.", "blocks attributes conflict_of incarnation parent_incarnation is_deleted is_purged"),
	prefixWords("change of file: ", "create update delete move purge lock unlock break_lock"),
	prefixWords("change of directory: ", "mkdir move delete"),
	prefixWords("unapplied entry: ", "membership hash_check import recovery_epoch"),
	prefixWords("unapplied shard command: ", "commit stage_page create_namespace set_member acquire_lock release_lock purge raise_fence expire_pages set_history "+
		"advance_age delete_audit_records"),
	prefixWords("unapplied operation: ", "put symlink mkdir delete move copy restore resolve"),
	prefixWords("unapplied control command: ", "map_delta create_user update_user create_device revoke_device create_invitation "+
		"invitation_code_hash create_share_link revoke_share_link audit_event audit_events"),
	[]string{
		"change of symlink: create", "block list of several pages", "padded Raft log", "Raft log that follows a snapshot",
		"Raft log with frames of an earlier generation", "sealed segment", "unsealed segment", "segment padded by a direct write",
		"two standbys", "block on a standby", "ticket-keys format_version", "History.recovery_epoch",
		"membership of a forced recovery", "tombstone of a removed replica", "draining node", "backup value that spans chunks",
	},
)

// keyKindsOfVersion1 are the key prefixes of packages journal and control.
const keyKindsOfVersion1 = "A B C D E F G H I J K L M N O P Q R S T mv mc mn mp av au ad ac an aa as ai sl lv le li rq"

func prefixWords(prefix, words string) (shapes []string) {
	for word := range strings.FieldsSeq(words) {
		shapes = append(shapes, prefix+word)
	}
	return shapes
}

// shapeSet holds the names of the stored shapes that a fixture contains.
type shapeSet map[string]bool

func (s shapeSet) addIf(isPresent bool, shape string) { s[shape] = s[shape] || isPresent }

// addFields decodes encoded into message, and adds the name of each field that is set.
func (s shapeSet) addFields(t *testing.T, prefix string, encoded []byte, message proto.Message) {
	require.NoError(t, proto.Unmarshal(encoded, message))
	for field := range message.ProtoReflect().Range {
		s[prefix+string(field.Name())] = true
	}
}

func findPaths(t *testing.T, directory, pattern string) []string {
	paths, err := fs.Glob(os.DirFS(directory), pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "no path matches %s", pattern)
	for index, path := range paths {
		paths[index] = filepath.Join(directory, path)
	}
	return paths
}

// listShapes examines the files of an extracted fixture.
func listShapes(t *testing.T, directory string) shapeSet {
	shapes := shapeSet{}
	for _, nodeDirectory := range findPaths(t, directory, "nodes/metadata-?") {
		appliedIndexes := shapes.addTables(t, filepath.Join(nodeDirectory, multiraft.StateDirectory))
		shapes.addRaftLog(t, nodeDirectory, appliedIndexes)
	}
	shapes.addNodeFiles(t, directory)
	clusterMap := shapes.addBackup(t, filepath.Join(directory, backupName))
	for _, nodeDirectory := range findPaths(t, directory, "nodes/storage-?") {
		shapes.addSegments(t, nodeDirectory, clusterMap)
	}
	visitDatabase(t, filepath.Join(directory, syncedName, ".tessera", "state"), func(key, _ []byte) { shapes["client key "+string(key[:1])] = true })
	ticketKeys, err := os.ReadFile(filepath.Join(directory, "nodes", "gateway-0", "ticket-keys"))
	require.NoError(t, err)
	shapes.addFields(t, "ticket-keys ", ticketKeys, new(ticketkeypb.KeyList))
	return shapes
}

// errorLogger drops Pebble's informational messages.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

func visitDatabase(t *testing.T, directory string, visit func(key, value []byte)) {
	database, err := pebble.Open(directory, &pebble.Options{ReadOnly: true, Logger: errorLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		visit(iterator.Key(), iterator.Value())
	}
	require.NoError(t, errors.Join(iterator.Close(), database.Close()))
}

// getKeyKind returns the prefix of a key, which is one letter in a shard and otherwise two bytes.
func getKeyKind(group uint32, key []byte) string {
	if group != control.GroupID && unicode.IsLetter(rune(key[0])) {
		return string(key[:1])
	}
	return string(key[:2])
}

// addTables returns the applied index of each group.
func (s shapeSet) addTables(t *testing.T, directory string) map[uint32]uint64 {
	appliedIndexes := map[uint32]uint64{}
	groupsByKeyspace := map[uint32]uint32{}
	var shardState journalpb.ShardState
	visitDatabase(t, directory, func(key, value []byte) {
		keyspace, key := binary.BigEndian.Uint32(key), key[4:]
		if keyspace == 0 {
			if applied := new(replicapb.AppliedState); key[0] == 'g' {
				require.NoError(t, applied.UnmarshalVT(value))
				group := binary.BigEndian.Uint32(key[1:])
				appliedIndexes[group], groupsByKeyspace[applied.Keyspace] = applied.Index, group
				s.addIf(applied.Membership.GetEpoch() > 0, "membership of a forced recovery")
				s.addIf(applied.ReplicaId == 0 && applied.Membership != nil, "tombstone of a removed replica")
			}
			return
		}
		group := groupsByKeyspace[keyspace]
		if s["table key "+getKeyKind(group, key)] = true; group == control.GroupID {
			records := map[string]proto.Message{"au": new(controlpb.User), "ad": new(controlpb.Device), "gi": new(controlpb.UserGroup), "sl": new(controlpb.ShareLink)}
			if record := records[getKeyKind(group, key)]; record != nil {
				s.addFields(t, string(proto.MessageName(record).Name())+".", value, record)
			}
			return
		}
		if key[0] > 'A' && key[0] != 'R' && shardState.IsMigrated {
			value = value[:len(value)-crc32.Size]
		}
		switch key[0] {
		case 'A':
			s.addFields(t, "ShardState.", value, &shardState)
			s.addIf(shardState.SplitStatus.GetOrigin().GetDigest() != 0, "digest of an import")
		case 'B':
			s.addFields(t, "Head.", value, new(journalpb.Head))
		case 'D':
			s.addFields(t, "Join.", value, new(journalpb.Join))
		case 'T':
			s.addFields(t, "History.", value, new(journalpb.History))
		case 'E', 'H':
			s.addFields(t, "Node.", value, new(journalpb.Node))
		case 'O':
			s.addFields(t, "PageHeader.", value, new(journalpb.PageHeader))
		case 'r':
			s.addFields(t, "RoleVersions.", value, new(journalpb.RoleVersions))
		case 'u':
			s.addFields(t, "UploadLinkUsage.", value, new(journalpb.UploadLinkUsage))
		case 'w':
			s.addFields(t, "WebDAVState.", value, new(journalpb.WebDAVState))
		case 'J':
			entry, err := wire.DecodeEntry(value)
			require.NoError(t, err)
			for _, change := range entry.Changes {
				s[fmt.Sprintf("change of %s: %s", change.Kind, change.Op)] = true
			}
		case 'N':
			var content journalpb.PagedContent
			require.NoError(t, content.UnmarshalVT(value))
			s.addIf(len(content.PageSizes) > 1, "block list of several pages")
		}
	})
	return appliedIndexes
}

// addRaftLog counts only the entries that the tables do not reflect, which a later release must apply.
func (s shapeSet) addRaftLog(t *testing.T, nodeDirectory string, appliedIndexes map[uint32]uint64) {
	log, records, err := wal.Open(vfs.Default, nodeDirectory)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	recordBytes := 0
	for _, record := range records {
		recordBytes += record.SizeVT()
		s.addIf(record.BaseIndex > 10, "Raft log that follows a snapshot")
		s.addIf(len(record.Incarnations) > 0, "Raft log with incarnations")
		for _, entry := range record.Entries {
			if entry.Index > appliedIndexes[record.Group] && len(entry.Data) > 0 {
				s.addEntry(t, record.Group, entry)
			}
		}
	}
	const generationOffset, generationEnd = 8, 16
	active := make([]byte, generationEnd)
	for _, path := range findPaths(t, nodeDirectory, "raft-?.log") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(content) > 0 && bytes.Compare(content[generationOffset:generationEnd], active[generationOffset:generationEnd]) > 0 {
			active = content
		}
	}
	usedSize := len(bytes.TrimRight(active, "\x00"))
	s.addIf(recordBytes > 256<<10 && len(active)-usedSize > 4<<10, "padded Raft log")
	s.addIf(usedSize-recordBytes > 32<<10, "Raft log with frames of an earlier generation")
}

func (s shapeSet) addEntry(t *testing.T, group uint32, entry *replicapb.Entry) {
	switch kind, encoded := entry.Data[0], entry.Data[1:]; {
	case entry.IsMembershipChange:
		s["unapplied entry: membership"] = true
	case kind == replicapb.KindHashCheck:
		s["unapplied entry: hash_check"] = true
	case encoded[0] == 0:
		s["unapplied entry: import"] = true
	case group == control.GroupID:
		var command controlpb.Command
		s.addFields(t, "unapplied control command: ", encoded, &command)
		s.addIf(command.MapDelta.GetCluster().GetLosses() != nil, "unapplied map change with losses")
	default:
		var batch journalpb.Batch
		require.NoError(t, batch.UnmarshalVT(encoded))
		s.addIf(batch.RecoveryEpoch > 0, "unapplied entry: recovery_epoch")
		for _, encodedCommand := range batch.Commands {
			var command journalpb.Command
			s.addFields(t, "unapplied shard command: ", encodedCommand, &command)
			s.addIf(command.GetPurge().GetFileId() != 0, "unapplied purge by file ID")
			s.addIf(len(command.GetCommit().GetDatabases().GetContentIds()) > 0, "unapplied replacement of a database")
			for _, operation := range command.GetCommit().GetOperations() {
				s["unapplied operation: "+operation.Op] = true
				s.addIf(operation.SupersededRevision != 0, "unapplied operation with a mark")
			}
		}
	}
}

// addBackup returns the cluster map in the backup.
func (s shapeSet) addBackup(t *testing.T, path string) *clustermap.Map {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	controlState := kv.NewMemory()
	_, err = backup.ReadFile(bytes.NewReader(content), func(chunk *backup.Chunk) error {
		s.addIf(chunk.IsContinuation, "backup value that spans chunks")
		for _, key := range chunk.Keys {
			s["backup key "+getKeyKind(chunk.Group, key)] = true
		}
		if chunk.Group == control.GroupID {
			backup.StoreChunk(controlState, chunk)
		}
		return nil
	})
	require.NoError(t, err)
	clusterMap, err := statemachine.ReadStoredMap(controlState)
	require.NoError(t, err)
	s.addIf(len(clusterMap.Splits) > 0, "split shard")
	for _, member := range clusterMap.Nodes {
		s.addIf(member.IsDraining, "draining node")
	}
	return clusterMap
}

func (s shapeSet) addSegments(t *testing.T, nodeDirectory string, clusterMap *clustermap.Map) {
	files := readFiles(t, nodeDirectory)
	for _, path := range findPaths(t, nodeDirectory, segment.DirectoryName+"/*.seg") {
		endOffset, err := segment.ScanFile(bytes.NewReader(files[path]), 0, func(hash block.Hash, dataOffset int64, _ int) {
			const headerSize = 48
			s.addIf(bytes.HasPrefix(files[path][dataOffset-headerSize:], []byte("TSB\x02")), "record with a piece table")
			standbys := clusterMap.Table[placement.FindPartition(hash, len(clusterMap.Table))].Standbys
			s.addIf(len(standbys) >= 2, "two standbys")
			s.addIf(slices.Contains(standbys, filepath.Base(nodeDirectory)), "block on a standby")
		})
		require.NoError(t, err)
		s.addIf(hasHole(files[path]), "punched segment")
		_, hasSummary := files[strings.TrimSuffix(path, ".seg")+".sum"]
		s.addIf(endOffset > 0 && hasSummary, "sealed segment")
		s.addIf(endOffset > 0 && !hasSummary, "unsealed segment")
		s.addIf(int(endOffset) < len(files[path]) && len(files[path])%(4<<10) == 0, "segment padded by a direct write")
	}
}
