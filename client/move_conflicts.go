package client

import (
	"context"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// copyConflicts marks the conflicts of the source tree at the destination. A conflict whose original
// is deleted becomes a conflict with a deletion. One whose original stays in the source namespace ends.
func (t *treeCopy) copyConflicts(ctx context.Context) error {
	conflicts, err := t.client.ListConflicts(ctx, t.source.Namespace)
	if err != nil {
		return err
	}
	findCounterpart := func(source api.FileInfo) (api.FileInfo, error) {
		if !strings.HasPrefix(source.Path+"/", t.root.Path+"/") {
			return api.FileInfo{}, nil
		}
		return t.client.findLocation(ctx, Location{Namespace: t.destination.Namespace, Path: t.destination.Path + source.Path[len(t.root.Path):]})
	}
	for _, conflict := range conflicts {
		conflictCopy, err := findCounterpart(conflict.Copy)
		original := conflictCopy
		if err == nil && conflictCopy.FileID != 0 && conflict.Original.Op == "" {
			original, err = findCounterpart(conflict.Original)
		}
		if err == nil && original.FileID != 0 && conflictCopy.ConflictOf == 0 {
			_, err = t.client.Apply(ctx, t.destination.Namespace, api.Operation{
				Op: api.OpMove, FileID: conflictCopy.FileID, BaseRevision: conflictCopy.Revision,
				DestinationParentID: conflictCopy.ParentID, Destination: path.Base(conflictCopy.Path), ConflictOf: original.FileID,
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
