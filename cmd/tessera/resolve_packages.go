package main

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// checkPackageMembers refuses a conflict.Copy that may be a fragment of the package conflict.Original. A copy with a
// conflict name is a whole version. One without, as at the former path of a renamed package, has only what a program wrote there.
func checkPackageMembers(ctx context.Context, sdk *client.Client, namespace api.NamespaceID, conflict api.Conflict) error {
	original, conflictCopy, name := conflict.Original, conflict.Copy, path.Base(conflict.Copy.Path)
	if !hasTwoVersions(conflict) || original.Kind != api.KindDirectory || conflictCopy.Kind != api.KindDirectory || !names.IsPackage(name) || names.RemoveConflictLabels(name) != name {
		return nil
	}
	isInCopy := map[string]bool{}
	for member, err := range sdk.List(ctx, namespace, client.Tree, client.Query{Path: conflictCopy.Path}) {
		if err != nil {
			return err
		}
		isInCopy[api.FoldName(strings.TrimPrefix(member.Path, conflictCopy.Path+"/"))] = true
	}
	for member, err := range sdk.List(ctx, namespace, client.Tree, client.Query{Path: original.Path}) {
		if err != nil {
			return err
		}
		if relativePath := strings.TrimPrefix(member.Path, original.Path+"/"); member.Kind != api.KindDirectory && !isInCopy[api.FoldName(relativePath)] {
			return fmt.Errorf("%q lacks %q of %q, so it may be only part of that package; add the missing files, "+
				"or delete the original with \"tessera rm -r\", and repeat this command", conflictCopy.Path, relativePath, original.Path)
		}
	}
	return nil
}
