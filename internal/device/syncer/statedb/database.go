// Package statedb stores a synced directory's state in Pebble.
//
//	"m"                   Metadata as JSON
//	"c"                   PendingCommit as JSON
//	"s"                   number of durable saves, with its CRC-32
//	"n" node ID           node record
//	"l" node ID           packed block list of the local file
//	"i" node ID           packed block list of a small remote file
//	"z" content key       packed block list that a local file had before
//	"q" displacement time fingerprint of a retained file
//	"b" hash prefix       node ID and offset of a block on this device
//	"v" file ID           superseded versions
//	"t" file ID           time of this device's last revision
//	"f" hash of a file ID versions of a member that a save of its package or group has deleted
//	"d" file ID           time of the deletion, and the versions before it
//	"p" hash of a name    Vacancy, by parent file ID and name
//	"u" hash of a path    read base of the document that has left it
//	"r" node ID           base revision and versions of saves that were refused without a record
//	"e" local path        UnreadDeparture
//	"k" file ID           BackupRename
//	"g" identity          node ID that a local directory has left
//	"j" node ID           fork.LostChange
//	"h" kind, ID          created and deleted files; see candidates.go
//	"x" file ID           Predecessors, also by the hash of a path
//	"y" file ID, revision Mark
//	"a" file ID           pin
//	"O" parent ID, name   tree.OmittedBase
//
// A node record is kind and flags (one byte each, and see hasHighFlagsBit); file ID, revision, conflict
// link, identity and stamp (uvarints); the local, synced and remote entries; then the read base (uvarint).
// An entry is a tag; parent node ID, size, mtime and executable bit (uvarints);
// the content ID; then name and symlink target, each with a uvarint length.
//
// The first four kinds of keys are written together in atomic batches. The rest are
// hints: readers verify them, and losing one costs a transfer or a conflict copy.
package statedb

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/bits"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localdb"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/locks"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	metadataPrefix      = 'm'
	commitPrefix        = 'c'
	saveCountPrefix     = 's'
	nodePrefix          = 'n'
	localListPrefix     = 'l'
	remoteListPrefix    = 'i'
	blockPrefix         = 'b'
	versionPrefix       = 'v'
	commitTimePrefix    = 't'
	deletedMemberPrefix = 'f'
	vacancyPrefix       = 'p'
	vacatedBasePrefix   = 'u'
	refusedSavePrefix   = 'r'
	lostChangePrefix    = 'j'

	departedDirectoryPrefix = 'g'
	detachedDirectoryPrefix = 'd'

	unreadDeparturePrefix = 'e'
	backupRenamePrefix    = 'k'
	predecessorPrefix     = 'x'
	markPrefix            = 'y'
	pinPrefix             = 'a'
	omittedBasePrefix     = 'O'
	// States of versions 1 to 4 may have keys with the prefix 'w', which are ignored.
)

// ErrCorrupt means that the database is damaged. The state can be rebuilt from the disk and the server.
var ErrCorrupt = errors.New("state database is corrupt")

