package engine

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/planner"
	"github.com/tessera-drive/tessera/internal/syncer/staging"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// errCannotAssemble means that a package is updated entry by entry.
var errCannotAssemble = errors.New("package cannot be assembled")

// startMemberJobs starts a job for each file among members that needs one, and then returns errPostponed.
func (e *Engine) startMemberJobs(ctx context.Context, kind jobKind, members []*tree.Node, needsJob func(*tree.Node) bool) (err error) {
	for _, member := range members {
		if member.Kind == localfs.KindFile && needsJob(member) {
			_ = e.startJob(ctx, kind, member) // If its lane is full, a later pass starts it.
			err = errPostponed
		}
	}
	return err
}

func (e *Engine) advanceMembers(ctx context.Context, members []*tree.Node) {
	pass := planner.New(e.trees, conditions{e})
	for _, member := range members {
		e.advanceNode(ctx, member, pass.PlanMember)
	}
}

// uploadPackage puts all changes of a package into one commit, once their blocks are uploaded.
func (e *Engine) uploadPackage(ctx context.Context, root *tree.Node, members []*tree.Node) error {
	if slices.ContainsFunc(members, e.isChangeRecent) {
		return errPostponed // The application may be about to write the next file of the same save.
	}
	err := e.startMemberJobs(ctx, uploadJob, members, func(member *tree.Node) bool {
		if member.Local == nil || member.Synced != nil && member.Local.Content == member.Synced.Content {
			return false
		}
		_, isUploaded := e.jobs.findUpload(member)
		return !isUploaded
	})
	if err != nil {
		return err
	}
	operationCount := len(e.batch.commit.Operations)
	if e.advanceMembers(ctx, members); len(e.batch.commit.Operations) > operationCount {
		e.addPackageGuard(root)
	}
	return nil
}

// isChangeRecent reports whether the local file of node changed within RemovalDelay, and schedules a pass for when that ends.
func (e *Engine) isChangeRecent(node *tree.Node) bool {
	if node.Local == nil || node.IsDirectory() {
		return false
	}
	info, err := e.config.Filesystem.Stat(node.GetPath(tree.Local))
	changeTime := time.Unix(0, info.ChangeTime)
	if err != nil || e.config.Now().Sub(changeTime).Abs() >= e.config.RemovalDelay {
		return false
	}
	e.queue.holdEndTime = getEarlier(e.queue.holdEndTime, changeTime.Add(e.config.RemovalDelay))
	return true
}

// addPackageGuard makes two concurrent commits to a package conflict even if they change different
// files. Moving the directory away and back requires its revision to be unchanged, and advances it.
func (e *Engine) addPackageGuard(root *tree.Node) {
	destinations := []tree.Location{root.Local.Location}
	if root.Remote != nil {
		destinations = []tree.Location{e.findTemporaryLocation(root.Remote.Location), root.Remote.Location}
	}
	for _, destination := range destinations {
		e.batch.appendOperation(e.newMoveOperation(root, destination), e.trees.Root(), nil)
	}
}

func needsDownload(node *tree.Node) bool {
	return node.Remote != nil && (node.Local == nil || node.Remote.Content != node.Local.Content)
}

// downloadPackage replaces a package in one step, once all its changed files are staged.
func (e *Engine) downloadPackage(ctx context.Context, root *tree.Node, members []*tree.Node) (err error) {
	needsJob := func(member *tree.Node) bool { return needsDownload(member) && e.jobs.findStagedPath(member) == "" }
	if err := e.startMemberJobs(ctx, downloadJob, members, needsJob); err != nil {
		return err
	}
	var current staging.Snapshot
	if root.Local != nil {
		if current, err = e.takeVerifiedSnapshot(root); err != nil {
			return err
		}
	}
	err = e.installPackage(root, current)
	if errors.Is(err, errCannotAssemble) || errors.Is(err, staging.ErrCannotLink) {
		e.advanceMembers(ctx, members)
		return nil
	}
	for _, member := range members {
		delete(e.jobs.staged, member)
	}
	return err
}

