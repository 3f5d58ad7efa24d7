package resolution

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// A mark presents a choice between two versions of a document: the superseded one, and the one that its save committed.
// The caller need not have seen any other, so a plan replaces or removes only entries of the second.

func hasSameContent(left, right api.FileInfo) bool {
	return left.Kind == right.Kind && left.ContentID == right.ContentID && left.Target == right.Target && left.IsExecutable == right.IsExecutable
}

func indexByFoldedPath(files []api.FileInfo) map[string]api.FileInfo {
	filesByPath := make(map[string]api.FileInfo, len(files))
	for _, file := range files {
		filesByPath[api.FoldName(file.Path)] = file
	}
	return filesByPath
}

// listReplacedEntries returns the elements of targets whose content sources does not have at the same path.
func listReplacedEntries(targets, sources []api.FileInfo) []api.FileInfo {
	sourcesByPath := indexByFoldedPath(sources)
	return slices.DeleteFunc(slices.Clone(targets), func(target api.FileInfo) bool {
		return hasSameContent(target, sourcesByPath[api.FoldName(target.Path)])
	})
}

// checkLaterChanges returns api.CodeInvalidState unless each of replacedEntries belongs to the save of mark. Their paths give the root rootName.
func (p *planner) checkLaterChanges(ctx context.Context, mark *api.Conflict, pastRoot api.FileInfo, rootName string, replacedEntries []api.FileInfo) error {
	if len(replacedEntries) == 0 {
		return nil
	}
	markedEntries, err := p.listMarkedVersion(ctx, mark, pastRoot, rootName)
	if err != nil {
		return err
	}
	markedByPath := indexByFoldedPath(markedEntries)
	for _, replaced := range replacedEntries {
		marked := markedByPath[api.FoldName(replaced.Path)]
		if !hasSameContent(replaced, marked) {
			return api.NewProblem(api.CodeInvalidState, "%q was changed or added since the marked save, revision %d; keep both versions, or the current one", replaced.Path, mark.MarkSeq)
		}
		if err := p.checkInterveningChanges(ctx, mark, marked, path.Dir(marked.Path) != path.Dir(rootName)); err != nil {
			return err
		}
	}
	return nil
}

// listMarkedVersion returns the entries of the document as of mark.MarkSeq, with the paths that they have if its root is called rootName.
func (p *planner) listMarkedVersion(ctx context.Context, mark *api.Conflict, pastRoot api.FileInfo, rootName string) ([]api.FileInfo, error) {
	root, err := p.findSuccessorRoot(ctx, mark, pastRoot, mark.MarkSeq)
	if err != nil {
		return nil, err
	}
	entries, err := p.listTree(ctx, root, mark.MarkSeq, rootName)
	if err != nil || root.Kind != api.KindFile {
		return entries, err
	}
	for _, companionName := range companions.ListCompanionNames(path.Base(root.Path)) {
		companion, err := p.findEntry(ctx, shard.Selector{Path: path.Join(path.Dir(root.Path), companionName), Seq: mark.MarkSeq})
		if err != nil {
			return nil, err
		}
		if companion.Path = companions.RenameCompanion(companionName, rootName); companion.Kind == api.KindFile {
			entries = append(entries, companion)
		}
	}
	return entries, nil
}

// checkInterveningChanges covers a save that took several commits. It refuses to replace marked if another user than
// the author of that save has written it, or moved it as a package member, between mark.SupersededSeq and mark.MarkSeq.
func (p *planner) checkInterveningChanges(ctx context.Context, mark *api.Conflict, marked api.FileInfo, isPackageMember bool) error {
	for pagination := (shard.Pagination{}); marked.Revision > mark.SupersededSeq && mark.MarkSeq > mark.SupersededSeq+1; {
		page, err := p.Shards.ListHistory(ctx, p.Scope, shard.Selector{FileID: marked.FileID}, pagination)
		if err != nil {
			return err
		}
		for _, revision := range page.Files {
			if revision.Revision <= mark.SupersededSeq {
				return nil
			}
			isChange := revision.Op == api.ChangeCreate || revision.Op == api.ChangeUpdate || revision.Op == api.ChangeMove && isPackageMember
			if isChange && revision.Revision < mark.MarkSeq && revision.User != mark.Copy.User {
				return api.NewProblem(api.CodeInvalidState, "%s has changed %q since the superseded version, as revision %d; keep both versions, or the current one", revision.User, marked.Path, revision.Revision)
			}
		}
		if pagination.Token = page.NextPageToken; pagination.Token == "" {
			break
		}
	}
	return nil
}
