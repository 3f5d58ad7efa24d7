package mount

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localdb"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// FormatVersion is the version of the unsent changes in a cache directory.
const FormatVersion = 1

// The values are JSON, and the order of the keys is the order of loading.
const (
	keyAccount      = 'a' // account
	prefixNamespace = 'b' // namespace ID: storedNamespace
	prefixChange    = 'c' // namespace ID, change ID: storedChange
)

const (
	databaseName = "changes"
	draftsName   = "drafts"
	// checkpointInterval is the least time between two checkpoints that nothing waits for.
	checkpointInterval = 10 * time.Millisecond
	treeSyncInterval   = 100 * time.Millisecond
	parallelSyncCount  = 16
)

type storedNamespace struct {
	namespaceRecord
	Intent *intentRecord `json:"intent,omitempty"`
}

type storedChange struct {
	changeRecord
	Kind       api.Kind        `json:"kind,omitempty"`
	Attributes api.Attributes  `json:"attributes,omitzero"`
	Local      localAttributes `json:"local,omitzero"`
	// Content is nil for a file whose bytes were neither closed nor synced.
	Content *content.State `json:"content,omitempty"`
}

func newStoredKey(prefix byte, ids ...uint64) string {
	key := []byte{prefix}
	for _, id := range ids {
		key = binary.BigEndian.AppendUint64(key, id)
	}
	return string(key)
}

// savedContent is a state of a file that a crash may return to.
type savedContent struct {
	snapshot   *content.Snapshot
	attributes api.Attributes
}

func (s *savedContent) release() {
	if s != nil {
		s.snapshot.Release()
	}
}

// captureContent makes the current bytes of n its stable content.
func (n *node) captureContent() {
	summary, stable := n.file.GetSummary(), n.stable
	if stable == nil || stable.snapshot.Version != summary.Version || stable.snapshot.IsModified() != summary.IsModified || stable.attributes != n.attributes {
		n.stable = &savedContent{n.file.TakeSnapshot(), n.attributes}
		stable.release()
	}
}

// checkpoint is a consistent copy of everything that is unsaved.
type checkpoint struct {
	// values holds nil for a key to delete.
	values     map[string]any
	changes    map[*change]*savedContent
	namespaces map[*namespace]bool
	// newContents need an fsync of their drafts.
	newContents []*savedContent
}

func (f *Filesystem) runCheckpoints() {
	for f.waitForSignal(f.checkpointSignal, time.Hour) {
		delay := checkpointInterval
		if f.saveCheckpoint() != nil { // Status shows the error.
			delay = f.config.RetryDelay
		}
		f.waitForSignal(nil, delay)
	}
}

// syncTrees makes new bases and listings durable, so that they survive a crash while applications keep their buffers.
func (f *Filesystem) syncTrees() {
	for f.waitForSignal(f.treeSignal, time.Hour) {
		_ = f.listings.Sync() // The next checkpoint that depends on it reports an error.
		f.waitForSignal(nil, treeSyncInterval)
	}
}

// saveCheckpoint makes every earlier change durable. The caller does not hold the mutex.
func (f *Filesystem) saveCheckpoint() error {
	f.checkpointMutex.Lock()
	defer f.checkpointMutex.Unlock()
	f.mutex.Lock()
	taken := f.takeCheckpoint()
	f.mutex.Unlock()
	if len(taken.values) == 0 {
		return nil
	}
	err := f.writeCheckpoint(taken)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.diskErr = err; err != nil {
		for _, unused := range taken.newContents {
			unused.release()
		}
		for unsaved := range taken.changes {
			unsaved.markUnsaved()
		}
		for ns := range taken.namespaces {
			f.unsavedNamespaces[ns] = true
		}
		f.isAccountUnsaved = true
		return err
	}
	for stored, saved := range taken.changes {
		if stored.saved != saved {
			stored.saved.release()
		}
		stored.saved = saved
	}
	return nil
}

func (f *Filesystem) takeCheckpoint() *checkpoint {
	taken := &checkpoint{values: map[string]any{}, changes: map[*change]*savedContent{}, namespaces: f.unsavedNamespaces}
	if f.isAccountUnsaved {
		f.account.Version = FormatVersion
		taken.values[newStoredKey(keyAccount)] = f.account
	}
	for ns := range f.unsavedNamespaces {
		stored := storedNamespace{namespaceRecord: ns.namespaceRecord}
		if ns.intent != nil {
			stored.Intent = &ns.intent.intentRecord
		}
		taken.values[newStoredKey(prefixNamespace, uint64(ns.Info.ID))] = stored
	}
	for unsaved := range f.unsavedChanges {
		taken.addChange(unsaved)
	}
	f.unsavedChanges, f.unsavedNamespaces, f.isAccountUnsaved = map[*change]bool{}, map[*namespace]bool{}, false
	return taken
}

func (k *checkpoint) addChange(c *change) {
	key, stored := newStoredKey(prefixChange, uint64(c.ns.Info.ID), c.ID), storedChange{changeRecord: c.changeRecord}
	if k.changes[c] = nil; c.isDropped {
		k.values[key] = nil
		return
	}
	if target := c.node; target != nil {
		stored.Kind, stored.Attributes, stored.Local = target.kind, target.attributes, target.local
	}
	if c.node != nil && c.node.file != nil {
		if c.node.writerCount == 0 {
			c.node.captureContent()
		}
		// A new file that is still open keeps the content of the node that it replaces.
		saved := cmp.Or(c.node.stable, c.saved)
		if saved != c.saved {
			saved.snapshot.Retain()
			k.newContents = append(k.newContents, saved)
		}
		if k.changes[c] = saved; saved != nil {
			stored.Content, stored.Attributes = &saved.snapshot.State, saved.attributes
		}
	}
	k.values[key] = stored
}

