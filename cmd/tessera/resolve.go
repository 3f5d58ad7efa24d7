package main

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ipc"
)

// Values of --keep.
const (
	keepBoth       = "both"
	keepOriginal   = "original"
	keepCopy       = "copy"
	keepCurrent    = string(api.KeepCurrent)
	keepSuperseded = string(api.KeepSuperseded)
)

func init() {
	var keptVersion string
	var revision uint64
	var confirmsDeletions, restoresDeletions bool
	command := &cobra.Command{
		Use:   "resolve PATH",
		Short: "Resolve a conflict, or decide about held changes",
		Long: "Resolve the conflict at PATH, which is a conflict copy or its original, as a local path or NAMESPACE:PATH.\n" +
			"--keep current or superseded ends the marks of PATH instead: a file whose save may lack a colleague's change, or a directory of such files.\n" +
			"A version that is not kept remains in the history.\n" +
			"With --confirm-deletes or --restore-deletes, PATH is a synced directory whose client is running, or the drive.",
		GroupID: groupSync,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			switch {
			case confirmsDeletions:
				return decideDeletions(command.Context(), arguments[0], ipc.ConfirmDeletions)
			case restoresDeletions:
				return decideDeletions(command.Context(), arguments[0], ipc.RestoreDeletions)
			case !slices.Contains([]string{keepBoth, keepOriginal, keepCopy, keepCurrent, keepSuperseded}, keptVersion):
				return newUsageError("--keep is %q, expected %s, %s, %s, %s or %s", keptVersion, keepBoth, keepOriginal, keepCopy, keepCurrent, keepSuperseded)
			case revision != 0 && (keptVersion == keepOriginal || keptVersion == keepCopy):
				return newUsageError("--revision selects a superseded revision, so --keep cannot be %s", keptVersion)
			}
			return withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
				return runResolve(command, sdk, arguments[0], keptVersion, api.Seq(revision))
			})(command, arguments)
		},
	}
	command.Flags().StringVar(&keptVersion, "keep", keepBoth, "the `version` to keep: both; original, or copy (which takes the original's name); current or superseded")
	command.Flags().Uint64Var(&revision, "revision", 0, "end only the mark of this superseded `revision`")
	command.Flags().BoolVar(&confirmsDeletions, "confirm-deletes", false, "commit the held deletions, rewrites and renames")
	command.Flags().BoolVar(&restoresDeletions, "restore-deletes", false, "undo the held deletions, rewrites and renames")
	command.MarkFlagsMutuallyExclusive("keep", "confirm-deletes", "restore-deletes")
	command.MarkFlagsMutuallyExclusive("revision", "confirm-deletes", "restore-deletes")
	rootCommand.AddCommand(command)
}

func decideDeletions(ctx context.Context, directory string, decision ipc.Request) error {
	sendRequest, err := findRequestSender(ctx, directory)
	if err != nil {
		return err
	}
	report, err := sendRequest(decision)
	if errors.Is(err, ipc.ErrNotRunning) {
		return fmt.Errorf("%w; start it first, or pass --confirm to it", err)
	} else if err != nil {
		return err
	}
	return printSyncStatus(report)
}

// runResolve decides whether argument names a conflict copy or supersession marks. Keeping both versions prefers a conflict copy.
func runResolve(command *cobra.Command, sdk *client.Client, argument, keptVersion string, revision api.Seq) error {
	target, err := resolveLocalOrRemote(command.Context(), sdk, argument)
	if err != nil {
		return err
	}
	conflicts, err := sdk.ListConflictsAndMarks(command.Context(), target.namespace.ID)
	if err != nil {
		return err
	}
	marks := selectMarks(conflicts, target.path, revision)
	isWholeNamespace := target.path == "" && keptVersion == keepSuperseded && revision == 0
	if _, _, localError := convertLocalPath(argument); isWholeNamespace && localError == nil { // It undoes a backup that was restored on this device.
		identity, err := sdk.GetIdentity(command.Context())
		if err != nil {
			return err
		}
		marks, isWholeNamespace = selectOwnMarks(marks, identity.Device), false
	}
	copies := slices.DeleteFunc(conflicts, isMark)
	hasCopy := slices.ContainsFunc(copies, func(conflict api.Conflict) bool {
		return slices.Contains([]string{api.FoldName(conflict.Copy.Path), api.FoldName(conflict.Original.Path)}, api.FoldName(target.path))
	})
	switch needsMark := keptVersion == keepCurrent || keptVersion == keepSuperseded || revision != 0; {
	case needsMark && len(marks) == 0:
		return fmt.Errorf("%q has no such superseded revision; name one that \"tessera conflicts\" lists", target.path)
	case isWholeNamespace:
		return newUsageError("--keep %s needs a file or directory, and %q is a whole namespace", keepSuperseded, argument)
	case !needsMark && (hasCopy || len(marks) == 0):
		return resolveConflictCopy(command, sdk, target, copies, keptVersion)
	case keptVersion == keepOriginal || keptVersion == keepCopy:
		return fmt.Errorf("%q has a superseded revision and no conflict copy; use --keep %s, %s or %s", target.path, keepCurrent, keepSuperseded, keepBoth)
	}
	return resolveMarks(command.Context(), sdk, target.namespace, marks, api.KeptVersion(keptVersion))
}

