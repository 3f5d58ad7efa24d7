package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

const (
	// parallelUploadCount bounds the files that one commit reads at once.
	parallelUploadCount = 4
	// Garbage collection can remove uploaded blocks before their commit.
	maxUploadRounds = 4
)

// step is an operation of a commit. If source is set, that completes it.
type step struct {
	operation api.Operation
	source    *member
}

func (r *run) importBatch(ctx context.Context, documents []*document) error {
	var planned, changed []*document
	for _, next := range documents {
		err := ctx.Err()
		if err == nil && next.action == undecided {
			err = r.planDocument(ctx, next)
		}
		if err == nil {
			planned = append(planned, next)
		} else if err := r.handleFailure(next, err); err != nil {
			return err
		}
	}
	isLost, err := r.findLostKeptBlocks(ctx, planned)
	if err != nil {
		return err
	}
	for _, next := range planned {
		switch err := r.restoreKeptMembers(ctx, next, isLost); {
		case err != nil:
			if err := r.handleFailure(next, err); err != nil {
				return err
			}
		case next.action == keep:
			r.recordDocument(next)
		default:
			changed = append(changed, next)
		}
	}
	return r.commitOrSplit(ctx, changed)
}

// commitOrSplit halves documents until it has found those that fail.
func (r *run) commitOrSplit(ctx context.Context, documents []*document) error {
	err := r.commitDocuments(ctx, documents)
	if !isEntryError(err) {
		return err
	} else if len(documents) == 1 {
		return r.handleFailure(documents[0], err)
	}
	if err := r.commitOrSplit(ctx, documents[:len(documents)/2]); err != nil {
		return err
	}
	return r.commitOrSplit(ctx, documents[len(documents)/2:])
}

// commitDocuments commits all of documents or none.
func (r *run) commitDocuments(ctx context.Context, documents []*document) (err error) {
	var steps []step
	var size commitSize
	for _, next := range documents {
		steps = append(steps, r.listSteps(next)...)
		for _, current := range next.members {
			size.addMember(current, r.identity.Chunking)
		}
	}
	switch {
	case r.IsDryRun || len(steps) == 0:
	case len(documents) == 1 && documents[0].isPackage() && documents[0].action == create && !size.fitsOneCommit():
		err = r.createLargePackage(ctx, documents[0])
	default:
		err = r.commitSteps(ctx, steps)
	}
	for _, next := range documents {
		if err == nil {
			r.recordDocument(next)
		}
	}
	return err
}

func (r *run) listSteps(current *document) (steps []step) {
	if current.action == create && current.isPackage() {
		// Unlike a mkdir, the rename fails if another device has taken the name meanwhile.
		steps = append(r.listStagingSteps(current), step{operation: r.buildRename(current, api.FileResult{})})
		return append(steps, current.listMemberSteps(current.remoteName)[1:]...)
	}
	if steps = current.listMemberSteps(current.remoteName); current.action == create {
		steps[0].operation.ConflictOf = current.conflictOf
	} else if current.isPackage() {
		steps = append([]step{{operation: api.Operation{Op: api.OpCheck, FileID: current.members[0].base.FileID, BaseRevision: r.startSeq}}}, steps...)
	}
	return steps
}

// listMemberSteps returns the steps that write the document under name, and that check the unchanged files of a group.
func (d *document) listMemberSteps(name string) (steps []step) {
	for _, current := range d.members {
		current.announcedPath = path.Join(d.parent.remote, d.getMemberPath(current, d.remoteName))
		operation := api.Operation{FileID: current.base.FileID, BaseRevision: current.base.Revision}
		if operation.FileID == 0 {
			operation.Path = path.Join(d.parent.remote, d.getMemberPath(current, name))
		}
		if !current.isUnchanged {
			steps = append(steps, step{operation, current})
		} else if operation.Op = api.OpCheck; !d.isPackage() {
			steps = append(steps, step{operation: operation})
		}
	}
	return steps
}

// getStagingName returns a name that every client ignores, and that is the same in each attempt of this device.
func (r *run) getStagingName(current *document) string {
	hash := block.Sum([]byte(r.identity.Device + "/" + current.name))
	return fmt.Sprintf(".#import-%x", hash[:8])
}

// listStagingSteps creates an empty staging directory, in place of what an interrupted import has left.
func (r *run) listStagingSteps(current *document) (steps []step) {
	name := r.getStagingName(current)
	if leftover, isPresent := current.parent.children[api.FoldName(name)]; isPresent {
		steps = append(steps, step{operation: api.NewDeleteOperation(leftover, r.startSeq)})
	}
	return append(steps, step{operation: api.Operation{Op: api.OpMkdir, Path: path.Join(current.parent.remote, name)}})
}

