package httpapi

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxConflictRevisions bounds the history that is read for one conflict copy. A copy with more revisions is listed.
const maxConflictRevisions = 256

// sharedPage decides which entries of one page of a shared directory a visitor sees.
type sharedPage struct {
	call   *sharedCall
	shards *shard.Client
	byName map[string]*api.FileInfo
	// isComplete is set if the page has all children of the directory.
	isComplete bool
}

// selectListedChildren omits the unresolved conflict copies among children, with their companions.
func (p *sharedPage) selectListedChildren(ctx context.Context, children []api.FileInfo) ([]api.SharedFile, error) {
	p.byName = make(map[string]*api.FileInfo, len(children))
	for index := range children {
		p.byName[path.Base(children[index].Path)] = &children[index]
	}
	listed := []api.SharedFile{}
	for _, child := range children {
		marked, err := p.findMarkedEntry(ctx, child)
		if err != nil {
			return nil, err
		}
		if isOmitted, err := p.isOmittedCopy(ctx, marked); err != nil {
			return nil, err
		} else if !isOmitted {
			listed = append(listed, convertSharedFile(child))
		}
	}
	return listed, nil
}

// findEntry returns the zero value if the entry does not exist.
func (p *sharedPage) findEntry(ctx context.Context, selector shard.Selector) (api.FileInfo, error) {
	selector.Seq = p.call.seq
	entry, err := p.shards.StatFile(ctx, p.call.scope, selector)
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged || code == api.CodeInvalidPath {
		return api.FileInfo{}, nil
	}
	return entry, err
}

// findMarkedEntry returns the entry whose conflict mark applies to child: itself, or the file that it accompanies.
func (p *sharedPage) findMarkedEntry(ctx context.Context, child api.FileInfo) (api.FileInfo, error) {
	if child.ConflictOf != 0 || child.Kind != api.KindFile {
		return child, nil
	}
	primaryName := companions.GetPrimaryName(path.Base(child.Path))
	if primary := p.byName[primaryName]; primary != nil {
		return *primary, nil
	}
	if p.isComplete {
		return child, nil
	}
	return p.findEntry(ctx, shard.Selector{Path: path.Join(p.call.file.Path, primaryName)})
}

// isOmittedCopy reports whether entry is a conflict copy beside its original. A user who has renamed a copy has kept it.
func (p *sharedPage) isOmittedCopy(ctx context.Context, entry api.FileInfo) (bool, error) {
	if entry.ConflictOf == 0 || entry.ConflictOf == entry.FileID {
		return false, nil
	}
	original, err := p.findEntry(ctx, shard.Selector{FileID: entry.ConflictOf})
	if err != nil || original.ParentID != entry.ParentID {
		return false, err
	}
	history, err := p.shards.ListHistory(ctx, p.call.scope, shard.Selector{FileID: entry.FileID}, shard.Pagination{Limit: maxConflictRevisions})
	isUnmarked := func(past api.FileInfo) bool {
		return past.ConflictOf != entry.ConflictOf && past.Op != api.ChangeDelete
	}
	if unmarkedIndex := slices.IndexFunc(history.Files, isUnmarked); unmarkedIndex >= 0 {
		history.Files, history.NextPageToken = history.Files[:unmarkedIndex], ""
	}
	wasRenamed := slices.ContainsFunc(history.Files, func(past api.FileInfo) bool { return path.Base(past.Path) != path.Base(entry.Path) })
	return !wasRenamed && history.NextPageToken == "", err
}