// Metadata is the state besides the trees.
type Metadata struct {
	// HistoryID and Cursor are the journal position of the remote tree, if HasRemoteTree.
	HasRemoteTree bool    `json:"has_remote_tree"`
	HistoryID     string  `json:"history_id"`
	Cursor        api.Seq `json:"cursor"`
	// CommittedSeq is this device's last commit. Nothing is planned until Cursor reaches it.
	CommittedSeq api.Seq `json:"committed_seq"`
	// CursorTime is the time of the newest known entry, in Unix nanoseconds.
	CursorTime int64 `json:"cursor_time,omitempty"`
	// Forks describes HistoryID, if it has that ID.
	Forks api.ForkList `json:"forks,omitzero"`
	// ClusterID is that of the first gateway that named one.
	ClusterID string `json:"cluster_id,omitempty"`
	// Namespace and FirstRootID are those of the binding. A copy of another synced directory can replace the state and leave the binding.
	Namespace   api.NamespaceID `json:"namespace,omitzero"`
	FirstRootID api.FileID      `json:"first_root_id,omitzero"`
	// ProjectPatterns is the ignore file at the top of the namespace, if a subdirectory is synced.
	ProjectPatterns []byte `json:"project_patterns,omitempty"`
	// RootPath is where the synced subdirectory was last seen on the server.
	RootPath string `json:"root_path,omitempty"`
	// RootAncestorIDs are the directories on RootPath, nearest first, without the root of the namespace.
	RootAncestorIDs []api.FileID `json:"root_ancestor_ids,omitempty"`
	// IsRootInstalled is the inverse of tree.Installing for the root.
	IsRootInstalled bool `json:"root_installed,omitempty"`
	// NodeIDLimit is at least every stored node ID. It bounds the memory that a damaged record can allocate.
	NodeIDLimit tree.NodeID `json:"node_id_limit,omitempty"`
	// CopyChecksums tell whether anyone has edited this device's conflict copies since it made them.
	CopyChecksums map[tree.NodeID]uint64 `json:"copy_checksums,omitempty"`
	// Deselections is scanner.Deselections.
	Deselections map[string]tree.Deselection `json:"deselected_paths,omitempty"`
	// GroupRename is set while the files of a group are renamed one by one.
	GroupRename *GroupRename `json:"group_rename,omitempty"`
	// PendingRename is set while the client moves an entry aside for another.
	PendingRename *PendingRename `json:"pending_rename,omitempty"`
	// StaleEditors is indexed by the local path of a document.
	StaleEditors map[string]StaleEditor `json:"stale_editors,omitempty"`
	// IsRestoreCheckPending means that the local changes were found at start-up and may come from a backup.
	IsRestoreCheckPending bool `json:"audit_pending,omitempty"`
	// AreAllFilesReplaced records that a start-up scan found only new inodes, until the files are examined.
	AreAllFilesReplaced bool            `json:"all_files_replaced,omitempty"`
	Notices             []status.Notice `json:"notices,omitempty"`
	// PresenceTime is the start, in Unix nanoseconds, of the last full scan that found every synced entry. Version 1 has none.
	PresenceTime int64 `json:"presence_time,omitempty"`
	// NeedsVerification is set while a client runs, and after a crash until every file has been read.
	NeedsVerification bool `json:"needs_verification,omitempty"`
	// HasPredecessors is false in a state of version 4 or lower, whose files have no Predecessors yet.
	HasPredecessors bool `json:"has_predecessors,omitempty"`
	// HasRetargetedSymlink means that another device has ever changed, moved or deleted a local symlink.
	HasRetargetedSymlink bool `json:"retargeted_symlink,omitempty"`
	// MarksHistoryID is the history whose marks have been listed.
	MarksHistoryID string `json:"marks_history_id,omitempty"`
	// MountIDs are the localfs.Info.MountID of the volumes at the last scan.
	MountIDs []uint64 `json:"mount_ids,omitempty"`
	// StopTime is the last clean shutdown, in Unix nanoseconds.
	StopTime int64 `json:"stop_time,omitempty"`
	// RestoredEntries holds the identity of each entry that came from a backup and that the server lacks, until it has a conflict name.
	RestoredEntries map[tree.NodeID]uint64 `json:"restored_entries,omitempty"`
	// ReturnedEntries holds, by parent node ID and name, the entries that would undo a deletion or move, until a user decides.
	ReturnedEntries map[string]localfs.Fingerprint `json:"returned_entries,omitempty"`
	// SuspectedChanges holds the deletions and rewrites that may come from a backup, until a user decides.
	SuspectedChanges map[tree.NodeID]bool `json:"suspected_changes,omitempty"`
	masschange.Alarm
	// HeldDeletionCount and HeldRewriteCount keep a hold of package masschange across restarts.
	HeldDeletionCount int         `json:"held_deletion_count,omitempty"`
	HeldRewriteCount  int         `json:"held_rewrite_count,omitempty"`
	Locks             locks.Table `json:"locks"`
	// OmittedLocks holds the locked files that Locks lacks, because the remote tree does. If it is nil, the locks are listed again.
	OmittedLocks map[api.FileID]bool `json:"omitted_locks"`
	// PendingModes holds the executable bit that each file gets once a concurrent edit of it is synced.
	PendingModes map[api.FileID]bool `json:"pending_modes,omitempty"`
	// RemovedPermissions holds the write permissions that each locked file gets back after its lock.
	RemovedPermissions map[tree.NodeID]fs.FileMode `json:"removed_permissions,omitempty"`
}

