package engine

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// syncedDirectory is what all components of an Engine share: its dependencies, the stored state, and the queue of changed nodes.
type syncedDirectory struct {
	*Inbox
	config    Config
	state     *statedb.State
	trees     *tree.Tree
	scanner   *scanner.Scanner
	transfers *transfer.Manager
	retained  *retention.Store
	queue     workQueue
	accesses  *accessLog
	// classifier and predecessors own their state.
	classifier   *saveClassifier
	predecessors *predecessorLog
	marks        markTable
	remote       remoteState

	lostChanges *fork.Tracker

	// isBusy is that of the executor, which depends on its callers.
	isBusy func(node *tree.Node) bool

	mountPoints  tree.Set
	capabilities capabilityCache
	// trackingStartTime is when the engine started, or last rewound the synced tree.
	trackingStartTime time.Time
	durableCursor     api.Seq
	// unsyncedDirectories have entries that the engine changed and has not fsynced.
	unsyncedDirectories tree.Set
	// editedDirectories have entries that an application changed, and may not have fsynced.
	editedDirectories  tree.Set
	isDirectorySyncDue bool
	saveError          error // Of saveScanProgress and addExclusion.
}

// remoteState is what the engine knows about the server besides the remote tree.
type remoteState struct {
	identity         api.Identity
	needsJournalRead bool
	isRootVerified   bool
	offlineError     error
	retryTime        time.Time
}

// isExcluded is false for an entry that is on disk at its remote path: a new rule never removes a file.
func (d *syncedDirectory) isExcluded(node *tree.Node) bool {
	if node.Remote == nil {
		return false
	}
	remotePath := node.GetPath(tree.Remote)
	isExcluded := d.scanner.IsIgnored(remotePath, node.IsDirectory()) || d.validateLocalPath(remotePath) != nil
	return isExcluded && !node.IsAtRemotePath()
}

const maxLoggedFailures = 100

// saveState makes the changes to directories durable, and then records them.
func (d *syncedDirectory) saveState() error {
	if d.config.IsReadOnly {
		return nil
	}
	if err := d.syncEditedDirectories(); err != nil {
		return err
	}
	isDurable := len(d.unsyncedDirectories) > 0 || d.state.Commit != nil || d.state.Cursor != d.durableCursor
	directories := tree.ListSortedNodes(d.unsyncedDirectories)
	for index, err := range d.syncDirectories(directories) {
		directory := directories[index]
		switch {
		case localfs.IsAbsent(err) && d.state.Commit == nil:
			// The directory has just moved. Nothing is saved until a scan has found it.
			d.RequestScan(directory.GetPath(tree.Local), false)
			return nil
		case localfs.IsAbsent(err), localfs.IsSyncUnsupported(err):
			// A directory that cannot be fsynced must not stop the others from syncing.
		case err != nil:
			return err
		}
		delete(d.unsyncedDirectories, directory)
	}
	d.durableCursor = d.state.Cursor
	return errors.Join(d.config.Database.Save(d.state, isDurable), d.config.Database.GetFailure())
}

func (d *syncedDirectory) saveStateDurably() error {
	d.unsyncedDirectories[d.trees.Root()] = struct{}{}
	return d.saveState()
}

// transferLocal gives the local entry of source to target, with any fsync that is pending for it.
func (d *syncedDirectory) transferLocal(source, target *tree.Node) {
	if _, isUnsynced := d.unsyncedDirectories[source]; isUnsynced {
		d.unsyncedDirectories[target] = struct{}{}
	}
	d.scanner.TransferFindings(source, target)
	d.trees.TransferLocal(source, target, source.Local.Location)
}

// GetCursor returns the journal position of the remote tree, if it has been listed and the user is still a member.
func (d *syncedDirectory) GetCursor() (cursor api.Cursor, isValid bool) {
	isValid = d.state.HasRemoteTree && api.GetCode(d.remote.offlineError) != api.CodeNamespaceNotFound
	return api.Cursor{Namespace: d.config.Namespace, Seq: d.state.Cursor, HistoryID: d.state.HistoryID}, isValid
}

func (d *syncedDirectory) setOfflineError(err error) {
	if d.remote.offlineError = err; err != nil {
		d.remote.needsJournalRead, d.remote.retryTime = true, d.config.Now().Add(offlineRetryInterval)
	}
}

// addNotice logs a message and keeps it for status.
func (d *syncedDirectory) addNotice(path, message string) {
	d.config.Logger.Info("notice", "path", path, "message", message)
	notices := slices.DeleteFunc(d.state.Notices, func(notice status.Notice) bool { return notice.Path == path && notice.Message == message })
	notices = append(notices, status.Notice{Time: d.config.Now(), Path: path, Message: message})
	d.state.Notices = notices[max(0, len(notices)-status.MaxItemCount):]
}

