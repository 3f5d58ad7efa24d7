package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
)

// Copy copies the file or directory tree at source to destination.Path.
// destination.Seq is the base revision of a file to replace, or 0. Within a
// namespace no data is transferred. Between namespaces the bytes pass through
// this device, because a namespace accepts only bytes that it was sent.
//
// A new directory that takes several commits is built under a staging name and then renamed.
// An existing directory receives the entries that it lacks, and its packages must equal those of source. A database takes its logs along.
// Repeating an interrupted call resumes it.
func (c *Client) Copy(ctx context.Context, source, destination Location) (TreeResult, error) {
	state, err := c.newTreeCopy(ctx, source, destination, false)
	if err != nil {
		return TreeResult{}, err
	}
	err = state.copyRoot(ctx)
	return state.result, err
}

// treeCopy is the state of one Copy, or of one Move between namespaces.
type treeCopy struct {
	client              *Client
	source, destination Location
	root                api.FileInfo // of the source
	isMove              bool
	user                string
	// destinationSeq is the seq at which the destination is compared with the source.
	destinationSeq api.Seq
	// ownedSeq is the last seq at which an earlier attempt wrote. Revisions of user up to it may be replaced.
	ownedSeq api.Seq
	// stagingID is the staging directory of an earlier attempt, or 0.
	stagingID api.FileID
	// trees lists the source and the destination while the steps are planned.
	trees treePair
	steps []copyStep
	// logs are those of root.
	logs []DatabaseLog
	// newPackages are left out of steps while defersPackages is set.
	newPackages    []copyStep
	defersPackages bool
	result         TreeResult
}

// copyStep is one operation at the destination. For api.OpPut, the content of source is still to be transferred.
type copyStep struct {
	operation api.Operation
	source    api.FileInfo
}

func (c *Client) newTreeCopy(ctx context.Context, source, destination Location, isMove bool) (*treeCopy, error) {
	if source.Seq == 0 {
		namespace, err := c.GetNamespace(ctx, source.Namespace)
		if err != nil {
			return nil, err
		}
		source.Seq = namespace.Seq
	}
	root, err := c.statLocation(ctx, source)
	if err != nil {
		return nil, err
	}
	logs, err := c.ListDatabaseLogs(ctx, source.Namespace, root, source.Seq)
	if err != nil {
		return nil, err
	}
	identity, err := c.GetIdentity(ctx)
	if err != nil {
		return nil, err
	}
	namespace, err := c.GetNamespace(ctx, destination.Namespace)
	return &treeCopy{
		client: c, source: source, destination: destination, root: root, logs: logs, isMove: isMove, user: identity.User, destinationSeq: namespace.Seq,
	}, err
}

// getStagingName is the same for each attempt of one copy or move, on any device.
func (t *treeCopy) getStagingName() string {
	digest := sha256.Sum256(fmt.Appendln(nil,
		t.user, t.isMove, t.source.Namespace, t.root.FileID, t.root.Revision, api.FoldName(path.Base(t.destination.Path))))
	return fmt.Sprintf("incomplete-copy-%x", digest[:8])
}

// findDestination returns the entry at a path of the destination namespace, or the zero value.
func (t *treeCopy) findDestination(ctx context.Context, entryPath string) (api.FileInfo, error) {
	return t.client.findLocation(ctx, Location{t.destination.Namespace, entryPath, t.destinationSeq})
}

func (t *treeCopy) copyRoot(ctx context.Context) error {
	existing, err := t.findDestination(ctx, t.destination.Path)
	switch {
	case err != nil:
		return err
	case t.root.Kind != api.KindDirectory:
		return t.copyFile(ctx, existing)
	case existing.FileID == 0:
		return t.createDirectory(ctx)
	}
	if t.ownedSeq, err = t.findRenameSeq(ctx, existing); err != nil {
		return err
	}
	t.defersPackages = true
	if err := t.planTree(ctx, existing, t.planEntry); err != nil {
		return err
	}
	t.defersPackages = false
	if err := t.commitSteps(ctx, existing.FileID); err != nil {
		return err
	}
	switch err := t.copyNewPackages(ctx); {
	case err != nil || !t.isMove:
		return err
	case len(t.steps)+len(t.newPackages) > 0:
		return t.verifyCopy(ctx, existing.FileID)
	case existing.FileID == api.RootID:
		return nil
	}
	// Devices know a name of this form as a temporary one. The staging name would make the directory look like an earlier attempt.
	return t.claimEntry(ctx, existing, fmt.Sprintf("copy (moved %d)", existing.FileID))
}

