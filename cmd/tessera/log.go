package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var limit uint64
	command := &cobra.Command{
		Use:     "log REMOTE | SYNCED_PATH",
		Short:   "Show the revisions of a file, or the latest commits of a namespace",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE: withLocalOrRemote(func(command *cobra.Command, target remote) error {
			if target.path == "" {
				return printJournal(command.Context(), target, api.Seq(limit))
			}
			revisions, err := collectListing(command.Context(), target, client.History, client.Query{Path: target.path})
			if err != nil {
				return err
			}
			return printFiles(revisions, "CHANGE", func(file api.FileInfo) string { return fmt.Sprintf("%s %s", file.Op, file.Path) })
		}),
	}
	command.Flags().Uint64Var(&limit, "limit", 100, "number of commits to show for a namespace")
	rootCommand.AddCommand(command)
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
			writeRow(output, entry.Seq, entry.Time, entry.User, change.Op, change.Path)
		}
	}
}
