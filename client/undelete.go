package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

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
	}
	plan := c.newRestorePlan(namespace, last.seq-1)
	plan.checksLogs = true
	switch err := plan.readUndeletion(ctx, entryPath); {
	case err != nil:
		return nil, err
	case len(plan.Changes) > 0:
		return plan, plan.updateLocks(ctx)
	case len(plan.OmittedPaths) > 0:
		return nil, api.NewProblem(api.CodeConflict, "%d deleted entries, such as %q, are left out because another version exists; rename %q first",
			len(plan.OmittedPaths), plan.OmittedPaths[0], entryPath)
	}
	return nil, notDeletedError
}

// readUndeletion adds the server's plan for the tree that was at entryPath.
func (p *RestorePlan) readUndeletion(ctx context.Context, entryPath string) error {
	for query := (Query{Path: entryPath, Seq: p.pastSeq, Limit: api.MaxListLimit}); ; {
		page, err := callJSON[api.UndeletionPage](ctx, p.client, newNamespaceRequest(http.MethodGet, p.namespace, "/undeletion", query.encode("seq")), nil)
		if err != nil {
			return err
		}
		for _, step := range page.Steps {
			p.Changes = append(p.Changes, RestoreChange{Action: RestoreUndelete, Path: step.Path, Kind: step.Kind, operations: []api.Operation{step.Operation}})
		}
		p.OmittedPaths = append(p.OmittedPaths, page.OmittedPaths...)
		p.EarlierDeletionCount += page.EarlierDeletionCount
		if p.currentSeq, query.PageToken = page.Seq, page.NextPageToken; query.PageToken == "" {
			return nil
		}
	}
}
