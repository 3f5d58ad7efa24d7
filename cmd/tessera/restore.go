package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var revision uint64
	var timeText, deviceID string
	var isDryRun bool
	command := &cobra.Command{
		Use:   "restore REMOTE",
		Short: "Return a file or directory to an earlier state, or undelete it",
		Long: `Return REMOTE to its state at --revision or --time. Without either, undelete it.

A restore adds revisions and erases none, so it can be undone by another restore.
Entries created in a restored directory after that time are deleted.
If another user has locked an affected file, or a needed version is purged, nothing is changed.
If an undeletion leaves out an entry because another version exists, the exit status is 3.
Repeat an interrupted command to complete it. If --time was a duration, pass the --revision that it printed instead.`,
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
	}
	withGuardedRemote(command, func(command *cobra.Command, target remote, _ []string) error {
		job, err := newRestoreJob(command, target, api.Seq(revision), timeText)
		if err != nil {
			return explainNotDeleted(err)
		}
		ctx, seq := showTreeProgress(command.Context(), "restoring"), job.GetPastSeq()
		_, durationError := parseDuration(timeText)
		isRelative := durationError == nil && !isDryRun
		// A restore that ends before it has changed anything leaves no record of its own.
		isUnstarted := isRelative && !hasRestoreRecord(target)
		if isRelative {
			if err := recordRestore(target, timeText, seq); err != nil {
				return err
			}
		}
		defer func() {
			if isUnstarted {
				removeRestoreRecord(target)
			}
		}()
		var result client.RestoreResult
		if isLimited := command.Flags().Changed("device"); isDryRun || isLimited {
			var plan *client.RestorePlan
			if plan, err = job.Plan(ctx); err == nil && isLimited {
				err = plan.LimitToDevice(ctx, deviceID)
			}
			if err != nil {
				return explainNotDeleted(err)
			} else if isDryRun {
				return errors.Join(printRestorePlan(plan, seq), plan.CheckLocks(), plan.CheckPurges())
			}
			result = plan.Summarize()
			result.TreeResult, err = plan.Apply(ctx)
		} else {
			result, err = job.Run(ctx)
		}
		if isUnstarted = isUnstarted && result.OperationCount == 0 && isRefusal(err); err != nil && isRelative && !isUnstarted {
			return fmt.Errorf("%w\nTo repeat it, pass --revision %d in place of --time", err, seq)
		} else if err != nil {
			return explainNotDeleted(err)
		}
		removeRestoreRecord(target)
		if result.EarlierDeletionCount > 0 {
			fmt.Fprintf(os.Stderr, "Files or whole directories that were deleted from it earlier are left out: %d. \"tessera ls --deleted\" lists them, and --time returns to a state that had them.\n",
				result.EarlierDeletionCount)
			printLatestDeletions(command.Context(), target)
		}
		err = printResult(result, "Restored %s:%s to its state at seq %d (%s).", target.namespace.Name, target.path, seq, summarizeRestore(result))
		if err == nil && len(result.OmittedPaths) > 0 && deviceID == "" { // --device requests only a part of the changes.
			err = exitError{errors.New("the undeletion is incomplete; --json lists the entries that are left out"), exitConflict}
		}
		return err
	})
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "list the changes, with the locks and purges that prevent them, and change nothing")
	command.Flags().Uint64Var(&revision, "revision", 0, "`seq` to return to")
	command.Flags().StringVar(&timeText, "time", "", "`time` to return to: RFC 3339, local \"YYYY-MM-DD[ HH:MM[:SS]]\", or a duration ago such as 90m or 2d")
	command.Flags().StringVar(&deviceID, "device", "", "undo only the changes of the device with this `ID`; entries that other devices changed stay")
	command.MarkFlagsMutuallyExclusive("revision", "time")
	rootCommand.AddCommand(command)
}

