package main

import (
	"context"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/companions"
)

// planCompanions returns the operations that resolve conflict for the files that are valid only with
// its two versions, such as write-ahead logs. They belong in the same commit as those of planResolution.
func planCompanions(ctx context.Context, sdk *client.Client, namespace api.NamespaceID, conflict api.Conflict, keptVersion string) (operations []api.Operation, err error) {
	if keptVersion == keepBoth || conflict.Copy.Kind != api.KindFile || keptVersion == keepCopy && api.FoldName(conflict.Original.Path) == api.FoldName(conflict.Copy.Path) {
		return nil, nil
	}
	// findFile returns a zero FileID if there is no file at filePath.
	findFile := func(filePath string) (api.FileInfo, error) {
		if api.ValidatePath(filePath) != nil {
			return api.FileInfo{}, nil
		}
		file, err := sdk.Stat(ctx, namespace, client.Query{Path: filePath})
		if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged || err == nil && file.Kind != api.KindFile {
			return api.FileInfo{}, nil
		}
		return file, err
	}
	for _, name := range companions.ListCompanionNames(path.Base(conflict.Copy.Path)) {
		source, err := findFile(path.Join(path.Dir(conflict.Copy.Path), name))
		if err != nil {
			return nil, err
		}
		if keptVersion == keepCopy {
			targetPath := companions.RenameCompanion(name, conflict.Original.Path)
			if target, err := findFile(targetPath); err != nil {
				return nil, err
			} else if source.FileID != 0 {
				operations = append(operations, api.Operation{Op: api.OpCopy, Path: targetPath, BaseRevision: target.Revision, SourceFileID: source.FileID})
			} else if isLog := strings.HasPrefix(targetPath, conflict.Original.Path); target.FileID != 0 && isLog { // A shapefile always needs its companions.
				if isCompanion, err := client.ConfirmCompanion(ctx, sdk, namespace, name, []api.FileInfo{conflict.Copy, conflict.Original}, []api.FileInfo{target}); err != nil {
					return nil, err
				} else if isCompanion {
					operations = append(operations, api.NewDeleteOperation(target, target.Revision))
				}
			}
		}
		if source.FileID != 0 {
			operations = append(operations, api.NewDeleteOperation(source, source.Revision))
		}
	}
	return operations, nil
}