// verifyCopy advances destinationSeq, and fails unless the directory directoryID has every entry of the source then.
// Other users may change it between the commits.
func (t *treeCopy) verifyCopy(ctx context.Context, directoryID api.FileID) error {
	namespace, err := t.client.GetNamespace(ctx, t.destination.Namespace)
	if err != nil {
		return err
	}
	t.destinationSeq, t.steps = namespace.Seq, nil
	directory, err := t.client.Stat(ctx, namespace.ID, Query{FileID: directoryID, Seq: namespace.Seq})
	if err == nil {
		err = t.planTree(ctx, directory, t.planChildren)
	}
	for _, step := range t.steps {
		if err == nil && step.source.FileID != 0 {
			return api.NewProblem(api.CodeConflict, "the copy of %q was changed or deleted before the copy was complete", step.source.Path)
		}
	}
	return err
}

// createDirectory copies the tree to a path that is unoccupied.
func (t *treeCopy) createDirectory(ctx context.Context) error {
	stagingPath := path.Join(path.Dir(t.destination.Path), t.getStagingName())
	staging, err := t.findDestination(ctx, stagingPath)
	if err != nil {
		return err
	}
	t.stagingID, t.ownedSeq = staging.FileID, math.MaxInt64
	if err := t.planTree(ctx, staging, t.planChildren); err != nil {
		return err
	}
	if staging.FileID == 0 && t.source.Namespace == t.destination.Namespace && len(t.steps) < treeBatchLength {
		operations := []api.Operation{{Op: api.OpMkdir, Path: t.destination.Path}}
		for _, step := range t.steps {
			step.operation.Path = path.Join(t.destination.Path, step.operation.Path)
			operations = append(operations, step.operation)
		}
		if err := t.commit(ctx, Commit{Operations: operations}); api.GetCode(err) != api.CodeTooLarge {
			return err
		}
	}
	created, err := t.client.Apply(ctx, t.destination.Namespace, api.Operation{Op: api.OpMkdir, Path: stagingPath})
	if err != nil {
		return err
	}
	directory := created.Files[0]
	if staging.FileID != 0 && directory.FileID != staging.FileID {
		return api.NewProblem(api.CodeConflict, "%q was moved or deleted during the copy", stagingPath)
	}
	if err = t.commitSteps(ctx, directory.FileID); err == nil {
		err = t.verifyCopy(ctx, directory.FileID)
	}
	if err != nil {
		return fmt.Errorf("the partial copy is in %q, and repeating the request resumes it: %w", stagingPath, err)
	}
	rename := api.Operation{Op: api.OpMove, FileID: directory.FileID, BaseRevision: directory.Revision, Destination: t.destination.Path}
	check := api.Operation{Op: api.OpCheck, FileID: directory.FileID, BaseRevision: t.destinationSeq}
	if err = t.commit(ctx, Commit{Operations: []api.Operation{check, rename}}); err == nil {
		t.result.OperationCount-- // The check changes nothing.
	}
	return err
}

// findRenameSeq returns the seq at which an earlier attempt of this move gave directory its final name, or 0.
func (t *treeCopy) findRenameSeq(ctx context.Context, directory api.FileInfo) (api.Seq, error) {
	if !t.isMove || directory.Kind != api.KindDirectory || directory.FileID == api.RootID {
		return 0, nil
	}
	var laterRevision api.Seq
	for revision, err := range t.client.List(ctx, t.destination.Namespace, History, Query{FileID: directory.FileID}) {
		if err != nil {
			return 0, err
		}
		if path.Base(revision.Path) == t.getStagingName() {
			return laterRevision, nil
		}
		laterRevision = revision.Revision
	}
	return 0, nil
}

func isSameEntry(a, b api.FileInfo) bool {
	return a.Kind == b.Kind && hasSameContent(a, b) && a.ModifiedTime.Equal(b.ModifiedTime)
}

// isOwned reports whether an earlier attempt wrote existing.
func (t *treeCopy) isOwned(existing api.FileInfo) bool {
	return existing.User == t.user && existing.Revision <= t.ownedSeq
}

// planTree calls planRoot with the two roots, while their listings are open.
func (t *treeCopy) planTree(ctx context.Context, existing api.FileInfo, planRoot func(file, existing api.FileInfo, relativePath string) error) error {
	t.trees = treePair{t.client.openTree(ctx, t.source.Namespace, t.root, t.source.Seq), t.client.openTree(ctx, t.destination.Namespace, existing, t.destinationSeq)}
	defer t.trees.close()
	return planRoot(t.root, existing, "")
}

