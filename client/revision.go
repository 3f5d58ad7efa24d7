package client

import (
	"context"

	"github.com/tessera-drive/tessera/api"
)

// StatRevision returns the entry whose History is listed at past.Path, as of past.Seq. The result has the path
// that it had then. If that entry did not exist at past.Seq, the result is the one that was at past.Path.
// For a directory, and for an entry that was moved away from past.Path, the path has priority unless the history lists past.Seq.
// The path also has priority if past.Seq is a revision of the entry that was there, unless the history of a file lists it too.
func (c *Client) StatRevision(ctx context.Context, past Location) (api.FileInfo, error) {
	if past.Path == "" || past.Seq == 0 {
		return c.statLocation(ctx, past)
	}
	last, err := c.findLastEvent(ctx, past.Namespace, past.Path)
	if err != nil {
		return api.FileInfo{}, err
	}
	if last.FileID == 0 {
		return c.statLocation(ctx, past)
	}
	revision, err := c.Stat(ctx, past.Namespace, Query{FileID: last.FileID, Seq: past.Seq})
	if api.GetCode(err) == api.CodeNotFound {
		return c.statLocation(ctx, past)
	}
	if err != nil {
		return api.FileInfo{}, err
	}
	isListed := revision.Revision == past.Seq
	if isDirectory := revision.Kind == api.KindDirectory; isDirectory || !isListed {
		if occupant, err := c.findLocation(ctx, past); err != nil || occupant.Revision == past.Seq || occupant.FileID != 0 && isDirectory && !isListed {
			return occupant, err
		}
	}
	if isListed {
		return revision, nil
	}
	if last.Op != api.ChangeDelete {
		if last, err = c.Stat(ctx, past.Namespace, Query{FileID: last.FileID}); err != nil {
			return api.FileInfo{}, err
		}
	}
	if api.FoldName(last.Path) != api.FoldName(past.Path) {
		return c.statLocation(ctx, past)
	}
	return revision, nil
}

// findLastEvent returns the newest item of the History at entryPath, or the zero value if there is none.
func (c *Client) findLastEvent(ctx context.Context, namespace api.NamespaceID, entryPath string) (api.FileInfo, error) {
	page, err := c.ListPage(ctx, namespace, History, Query{Path: entryPath, Limit: 1})
	if err == nil && len(page.Files) > 0 {
		return page.Files[0], nil
	} else if api.GetCode(err) == api.CodeNotFound {
		err = nil
	}
	return api.FileInfo{}, err
}
