package client

import (
	"context"
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
)

// DatabaseLog is a log that is valid only with one database. Its path is that of the database followed by Suffix.
type DatabaseLog struct {
	api.FileInfo
	Suffix string
}

// ListDatabaseLogs returns the logs beside database as of seq, or as of now if seq is 0. It is empty for any other entry.
func (c *Client) ListDatabaseLogs(ctx context.Context, namespace api.NamespaceID, database api.FileInfo, seq api.Seq) (logs []DatabaseLog, err error) {
	for _, suffix := range api.DatabaseLogSuffixes {
		if database.Kind != api.KindFile || api.ValidatePath(database.Path+suffix) != nil {
			continue
		}
		log, err := c.findLocation(ctx, Location{namespace, database.Path + suffix, seq})
		isLog := err == nil && log.Kind == api.KindFile
		if isLog {
			isLog, err = ConfirmCompanion(ctx, c, namespace, path.Base(database.Path)+suffix, []api.FileInfo{database}, []api.FileInfo{log})
		}
		if err != nil {
			return nil, err
		} else if isLog {
			logs = append(logs, DatabaseLog{log, suffix})
		}
	}
	return logs, nil
}

// copyFile copies a root that is no directory, with its logs, in one commit. existing is the entry at the destination, or zero.
func (t *treeCopy) copyFile(ctx context.Context, existing api.FileInfo) error {
	isPresent := t.isMove && isSameEntry(t.root, existing)
	if !isPresent {
		t.addStep(t.root, api.Operation{Path: t.destination.Path, BaseRevision: t.destination.Seq})
	}
	for _, log := range t.logs {
		existingLog, err := t.findDestination(ctx, t.destination.Path+log.Suffix)
		if err != nil {
			return err
		}
		if !isPresent || !isSameEntry(log.FileInfo, existingLog) {
			t.addStep(log.FileInfo, api.Operation{Path: t.destination.Path + log.Suffix})
		}
	}
	if err := t.commitSteps(ctx, 0); err != nil || !isPresent {
		return err
	}
	return t.claimEntry(ctx, existing, t.getStagingName())
}

// isInCopiedPackage reports whether the directory at relativePath is or is in a package, not counting the ancestors of the destination.
func (t *treeCopy) isInCopiedPackage(relativePath string) bool {
	return isInPackage(path.Join(path.Base(t.destination.Path), relativePath))
}

// copyNewPackages gives each package that an existing directory lacks a staging directory of its own.
func (t *treeCopy) copyNewPackages(ctx context.Context) error {
	for _, step := range t.newPackages {
		nested := treeCopy{client: t.client, source: t.source, destination: t.destination, root: step.source, isMove: t.isMove, user: t.user, destinationSeq: t.destinationSeq}
		nested.destination.Path = path.Join(t.destination.Path, step.operation.Path)
		if err := nested.createDirectory(ctx); err != nil {
			return err
		}
		t.result = TreeResult{Revision: nested.result.Revision, OperationCount: t.result.OperationCount + nested.result.OperationCount}
	}
	return nil
}

// findGroupEnds maps the path of each primary file that has a companion among steps to the index after the last step of its group.
func findGroupEnds(steps []copyStep) map[string]int {
	ends := map[string]int{}
	for _, step := range steps {
		if primaryPath := companions.GetPrimaryPath(step.operation.Path); primaryPath != step.operation.Path {
			ends[primaryPath] = 0
		}
	}
	for index, step := range steps {
		primaryPath := companions.GetPrimaryPath(step.operation.Path)
		if _, isGroup := ends[primaryPath]; isGroup {
			ends[primaryPath] = index + 1
		}
	}
	return ends
}
