package resolution

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	// maxPackageEntries bounds the memory of one plan.
	maxPackageEntries = 100_000
	// maxVersionsPerPlan bounds the time of one plan, which reads about ten entries for each version.
	maxVersionsPerPlan = 64
	// maxCopyNameBytes leaves room for the suffix of a log.
	maxCopyNameBytes = api.MaxNameBytes - len("-journal")
)

// version is a document as of one seq. Its root is the package or the primary file.
type version struct {
	root api.FileInfo
	seq  api.Seq
}

type planner struct {
	Namespace
	request api.ResolutionRequest
	plan    api.ResolutionPlan
	// isWritten holds the folded paths of the documents that the plan writes.
	isWritten map[string]bool
}

// Plan returns one commit that ends request.Marks. It conflicts if a document that it writes has changed since request.Seq.
func (n Namespace) Plan(ctx context.Context, request api.ResolutionRequest) (api.ResolutionPlan, error) {
	if err := request.Validate(); err != nil {
		return api.ResolutionPlan{}, err
	}
	p := &planner{Namespace: n, request: request, isWritten: map[string]bool{}}
	for index := range request.Marks { // The ends come first, because their bases tell whether an entry exists.
		p.plan.Operations = append(p.plan.Operations, request.Marks[index].NewEndOperation(request.Seq))
	}
	if request.Keep == api.KeepCurrent {
		return p.plan, nil
	}
	marks := selectOneMarkPerPackage(request.Marks)
	if len(marks) > maxVersionsPerPlan {
		return api.ResolutionPlan{}, api.NewProblem(api.CodeTooLarge, "the marks name %d files and packages, the limit is %d", len(marks), maxVersionsPerPlan)
	}
	isPlanned := map[shard.Selector]bool{}
	for _, mark := range marks {
		root, err := n.findSupersededRoot(ctx, mark)
		if key := (shard.Selector{FileID: root.FileID, Seq: mark.SupersededSeq}); err == nil && !isPlanned[key] {
			isPlanned[key] = true
			err = p.addVersion(ctx, mark, version{root, mark.SupersededSeq})
		}
		if err != nil {
			return api.ResolutionPlan{}, err
		}
		if len(p.plan.Operations) > api.MaxOperationsPerCommit {
			return api.ResolutionPlan{}, api.NewProblem(api.CodeTooLarge,
				"keeping %q takes more than %d operations; use `tessera cp` or `tessera restore` with --revision %d, and then keep the current version",
				root.Path, api.MaxOperationsPerCommit, mark.SupersededSeq)
		}
	}
	return p.plan, nil
}

// selectOneMarkPerPackage omits each mark that names the same version of a package as an earlier one.
func selectOneMarkPerPackage(marks []api.Conflict) (selected []*api.Conflict) {
	isSelected := map[shard.Selector]bool{}
	for index := range marks {
		mark := &marks[index]
		key := shard.Selector{Path: getPackageOrOwnPath(mark.Original), Seq: mark.SupersededSeq}
		if key.Path == mark.Original.Path || !isSelected[key] {
			isSelected[key], selected = true, append(selected, mark)
		}
	}
	return selected
}

// addVersion writes past over the document of mark, or beside it.
func (p *planner) addVersion(ctx context.Context, mark *api.Conflict, past version) error {
	current, err := p.findSuccessorRoot(ctx, mark, past.root, p.request.Seq)
	if err != nil {
		return err
	}
	parent, name, err := p.findLocation(ctx, current, past.root)
	if err != nil {
		return err
	}
	if p.request.Keep == api.KeepBoth {
		current = api.FileInfo{}
		if name, err = p.findCopyName(ctx, parent, name, mark.Original); err != nil {
			return err
		}
		p.plan.CopyPaths = append(p.plan.CopyPaths, path.Join(parent.Path, name))
	}
	targetPath := path.Join(parent.Path, name)
	if p.isWritten[api.FoldName(targetPath)] {
		return api.NewProblem(api.CodeInvalidRequest, "the marks name several superseded versions of %q, expected one", targetPath)
	}
	p.isWritten[api.FoldName(targetPath)] = true
	if occupant, err := p.findEntry(ctx, shard.Selector{Path: targetPath, Seq: p.request.Seq}); err != nil {
		return err
	} else if occupant.FileID != current.FileID {
		return api.NewProblem(api.CodeAlreadyExists, "another entry is now called %q; rename it, or keep both versions", targetPath)
	}
	sources, err := p.listTree(ctx, past.root, past.seq, name)
	if err != nil {
		return err
	}
	targets, err := p.listTree(ctx, current, p.request.Seq, name)
	if err != nil {
		return err
	}
	sourceCompanions, targetCompanions, err := p.listCompanions(ctx, past, current, parent, name)
	if err != nil {
		return err
	}
	sources, targets = append(sources, sourceCompanions...), append(targets, targetCompanions...)
	if err := p.checkLaterChanges(ctx, mark, past.root, name, listReplacedEntries(targets, sources)); err != nil {
		return err
	}
	p.addReplacement(parent.FileID, sources, past.seq, targets)
	return nil
}

