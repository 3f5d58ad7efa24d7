package httpapi

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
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
		if isOmitted, err := p.isOmitted(ctx, child); err != nil {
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
	if p.isComplete || primaryName == path.Base(child.Path) {
		return child, nil
	}
	return p.findEntry(ctx, shard.Selector{Path: path.Join(path.Dir(child.Path), primaryName)})
}

// isOmitted reports whether child is an unresolved conflict copy, or a companion of one.
func (p *sharedPage) isOmitted(ctx context.Context, child api.FileInfo) (bool, error) {
	marked, err := p.findMarkedEntry(ctx, child)
	if err != nil {
		return false, err
	}
	return p.isOmittedCopy(ctx, marked)
}

// checkEntryIsListed fails unless the listings of the link lead from its target to call.file.
func (h *Handler) checkEntryIsListed(ctx context.Context, call *sharedCall) error {
	page := sharedPage{call: call, shards: h.shards}
	for entry := call.file; entry.FileID != call.link.FileID; {
		isOmitted, err := page.isOmitted(ctx, entry)
		if isOmitted && err == nil {
			return accounts.ErrInvalidShareLink
		}
		if err != nil || entry.ParentID == call.link.FileID {
			return err
		}
		if entry, err = h.shards.StatFile(ctx, call.scope, shard.Selector{FileID: entry.ParentID, Seq: call.seq}); err != nil {
			return err
		}
	}
	return nil
}

// readLastState returns an entry as it is, or as it was when it was deleted. It is zero for a purged entry.
func (p *sharedPage) readLastState(ctx context.Context, fileID api.FileID) (api.FileInfo, error) {
	history, err := p.shards.ListHistory(ctx, p.call.scope, shard.Selector{FileID: fileID}, shard.Pagination{Limit: 1})
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		return api.FileInfo{}, nil
	} else if err != nil || len(history.Files) == 0 {
		return api.FileInfo{}, err
	}
	return history.Files[0], nil
}

// isOmittedCopy reports whether entry is a conflict copy that nobody has kept, by renaming it or moving it away from its original.
// A copy with the name of its original, such as an edit of a deleted file, is the only version of that name, and is listed.
func (p *sharedPage) isOmittedCopy(ctx context.Context, entry api.FileInfo) (bool, error) {
	if entry.ConflictOf == 0 || entry.ConflictOf == entry.FileID {
		return false, nil
	}
	original, err := p.readLastState(ctx, entry.ConflictOf)
	if err != nil || api.FoldName(path.Base(original.Path)) == api.FoldName(path.Base(entry.Path)) {
		return false, err
	}
	history, err := p.shards.ListHistory(ctx, p.call.scope, shard.Selector{FileID: entry.FileID}, shard.Pagination{Limit: maxConflictRevisions})
	isUnmarked := func(past api.FileInfo) bool {
		return past.ConflictOf != entry.ConflictOf && past.Op != api.ChangeDelete
	}
	if unmarkedIndex := slices.IndexFunc(history.Files, isUnmarked); unmarkedIndex >= 0 {
		history.Files, history.NextPageToken = history.Files[:unmarkedIndex], ""
	}
	wasMoved := slices.ContainsFunc(history.Files, func(past api.FileInfo) bool {
		return path.Base(past.Path) != path.Base(entry.Path) || past.ParentID != entry.ParentID && original.ParentID != entry.ParentID
	})
	return !wasMoved && history.NextPageToken == "", err
}