// Claim records the binding of the state. It returns an error that wraps ErrCorrupt if the state has another one.
func (m *Metadata) Claim(namespace api.NamespaceID, firstRootID api.FileID) error {
	if m.Namespace != 0 && (m.Namespace != namespace || m.FirstRootID != firstRootID) {
		return fmt.Errorf("%w: it belongs to directory %s of namespace %s, expected %s of %s", ErrCorrupt, m.FirstRootID, m.Namespace, firstRootID, namespace)
	}
	m.Namespace, m.FirstRootID = namespace, firstRootID
	return nil
}

// GroupRename has the local paths of a primary file.
type GroupRename struct {
	OldPath string `json:"old_path"`
	NewPath string `json:"new_path"`
}

// PendingRename has the local name that the client gives to a node.
type PendingRename struct {
	NodeID tree.NodeID `json:"node_id"`
	Name   string      `json:"name"`
}

// StaleEditor is an application that had a document open when another revision took its path.
type StaleEditor struct {
	// ParentID is the directory of the document, which the application may follow through a rename.
	ParentID tree.NodeID `json:"parent_id,omitempty"`
	// LockIdentity is that of its lock file, or 0.
	LockIdentity uint64 `json:"lock_identity,omitempty"`
	// CopyPath is the conflict copy of which it has a descriptor, or "".
	CopyPath string `json:"copy_path,omitempty"`
	// IsPotential means that the document has left its path, and no other revision has taken it yet.
	IsPotential bool `json:"potential,omitempty"`
}

// IsStale is false for a potential editor and for the zero value.
func (e StaleEditor) IsStale() bool { return e != StaleEditor{} && !e.IsPotential }

// PendingCommit is a commit whose outcome is unknown. It is durable before it is sent.
type PendingCommit struct {
	IdempotencyKey string
	Operations     []api.Operation
	// Effects has one element for each operation.
	Effects []Effect
	// AttachedBlocks travel with the first attempt only, and are not stored.
	AttachedBlocks []block.Block
}

// Effect is the synced entry that a node has once its operation is acknowledged.
type Effect struct {
	Node   *tree.Node
	Synced *tree.Entry
}

type storedCommit struct {
	IdempotencyKey string          `json:"idempotency_key"`
	Operations     []api.Operation `json:"operations"`
	Effects        []byte          `json:"effects"` // Node ID, kind and entry of each.
}

// State is everything that Load reads. Save writes all but the tables atomically.
type State struct {
	Metadata
	PartialSaves
	// Marks is indexed by the superseded revision.
	Marks Table[string, Mark]
	// Pins has the pinned entries of an on-demand directory, each with the history ID in which its file ID is valid.
	Pins Table[api.FileID, string]
	// RetainedFiles has the fingerprint of each retained file at its last hash, by displacement time.
	RetainedFiles Table[int64, localfs.Fingerprint]
	// DepartedDirectories has, by identity, the node that a directory has left since the last restore check.
	DepartedDirectories Table[uint64, tree.NodeID]
	// DetachedDirectories has, by identity, the node of each directory that left the local tree before it was listed and installed.
	DetachedDirectories Table[uint64, tree.NodeID]
	// OmittedBases is scanner.Scanner.Bases.
	OmittedBases Table[tree.OmittedKey, tree.OmittedBase]
	LostChanges  Table[tree.NodeID, fork.LostChange]
	Trees        *tree.Tree
	Commit       *PendingCommit
}

