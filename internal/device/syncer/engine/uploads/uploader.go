// Package uploads executes the planner's actions on the server, by starting jobs and adding operations to the commit queue.
// A put is committed only after its blocks are uploaded or attached, and a save of a package or group is one commit.
package uploads

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/classifier"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/commits"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/predecessors"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/stale"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// packageUpload is the commit of one save of a package or group, planned before its blocks are uploaded.
// Later saves do not change it, just as they do not change a commit that is in flight.
type packageUpload struct {
	batch commits.Batch
	// states has the root and each node with an operation. These nodes are busy until the upload ends.
	states   map[*tree.Node]tree.State
	location tree.Location
	cursor   api.Cursor
	// operationIndexes locates the operations that still lack their content.
	operationIndexes map[*tree.Node]int
	job              *jobs.Job
	isUploaded       bool
}

// Config holds the dependencies of an Uploader.
type Config struct {
	Trees                    *tree.Tree
	State                    *statedb.State
	LostChanges              *fork.Tracker
	Queue                    *workqueue.Queue
	Session                  *remote.Session
	Selection                interface{ IsExcluded(node *tree.Node) bool }
	Copies                   interface{ ListLinkedNodes() []*tree.Node }
	Accesses                 *access.Log
	Predecessors             *predecessors.Log
	Holds                    interface{ IsRemovalHeld(node *tree.Node) bool }
	Jobs                     *jobs.Scheduler
	Classifier               *classifier.Classifier
	Commits                  *commits.Queue
	Saves                    *stale.Checker
	Renames                  *classifier.RenameMatcher
	Filesystem               localfs.Filesystem
	Now                      func() time.Time
	RemovalDelay             time.Duration
	MaxPackageOperationCount int
	Volumes                  interface {
		CheckScanned(root *tree.Node) error
		VerifyAbsence(location tree.Location) error
	}
	Storage interface {
		CheckDeletable(root *tree.Node) error
	}
	Destinations interface {
		CheckDeletable(root *tree.Node) error
		RequestSearch(nodes []*tree.Node) (err error)
	}
}

// Uploader turns the save of an entry, package or group into jobs and operations.
type Uploader struct {
	Config
	uploads map[*tree.Node]*packageUpload // By root.
	// reserved holds the nodes of all uploads.
	reserved tree.Set
	// planned is the upload whose operations are being collected.
	planned *packageUpload
	// overwritten holds the roots whose upload a save has interrupted. Their uploads read snapshots.
	overwritten tree.Set
	// isBatchingPackage is set while the operations of a save that was checked as a whole are collected.
	isBatchingPackage bool
	// mayHaveStagedPackages is set until DeleteAbandonedPackages has run.
	mayHaveStagedPackages bool
	// cleanedHistoryID is the history in which it was last cleared. A restore may return a staging directory.
	cleanedHistoryID string
}

// NewUploader returns an Uploader that tracks no node yet.
func NewUploader(config Config) *Uploader {
	return &Uploader{
		Config: config, uploads: map[*tree.Node]*packageUpload{}, reserved: tree.Set{}, overwritten: tree.Set{}, mayHaveStagedPackages: true,
	}
}

// IsReserved reports whether node has an operation in a package upload, or in the batch that one has set aside.
func (u *Uploader) IsReserved(node *tree.Node) bool {
	return u.reserved.Contains(node) || u.Commits.IsSuspended(node)
}

