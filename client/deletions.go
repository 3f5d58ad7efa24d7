package client

import (
	"context"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// deletion is an entry in its last state, and the seq of the commit that deleted it or an ancestor.
type deletion struct {
	entry api.FileInfo
	seq   api.Seq
}

func isAtOrBeneath(entryPath, directoryPath string) bool {
	return strings.HasPrefix(api.FoldName(entryPath+"/"), api.FoldName(directoryPath+"/"))
}

// findLastDeletion returns the last deletion of an entry at entryPath, or the zero value. It needs two listings: Deleted
// omits the contents of a directory that has been undeleted, and History covers only the last entry at the path.
func (c *Client) findLastDeletion(ctx context.Context, namespace api.NamespaceID, entryPath string) (last deletion, err error) {
	for _, kind := range [...]ListingKind{History, Deleted} {
		var query Query
		if kind == History {
			query.Path = entryPath
		}
		for event, err := range c.List(ctx, namespace, kind, query) {
			if api.GetCode(err) == api.CodeNotFound || err == nil && event.Revision <= last.seq {
				break
			} else if err != nil {
				return last, err
			}
			if event.Op != api.ChangeDelete || !isAtOrBeneath(entryPath, event.Path) {
				continue
			}
			if entry, err := c.findLocation(ctx, Location{namespace, entryPath, event.Revision - 1}); err != nil {
				return last, err
			} else if entry.FileID != 0 {
				last = deletion{entry, event.Revision}
			}
		}
	}
	return last, nil
}