// Database is an open state database. Load and Save belong to one goroutine; any may call the other methods.
type Database struct {
	store         *pebble.DB
	filesystem    vfs.FS
	counterPath   string
	saveCount     uint64
	savedMetadata string
	savedCommit   *PendingCommit
	// hasUnsyncedSave is set while the last batch of Save has had no fsync.
	hasUnsyncedSave bool
}

// Open opens or creates the database in directory.
func Open(filesystem vfs.FS, directory string, logger *slog.Logger) (*Database, error) {
	return openStore(directory, localdb.NewOptions(filesystem, logger))
}

// OpenReadOnly writes nothing, so it works on a full volume. An absent database is empty.
func OpenReadOnly(filesystem vfs.FS, directory string, logger *slog.Logger) (*Database, error) {
	options := localdb.NewOptions(filesystem, logger)
	options.ReadOnly = true
	return openStore(directory, options)
}

func openStore(directory string, options *pebble.Options) (*Database, error) {
	if description, err := pebble.Peek(directory, options.FS); errors.Is(err, fs.ErrNotExist) || err == nil && !description.Exists {
		// Pebble would replay the last log into an empty database.
		if fileNames, _ := options.FS.List(directory); slices.ContainsFunc(fileNames, func(name string) bool { return strings.HasSuffix(name, ".log") }) {
			return nil, fmt.Errorf("%w: %s has a log and no current manifest", ErrCorrupt, directory)
		}
		if options.ReadOnly {
			directory, options.FS, options.ReadOnly = "", vfs.NewMem(), false
		}
	}
	filesystem := options.FS
	store, err := pebble.Open(directory, options)
	if err == nil && !options.ReadOnly {
		// Damage that Load does not reach would make compactions fail, and in the end stall all writes.
		if err = store.CheckLevels(nil); err != nil {
			_ = store.Close()
		}
	}
	if err == nil {
		return &Database{store: store, filesystem: filesystem, counterPath: filesystem.PathJoin(directory, counterName)}, nil
	}
	// Pebble does not mark every inconsistency, such as a table of the wrong size, as corruption.
	if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, err
}

