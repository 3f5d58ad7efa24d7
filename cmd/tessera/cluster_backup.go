package main

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/atomicfile"
	"github.com/tessera-drive/tessera/internal/backup"
)

func init() {
	clusterCommand.AddCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Back up the metadata of the running cluster",
		Long: `Write the namespaces, journals, users and cluster map to FILE, while saves continue.
FILE is replaced only by a complete, verified backup. It does not contain blocks.`,
		Args: cobra.ExactArgs(1),
		RunE: withClient(runBackup),
	}, &cobra.Command{
		Use:   "verify-backup FILE",
		Short: "Check that a backup file is complete and undamaged",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return verifyBackup(arguments[0]) },
	})
}

func runBackup(command *cobra.Command, sdk *client.Client, arguments []string) error {
	var summary backup.Summary
	err := sdk.DownloadBackup(command.Context(), func(body io.Reader) error {
		return atomicfile.Write(arguments[0], 0o600, func(file *os.File) (err error) {
			summary, err = backup.ReadFile(io.TeeReader(body, file), nil)
			return err
		})
	})
	if err != nil {
		return err
	}
	return printBackupSummary(summary)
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