// startPackageUpload plans the commit of members, and starts a job that uploads the files among them that are in unsent.
func (u *Uploader) startPackageUpload(ctx context.Context, root *tree.Node, members, unsent []*tree.Node, executeMembers func()) error {
	started := &packageUpload{operationIndexes: map[*tree.Node]int{}, job: u.Jobs.PreparePackageJob(unsent, u.overwritten.Contains(root))}
	if started.job == nil || u.IsReserved(root) {
		return workqueue.ErrPostponed
	}
	u.planned = started
	started.batch = u.Commits.CollectBatch(func() {
		if !u.needsStaging(root, members) {
			u.batchPackage(ctx, root, members, executeMembers)
		}
	})
	u.planned = nil

	started.cursor, _ = u.Session.GetCursor()
	started.states = map[*tree.Node]tree.State{root: root.CaptureState()}
	for node := range started.batch.ListNodes() {
		started.states[node] = node.CaptureState()
	}
	for node := range started.states {
		u.reserved[node] = struct{}{}
	}
	if root.Local != nil {
		started.location = root.Local.Location
	}
	u.uploads[root] = started
	u.Jobs.LaunchPackageJob(ctx, started.job, func() { u.completePackageUpload(root, started) })
	return workqueue.ErrPostponed
}

// batchUnsentPut adds the operation of a file to the planned upload, without its content.
func (u *Uploader) batchUnsentPut(node *tree.Node) error {
	// A planner.Rebind in this plan may have given node another file than the one that the job reads.
	if file := u.planned.job.FindFile(node); file == nil || file.Content.ID != node.Local.ID {
		return workqueue.ErrPostponed
	}
	err := u.Commits.BatchPut(node, node.Local, jobs.UploadedFile{})
	if err == nil {
		u.planned.operationIndexes[node] = len(u.Commits.ListOperations()) - 1
	}
	return err
}

func (u *Uploader) completePackageUpload(root *tree.Node, completed *packageUpload) {
	if u.uploads[root] != completed {
		return
	}
	hasFailed := false
	for node, file := range completed.job.ListFiles() {
		if errors.Is(file.Err, localfs.ErrChanged) {
			u.overwritten[root] = struct{}{}
		}
		if operationIndex, isPlanned := completed.operationIndexes[node]; isPlanned {
			completed.batch.SetContent(operationIndex, file)
		}
		hasFailed = hasFailed || file.Err != nil
	}
	if completed.isUploaded = !hasFailed; hasFailed {
		u.endPackageUpload(root)
	}
}

// HasUploads reports whether a package or group is being uploaded.
func (u *Uploader) HasUploads() bool { return len(u.uploads) > 0 }

// BatchPackageUploads starts a planning pass. It adds the finished uploads to the commit, and ends the obsolete ones.
func (u *Uploader) BatchPackageUploads() {
	for _, root := range tree.ListSortedNodes(u.uploads) {
		switch current := u.uploads[root]; {
		case u.isPackageDeleted(root, current):
		case !current.isUploaded:
			continue
		case u.hasPackageChangedRemotely(root, current), current.batch.ExceedsLimits():
		case !u.Commits.AppendBatch(&current.batch):
			continue
		}
		u.endPackageUpload(root)
	}
	for root := range u.overwritten {
		u.overwritten.SetMembership(root, root.Local != nil || root.Synced != nil)
	}
}

func (u *Uploader) isPackageDeleted(root *tree.Node, current *packageUpload) bool {
	if root.Local != nil || current.location.Parent == nil || u.Trees.IsOccupied(tree.Local, current.location) {
		return false
	}
	return !root.IsDeletedLocally() || !u.Holds.IsRemovalHeld(root)
}

func (u *Uploader) hasPackageChangedRemotely(root *tree.Node, current *packageUpload) bool {
	for node, planned := range current.states {
		if !node.Synced.Equal(planned.Synced) || !node.Remote.Equal(planned.Remote) || node.Revision != planned.Revision {
			return true
		}
	}
	if u.State.HistoryID != current.cursor.HistoryID {
		return true
	}
	members := slices.Concat(u.Trees.ListSubtree(tree.Remote, root), u.Trees.ListSubtree(tree.Local, root), u.Trees.FindGroup(root))
	return slices.ContainsFunc(members, func(member *tree.Node) bool {
		return member.Remote == nil && member.Synced != nil || member.Remote != nil && member.Revision > current.cursor.Seq
	})
}

