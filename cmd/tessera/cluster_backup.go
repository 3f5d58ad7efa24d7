package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const backupProgressInterval = 5 * time.Second

func init() {
	var isResumed bool
	backupCommand := &cobra.Command{
		Use:   "backup FILE",
		Short: "Back up the metadata of the running cluster",
		Long: `Write the namespaces, journals, users and cluster map to FILE, while saves continue.
FILE is replaced only by a complete, verified backup. It does not contain blocks.`,
		Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			return runBackup(command.Context(), &backup.Download{Source: sdk, Path: arguments[0]}, isResumed)
		}),
	}
	backupCommand.Flags().BoolVar(&isResumed, "resume", false, "continue an interrupted backup to FILE, which keeps its start time")
	clusterCommand.AddCommand(backupCommand, &cobra.Command{
		Use:   "verify-backup FILE",
		Short: "Check that a backup file is complete and undamaged",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return verifyBackup(arguments[0]) },
	})
}

func runBackup(ctx context.Context, download *backup.Download, isResumed bool) error {
	progressContext, stopProgress := context.WithCancel(ctx)
	defer stopProgress()
	go func() {
		for wait.Sleep(progressContext, backupProgressInterval) == nil {
			fmt.Fprintf(os.Stderr, "Backing up: %d of %d groups, %s received\n",
				download.DoneGroupCount.Load(), download.GroupCount.Load(), humanize.IBytes(uint64(download.ReceivedBytes.Load())))
		}
	}()
	summary, err := download.Run(ctx, isResumed)
	if stopProgress(); err == nil {
		return printBackupSummary(summary)
	}
	if count := download.DoneGroupCount.Load(); count > 0 {
		fmt.Fprintf(os.Stderr, "%d groups are kept in %s; repeat the command with --resume\n", count, download.GetCheckpointDirectory())
	}
	return err
}

func verifyBackup(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	summary, err := backup.ReadFile(file, nil)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return printBackupSummary(summary)
}

func printBackupSummary(summary backup.Summary) error {
	return printReport(summary, func(output io.Writer) {
		writeRow(output, "Backup:", summary.BackupID)
		writeRow(output, "Cluster:", summary.ClusterID)
		writeRow(output, "History:", summary.HistoryID)
		writeRow(output, "Started:", summary.StartTime.Local().Format(time.RFC3339))
		writeRow(output, "Groups:", summary.GroupCount)
		writeRow(output, "Uncompressed size:", humanize.IBytes(summary.StateBytes))
	})
}
