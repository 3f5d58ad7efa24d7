package main

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/syncer"
	"github.com/tessera-drive/tessera/internal/syncer/status"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:     "status [DIRECTORY]",
		Short:   "Show what is synced, pending, blocked or in conflict, and why",
		GroupID: groupSync,
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			root, err := syncer.FindRoot(append(arguments, ".")[0])
			if err != nil {
				return err
			}
			report, err := syncer.GetStatus(command.Context(), root)
			if err != nil {
				return err
			}
			if !report.IsRunning && report.Reason == "" {
				report.Reason = "tessera sync is not running, so the server may have later changes"
			}
			return printSyncStatus(report)
		},
	})
}

func describeSyncState(report status.Report) string {
	if report.Reason == "" {
		return string(report.State)
	}
	return fmt.Sprintf("%s (%s)", report.State, report.Reason)
}

func printSyncStatus(report status.Report) error {
	return printReport(report, func(output io.Writer) {
		writeRow(output, report.Directory+": "+describeSyncState(report))
		writeRow(output, fmt.Sprintf("%s, namespace %s at revision %d", english.Plural(report.EntryCount, "entry", "entries"), report.Namespace, report.Cursor))
		if report.PollingReason != "" {
			writeRow(output, "polling for local changes: "+report.PollingReason)
		}
		writeStatusItems(output, "conflict", report.Conflicts, report.ConflictCount)
		writeStatusItems(output, "blocked", report.Blocked, report.BlockedCount)
		writeStatusItems(output, "pending", report.Pending, report.PendingCount)
		for _, notice := range report.Notices {
			writeRow(output, "notice", notice.Time, notice.Path+": "+notice.Message)
		}
		for _, path := range report.ExcludedPaths {
			writeRow(output, "excluded", path)
		}
	})
}

func writeStatusItems(output io.Writer, label string, items []status.Item, totalCount int) {
	for _, item := range items {
		writeRow(output, label, item.Path+": "+item.Reason)
	}
	if totalCount > len(items) {
		writeRow(output, label, fmt.Sprintf("and %d more", totalCount-len(items)))
	}
}
