package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var revision uint64
	var timeText string
	command := &cobra.Command{
		Use:   "restore REMOTE",
		Short: "Return a file or directory to an earlier state, or undelete it",
		Long: `Return REMOTE to its state at --revision or --time. Without either, undelete it.

A restore adds revisions and erases none, so it can be undone by another restore.
Entries created in a restored directory after that time are deleted.`,
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE: withRemote(0, func(command *cobra.Command, target remote, _ []string) (err error) {
			seq := api.Seq(revision)
			if timeText != "" {
				seq, err = findSeqAtTime(command.Context(), target, timeText)
			} else if seq == 0 {
				seq, err = findSeqBeforeDeletion(command.Context(), target)
			}
			if err != nil {
				return err
			}
			result, err := target.sdk.Restore(command.Context(), client.Location{Namespace: target.namespace.ID, Path: target.path, Seq: seq})
			if err != nil {
				return err
			}
			return printResult(result, "Restored %s:%s to its state at seq %d (operations: %d).", target.namespace.Name, target.path, seq, result.OperationCount)
		}),
	}
	command.Flags().Uint64Var(&revision, "revision", 0, "`seq` to return to")
	command.Flags().StringVar(&timeText, "time", "", "`time` to return to: RFC 3339, local \"YYYY-MM-DD[ HH:MM[:SS]]\", or a duration ago such as 90m or 2d")
	command.MarkFlagsMutuallyExclusive("revision", "time")
	rootCommand.AddCommand(command)
}

func parsePastTime(text string) (time.Time, error) {
	if duration, err := parseDuration(text); err == nil {
		return time.Now().Add(-duration.Abs()), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", time.DateOnly} {
		if instant, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return instant, nil
		}
	}
	return time.Time{}, newUsageError("--time is %q, expected RFC 3339, YYYY-MM-DD[ HH:MM[:SS]] or a duration", text)
}

func findSeqAtTime(ctx context.Context, target remote, text string) (api.Seq, error) {
	instant, err := parsePastTime(text)
	if err != nil {
		return 0, err
	}
	seq, err := target.sdk.FindSeq(ctx, target.namespace.ID, instant)
	if err == nil && seq == 0 {
		err = fmt.Errorf("namespace %q has no commit at or before %s", target.namespace.Name, instant.Format(time.RFC3339))
	}
	return seq, err
}

// findSeqBeforeDeletion returns the last seq at which target existed, whether it or an ancestor was deleted.
func findSeqBeforeDeletion(ctx context.Context, target remote) (api.Seq, error) {
	if _, err := target.stat(ctx, 0); err == nil {
		return 0, newUsageError("%q is not deleted; pass --revision or --time", target.path)
	} else if api.GetCode(err) != api.CodeNotFound {
		return 0, err
	}
	for deleted, err := range target.sdk.List(ctx, target.namespace.ID, client.Deleted, client.Query{}) {
		if err != nil {
			return 0, err
		}
		if strings.HasPrefix(api.FoldName(target.path+"/"), api.FoldName(deleted.Path+"/")) {
			if _, err := target.stat(ctx, deleted.Revision-1); api.GetCode(err) != api.CodeNotFound {
				return deleted.Revision - 1, err
			}
		}
	}
	return 0, fmt.Errorf("namespace %q has no deleted entry at %q", target.namespace.Name, target.path)
}