// planEntry adds the steps that copy file over existing, which is zero if absent.
func (t *treeCopy) planEntry(file, existing api.FileInfo, relativePath string) error {
	switch {
	case existing.FileID == 0 && t.defersPackages && file.Kind == api.KindDirectory && t.isInCopiedPackage(relativePath) && !t.isInCopiedPackage(path.Dir(relativePath)):
		t.newPackages = append(t.newPackages, copyStep{api.Operation{Path: relativePath}, file})
		return nil
	case existing.FileID == 0:
		t.addStep(file, api.Operation{Path: relativePath})
	case file.Kind == api.KindDirectory && existing.Kind == api.KindDirectory, isSameEntry(file, existing):
	case t.isOwned(existing):
		t.addDeletion(existing)
		return t.planEntry(file, api.FileInfo{}, relativePath)
	default:
		conflict := api.NewProblem(api.CodeConflict, "%q exists with revision %d, and differs from %q", existing.Path, existing.Revision, file.Path)
		conflict.CurrentRevision = &existing.Revision
		return conflict
	}
	if file.Kind != api.KindDirectory {
		return nil
	}
	return t.planChildren(file, existing, relativePath)
}

func (t *treeCopy) planChildren(directory, existing api.FileInfo, relativePath string) error {
	var lostEntries []api.FileInfo // The source has lost these since the earlier attempt.
	isInSource := map[string]bool{}
	isOtherPackage := existing.FileID != 0 && t.isInCopiedPackage(relativePath) && t.stagingID == 0 && !t.isOwned(existing)
	err := t.trees.forEachChild(directory, existing, func(child, existingChild api.FileInfo) error {
		if isOtherPackage && (child.FileID == 0 || existingChild.FileID == 0) {
			return api.NewProblem(api.CodeConflict, "%q belongs to another version of the package; only one of the two has %q",
				existing.Path, path.Base(cmp.Or(child.Path, existingChild.Path)))
		}
		// The staging directory is listed if the destination is within the source.
		if child.FileID != 0 && (t.source.Namespace != t.destination.Namespace || child.FileID != t.stagingID) {
			isInSource[path.Base(child.Path)] = true
			return t.planEntry(child, existingChild, path.Join(relativePath, path.Base(child.Path)))
		}
		if existingChild.FileID != 0 && t.isOwned(existingChild) {
			lostEntries = append(lostEntries, existingChild)
		}
		return nil
	})
	// Once the copy had its final name, a user may have deleted a source as a duplicate. Only an obsolete part of a package or database is then deleted.
	for _, entry := range lostEntries {
		if t.stagingID != 0 || isInPackage(directory.Path) || isInSource[companions.GetPrimaryName(path.Base(entry.Path))] {
			t.addDeletion(entry)
		}
	}
	return err
}

func isInPackage(directoryPath string) bool {
	return slices.ContainsFunc(strings.Split(directoryPath, "/"), func(name string) bool { return companions.IsPackageExtension(strings.ToLower(path.Ext(name))) })
}

// claimEntry gives the equal destination of a move a new revision. An unfinished move of its
// directory then no longer owns it, and a move in the opposite direction cannot delete it.
func (t *treeCopy) claimEntry(ctx context.Context, file api.FileInfo, temporaryName string) error {
	var commit Commit
	for _, name := range [...]string{temporaryName, path.Base(file.Path)} {
		commit.Operations = append(commit.Operations, api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, DestinationParentID: file.ParentID, Destination: name})
	}
	return t.commit(ctx, commit)
}

func (t *treeCopy) addDeletion(existing api.FileInfo) {
	t.steps = append(t.steps, copyStep{operation: api.NewDeleteOperation(existing, min(t.ownedSeq, t.destinationSeq))})
}

func (t *treeCopy) addStep(file api.FileInfo, operation api.Operation) {
	switch {
	case file.Kind == api.KindDirectory:
		operation.Op = api.OpMkdir
	case t.source.Namespace == t.destination.Namespace:
		operation.Op, operation.Source, operation.SourceRevision = api.OpCopy, file.Path, t.source.Seq
	case file.Kind == api.KindSymlink:
		operation.Op, operation.Attributes = api.OpSymlink, file.Attributes
	default:
		operation.Op, operation.Attributes = api.OpPut, file.Attributes
	}
	t.steps = append(t.steps, copyStep{operation, file})
}