func getRelativePath(side tree.Side, root, member *tree.Node) string {
	if member == root {
		return "."
	}
	return member.GetPath(side)[len(root.GetPath(side))+1:]
}

// takeVerifiedSnapshot returns the state on disk of a subtree that matches the local tree and has no open file.
func (e *Engine) takeVerifiedSnapshot(root *tree.Node) (staging.Snapshot, error) {
	rootPath := root.GetPath(tree.Local)
	snapshot, err := e.getStagingArea(root.Local.Parent).TakeSnapshot(rootPath)
	if err != nil {
		return nil, err
	}
	unmatched := maps.Clone(snapshot)
	for _, member := range e.trees.ListSubtree(tree.Local, root) {
		relativePath := getRelativePath(tree.Local, root, member)
		if delete(unmatched, relativePath); snapshot[relativePath].Fingerprint() != member.Fingerprint {
			return nil, localfs.ErrChanged
		}
		if member.Kind == localfs.KindFile && e.config.Filesystem.IsOpen(member.GetPath(tree.Local), localfs.OpenForReading) {
			return nil, staging.ErrInUse
		}
	}
	for relativePath, info := range unmatched {
		if e.scanner.IsSyncable(rootPath+"/"+relativePath, info) {
			return nil, localfs.ErrChanged
		}
	}
	return snapshot, nil
}

func (e *Engine) installPackage(root *tree.Node, current staging.Snapshot) error {
	targetPath, err := e.prepareLocation(root.Remote.Location)
	if err != nil {
		return err
	}
	installed := slices.DeleteFunc(e.trees.ListSubtree(tree.Remote, root), conditions{e}.IsExcluded)
	entries := make([]staging.PackageEntry, len(installed))
	for index, member := range installed {
		entry := staging.PackageEntry{Path: getRelativePath(tree.Remote, root, member), Kind: member.Kind, Source: member.Remote.Target}
		if member.Kind == localfs.KindFile {
			if entry.IsDownload = needsDownload(member); entry.IsDownload {
				entry.Source = e.jobs.findStagedPath(member)
			} else {
				entry.Source = member.GetPath(tree.Local)
			}
		}
		entries[index] = entry
	}
	if entries, err = e.appendUnsyncedEntries(entries, targetPath, current); err != nil {
		return err
	}
	fingerprints, err := e.getStagingArea(root.Remote.Parent).InstallPackage(entries, targetPath, current)
	if err != nil {
		return e.convertCreationError(targetPath, err)
	}
	for _, member := range slices.Backward(e.trees.ListSubtree(tree.Local, root)) {
		e.trees.SetEntries(member, nil, nil, member.Remote)
	}
	for index, member := range installed {
		e.recordInstallation(member, fingerprints[entries[index].Path])
	}
	return nil
}

// appendUnsyncedEntries carries the ignored entries of the current package over into the new one.
func (e *Engine) appendUnsyncedEntries(entries []staging.PackageEntry, rootPath string, current staging.Snapshot) ([]staging.PackageEntry, error) {
	isDirectory := map[string]bool{}
	for _, entry := range entries {
		isDirectory[entry.Path] = entry.Kind == localfs.KindDirectory
	}
	for _, relativePath := range slices.Sorted(maps.Keys(current)) {
		info, fullPath := current[relativePath], path.Join(rootPath, relativePath)
		if e.scanner.IsSyncable(fullPath, info) {
			continue
		}
		if !isDirectory[path.Dir(relativePath)] || info.Kind != localfs.KindFile && info.Kind != localfs.KindDirectory {
			return nil, errCannotAssemble
		}
		isDirectory[relativePath] = info.Kind == localfs.KindDirectory
		entries = append(entries, staging.PackageEntry{Path: relativePath, Kind: info.Kind, Source: fullPath})
	}
	return entries, nil
}