func (u *Uploader) endPackageUpload(root *tree.Node) {
	ended := u.uploads[root]
	ended.job.CancelTransfer()
	delete(u.uploads, root)
	for _, node := range tree.ListSortedNodes(ended.states) {
		delete(u.reserved, node)
		u.Queue.PushNode(node)
	}
	u.Queue.ReportProgress()
}

// UploadNode executes planner.Upload. A file needs two passes: its blocks are uploaded first.
func (u *Uploader) UploadNode(ctx context.Context, node *tree.Node) error {
	switch node.Kind {
	case localfs.KindDirectory:
		return u.Commits.BatchVersion(node, node.Local, api.Operation{Op: api.OpMkdir})
	case localfs.KindSymlink:
		if node.Remote == nil && !u.isBatchingPackage {
			if err := u.Saves.CheckReplacement(ctx, node); err != nil {
				return err
			}
		}
		return u.Commits.BatchVersion(node, node.Local, api.Operation{Op: api.OpSymlink, Attributes: api.Attributes{Target: node.Local.Target}})
	}
	if !u.isBatchingPackage { // The planner may also take the members of a package one by one.
		if err := u.Saves.CheckSave(ctx, node.FindDocument(), []*tree.Node{node}); err != nil {
			return err
		}
	}
	uploaded, isUploaded := u.Jobs.FindUpload(node)
	if !isUploaded && u.planned != nil {
		return u.batchUnsentPut(node)
	}
	if !isUploaded {
		return u.Jobs.StartStandaloneUpload(ctx, node)
	}
	return u.Commits.BatchPut(node, node.Local, uploaded)
}

// UploadPackage puts all changes of a package, or of the group whose primary file is root, into one commit, once their blocks are uploaded.
// It calls executeMembers at most once, before it returns, to have the actions of members executed.
func (u *Uploader) UploadPackage(ctx context.Context, root *tree.Node, members []*tree.Node, executeMembers func()) error {
	if slices.ContainsFunc(members, u.isChangeRecent) {
		return workqueue.ErrPostponed // The application may be about to write the next file of the same save.
	}
	if err := cmp.Or(u.Volumes.CheckScanned(root), u.Destinations.RequestSearch(members)); err != nil {
		return err
	}
	if err := u.Saves.CheckSave(ctx, root, members); err != nil {
		return err
	}
	unsent := slices.DeleteFunc(slices.Clone(members), func(member *tree.Node) bool {
		if member.Kind != localfs.KindFile || member.Local == nil || member.Synced != nil && member.Local.Content == member.Synced.Content {
			return true
		}
		_, isUploaded := u.Jobs.FindUpload(member)
		return isUploaded
	})
	if len(unsent) > 0 {
		return u.startPackageUpload(ctx, root, members, unsent, executeMembers)
	}
	if u.needsStaging(root, members) {
		return u.stagePackage(ctx, root)
	}
	if !u.Commits.HasRoom(u.measureSave(root, members)) {
		return workqueue.ErrPostponed
	}
	u.batchPackage(ctx, root, members, executeMembers)
	return nil
}

func (u *Uploader) needsStaging(root *tree.Node, members []*tree.Node) bool {
	operationCount, refCount := u.measureSave(root, members)
	return root.IsDirectory() && (operationCount > cmp.Or(u.MaxPackageOperationCount, commits.MaxPackageOperationCount) || refCount > api.MaxRefsPerCommit)
}

