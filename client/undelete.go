package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

// ErrNotDeleted is returned by NewUndeleteJob or its job for an entry that exists and lacks nothing that was deleted with it.
var ErrNotDeleted = errors.New("not deleted")

// PlanUndelete is NewUndeleteJob followed by RestoreJob.Plan. It changes nothing.
func (c *Client) PlanUndelete(ctx context.Context, namespaceID api.NamespaceID, entryPath string) (*RestorePlan, error) {
	job, err := c.NewUndeleteJob(ctx, namespaceID, entryPath)
	if err != nil {
		return nil, err
	}
	return job.Plan(ctx)
}

// NewUndeleteJob prepares to undo the last deletion of entryPath, or of an ancestor. It changes nothing.
// If a directory is at entryPath, as after an interrupted restore, it receives the entries that are
// still deleted, and nothing in it is replaced or deleted.
func (c *Client) NewUndeleteJob(ctx context.Context, namespaceID api.NamespaceID, entryPath string) (*RestoreJob, error) {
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
	job := &RestoreJob{template: c.newRestorePlan(namespace, last.seq-1), targetPath: entryPath}
	job.template.checksLogs = true
	job.listChanges = func(ctx context.Context, plan *RestorePlan, visit changeVisitor) error {
		return plan.readUndeletion(ctx, entryPath, visit)
	}
	job.explainEmptyPlan = func(plan *RestorePlan) error {
		if len(plan.OmittedPaths) == 0 {
			return notDeletedError
		}
		return api.NewProblem(api.CodeConflict, "%d deleted entries, such as %q, are left out because another version exists or theirs is purged; rename %q first",
			len(plan.OmittedPaths), plan.OmittedPaths[0], entryPath)
	}
	return job, nil
}

// readUndeletion lists the server's plan for the tree that was at entryPath.
func (p *RestorePlan) readUndeletion(ctx context.Context, entryPath string, visit changeVisitor) error {
	for query := (Query{Path: entryPath, Seq: p.pastSeq, Limit: api.MaxListLimit}); ; {
		page, err := callJSON[api.UndeletionPage](ctx, p.client, newNamespaceRequest(http.MethodGet, p.namespace, "/undeletion", query.encode("seq")), nil)
		if err != nil {
			return err
		}
		for _, step := range page.Steps {
			if err := visit(RestoreChange{Action: RestoreUndelete, Path: step.Path, Kind: step.Kind, operations: []api.Operation{step.Operation}}); err != nil {
				return err
			}
		}
		p.OmittedPaths = append(p.OmittedPaths, page.OmittedPaths...)
		p.EarlierDeletionCount += page.EarlierDeletionCount
		if p.currentSeq, query.PageToken = page.Seq, page.NextPageToken; query.PageToken == "" {
			return nil
		}
	}
}
