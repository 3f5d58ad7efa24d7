package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var limit, fileID uint64
	command := &cobra.Command{
		Use:     "log REMOTE | SYNCED_PATH",
		Short:   "Show the revisions of a file, or the latest commits of a namespace",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE: withLocalOrRemote(func(command *cobra.Command, target remote) error {
			if limit == 0 {
				return newUsageError("--limit is 0, expected at least 1")
			}
			if target.path == "" && fileID == 0 {
				return printJournal(command.Context(), target, api.Seq(limit))
			}
			if target.path != "" && fileID != 0 {
				return newUsageError("REMOTE has the path %q, but --file-id is set; expected NAMESPACE:", target.path)
			}
			if !command.Flags().Changed("limit") {
				limit = math.MaxUint64
			}
			revisions, err := listRevisions(command.Context(), target, api.FileID(fileID), limit)
			if err != nil {
				return err
			}
			return printFiles(revisions, "CHANGE", describeRevision)
		}),
	}
	command.Flags().Uint64Var(&limit, "limit", 100, "number of commits or revisions to show; without it, a file shows all")
	command.Flags().Uint64Var(&fileID, "file-id", 0, "show the file with this `ID`, even if it is deleted; REMOTE is then NAMESPACE:")
	rootCommand.AddCommand(command)
}

func describeRevision(file api.FileInfo) string {
	if file.IsContentPurged {
		return fmt.Sprintf("%s %s (content purged)", file.Op, file.Path)
	}
	return fmt.Sprintf("%s %s", file.Op, file.Path)
}

// listRevisions returns the newest limit revisions of the file with fileID or, if that is 0, at target.
func listRevisions(ctx context.Context, target remote, fileID api.FileID, limit uint64) ([]api.FileInfo, error) {
	revisions := []api.FileInfo{}
	query := client.Query{Path: target.path, FileID: fileID, Limit: int(min(limit, api.MaxListLimit))}
	for revision, err := range target.sdk.List(ctx, target.namespace.ID, client.History, query) {
		if err != nil {
			return nil, err
		}
		if revisions = append(revisions, revision); uint64(len(revisions)) == limit {
			break
		}
	}
	return revisions, nil
}

func printJournal(ctx context.Context, target remote, limit api.Seq) error {
	end := target.namespace.Seq
	cursor := api.Cursor{Namespace: target.namespace.ID, Seq: end - min(end, limit), HistoryID: target.namespace.HistoryID}
	entries := []api.JournalEntry{}
	for cursor.Seq < end {
		page, err := target.sdk.ReadJournal(ctx, cursor, int(end-cursor.Seq))
		if err != nil {
			return err
		}
		entries = append(entries, page.Entries...)
		cursor.Seq += api.Seq(len(page.Entries))
	}
	slices.Reverse(entries)
	return printReport(entries, func(output io.Writer) {
		writeRow(output, "SEQ", "TIME", "USER", "CHANGE", "PATH")
		writeEntries(output, entries)
	})
}

func writeEntries(output io.Writer, entries []api.JournalEntry) {
	for _, entry := range entries {
		for _, change := range entry.Changes {
			if change.OldPath != "" {
				change.Path = change.OldPath + " -> " + change.Path
			}
			writeRow(output, entry.Seq, entry.Time, describeAuthor(entry.User, entry.Device), change.Op, change.Path)
		}
	}
}
