package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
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
	plan := c.newRestorePlan(namespace, last.seq-1)
	deletions, err := plan.listDeletedTree(ctx, last)
	if err == nil && current.FileID != 0 {
		deletions, err = plan.selectMissingEntries(ctx, deletions, current)
	}
	if err != nil {
		return nil, err
	}
	for _, deleted := range deletions {
		if plan.Changes = append(plan.Changes, newUndeleteChange(deleted.entry, deleted.entry.Path, deleted.seq-1)); deleted.seq != last.seq {
			plan.EarlierCount++
		}
	}
	if len(plan.Changes) == 0 {
		return nil, notDeletedError
	}
	return plan, plan.updateLocks(ctx)
}

// packagePattern matches a path up to its first directory with an extension, which may be a package or ".git".
var packagePattern = regexp.MustCompile(`(?s)^.*?\.[a-z][\w-]*/`)

// getUnitKey is equal for entries beneath root that may be valid only together: those of a package, or a file and its companions.
func getUnitKey(root, entry api.FileInfo) string {
	relativePath := api.FoldName(strings.SplitN(entry.Path, "/", strings.Count(root.Path, "/")+1)[strings.Count(root.Path, "/")])
	if packagePath := packagePattern.FindString(strings.ToLower(relativePath)); packagePath != "" {
		return packagePath
	}
	return companions.GetPrimaryName(strings.ToLower(relativePath))
}

// listDeletedTree returns every entry that last and its earlier parts deleted, parents first. An earlier
// deletion is no such part if its device wrote to the tree afterwards, or if anyone wrote to its unit.
func (p *RestorePlan) listDeletedTree(ctx context.Context, last deletion) (deletions []deletion, err error) {
	earlierParts, deviceID, err := p.listEarlierParts(ctx, last)
	if err == nil {
		earlierParts, err = p.statParts(ctx, earlierParts)
	}
	if err != nil {
		return nil, err
	}
	var deviceWriteSeq api.Seq
	pathByID, revisionByPath, writeSeqByUnit := map[api.FileID]string{}, map[string]api.Seq{}, map[string]api.Seq{}
	isPart := func(part deletion) bool {
		foldedPath := api.FoldName(part.entry.Path)
		primaryPath := api.FoldName(companions.GetPrimaryName(part.entry.Path))
		isCheckpointedLog := strings.HasPrefix(foldedPath, primaryPath) && revisionByPath[primaryPath] > part.entry.Revision
		isVacant := pathByID[part.entry.ParentID] == path.Dir(part.entry.Path) && pathByID[part.entry.FileID] == "" && revisionByPath[foldedPath] == 0
		return isVacant && !isCheckpointedLog && part.seq > max(deviceWriteSeq, writeSeqByUnit[getUnitKey(last.entry, part.entry)])
	}
	for index, part := range append([]deletion{last}, earlierParts...) {
		if index > 0 && !isPart(part) {
			continue
		}
		err := p.walkTree(ctx, part.entry, part.seq-1, func(entry api.FileInfo) {
			unitKey := getUnitKey(last.entry, entry)
			pathByID[entry.FileID], revisionByPath[api.FoldName(entry.Path)] = entry.Path, entry.Revision
			writeSeqByUnit[unitKey], deletions = max(writeSeqByUnit[unitKey], entry.Revision), append(deletions, deletion{entry, part.seq})
			if entry.Device == deviceID {
				deviceWriteSeq = max(deviceWriteSeq, entry.Revision)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return deletions, nil
}

// selectMissingEntries returns those of deletions that are still deleted and fit into directory. It records the others in OmittedPaths.
func (p *RestorePlan) selectMissingEntries(ctx context.Context, deletions []deletion, directory api.FileInfo) (missing []deletion, err error) {
	root := deletions[0]
	isRestored, err := p.findChangedIDs(ctx, root.seq)
	if err != nil {
		return nil, err
	}
	pastByPath := make(map[string]*api.FileInfo, len(deletions))
	for index := range deletions {
		pastByPath[api.FoldName(deletions[index].entry.Path)] = &deletions[index].entry
	}
	kindByPath, hasOtherVersion := map[string]api.Kind{}, map[string]bool{}
	err = p.walkTree(ctx, directory, p.currentSeq, func(entry api.FileInfo) {
		kindByPath[api.FoldName(entry.Path)] = entry.Kind
		if past := pastByPath[api.FoldName(entry.Path)]; entry.Kind != api.KindDirectory && (past == nil || !hasSameContent(*past, entry)) {
			hasOtherVersion[getUnitKey(directory, entry)] = true
		}
	})
	for _, deleted := range deletions {
		switch entry, foldedPath := deleted.entry, api.FoldName(deleted.entry.Path); {
		case isRestored[entry.FileID], entry.Kind == api.KindDirectory && kindByPath[foldedPath] == entry.Kind:
		case kindByPath[foldedPath] != "", kindByPath[path.Dir(foldedPath)] != api.KindDirectory, hasOtherVersion[getUnitKey(root.entry, entry)]:
			p.OmittedPaths = append(p.OmittedPaths, entry.Path)
		default:
			kindByPath[foldedPath], missing = entry.Kind, append(missing, deleted)
		}
	}
	return missing, err
}

// findChangedIDs returns the entries that have a change after afterSeq.
func (p *RestorePlan) findChangedIDs(ctx context.Context, afterSeq api.Seq) (map[api.FileID]bool, error) {
	isChanged := map[api.FileID]bool{}
	for ; afterSeq < p.currentSeq; afterSeq += api.DefaultListLimit {
		entries, err := p.readJournalRange(ctx, afterSeq, min(afterSeq+api.DefaultListLimit, p.currentSeq))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			for _, change := range entry.Changes {
				isChanged[change.FileID] = true
			}
		}
	}
	return isChanged, nil
}

// walkTree calls visit with root and its descendants as of seq, parents first.
func (p *RestorePlan) walkTree(ctx context.Context, root api.FileInfo, seq api.Seq, visit func(api.FileInfo)) error {
	if visit(root); root.Kind != api.KindDirectory {
		return nil
	}
	for entry, err := range p.client.List(ctx, p.namespace, Tree, Query{Path: root.Path, Seq: seq, Limit: api.MaxListLimit}) {
		if err != nil {
			return err
		}
		visit(entry)
	}
	return nil
}
