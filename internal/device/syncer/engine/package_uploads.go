package engine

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
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// packageUpload is the commit of one save of a package or group, planned before its blocks are uploaded.
// Later saves do not change it, just as they do not change a commit that is in flight.
type packageUpload struct {
	batch commitBatch
	// states has the root and each node with an operation. These nodes are busy until the upload ends.
	states   map[*tree.Node]tree.State
	location tree.Location
	cursor   api.Cursor
	// operationIndexes locates the operations that still lack their content.
	operationIndexes map[*tree.Node]int
	job              *job
	isUploaded       bool
}

// uploader turns the save of an entry, package or group into jobs and operations.
type uploader struct {
	*syncedDirectory
	holds   *changeGuard
	jobs    *jobScheduler
	saves   *saveChecker
	commits *committer

	uploads map[*tree.Node]*packageUpload // By root.
	// reserved holds the nodes of all uploads.
	reserved tree.Set
	// planned is the upload whose operations are being collected.
	planned *packageUpload
	// overwritten holds the roots whose upload a save has interrupted. Their uploads read snapshots.
	overwritten tree.Set
	// isBatchingPackage is set while the operations of a save that was checked as a whole are collected.
	isBatchingPackage bool
	// mayHaveStagedPackages is set until deleteAbandonedPackages has run.
	mayHaveStagedPackages bool
	// cleanedHistoryID is the history in which it was last cleared. A restore may return a staging directory.
	cleanedHistoryID string
}

func newUploader(directory *syncedDirectory, holds *changeGuard, jobs *jobScheduler, saves *saveChecker, commits *committer) *uploader {
	return &uploader{
		syncedDirectory: directory, holds: holds, jobs: jobs, saves: saves, commits: commits,
		uploads: map[*tree.Node]*packageUpload{}, reserved: tree.Set{},
		overwritten: tree.Set{}, mayHaveStagedPackages: true,
	}
}

func (u *uploader) isReserved(node *tree.Node) bool {
	return u.reserved.Contains(node) || u.commits.isSuspended(node)
}

// startPackageUpload plans the commit of members, and starts a job that uploads the files among them that are in unsent.
func (u *uploader) startPackageUpload(ctx context.Context, root *tree.Node, members, unsent []*tree.Node, executeMembers func()) error {
	started := &packageUpload{operationIndexes: map[*tree.Node]int{}, job: &job{kind: uploadJob, isPackage: true}}
	_, isOverwritten := u.overwritten[root]
	for _, member := range unsent {
		u.jobs.overwrittenUploads[member] = u.jobs.overwrittenUploads[member] || isOverwritten
		started.job.addFile(member, u.jobs.describeFile(uploadJob, member))
	}
	selected, hasCapacity := u.jobs.selectLane(uploadJob, started.job.size, false)
	if !hasCapacity || u.isReserved(root) {
		return errPostponed
	}
	u.planned = started
	started.batch = u.commits.collectBatch(func() {
		if !u.needsStaging(root, members) {
			u.batchPackage(ctx, root, members, executeMembers)
		}
	})
	u.planned = nil

	started.cursor, _ = u.GetCursor()
	started.states = map[*tree.Node]tree.State{root: root.CaptureState()}
	for node := range started.batch.actions {
		started.states[node] = node.CaptureState()
	}
	for node := range started.states {
		u.reserved[node] = struct{}{}
	}
	if root.Local != nil {
		started.location = root.Local.Location
	}
	for _, member := range unsent {
		u.jobs.running[member] = uploadJob
	}
	started.job.onCompletion = func() { u.completePackageUpload(root, started) }
	u.uploads[root] = started
	u.jobs.launchJob(ctx, selected, started.job)
	return errPostponed
}

// batchUnsentPut adds the operation of a file to the planned upload, without its content.
func (u *uploader) batchUnsentPut(node *tree.Node) error {
	// A planner.Rebind in this plan may have given node another file than the one that the job reads.
	if index := slices.Index(u.planned.job.nodes, node); index < 0 || u.planned.job.files[index].Content.ID != node.Local.ID {
		return errPostponed
	}
	err := u.commits.batchPut(node, node.Local, upload{})
	if err == nil {
		u.planned.operationIndexes[node] = len(u.commits.commit.Operations) - 1
	}
	return err
}

func (u *uploader) completePackageUpload(root *tree.Node, completed *packageUpload) {
	if u.uploads[root] != completed {
		return
	}
	if slices.ContainsFunc(completed.job.files, func(file *transfer.File) bool { return errors.Is(file.Err, localfs.ErrChanged) }) {
		u.overwritten[root] = struct{}{}
	}
	for index, file := range completed.job.files {
		if file.Err != nil {
			u.endPackageUpload(root)
			return
		}
		if operationIndex, isPlanned := completed.operationIndexes[completed.job.nodes[index]]; isPlanned {
			operation := &completed.batch.commit.Operations[operationIndex]
			operation.Blocks, operation.Pages = file.Uploaded.Blocks, file.Uploaded.Pages
			completed.batch.refCount += len(operation.Blocks) + len(operation.Pages)
			completed.batch.commit.AttachedBlocks = append(completed.batch.commit.AttachedBlocks, file.AttachedBlocks...)
		}
	}
	completed.isUploaded = true
}

