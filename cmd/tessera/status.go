package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// waitInterval is the time between two requests of --wait.
const waitInterval = 20 * time.Millisecond

func init() {
	var isWaiting bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status [PATH]",
		Short: "Show what is synced, pending, blocked or in conflict in a synced directory or the drive, and why",
		Long: "Show what is synced, pending, blocked or in conflict in a synced directory or the drive, and why.\n" +
			"Without PATH, outside a synced directory, show all directories and the drive of this user.",
		GroupID: groupSync,
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, path := command.Context(), append(arguments, ".")[0]
			if timeout < 0 || timeout > 0 && !isWaiting {
				return newUsageError("--timeout is %v, expected a positive duration together with --wait", timeout)
			} else if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			if len(arguments) == 0 && !isInSyncedDirectory() {
				return showCombinedStatus(ctx, isWaiting)
			}
			report, err := getSyncStatus(ctx, path, isWaiting)
			if report.Directory == "" {
				return err
			}
			return errors.Join(printSyncStatus(report), err)
		},
	}
	command.Flags().BoolVar(&isWaiting, "wait", false, "exit with 0 once every earlier change is acknowledged, or with 1 if one is blocked")
	command.Flags().DurationVar(&timeout, "timeout", 0, "with --wait, exit with 1 after this `duration`")
	rootCommand.AddCommand(command)
}

func newUnacknowledgedError(report status.Report) error {
	return fmt.Errorf("%s has changes that are not acknowledged: %s", report.Directory, describeSyncState(report))
}

func getSyncStatus(ctx context.Context, path string, isWaiting bool) (status.Report, error) {
	sendRequest, err := findRequestSender(ctx, path)
	if err != nil {
		return status.Report{}, err
	}
	if isWaiting {
		_, _ = sendRequest(ipc.FinishVerification) // The next request reports any error.
	}
	for {
		report, err := sendRequest(ipc.GetStatus)
		if err != nil {
			return status.Report{}, err
		}
		if !report.IsRunning && report.Reason == "" {
			report.Reason = "tessera sync is not running, so the server may have later changes"
		}
		if !isWaiting || report.State == status.Synced {
			return report, nil
		}
		// Held changes are pending until the user decides.
		needsUser := report.State == status.Blocked && (report.PendingCount == 0 || report.HeldDeletionCount+report.HeldRewriteCount > 0)
		if !report.IsRunning || needsUser || wait.Sleep(ctx, waitInterval) != nil {
			return report, newUnacknowledgedError(report)
		}
	}
}

func describeSyncState(report status.Report) string {
	if report.Reason == "" {
		return string(report.State)
	}
	return fmt.Sprintf("%s (%s)", report.State, report.Reason)
}

func printSyncStatus(report status.Report) error {
	return printReport(report, func(output io.Writer) { writeSyncStatus(output, report) })
}

func writeSyncStatus(output io.Writer, report status.Report) {
	writeRow(output, report.Directory+": "+describeSyncState(report))
	if report.Namespace != 0 { // A drive has several.
		summary := fmt.Sprintf("%s, namespace %s at revision %d", english.Plural(report.EntryCount, "entry", "entries"), report.Namespace, report.Cursor)
		if report.NamespaceName != "" {
			summary += ", " + strings.TrimSuffix("from "+report.NamespaceName+":"+report.RemotePath, ":")
		}
		writeRow(output, summary)
	}
	if report.PollingReason != "" {
		writeRow(output, "polling for local changes: "+report.PollingReason)
	}
	writeStatusItems(output, "conflict", report.Conflicts, report.ConflictCount)
	writeStatusItems(output, "blocked", report.Blocked, report.BlockedCount)
	writeStatusItems(output, "pending", report.Pending, report.PendingCount)
	writeStatusItems(output, "locked", report.Locked, report.LockedCount)
	writeStatusItems(output, "local", report.LocalOnly, report.LocalOnlyCount)
	for _, notice := range report.Notices {
		writeRow(output, "notice", notice.Time, notice.Path+": "+notice.Message)
	}
	for _, path := range report.ExcludedPaths {
		writeRow(output, "excluded", path)
	}
	for _, path := range report.OnlyPaths {
		writeRow(output, "only", path)
	}
}

func writeStatusItems(output io.Writer, label string, items []status.Item, totalCount int) {
	for _, item := range items {
		writeRow(output, label, item.Path+": "+item.Reason)
	}
	if totalCount > len(items) {
		writeRow(output, label, fmt.Sprintf("and %d more", totalCount-len(items)))
	}
}