func (u *Uploader) batchPackage(ctx context.Context, root *tree.Node, members []*tree.Node, executeMembers func()) {
	operationCount := len(u.Commits.ListOperations())
	u.isBatchingPackage = true
	defer func() { u.isBatchingPackage = false }()
	executeMembers()
	for _, member := range members {
		if u.Commits.GetAction(member) == planner.MoveRemote && member.Local.Content != member.Synced.Content && member.Remote.Content == member.Synced.Content && member.IsBeneath(root) {
			u.Queue.HandleFailure(member, u.UploadNode(ctx, member)) // The planner gives a node one operation per commit.
		}
	}
	// An operation on the primary file of a group is its own guard.
	needsGuard := root.IsDirectory() || root.Local != nil && root.Remote != nil && !u.Commits.IsBatched(root)
	if needsGuard && len(u.Commits.ListOperations()) > operationCount {
		u.copyExcludedMembers(root)
		u.addPackageGuard(root)
	}
	operations := u.Commits.ListOperations()[operationCount:]
	if slices.ContainsFunc(operations, func(operation api.Operation) bool { return operation.SupersededRevision != 0 }) {
		return
	}
	for index, operation := range slices.Backward(operations) { // A deletion cannot carry the mark for its member.
		if operation.Op == api.OpPut || operation.Op == api.OpMove && root.IsDirectory() && root.Remote != nil {
			classifier.AddMark(&operations[index], u.Classifier.FindDocumentMark(members))
			break
		}
	}
}

// copyExcludedMembers makes the new conflict copy root whole on the server, with the files of the original that this device leaves out.
func (u *Uploader) copyExcludedMembers(root *tree.Node) {
	if root.Remote != nil {
		return
	}
	parentID, copyPath := commits.GetRemoteAddress(root.Local.Location)
	excluded := u.listExcludedMembers(root)
	for _, relativePath := range slices.Sorted(maps.Keys(excluded)) {
		operation := api.Operation{Op: api.OpMkdir, ParentID: parentID, Path: copyPath + "/" + relativePath}
		if member := excluded[relativePath]; !member.IsDirectory() {
			operation.Op, operation.SourceFileID, operation.SourceRevision = api.OpCopy, member.FileID, member.Revision
		}
		u.Commits.AppendGuards(operation)
	}
}

// isPathFree reports whether a file can be created at relativePath beneath the local directory parent.
func (u *Uploader) isPathFree(parent *tree.Node, relativePath string) bool {
	name, remainder, hasRemainder := strings.Cut(relativePath, "/")
	for occupant := range u.Trees.FindOccupants(tree.Local, tree.Location{Parent: parent, Name: name}) {
		if !hasRemainder || !occupant.IsDirectory() || !u.isPathFree(occupant, remainder) {
			return false
		}
	}
	return true
}

// isChangeRecent reports whether the local file of node changed within RemovalDelay, and schedules a pass for when that ends.
func (u *Uploader) isChangeRecent(node *tree.Node) bool {
	if node.Local == nil || node.IsDirectory() {
		return false
	}
	info, err := u.Filesystem.Stat(node.GetPath(tree.Local))
	changeTime := time.Unix(0, info.ChangeTime)
	if err != nil || u.Now().Sub(changeTime).Abs() >= u.RemovalDelay {
		return false
	}
	u.Queue.AddDeadline(changeTime.Add(u.RemovalDelay))
	return true
}

// addPackageGuard adds the conflict.NewGuard of root. A new package needs only to be moved onto itself.
func (u *Uploader) addPackageGuard(root *tree.Node) {
	if root.Remote == nil {
		u.Commits.AppendGuards(u.Commits.NewMoveOperation(root, root.Local.Location))
		return
	}
	if root.IsDirectory() { // Other clients change a member without advancing the revision of root.
		u.Commits.AppendGuards(api.Operation{Op: api.OpCheck, FileID: root.FileID, BaseRevision: u.Commits.GetBaseRevision(root)})
	}
	temporaryName := u.Trees.FindTemporaryLocation(root.Remote.Location).Name
	guard := conflict.NewGuard(root.FileID, u.Commits.GetBaseRevision(root), root.Remote.Parent.FileID, root.Remote.Name, temporaryName)
	u.Commits.AppendGuards(guard[:]...)
}