// printLatestDeletions offers the entries that were last deleted from target. They may be the first part of one slow recursive deletion.
func printLatestDeletions(ctx context.Context, target remote) {
	const maxCount = 10
	listing, _ := target.sdk.ListPage(ctx, target.namespace.ID, client.Deleted, client.Query{}) // The restore has succeeded, and its message names the full list.
	deletions := slices.DeleteFunc(listing.Files, func(file api.FileInfo) bool {
		return !strings.HasPrefix(api.FoldName(file.Path), api.FoldName(target.path)+"/")
	})
	if len(deletions) > 0 {
		fmt.Fprintln(os.Stderr, "These are the latest. Run \"tessera restore\" on each one that you need:")
	}
	for _, file := range deletions[:min(len(deletions), maxCount)] {
		writeRow(os.Stderr, file.Time, target.namespace.Name+":"+file.Path)
	}
}

func explainNotDeleted(err error) error {
	if errors.Is(err, client.ErrNotDeleted) {
		return newUsageError("%v; pass --revision or --time", err)
	}
	return err
}

func newRestoreJob(command *cobra.Command, target remote, seq api.Seq, timeText string) (_ *client.RestoreJob, err error) {
	ctx := command.Context()
	switch {
	case command.Flags().Changed("time"):
		if seq, err = findSeqAtTime(ctx, target, timeText); err != nil {
			return nil, err
		}
	case !command.Flags().Changed("revision"):
		return target.sdk.NewUndeleteJob(ctx, target.namespace.ID, target.path)
	case seq == 0:
		return nil, newUsageError("--revision is 0, expected at least 1")
	}
	return target.sdk.NewRestoreJob(ctx, target.getLocation(seq))
}

func summarizeRestore(result client.RestoreResult) string {
	counts := result.ChangeCounts
	summary := fmt.Sprintf("%d reverted, %d undeleted, %d deleted", counts[client.RestoreRevert], counts[client.RestoreUndelete], counts[client.RestoreDelete])
	if len(result.OmittedPaths) > 0 {
		summary += fmt.Sprintf("; %d left out because another version exists, such as %q", len(result.OmittedPaths), result.OmittedPaths[0])
	}
	return summary
}

func printRestorePlan(plan *client.RestorePlan, seq api.Seq) error {
	return printReport(plan, func(output io.Writer) {
		for _, change := range plan.Changes {
			if change.IsContentPurged {
				writeRow(output, "purged", change.Kind, change.Path)
			} else {
				writeRow(output, change.Action, change.Kind, change.Path)
			}
		}
		for _, lock := range plan.Locks {
			writeRow(output, "locked", "by "+lock.User, lock.Path)
		}
		writeRow(output, fmt.Sprintf("Nothing was changed. A restore to seq %d would have %s.", seq, summarizeRestore(plan.Summarize())))
	})
}

// parsePastTime takes a time with whole seconds as the end of that second, because listings truncate times.
func parsePastTime(text string, now time.Time) (time.Time, error) {
	if duration, err := parseDuration(text); err == nil {
		return now.Add(-duration.Abs()), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", time.DateOnly} {
		if instant, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			if hasSeconds := layout == time.RFC3339 || layout == time.DateTime; hasSeconds && !strings.ContainsAny(text, ".,") {
				instant = instant.Add(time.Second - time.Nanosecond)
			}
			return instant, nil
		}
	}
	return time.Time{}, newUsageError("--time is %q, expected RFC 3339, YYYY-MM-DD[ HH:MM[:SS]] or a duration", text)
}

func findSeqAtTime(ctx context.Context, target remote, text string) (api.Seq, error) {
	// A duration counts back from the cluster's time, because this computer's clock may be wrong.
	identity, err := target.sdk.GetIdentity(ctx)
	if err != nil {
		return 0, err
	}
	instant, err := parsePastTime(text, identity.Time)
	if err != nil {
		return 0, err
	}
	seq, err := target.sdk.FindSeq(ctx, target.namespace.ID, instant)
	if err == nil && seq == 0 {
		err = fmt.Errorf("namespace %q has no commit at or before %s", target.namespace.Name, instant.Format(time.RFC3339))
	}
	return seq, err
}
