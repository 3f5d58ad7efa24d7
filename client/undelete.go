package client

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/tessera-drive/tessera/api"
)

// ErrNotDeleted is returned by PlanUndelete for an entry that exists and lacks nothing that was deleted with it.
var ErrNotDeleted = errors.New("not deleted")

// PlanUndelete lists the changes that undo the last deletion of entryPath, or of an ancestor. It changes nothing.
// If a directory is at entryPath, as after an interrupted restore, it receives the entries that are
// still deleted, and nothing in it is replaced or deleted.
func (c *Client) PlanUndelete(ctx context.Context, namespaceID api.NamespaceID, entryPath string) (*RestorePlan, error) {
	namespace, err := c.GetNamespace(ctx, namespaceID)
	if err != nil {
		return nil, err
	}
	current, err := c.statLocation(ctx, Location{namespaceID, entryPath, namespace.Seq})
	if err != nil && api.GetCode(err) != api.CodeNotFound {
		return nil, err
	}
	notDeletedError := fmt.Errorf("%q is %w", entryPath, ErrNotDeleted)
	if entryPath == "" || current.FileID != 0 && current.Kind != api.KindDirectory {
		return nil, notDeletedError
	}
	last, err := c.findLastDeletion(ctx, namespaceID, entryPath)
	switch {
	case err != nil:
		return nil, err
	case current.FileID != 0 && last.entry.Kind != api.KindDirectory:
		return nil, notDeletedError
	case last.seq == 0:
		return nil, api.NewProblem(api.CodeNotFound, "namespace %q has no deleted entry at %q", namespace.Name, entryPath)
	case last.entry.Kind != api.KindDirectory:
		return c.planRestoreOf(ctx, namespace, last.entry, Location{namespaceID, entryPath, last.seq - 1})
	}
	state := undeletion{plan: c.newRestorePlan(namespace, last.seq-1), kindByPath: map[string]api.Kind{}, isRestored: map[api.FileID]bool{}}
	if err := state.planDirectory(ctx, current, last); err != nil {
		return nil, err
	}
	if len(state.plan.Changes) == 0 {
		return nil, notDeletedError
	}
	return state.plan, state.plan.updateLocks(ctx)
}

// undeletion is the state of PlanUndelete for a directory.
type undeletion struct {
	plan *RestorePlan
	// kindByPath has the folded paths of existing and planned entries.
	kindByPath map[string]api.Kind
	// isRestored has the planned entries, and those that were undeleted earlier and may have been moved or deleted since.
	isRestored map[api.FileID]bool
}

func (u *undeletion) planDirectory(ctx context.Context, current api.FileInfo, last deletion) error {
	u.kindByPath[api.FoldName(path.Dir(last.entry.Path))] = api.KindDirectory // A commit creates missing ancestors.
	if current.FileID != 0 {
		if err := u.recordExistingEntries(ctx, current, last.seq); err != nil {
			return err
		}
	}
	earlierParts, err := u.plan.listEarlierParts(ctx, last)
	if err != nil {
		return err
	}
	for _, part := range append([]deletion{last}, earlierParts...) {
		u.plan.pastSeq = part.seq - 1
		if err := u.walkTree(ctx, part.entry, part.seq-1, func(entry api.FileInfo) { u.addEntry(entry, part.seq-1) }); err != nil {
			return err
		}
	}
	return nil
}

func (u *undeletion) recordExistingEntries(ctx context.Context, directory api.FileInfo, deletionSeq api.Seq) error {
	for cursor := (api.Cursor{Namespace: u.plan.namespace, Seq: deletionSeq, HistoryID: u.plan.historyID}); cursor.Seq < u.plan.currentSeq; {
		page, err := u.plan.client.ReadJournal(ctx, cursor, api.MaxListLimit)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				u.isRestored[change.FileID] = true
			}
			cursor.Seq = entry.Seq
		}
	}
	return u.walkTree(ctx, directory, u.plan.currentSeq, func(entry api.FileInfo) {
		u.kindByPath[api.FoldName(entry.Path)], u.isRestored[entry.FileID] = entry.Kind, true
	})
}

// walkTree calls visit with root and its descendants as of seq, parents first.
func (u *undeletion) walkTree(ctx context.Context, root api.FileInfo, seq api.Seq, visit func(api.FileInfo)) error {
	if visit(root); root.Kind != api.KindDirectory {
		return nil
	}
	for entry, err := range u.plan.client.List(ctx, u.plan.namespace, Tree, Query{Path: root.Path, Seq: seq, Limit: api.MaxListLimit}) {
		if err != nil {
			return err
		}
		visit(entry)
	}
	return nil
}

func (u *undeletion) addEntry(entry api.FileInfo, seq api.Seq) {
	foldedPath := api.FoldName(entry.Path)
	if u.isRestored[entry.FileID] || u.kindByPath[foldedPath] != "" || u.kindByPath[path.Dir(foldedPath)] != api.KindDirectory {
		return
	}
	u.kindByPath[foldedPath], u.isRestored[entry.FileID] = entry.Kind, true
	u.plan.Changes = append(u.plan.Changes, newUndeleteChange(entry, entry.Path, seq))
}
