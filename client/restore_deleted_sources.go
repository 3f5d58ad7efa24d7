package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// sourceSearchMargin covers the difference between the clocks of two shards, and a deletion that was committed before its copy.
const sourceSearchMargin = time.Minute

// findDeletedSources finds the moves that were a copy and a deletion, as each move between namespaces is.
// It records the contents that the device has deleted, in any namespace of this user, and that the plan does not return.
func (p *RestorePlan) findDeletedSources(ctx context.Context, written deviceWrites) error {
	first, err := p.client.ReadJournal(ctx, api.Cursor{Namespace: p.namespace, Seq: p.pastSeq, HistoryID: p.historyID}, 1)
	if err != nil || len(first.Entries) == 0 || len(written.isWrittenSize) == 0 {
		return err
	}
	namespaces, err := p.client.ListNamespaces(ctx)
	if err != nil {
		return fmt.Errorf("list the namespaces from which device %q may have moved files: %w", written.deviceID, err)
	}
	for _, namespace := range namespaces {
		cursor, isIgnored := api.Cursor{Namespace: namespace.ID, Seq: p.pastSeq, HistoryID: p.historyID}, map[api.FileID]bool{}
		if namespace.ID == p.namespace {
			isIgnored = p.findRestoredIDs()
		} else if cursor.Seq, err = p.client.FindSeq(ctx, namespace.ID, first.Entries[0].Time.Add(-sourceSearchMargin)); err != nil {
			return err
		}
		if err := p.readDeletions(ctx, cursor, written, isIgnored); err != nil {
			return err
		}
	}
	return nil
}

// readDeletions also ignores the files that the device created in the restored namespace, such as the temporary file of a save.
func (p *RestorePlan) readDeletions(ctx context.Context, cursor api.Cursor, written deviceWrites, isIgnored map[api.FileID]bool) error {
	for hasMore := true; hasMore; {
		page, err := p.client.ReadJournal(ctx, cursor, api.DefaultListLimit)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				isTemporary := cursor.Namespace == p.namespace && written.isCreated[change.FileID]
				if entry.Device == written.deviceID && change.Op == api.ChangeDelete && !isIgnored[change.FileID] && !isTemporary {
					if err := p.addDeletedContents(ctx, cursor.Namespace, entry.Seq-1, change, written); err != nil {
						return err
					}
				}
			}
			cursor.Seq = entry.Seq
		}
		hasMore = page.HasMore
	}
	return nil
}

func (p *RestorePlan) addDeletedContents(ctx context.Context, namespace api.NamespaceID, seq api.Seq, deletion api.Change, written deviceWrites) (err error) {
	var file api.FileInfo
	switch query := (Query{FileID: deletion.FileID, Seq: seq}); {
	case deletion.Kind == api.KindDirectory:
		for file, err = range p.client.List(ctx, namespace, Tree, query) {
			written.hasDeletedSource[file.ContentID] = written.isWrittenSize[file.Size]
		}
	case written.isWrittenSize[deletion.Size]:
		file, err = p.client.Stat(ctx, namespace, query)
		written.hasDeletedSource[file.ContentID] = err == nil
	}
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		return nil
	}
	return err
}