// findSuccessorRoot returns the entry that has the role of pastRoot as of seq. Its FileID is 0 if the document is deleted.
func (p *planner) findSuccessorRoot(ctx context.Context, mark *api.Conflict, pastRoot api.FileInfo, seq api.Seq) (api.FileInfo, error) {
	marked, err := p.findEntry(ctx, shard.Selector{FileID: mark.Copy.FileID, Seq: seq})
	if marked.Kind == api.KindDirectory && pastRoot.Kind != api.KindDirectory { // The save renamed a directory over that of pastRoot.
		if successor, err := p.findEntry(ctx, shard.Selector{Path: pastRoot.Path, Seq: seq}); err != nil || successor.Kind != api.KindDirectory {
			return successor, err
		}
		return api.FileInfo{}, nil
	}
	if err != nil || marked.FileID != 0 && pastRoot.FileID == mark.Original.FileID {
		return marked, err
	}
	if marked.FileID != 0 {
		rootPath := getPrimaryPath(marked.Path)
		if pastRoot.Kind == api.KindDirectory {
			rootPath = getPackageOrOwnPath(marked)
		}
		if root, err := p.findEntry(ctx, shard.Selector{Path: rootPath, Seq: seq}); err != nil || root.Kind == pastRoot.Kind {
			return root, err
		}
	}
	if mark.Copy.FileID != mark.Original.FileID && pastRoot.FileID == mark.Original.FileID {
		return api.FileInfo{}, nil // The superseded revision belongs to another file, whose later revisions the user has not seen.
	}
	return p.findEntry(ctx, shard.Selector{FileID: pastRoot.FileID, Seq: seq})
}

// findLocation returns the parent and name of current or, if that is deleted, of pastRoot. A deleted parent has only a path.
func (p *planner) findLocation(ctx context.Context, current, pastRoot api.FileInfo) (parent api.FileInfo, name string, err error) {
	if current.FileID == 0 {
		current = pastRoot
	}
	if parent, err = p.findEntry(ctx, shard.Selector{FileID: current.ParentID, Seq: p.request.Seq}); parent.FileID == 0 {
		return api.FileInfo{}, current.Path, err
	}
	return parent, path.Base(current.Path), nil
}

// findCopyName returns an unoccupied name such as "cut (conflict ana revision-12 2027-01-08).prproj".
func (p *planner) findCopyName(ctx context.Context, parent api.FileInfo, name string, superseded api.FileInfo) (string, error) {
	directory, baseName := path.Split(name)
	author := names.Author{User: superseded.User, Device: fmt.Sprintf("revision-%d", superseded.Revision)}
	for attempt := 1; ; attempt++ {
		copyName := names.FormatConflictName(baseName, author, superseded.Time, attempt)
		if len(copyName) > maxCopyNameBytes {
			copyName = names.FormatConflictName(names.TruncateName(baseName, api.MaxNameBytes/2), author, superseded.Time, attempt)
		}
		copyPath := path.Join(parent.Path, directory, copyName)
		occupant, err := p.findEntry(ctx, shard.Selector{Path: copyPath, Seq: p.request.Seq})
		if err != nil || occupant.FileID == 0 && !p.isWritten[api.FoldName(copyPath)] {
			return directory + copyName, err
		}
	}
}

// listCompanions returns the companions of past and of current, with the paths that they need beside name in parent.
func (p *planner) listCompanions(ctx context.Context, past version, current, parent api.FileInfo, name string) (sources, targets []api.FileInfo, err error) {
	if past.root.Kind != api.KindFile {
		return nil, nil, nil
	}
	for _, companionName := range companions.ListCompanionNames(path.Base(past.root.Path)) {
		targetName := companions.RenameCompanion(companionName, name)
		source, err := p.findEntry(ctx, shard.Selector{Path: path.Join(path.Dir(past.root.Path), companionName), Seq: past.seq})
		if err != nil {
			return nil, nil, err
		}
		target, err := p.findEntry(ctx, shard.Selector{Path: path.Join(parent.Path, targetName), Seq: p.request.Seq})
		if err != nil {
			return nil, nil, err
		}
		if source.Kind != api.KindFile && target.Kind != api.KindFile {
			continue
		}
		if isCompanion, err := p.confirmCompanion(ctx, companionName, []api.FileInfo{past.root, current}, source, target); err != nil {
			return nil, nil, err
		} else if !isCompanion {
			continue
		}
		if source.Path = targetName; source.Kind == api.KindFile {
			sources = append(sources, source)
		}
		if target.Path = targetName; target.Kind == api.KindFile && current.FileID != 0 {
			targets = append(targets, target)
		}
	}
	return sources, targets, nil
}

// addReplacement turns targets into sources, which are read as of sourceSeq. Both have paths relative to parentID, parents first.
func (p *planner) addReplacement(parentID api.FileID, sources []api.FileInfo, sourceSeq api.Seq, targets []api.FileInfo) {
	sourceKinds, keptTargets := map[string]api.Kind{}, map[string]api.FileInfo{}
	for _, source := range sources {
		sourceKinds[api.FoldName(source.Path)] = source.Kind
	}
	deletedPrefix := "/" // No relative path has it.
	for _, target := range targets {
		operation := api.NewDeleteOperation(target, p.request.Seq)
		switch {
		case strings.HasPrefix(target.Path, deletedPrefix):
			continue
		case sourceKinds[api.FoldName(target.Path)] != target.Kind:
			deletedPrefix = target.Path + "/"
		default:
			if keptTargets[api.FoldName(target.Path)], operation.Op = target, api.OpCheck; target.ParentID != parentID {
				continue // The check of the package covers its members.
			}
		}
		p.plan.Operations = append(p.plan.Operations, operation)
	}
	for _, source := range sources {
		operation := api.Operation{Op: api.OpCopy, ParentID: parentID, Path: source.Path, SourceFileID: source.FileID, SourceRevision: sourceSeq}
		switch target, exists := keptTargets[api.FoldName(source.Path)]; {
		case exists && hasSameContent(target, source):
			continue
		case exists:
			operation.FileID, operation.BaseRevision, operation.ParentID, operation.Path = target.FileID, target.Revision, 0, ""
		case source.Kind == api.KindDirectory:
			operation = api.Operation{Op: api.OpMkdir, ParentID: parentID, Path: source.Path}
		}
		p.plan.Operations = append(p.plan.Operations, operation)
	}
}
