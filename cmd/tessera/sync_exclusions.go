package main

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// selectionFlags change what a device syncs.
type selectionFlags struct {
	excluded, included, only []string
	selectsAll               bool
}

func (f *selectionFlags) registerFlags(command *cobra.Command) {
	set := command.Flags()
	set.StringArrayVar(&f.excluded, "exclude", nil, "stop syncing this `path`, relative to DIRECTORY, on this device; remembered")
	set.StringArrayVar(&f.included, "include", nil, "sync an excluded `path` again")
	set.StringArrayVar(&f.only, "only", nil, "sync nothing but this `path`; repeat it for several; replaces the remembered list")
	set.BoolVar(&f.selectsAll, "all", false, "forget the list of --only")
	command.MarkFlagsMutuallyExclusive("only", "all")
}

// updateSelection returns the selection of binding after the flags, whose paths are relative to directory. That is root or is beneath it.
func (f *selectionFlags) updateSelection(ctx context.Context, sdk *client.Client, root, directory string, binding syncer.Binding) (selection syncer.Selection, err error) {
	for _, argument := range f.only {
		path, err := parseNamespacePath(root, directory, argument)
		if err == nil && !slices.Contains(binding.OnlyPaths, path) {
			err = checkLiteralPath(ctx, sdk, root, binding, path) // A mistyped path would sync nothing, and say "synced".
		}
		if err != nil {
			return selection, err
		}
		selection.OnlyPaths = append(selection.OnlyPaths, path)
	}
	if !f.selectsAll && len(f.only) == 0 {
		selection.OnlyPaths = binding.OnlyPaths
	}
	selection.ExcludedPaths, err = f.updateExclusions(ctx, sdk, root, directory, binding)
	return selection, err
}

// updateExclusions returns the exclusions of binding after --include and --exclude.
func (f *selectionFlags) updateExclusions(ctx context.Context, sdk *client.Client, root, directory string, binding syncer.Binding) ([]string, error) {
	excludedPaths := slices.Clone(binding.ExcludedPaths)
	var includedPaths []string
	listCopies := sync.OnceValue(func() map[string]string { return listConflictCopies(ctx, sdk, binding) })
	for index, argument := range slices.Concat(f.included, f.excluded) {
		path, err := parseNamespacePath(root, directory, argument)
		if err != nil {
			return nil, err
		}
		previousCount := len(excludedPaths)
		excludedPaths = slices.DeleteFunc(excludedPaths, func(excluded string) bool { return api.FoldName(excluded) == api.FoldName(path) })
		// The user deletes a synced copy next, so a mistyped exclusion would delete it for everyone. The first sync may exclude a future entry.
		mustExist := index >= len(f.included) && binding.FormatVersion != 0
		if isNew := len(excludedPaths) == previousCount; isNew && (mustExist || strings.ContainsAny(path, "*?[")) {
			if err := checkLiteralPath(ctx, sdk, root, binding, path); err != nil {
				return nil, err
			}
		}
		if index < len(f.included) {
			includedPaths = append(includedPaths, path)
			excludedPaths = includeInCopies(excludedPaths, path, listCopies)
		} else {
			excludedPaths = append(excludedPaths, path)
		}
	}
	for _, path := range includedPaths {
		for _, excluded := range excludedPaths {
			if inside, _ := ignore.MoveExclusions([]string{path}, excluded, excluded); len(inside) > 0 {
				return nil, newUsageError("--include %q is inside the excluded path %q; include that, and exclude its other entries", path, excluded)
			}
		}
	}
	return excludedPaths, nil
}

// includeInCopies removes the exclusions that conflict copies have inherited from includedPath.
// Each would otherwise return to includedPath when its copy replaces the original.
func includeInCopies(excludedPaths []string, includedPath string, listCopies func() map[string]string) []string {
	isIncludedPath := func(path string) bool { return api.FoldName(path) == api.FoldName(includedPath) }
	return slices.DeleteFunc(excludedPaths, func(excluded string) bool {
		if api.FoldName(filepath.Base(excluded)) != api.FoldName(filepath.Base(includedPath)) {
			return false
		}
		if isIncludedPath(names.RemoveConflictLabels(excluded)) { // The server may not have this copy yet.
			return true
		}
		for copyPath, originalPath := range listCopies() {
			if moved, _ := ignore.MoveExclusions([]string{excluded}, copyPath, originalPath); slices.ContainsFunc(moved, isIncludedPath) {
				return true
			}
		}
		return false
	})
}

// conflictListingTimeout lets a selection change while the device is offline.
const conflictListingTimeout = 10 * time.Second

// listConflictCopies maps the path of each conflict copy in the synced directory to that of its original. It is empty if the server does not answer.
func listConflictCopies(ctx context.Context, sdk *client.Client, binding syncer.Binding) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, conflictListingTimeout)
	defer cancel()
	rootPath, rootErr := binding.FindRemoteRoot(ctx, sdk)
	conflicts, err := sdk.ListConflicts(ctx, binding.Namespace)
	if err = cmp.Or(rootErr, err); err != nil {
		slog.Warn("cannot list conflicts, so renamed conflict copies keep their exclusions", "error", err)
		return nil
	}
	originalPaths, prefix := map[string]string{}, strings.TrimPrefix(rootPath+"/", "/")
	for _, conflict := range conflicts {
		copyPath, hasCopy := strings.CutPrefix(conflict.Copy.Path, prefix)
		if originalPath, hasOriginal := strings.CutPrefix(conflict.Original.Path, prefix); hasCopy && hasOriginal {
			originalPaths[copyPath] = originalPath
		}
	}
	return originalPaths
}

// parseNamespacePath accepts a path relative to directory, or an absolute path beneath root. The result is relative to root.
func parseNamespacePath(root, directory, argument string) (string, error) {
	if parent, err := syncer.ResolvePath(filepath.Dir(filepath.Clean(argument))); err == nil && filepath.IsAbs(argument) && syncer.ContainsPath(root, parent) {
		argument = filepath.Join(parent[len(root):], filepath.Base(argument))
	} else if argument != "" && directory != root {
		argument = filepath.Join(directory[len(root)+1:], argument)
	}
	path := strings.Trim(filepath.ToSlash(filepath.Clean(argument)), "/")
	if err := api.ValidatePath(path); err != nil {
		return "", newUsageError("%q is not a path within the namespace: %w", argument, err)
	}
	return path, nil
}

// checkLiteralPath refuses a path unless an entry has exactly that path.
func checkLiteralPath(ctx context.Context, sdk *client.Client, root string, binding syncer.Binding, path string) error {
	if filesystem, err := localfs.OpenRootForReading(root); err == nil { // Like sync, it follows no symlink.
		defer filesystem.Close()
		if _, err := filesystem.Stat(path); err == nil {
			return nil
		}
	}
	rootPath, err := binding.FindRemoteRoot(ctx, sdk)
	if err == nil {
		_, err = sdk.Stat(ctx, binding.Namespace, client.Query{Path: strings.TrimPrefix(rootPath+"/"+path, "/")})
	}
	if api.GetCode(err) == api.CodeNotFound {
		return newUsageError("no entry has the path %q in %s; --exclude, --include and --only take existing paths relative to DIRECTORY, and patterns belong in %s",
			path, root, ignore.FileName)
	}
	return err
}