// batchPackageUploads starts a planning pass. It adds the finished uploads to the commit, and ends the obsolete ones.
func (u *uploader) batchPackageUploads() {
	for _, root := range tree.ListSortedNodes(u.uploads) {
		switch current := u.uploads[root]; {
		case u.isPackageDeleted(root, current):
		case !current.isUploaded:
			continue
		case u.hasPackageChangedRemotely(root, current), current.batch.refCount > api.MaxRefsPerCommit:
		case !u.commits.appendBatch(&current.batch):
			continue
		}
		u.endPackageUpload(root)
	}
	for root := range u.overwritten {
		u.overwritten.SetMembership(root, root.Local != nil || root.Synced != nil)
	}
}

func (u *uploader) isPackageDeleted(root *tree.Node, current *packageUpload) bool {
	if root.Local != nil || current.location.Parent == nil || u.trees.IsOccupied(tree.Local, current.location) {
		return false
	}
	return !root.IsDeletedLocally() || !u.holds.isRemovalHeld(root)
}

func (u *uploader) hasPackageChangedRemotely(root *tree.Node, current *packageUpload) bool {
	for node, planned := range current.states {
		if !node.Synced.Equal(planned.Synced) || !node.Remote.Equal(planned.Remote) || node.Revision != planned.Revision {
			return true
		}
	}
	if u.state.HistoryID != current.cursor.HistoryID {
		return true
	}
	members := slices.Concat(u.trees.ListSubtree(tree.Remote, root), u.trees.ListSubtree(tree.Local, root), u.trees.FindGroup(root))
	return slices.ContainsFunc(members, func(member *tree.Node) bool {
		return member.Remote == nil && member.Synced != nil || member.Remote != nil && member.Revision > current.cursor.Seq
	})
}

func (u *uploader) endPackageUpload(root *tree.Node) {
	ended := u.uploads[root]
	ended.job.cancel()
	delete(u.uploads, root)
	for _, node := range tree.ListSortedNodes(ended.states) {
		delete(u.reserved, node)
		u.queue.pushNode(node)
	}
	u.queue.hasProgress = true
}

// uploadNode executes planner.Upload. A file needs two passes: its blocks are uploaded first.
func (u *uploader) uploadNode(ctx context.Context, node *tree.Node) error {
	switch node.Kind {
	case localfs.KindDirectory:
		return u.commits.batchVersion(node, node.Local, api.Operation{Op: api.OpMkdir})
	case localfs.KindSymlink:
		if node.Remote == nil && !u.isBatchingPackage {
			if err := u.saves.checkReplacement(ctx, node); err != nil {
				return err
			}
		}
		return u.commits.batchVersion(node, node.Local, api.Operation{Op: api.OpSymlink, Attributes: api.Attributes{Target: node.Local.Target}})
	}
	if !u.isBatchingPackage { // The planner may also take the members of a package one by one.
		if err := u.saves.checkSave(ctx, node.FindDocument(), []*tree.Node{node}); err != nil {
			return err
		}
	}
	uploaded, isUploaded := u.jobs.findUpload(node)
	if !isUploaded && u.planned != nil {
		return u.batchUnsentPut(node)
	}
	if !isUploaded {
		u.jobs.standaloneUploads[node] = true
		return u.jobs.startJob(ctx, uploadJob, node)
	}
	return u.commits.batchPut(node, node.Local, uploaded)
}

// uploadPackage puts all changes of a package, or of the group whose primary file is root, into one commit, once their blocks are uploaded.
// It calls executeMembers at most once, before it returns, to have the actions of members executed.
func (u *uploader) uploadPackage(ctx context.Context, root *tree.Node, members []*tree.Node, executeMembers func()) error {
	if slices.ContainsFunc(members, u.isChangeRecent) {
		return errPostponed // The application may be about to write the next file of the same save.
	}
	if err := cmp.Or(u.checkScanned(root), u.commits.destinations.requestSearch(members)); err != nil {
		return err
	}
	if err := u.saves.checkSave(ctx, root, members); err != nil {
		return err
	}
	unsent := slices.DeleteFunc(slices.Clone(members), func(member *tree.Node) bool {
		if member.Kind != localfs.KindFile || member.Local == nil || member.Synced != nil && member.Local.Content == member.Synced.Content {
			return true
		}
		_, isUploaded := u.jobs.findUpload(member)
		return isUploaded
	})
	if len(unsent) > 0 {
		return u.startPackageUpload(ctx, root, members, unsent, executeMembers)
	}
	if u.needsStaging(root, members) {
		return u.stagePackage(ctx, root)
	}
	if !u.commits.hasRoom(u.measureSave(root, members)) {
		return errPostponed
	}
	u.batchPackage(ctx, root, members, executeMembers)
	return nil
}