func (f *Filesystem) writeCheckpoint(taken *checkpoint) error {
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncCount)
	hasDrafts := false
	for _, saved := range taken.newContents {
		if saved.snapshot.DraftID != 0 {
			syncs.Go(saved.snapshot.Sync)
			hasDrafts = true
		}
	}
	if hasDrafts {
		syncs.Go(f.store.SyncDirectory)
	}
	// The cached trees hold the directories of the changes, and stand for the changes that are forgotten.
	syncs.Go(f.listings.Sync)
	batch := f.database.NewBatch()
	defer batch.Close()
	var err error
	for key, value := range taken.values {
		if value == nil {
			err = errors.Join(err, batch.Delete([]byte(key), nil))
			continue
		}
		encoded, encodeErr := json.Marshal(value)
		err = errors.Join(err, encodeErr, batch.Set([]byte(key), encoded, nil))
	}
	if err = errors.Join(err, syncs.Wait()); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// openDatabase moves a damaged database aside together with its drafts, and starts a new one.
func (f *Filesystem) openDatabase(disk vfs.FS) (err error) {
	path := disk.PathJoin(f.config.Directory, databaseName)
	if f.database, err = localdb.Open(disk, path, f.config.Logger); err == nil {
		if err = f.database.CheckLevels(nil); err == nil { // It reads every record.
			return nil
		}
		_ = f.database.Close() // The first error is the cause.
		f.database = nil
	}
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return err
	}
	suffix := ".damaged-" + time.Now().Format("20060102-150405")
	draftsPath := disk.PathJoin(f.config.Directory, draftsName)
	message := fmt.Sprintf("the record of unsent changes was damaged (%v); the bytes of unsent files, if any, are in %s", err, draftsPath+suffix)
	if err := cmp.Or(disk.MkdirAll(draftsPath, 0o700), disk.Rename(draftsPath, draftsPath+suffix), disk.Rename(path, path+suffix)); err != nil {
		return err
	}
	f.config.Logger.Warn(message)
	f.account.Notices = []status.Notice{{Time: time.Now(), Path: path, Message: message}}
	f.database, err = localdb.Open(disk, path, f.config.Logger)
	return err
}

func (f *Filesystem) loadCheckpoint() error {
	iterator, err := f.database.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = f.loadRecord(iterator.Key(), iterator.Value())
	}
	for _, ns := range f.namespaces {
		ns.finishLoading()
	}
	f.assignNames()
	return errors.Join(err, iterator.Close())
}

func (f *Filesystem) loadRecord(key, value []byte) (err error) {
	switch key[0] {
	case keyAccount:
		if err = json.Unmarshal(value, &f.account); err == nil && f.account.Version != FormatVersion {
			err = fmt.Errorf("format version is %d, expected %d", f.account.Version, FormatVersion)
		}
	case prefixNamespace:
		var stored storedNamespace
		if err = json.Unmarshal(value, &stored); err != nil {
			return err
		}
		ns := f.newNamespace(stored.namespaceRecord, f.listings.OpenTree(stored.Info.ID, false, 0))
		if f.namespaces[stored.Info.ID] = ns; stored.Intent != nil {
			ns.intent = &intent{intentRecord: *stored.Intent}
		}
	case prefixChange:
		var stored storedChange
		if err = json.Unmarshal(value, &stored); err == nil {
			f.namespaces[api.NamespaceID(binary.BigEndian.Uint64(key[1:]))].restoreChange(stored)
		}
	}
	return err
}

func (ns *namespace) restoreChange(stored storedChange) {
	f := ns.filesystem
	restored := &change{ns: ns, changeRecord: stored.changeRecord, firstNumber: stored.ID, lastNumber: stored.ID}
	f.lastChangeNumber = max(f.lastChangeNumber, stored.ID)
	if isLocalKey(stored.ParentKey) {
		f.lastChangeNumber = max(f.lastChangeNumber, uint64(stored.ParentKey&^localKeyBit))
	}
	if stored.Kind == api.KindFile && stored.Content == nil { // The writes are lost, so the file returns to the server's state.
		stored.Content, stored.Attributes = new(content.NewState(content.NewSource(ns.Info.ID, stored.Remote))), stored.Remote.Attributes
		if restored.IsStale = false; restored.isNew() {
			restored.IsDeleted = true
		}
	}
	restored.indexRemote()
	ns.acknowledgedSeq = max(ns.acknowledgedSeq, stored.AcknowledgedSeq)
	if ns.queue[restored] = true; restored.IsDeleted {
		return
	}
	target := ns.newNode(stored.Kind, 0, stored.Attributes)
	if target.local = stored.Local; stored.Kind == api.KindFile {
		target.file = f.store.RestoreFile(*stored.Content)
		target.captureContent()
		target.stable.snapshot.Retain()
		restored.saved = target.stable
	}
	restored.setNode(target)
	restored.link()
}

// finishLoading connects a stored intent to its changes.
func (ns *namespace) finishLoading() {
	if ns.intent == nil {
		return
	}
	changesByID := map[uint64]*change{}
	for restored := range ns.queue {
		changesByID[restored.ID] = restored
	}
	for _, effect := range ns.intent.Effects {
		restored := changesByID[effect.ChangeID]
		if restored == nil {
			restored = &change{ns: ns, isDropped: true}
		}
		restored.isInFlight = true
		ns.intent.steps = append(ns.intent.steps, step{change: restored})
	}
}