// buildRename gives the staging directory its final name. staging is zero if the same commit creates it.
func (r *run) buildRename(current *document, staging api.FileResult) api.Operation {
	rename := api.Operation{
		Op: api.OpMove, FileID: staging.FileID, BaseRevision: staging.Revision,
		Destination: path.Join(current.parent.remote, current.remoteName), ConflictOf: current.conflictOf,
	}
	if staging.FileID == 0 {
		rename.Path = path.Join(current.parent.remote, r.getStagingName(current))
	}
	return rename
}

// createLargePackage fills the staging directory in several commits, and renames it if no member has changed meanwhile.
func (r *run) createLargePackage(ctx context.Context, current *document) error {
	created, err := r.sendCommit(ctx, r.listStagingSteps(current))
	if err != nil {
		return err
	}
	staging := created.Files[len(created.Files)-1]
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelUploadCount)
	steps := current.listMemberSteps(".")[1:]
	for len(steps) > 0 && groupContext.Err() == nil {
		var size commitSize
		for size.operationCount < min(len(steps), maxBatchLength) && size.totalBytes < maxBatchBytes {
			// The parent ID fails the commit if another import by this device has replaced the staging directory.
			next := &steps[size.operationCount]
			next.operation.ParentID, next.operation.Path = staging.FileID, current.getMemberPath(next.source, "")[1:]
			size.addMember(next.source, r.identity.Chunking)
		}
		part := steps[:size.operationCount]
		steps = steps[len(part):]
		group.Go(func() error { return r.commitSteps(groupContext, part) })
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	for _, next := range current.members {
		if err := r.checkUnchanged(next); err != nil {
			return err
		}
	}
	_, err = r.sendCommit(ctx, []step{{operation: r.buildRename(current, staging)}})
	return err
}

// commitSteps uploads the files of steps, and commits them if none has changed since it was listed.
func (r *run) commitSteps(ctx context.Context, steps []step) error {
	forEachFile := func(call func(ctx context.Context, source *member) error) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelUploadCount)
		for _, next := range steps {
			if next.source != nil && next.source.info.Kind == localfs.KindFile {
				group.Go(func() error { return call(ctx, next.source) })
			}
		}
		return group.Wait()
	}
	defer forEachFile(func(_ context.Context, source *member) error { source.releaseContent(); return nil }) //nolint:errcheck // It cannot fail.
	err := forEachFile(r.uploadMember)
	var missingHashes []block.Hash
	for round := 1; err == nil; round++ {
		if err = forEachFile(func(_ context.Context, source *member) error { return r.checkUnchanged(source) }); err != nil {
			break
		}
		_, err = r.sendCommit(ctx, steps)
		// A proxy may refuse a commit with its blocks as too large. Uploads adapt to its limit.
		problem, _ := errors.AsType[*api.Problem](err)
		if problem == nil || round == maxUploadRounds || problem.Code != api.CodeMissingBlocks && (problem.Code != api.CodeTooLarge || round > 1) {
			break
		}
		missingHashes = append(missingHashes, problem.MissingBlocks...)
		err = forEachFile(func(ctx context.Context, source *member) error { return r.repeatUpload(ctx, source, missingHashes) })
	}
	return err
}

func (r *run) sendCommit(ctx context.Context, steps []step) (api.CommitResult, error) {
	commit, isAttached := client.Commit{HistoryID: r.historyID}, map[block.Hash]bool{}
	for _, next := range steps {
		if next.source != nil {
			if err := r.completeOperation(&next.operation, next.source); err != nil {
				return api.CommitResult{}, err
			}
			for _, attached := range next.source.blocks {
				if !isAttached[attached.Hash] {
					commit.Blocks, isAttached[attached.Hash] = append(commit.Blocks, attached), true
				}
			}
		}
		commit.Operations = append(commit.Operations, next.operation)
	}
	result, err := r.Client.Commit(ctx, r.Namespace, commit)
	for index, file := range result.Files {
		// A commit that changes nothing returns the seq of another.
		if op := commit.Operations[index].Op; op == api.OpPut || op == api.OpSymlink {
			r.ledger.addRevision(file.Revision)
			break
		}
	}
	return result, err
}

// recordDocument adds a document that the server has, or would have after a dry run, to the result and the manifest.
func (r *run) recordDocument(current *document) {
	if current.conflictOf != 0 {
		r.addItem(&r.result.Conflicts, &r.result.ConflictCount, current.getLocalPath(), fmt.Sprintf("another entry has its name, so it is stored as %q", current.remoteName))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, next := range current.members {
		isKept := current.action == keep || next.isUnchanged
		switch {
		case next.info.Kind == localfs.KindDirectory:
			continue
		case isKept:
			r.result.UnchangedCount++
		case next.base.FileID != 0:
			r.result.UpdatedCount++
		default:
			r.result.CreatedCount++
		}
		if !isKept {
			r.result.WrittenBytes += next.getSize()
		}
		if isKept || next.isSmall() || r.IsDryRun {
			r.OnProgress(next.getSize())
		}
		if next.checksum != nil && r.manifestError == nil {
			_, r.manifestError = io.WriteString(r.Manifest, formatManifestLine(next.checksum, next.localPath))
		}
	}
}