// findVolume returns the root of the volume of the local directory parent, or of its nearest local ancestor.
func (d *syncedDirectory) findVolume(parent *tree.Node) *tree.Node {
	for parent.Local == nil {
		parent = parent.Remote.Parent
	}
	for parent.ID != tree.RootID && !parent.HasFlag(tree.MountPoint) {
		parent = parent.Local.Parent
	}
	return parent
}

// getStagingArea returns the area on the volume of parent.
func (d *syncedDirectory) getStagingArea(parent *tree.Node) staging.Area {
	return staging.Area{Filesystem: d.config.Filesystem, VolumePath: d.findVolume(parent).GetPath(tree.Local), Retention: d.retained, WatchDirectory: d.accesses.watchDirectory}
}

func (d *syncedDirectory) listStagingAreas() (areas []staging.Area) {
	for _, volume := range append(tree.ListSortedNodes(d.mountPoints), d.trees.Root()) {
		areas = append(areas, d.getStagingArea(volume))
	}
	return areas
}

// forgetLocalDeletions makes the locally deleted ones among nodes download again.
func (d *syncedDirectory) forgetLocalDeletions(nodes []*tree.Node) {
	for _, node := range nodes {
		if node.IsDeletedLocally() {
			if node.Kind == localfs.KindFile && !node.Remote.HasSameData(node.Synced.Content) { // An application may still have the deleted version.
				d.accesses.setBase(node, node.Base.ApplyReplacement(node.Synced.ID))
			}
			d.trees.SetSynced(node, nil)
		}
	}
}

// handleFailure schedules the retry of node after err, which may be nil.
func (d *syncedDirectory) handleFailure(node *tree.Node, err error) {
	class := delayBlocked
	unsettled, isUnsettled := errors.AsType[transfer.UnsettledError](err)
	switch {
	case err == nil || errors.Is(err, errPostponed):
		return
	case errors.Is(err, localfs.ErrChanged):
		class = delayBrief
		d.requestNodeScan(node)
	case isUnsettled, errors.Is(err, transfer.ErrNeedsHash), errors.Is(err, errCopyUnsettled):
		class = delayBrief
	case errors.Is(err, staging.ErrInUse), errors.Is(err, transfer.ErrBeingWritten):
		class = delayInUse
	case d.queue.delays[node] == nil && len(d.queue.delays) < maxLoggedFailures && !errors.Is(err, context.Canceled):
		d.config.Logger.Warn("entry is blocked and will be retried", "path", node.GetDisplayPath(), "error", err)
	}
	d.queue.delayNode(node, class, err.Error(), d.config.Now())
	if isUnsettled {
		d.queue.setRetryTime(node, d.config.Now().Add(unsettled.Remaining))
	}
}

// requestNodeScan rescans the places where node is, and where it is to go.
func (d *syncedDirectory) requestNodeScan(node *tree.Node) {
	for _, entry := range [...]*tree.Entry{node.Local, node.Remote} {
		if entry != nil && entry.Parent.Local != nil {
			d.RequestScan(entry.GetPath(tree.Local), true)
		}
	}
}

// validateLocalPath returns an error if this device cannot store an entry at path.
func (d *syncedDirectory) validateLocalPath(path string) error {
	if !d.config.Filesystem.Traits().HasWindowsNames {
		return nil
	}
	for name := range strings.SplitSeq(path, "/") {
		if err := names.ValidateWindowsName(name); err != nil {
			return err
		}
	}
	return nil
}

func (d *syncedDirectory) isBlocked(node *tree.Node) bool {
	failure := d.queue.delays[node]
	return failure != nil && failure.class == delayBlocked
}

// verifyDirectory returns localfs.ErrChanged unless the directory is where the local tree has it.
func (d *syncedDirectory) verifyDirectory(directory *tree.Node) error {
	_, err := localfs.StatExpected(d.config.Filesystem, directory.GetPath(tree.Local), directory.Fingerprint)
	return err
}

// openLocalFile returns localfs.ErrChanged unless the file of node is as it was scanned.
func (d *syncedDirectory) openLocalFile(node *tree.Node) (localfs.File, error) {
	return localfs.OpenExpected(d.config.Filesystem, node.GetPath(tree.Local), node.Fingerprint)
}

func (d *syncedDirectory) readLocalFile(node *tree.Node) ([]byte, error) {
	file, err := d.openLocalFile(node)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, node.Local.Size))
}
