package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// errReusedName means that an argument has the name or path with which a directory was bound, and that it now means something else.
var errReusedName = errors.New("sync that to a new directory")

// checkTarget fails with errReusedName if the binding's namespace or root was renamed, and another one has taken namespaceName or binding.RootPath.
func checkTarget(ctx context.Context, sdk *client.Client, directoryPath string, binding syncer.Binding, namespaceName string) error {
	bound, err := sdk.GetNamespace(ctx, binding.Namespace)
	if err != nil {
		return err
	}
	if namespaceName != bound.Name && namespaceName != bound.ID.String() {
		if named, err := sdk.ResolveNamespace(ctx, namespaceName); err == nil && named.ID != bound.ID || api.GetCode(err) == api.CodeInvalidRequest {
			return fmt.Errorf("%s is synced with namespace %s, which is now called %q, and %q is another namespace; %w", directoryPath, bound.ID, bound.Name, namespaceName, errReusedName)
		} else if err != nil && api.GetCode(err) != api.CodeNamespaceNotFound {
			return err
		}
	}
	rootPath, err := binding.FindRemoteRoot(ctx, sdk)
	if err == nil && rootPath != binding.RootPath {
		var named api.FileInfo
		if named, err = sdk.Stat(ctx, binding.Namespace, client.Query{Path: binding.RootPath}); err == nil && named.FileID != binding.RootID {
			return fmt.Errorf("%s is synced with the directory that is now at %q, and %q is another entry; %w", directoryPath, rootPath, binding.RootPath, errReusedName)
		}
	}
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged { // The engine handles a root that is gone.
		return nil
	}
	return err
}