func resolveConflictCopy(command *cobra.Command, sdk *client.Client, target remote, conflicts []api.Conflict, keptVersion string) error {
	conflict, err := selectConflict(conflicts, target.path)
	if err != nil {
		return err
	}
	listHistory := func(query client.Query) (api.Listing, error) {
		return sdk.ListPage(command.Context(), target.namespace.ID, client.History, query)
	}
	if err := checkKeptVersion(conflict, keptVersion, listHistory); err != nil {
		return err
	}
	if keptVersion == keepCopy {
		if err := checkPackageMembers(command.Context(), sdk, target.namespace.ID, conflict); err != nil {
			return err
		}
	}
	if keptVersion == keepCopy && conflict.Original.Op == api.ChangeDelete {
		// The listing has the path at the time of the deletion, and the parent may have been moved since.
		parent, err := sdk.Stat(command.Context(), target.namespace.ID, client.Query{FileID: conflict.Original.ParentID})
		if api.GetCode(err) == api.CodeNotFound {
			parent.FileID, parent.Path = conflict.Copy.ParentID, path.Dir(conflict.Copy.Path)
		} else if err != nil {
			return err
		}
		conflict.Original.ParentID, conflict.Original.Path = parent.FileID, path.Join(parent.Path, path.Base(conflict.Original.Path))
	}
	companionOperations, err := planCompanions(command.Context(), sdk, target.namespace.ID, conflict, keptVersion)
	if err != nil {
		return err
	}
	result, err := sdk.Apply(command.Context(), target.namespace.ID, append(planResolution(conflict, keptVersion, target.namespace.Seq), companionOperations...)...)
	if err != nil {
		return err
	}
	return printResult(result, "Resolved %s in revision %d, keeping %s.", conflict.Copy.Path, result.Seq, keptVersion)
}

// checkKeptVersion refuses to keep a deletion that was a step of the save which created the copy. That would leave neither version.
func checkKeptVersion(conflict api.Conflict, keptVersion string, listHistory func(client.Query) (api.Listing, error)) error {
	original, conflictCopy := conflict.Original, conflict.Copy
	if keptVersion != keepOriginal || original.Op != api.ChangeDelete || path.Base(original.Path) != path.Base(conflictCopy.Path) {
		return nil
	}
	for query := (client.Query{FileID: conflictCopy.FileID}); ; {
		history, err := listHistory(query)
		if err != nil {
			return err
		}
		for _, revision := range history.Files { // The last one is the creation.
			conflictCopy.Device = revision.Device
		}
		if query.PageToken = history.NextPageToken; query.PageToken == "" {
			break
		}
	}
	if original.Device != conflictCopy.Device {
		return nil
	}
	return fmt.Errorf("the device that saved %q has also deleted its original; bring that back with \"tessera restore\" and --revision %d, or delete both with \"tessera rm\"",
		conflictCopy.Path, original.Revision-1)
}

func selectConflict(conflicts []api.Conflict, selectedPath string) (api.Conflict, error) {
	var matches []api.Conflict
	for _, conflict := range conflicts {
		switch api.FoldName(selectedPath) {
		case api.FoldName(conflict.Copy.Path):
			return conflict, nil
		case api.FoldName(conflict.Original.Path):
			matches = append(matches, conflict)
		}
	}
	if len(matches) != 1 {
		return api.Conflict{}, fmt.Errorf("%q has %d unresolved conflicts; name one that \"tessera conflicts\" lists", selectedPath, len(matches))
	}
	return matches[0], nil
}

// planResolution returns operations that conflict if either version has changed since it was listed.
func planResolution(conflict api.Conflict, keptVersion string, seq api.Seq) []api.Operation {
	conflictCopy, original := conflict.Copy, conflict.Original
	switch {
	case keptVersion == keepOriginal && hasTwoVersions(conflict):
		check := api.NewDeleteOperation(original, seq)
		check.Op = api.OpCheck
		return []api.Operation{check, api.NewDeleteOperation(conflictCopy, seq)}
	case keptVersion == keepOriginal:
		return []api.Operation{api.NewDeleteOperation(conflictCopy, seq)}
	case keptVersion == keepBoth || original.Path == conflictCopy.Path:
		return []api.Operation{{Op: api.OpResolve, FileID: conflictCopy.FileID, BaseRevision: conflictCopy.Revision}}
	case hasTwoVersions(conflict) && original.Kind == conflictCopy.Kind && original.Kind != api.KindDirectory:
		// A new revision of the original keeps its history and lock.
		replacement := api.Operation{Op: api.OpCopy, FileID: original.FileID, BaseRevision: original.Revision, SourceFileID: conflictCopy.FileID}
		return []api.Operation{replacement, api.NewDeleteOperation(conflictCopy, seq)}
	}
	move := api.Operation{
		Op: api.OpMove, FileID: conflictCopy.FileID, BaseRevision: conflictCopy.Revision,
		DestinationParentID: original.ParentID, Destination: path.Base(original.Path),
	}
	if !hasTwoVersions(conflict) {
		return append(planResolution(conflict, keepBoth, seq), move) // It conflicts if another entry has taken the name.
	}
	return append(planResolution(conflict, keepBoth, seq), api.NewDeleteOperation(original, seq), move)
}