func classifyError(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// Close closes the database.
func (d *Database) Close() error { return d.store.Close() }

func encodeNodeKey(prefix byte, id tree.NodeID) []byte {
	return binary.BigEndian.AppendUint32([]byte{prefix}, uint32(id))
}

// readValue returns a copy of the value at key, or nil if there is none.
func (d *Database) readValue(key []byte) ([]byte, error) {
	value, closer, err := d.store.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classifyError(err)
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func (d *Database) readJSON(prefix byte, output any) error {
	value, err := d.readValue([]byte{prefix})
	if err != nil || value == nil {
		return err
	}
	if err := json.Unmarshal(value, output); err != nil {
		return fmt.Errorf("%w: key %q: %w", ErrCorrupt, prefix, err)
	}
	return nil
}

// Load reads the state.
func (d *Database) Load() (*State, error) {
	state := &State{Trees: tree.New(), Metadata: Metadata{NodeIDLimit: defaultNodeIDLimit}}
	if err := errors.Join(d.checkSaveCount(), d.readJSON(metadataPrefix, &state.Metadata), d.loadNodes(state), d.loadCommit(state), d.loadPartialSaves(&state.PartialSaves),
		state.Marks.loadRecords(d.store, markPrefix)); err != nil {
		return nil, err
	}
	if err := errors.Join(state.RetainedFiles.loadRecords(d.store, retainedFilePrefix), state.LostChanges.loadRecords(d.store, lostChangePrefix)); err != nil {
		return nil, err
	}
	if err := errors.Join(state.DepartedDirectories.loadRecords(d.store, departedDirectoryPrefix), state.Pins.loadRecords(d.store, pinPrefix)); err != nil {
		return nil, err
	}
	if err := errors.Join(state.DetachedDirectories.loadRecords(d.store, detachedDirectoryPrefix), state.OmittedBases.loadRecords(d.store, omittedBasePrefix)); err != nil {
		return nil, err
	}
	state.Trees.FinishLoading()
	d.savedCommit = state.Commit
	return state, nil
}

func (d *Database) loadNodes(state *State) error {
	iterator, err := d.store.NewIter(&pebble.IterOptions{LowerBound: []byte{nodePrefix}, UpperBound: []byte{nodePrefix + 1}})
	if err != nil {
		return classifyError(err)
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = decodeNode(state.Trees, state.NodeIDLimit, binary.BigEndian.Uint32(iterator.Key()[1:]), iterator.Value())
	}
	return errors.Join(err, classifyError(iterator.Close()))
}

func (d *Database) loadCommit(state *State) error {
	var stored storedCommit
	if err := d.readJSON(commitPrefix, &stored); err != nil || len(stored.Operations) == 0 {
		return err
	}
	state.Commit = &PendingCommit{IdempotencyKey: stored.IdempotencyKey, Operations: stored.Operations}
	reader := recordReader{trees: state.Trees, idLimit: state.NodeIDLimit, data: stored.Effects}
	for range stored.Operations {
		node := reader.loadNode(reader.readInteger())
		node.Kind = localfs.Kind(reader.readInteger())
		state.Commit.Effects = append(state.Commit.Effects, Effect{Node: node, Synced: reader.readEntry(nil)})
	}
	return reader.err
}

// Save writes what changed in state as one atomic batch. With isDurable it returns after an fsync.
func (d *Database) Save(state *State, isDurable bool) error {
	state.NodeIDLimit = 1 << bits.Len32(uint32(state.Trees.GetMaxID())) // Rounded up, so that it rarely changes.
	metadata, err := json.Marshal(state.Metadata)
	if err != nil {
		return err
	}
	// Writes to a batch without an index cannot fail.
	batch := d.store.NewBatch()
	defer batch.Close()
	if string(metadata) != d.savedMetadata {
		_ = batch.Set([]byte{metadataPrefix}, metadata, nil)
	}
	if state.Commit != d.savedCommit {
		if err := writeCommit(batch, state.Commit); err != nil {
			return err
		}
	}
	var record []byte
	for _, node := range state.Trees.TakeUnsaved() {
		if node.Local == nil && node.IsInSync() {
			_ = batch.Delete(encodeNodeKey(nodePrefix, node.ID), nil)
			d.deleteBlockLists(batch, node.ID)
		} else {
			record = appendNode(record[:0], node)
			_ = batch.Set(encodeNodeKey(nodePrefix, node.ID), record, nil)
		}
	}
	d.savedMetadata, d.savedCommit = string(metadata), state.Commit
	if batch.Empty() && (!isDurable || !d.hasUnsyncedSave) {
		return nil
	}
	if d.hasUnsyncedSave = !isDurable; !isDurable {
		return batch.Commit(pebble.NoSync)
	}
	d.saveCount++
	_ = batch.Set([]byte{saveCountPrefix}, encodeSaveCount(d.saveCount), nil)
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	d.writeSaveCount()
	return nil
}

func writeCommit(batch *pebble.Batch, commit *PendingCommit) error {
	if commit == nil {
		return batch.Delete([]byte{commitPrefix}, nil)
	}
	stored := storedCommit{IdempotencyKey: commit.IdempotencyKey, Operations: commit.Operations}
	for _, effect := range commit.Effects {
		stored.Effects = appendEntry(appendIntegers(stored.Effects, uint64(effect.Node.ID), uint64(effect.Node.Kind)), effect.Synced)
	}
	encoded, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return batch.Set([]byte{commitPrefix}, encoded, nil)
}