func (u *uploader) needsStaging(root *tree.Node, members []*tree.Node) bool {
	operationCount, refCount := u.measureSave(root, members)
	return root.IsDirectory() && (operationCount > cmp.Or(u.config.MaxPackageOperationCount, maxPackageOperationCount) || refCount > api.MaxRefsPerCommit)
}

func (u *uploader) batchPackage(ctx context.Context, root *tree.Node, members []*tree.Node, executeMembers func()) {
	operationCount := len(u.commits.commit.Operations)
	u.isBatchingPackage = true
	defer func() { u.isBatchingPackage = false }()
	executeMembers()
	for _, member := range members {
		if u.commits.getAction(member) == planner.MoveRemote && member.Local.Content != member.Synced.Content && member.Remote.Content == member.Synced.Content && member.IsBeneath(root) {
			u.handleFailure(member, u.uploadNode(ctx, member)) // The planner gives a node one operation per commit.
		}
	}
	// An operation on the primary file of a group is its own guard.
	needsGuard := root.IsDirectory() || root.Local != nil && root.Remote != nil && !u.commits.isBatched(root)
	if needsGuard && len(u.commits.commit.Operations) > operationCount {
		u.copyExcludedMembers(root)
		u.addPackageGuard(root)
	}
	operations := u.commits.commit.Operations[operationCount:]
	if slices.ContainsFunc(operations, func(operation api.Operation) bool { return operation.SupersededRevision != 0 }) {
		return
	}
	for index, operation := range slices.Backward(operations) { // A deletion cannot carry the mark for its member.
		if operation.Op == api.OpPut || operation.Op == api.OpMove && root.IsDirectory() && root.Remote != nil {
			addMark(&operations[index], u.classifier.findDocumentMark(members))
			break
		}
	}
}

// copyExcludedMembers makes the new conflict copy root whole on the server, with the files of the original that this device leaves out.
func (u *uploader) copyExcludedMembers(root *tree.Node) {
	if root.Remote != nil {
		return
	}
	parentID, copyPath := getRemoteAddress(root.Local.Location)
	excluded := u.listExcludedMembers(root)
	for _, relativePath := range slices.Sorted(maps.Keys(excluded)) {
		operation := api.Operation{Op: api.OpMkdir, ParentID: parentID, Path: copyPath + "/" + relativePath}
		if member := excluded[relativePath]; !member.IsDirectory() {
			operation.Op, operation.SourceFileID, operation.SourceRevision = api.OpCopy, member.FileID, member.Revision
		}
		u.commits.appendOperation(operation, u.trees.Root(), nil)
	}
}

// isPathFree reports whether a file can be created at relativePath beneath the local directory parent.
func (u *uploader) isPathFree(parent *tree.Node, relativePath string) bool {
	name, remainder, hasRemainder := strings.Cut(relativePath, "/")
	for occupant := range u.trees.FindOccupants(tree.Local, tree.Location{Parent: parent, Name: name}) {
		if !hasRemainder || !occupant.IsDirectory() || !u.isPathFree(occupant, remainder) {
			return false
		}
	}
	return true
}

// isChangeRecent reports whether the local file of node changed within RemovalDelay, and schedules a pass for when that ends.
func (u *uploader) isChangeRecent(node *tree.Node) bool {
	if node.Local == nil || node.IsDirectory() {
		return false
	}
	info, err := u.config.Filesystem.Stat(node.GetPath(tree.Local))
	changeTime := time.Unix(0, info.ChangeTime)
	if err != nil || u.config.Now().Sub(changeTime).Abs() >= u.config.RemovalDelay {
		return false
	}
	u.queue.holdEndTime = getEarlier(u.queue.holdEndTime, changeTime.Add(u.config.RemovalDelay))
	return true
}

// addPackageGuard adds the conflict.NewGuard of root. A new package needs only to be moved onto itself.
func (u *uploader) addPackageGuard(root *tree.Node) {
	if root.Remote == nil {
		u.commits.appendOperation(u.commits.newMoveOperation(root, root.Local.Location), u.trees.Root(), nil)
		return
	}
	if root.IsDirectory() { // Other clients change a member without advancing the revision of root.
		u.commits.appendOperation(api.Operation{Op: api.OpCheck, FileID: root.FileID, BaseRevision: u.commits.getBaseRevision(root)}, u.trees.Root(), nil)
	}
	temporaryName := u.trees.FindTemporaryLocation(root.Remote.Location).Name
	for _, operation := range conflict.NewGuard(root.FileID, u.commits.getBaseRevision(root), root.Remote.Parent.FileID, root.Remote.Name, temporaryName) {
		u.commits.appendOperation(operation, u.trees.Root(), nil)
	}
}
