package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// bindSubdirectory makes binding name the remote directory at remotePath, which it creates if
// that is absent. An empty remotePath is the root. An existing binding must name it already.
func bindSubdirectory(ctx context.Context, sdk *client.Client, binding *syncer.Binding, isBound bool, remotePath string) error {
	if remotePath = strings.Trim(remotePath, "/"); remotePath == binding.RootPath {
		return nil
	}
	var root api.FileInfo
	if remotePath != "" {
		if err := api.ValidatePath(remotePath); err != nil {
			return newUsageError("%q is not a path within the namespace: %w", remotePath, err)
		}
		if names.IsInPackage(remotePath) {
			return newUsageError("%q is or is in a package, whose versions must not be mixed; sync the directory that contains the package, with --only", remotePath)
		}
		var err error
		if root, err = sdk.Stat(ctx, binding.Namespace, client.Query{Path: remotePath}); api.GetCode(err) == api.CodeNotFound && !isBound {
			if _, err = sdk.Apply(ctx, binding.Namespace, api.Operation{Op: api.OpMkdir, Path: remotePath}); err == nil {
				root, err = sdk.Stat(ctx, binding.Namespace, client.Query{Path: remotePath})
			}
		}
		if err != nil {
			return err
		}
		if root.Kind != api.KindDirectory {
			return newUsageError("%q is a %s, expected a directory", remotePath, root.Kind)
		}
	}
	if isBound && root.FileID != binding.RootID {
		return fmt.Errorf("the directory is synced with %s:%s, not with the path %q", binding.NamespaceName, binding.RootPath, remotePath)
	}
	binding.RootID, binding.RootPath = root.FileID, remotePath
	return nil
}
