package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

type purgeFlags struct {
	isConfirmed, isSuperseded, isDryRun, isWholeNamespace bool
	olderThan                                             string
	fileID                                                uint64
}

func init() {
	var flags purgeFlags
	command := &cobra.Command{
		Use:   "purge (REMOTE | NAMESPACE: --file-id ID) [--superseded --older-than DURATION [--dry-run]] --yes",
		Short: "Irreversibly erase every revision of a file, or superseded versions",
		Long: `Erase every revision of a file, leaving a tombstone at each seq. Garbage collection erases
its blocks after gc.grace_period and gc.trash_period, by default within five days.
It requires an administrator and the setting purge.enabled. It prints its target first, and
refuses a REMOTE that matches more than one namespace of the cluster.

If several files have had the path, the command lists their IDs and erases nothing.
"tessera log NAMESPACE: --file-id ID" shows the history of each.

With --superseded, REMOTE may also be a directory. The command then erases only the content that a
later save replaced at least DURATION ago. It keeps the last version of every file, even of a
deleted one, and what an open conflict needs. --dry-run lists the versions and erases nothing.`,
		GroupID: groupOperation,
		Args:    cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			target, err := resolveAmongAllNamespaces(command.Context(), sdk, arguments[0])
			if err != nil {
				return err
			}
			if flags.isSuperseded {
				return flags.runSupersededPurge(command.Context(), target, arguments[0])
			}
			return flags.runFilePurge(command.Context(), target, arguments[0])
		}),
	}
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm the purge")
	command.Flags().Uint64Var(&flags.fileID, "file-id", 0, "purge the file with this `ID`, even if it is deleted")
	command.Flags().BoolVar(&flags.isSuperseded, "superseded", false, "erase only superseded versions")
	command.Flags().StringVar(&flags.olderThan, "older-than", "", "the `DURATION` for which a version must have been superseded, such as 90d")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "list the superseded versions, and erase nothing")
	command.Flags().BoolVar(&flags.isWholeNamespace, wholeNamespaceFlag, false, "with --superseded, accept NAMESPACE: with an empty path")
	rootCommand.AddCommand(command)
}

var errPurgeUnconfirmed = newUsageError("a purge cannot be undone; pass --yes to confirm")

func (f purgeFlags) runSupersededPurge(ctx context.Context, target remote, argument string) error {
	olderThan, err := parseDuration(f.olderThan)
	isWhole := target.path == "" && f.fileID == 0
	switch {
	case err != nil || olderThan < 0:
		return newUsageError("--older-than is %q, expected a duration such as 90d or 12h", f.olderThan)
	case target.path != "" && f.fileID != 0 || f.isWholeNamespace && !isWhole:
		return newUsageError("REMOTE is %q; expected only one of a path, --file-id and --%s", argument, wholeNamespaceFlag)
	case f.isDryRun:
	case isWhole && strings.Contains(argument, ":") && !f.isWholeNamespace: // An unset shell variable also gives an empty path.
		return newUsageError("%q has no path; pass --%s, or omit the colon, to purge in the whole namespace", argument, wholeNamespaceFlag)
	case !f.isConfirmed:
		return errPurgeUnconfirmed
	}
	printPurgeTarget(target, api.PurgeTarget{Path: target.path, FileID: api.FileID(f.fileID)})
	return purgeSuperseded(ctx, target, client.SupersededPurge{Path: target.path, FileID: api.FileID(f.fileID), OlderThan: olderThan, IsDryRun: f.isDryRun})
}

func (f purgeFlags) runFilePurge(ctx context.Context, target remote, argument string) error {
	switch {
	case f.isDryRun || f.olderThan != "" || f.isWholeNamespace:
		return newUsageError("--older-than, --dry-run and --%s require --superseded", wholeNamespaceFlag)
	case (target.path == "") == (f.fileID == 0):
		return newUsageError("REMOTE is %q and --file-id is %d; expected either a path or a file ID", argument, f.fileID)
	case !f.isConfirmed:
		return errPurgeUnconfirmed
	}
	file, err := target.sdk.ResolvePurgeTarget(ctx, target.namespace.ID, target.path, api.FileID(f.fileID))
	var result api.FileResult
	if err == nil {
		printPurgeTarget(target, file)
		result, err = target.sdk.PurgeTarget(ctx, target.namespace.ID, file)
	}
	switch {
	case api.GetCode(err) == api.CodeInvalidState && file.FileID == 0 && f.fileID == 0:
		return fmt.Errorf("%w\nTo select a file by its ID, run: tessera purge %s: --file-id ID --yes", err, target.namespace.ID)
	case err != nil:
		return err
	case f.fileID == 0:
		return printResult(result, "Purged %s at seq %d.", target.path, result.Revision)
	}
	return printResult(result, "Purged file ID %d at seq %d.", f.fileID, result.Revision)
}

// printPurgeTarget omits the fields of selected that are not set.
func printPurgeTarget(target remote, selected api.PurgeTarget) {
	description := fmt.Sprintf("Target: namespace %q (ID %s)", target.namespace.Name, target.namespace.ID)
	if selected.Path != "" {
		description += fmt.Sprintf(", path %q", selected.Path)
	}
	if selected.FileID != 0 {
		description += fmt.Sprint(", file ID ", selected.FileID)
	}
	if selected.Revision != 0 {
		description += fmt.Sprint(", last revision ", selected.Revision)
	}
	writeRow(os.Stderr, description)
}
