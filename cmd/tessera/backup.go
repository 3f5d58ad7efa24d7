package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/terminal"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/repository"
	"github.com/tessera-drive/tessera/internal/repository/extract"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

const (
	backupPasswordVariable = "TESSERA_BACKUP_PASSWORD"
	maxParallelPackCount   = 256
)

// repositoryOptions are the flags of the commands that read a repository.
type repositoryOptions struct {
	point         string
	parallelCount int
}

func init() {
	command := newParentCommand("backup", "Back up metadata and content to an encrypted repository, and restore them", groupOperation,
		newBackupRunCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupExtractCommand(), newBackupRestoreCommand())
	command.Long = `A REPOSITORY is a directory or s3://BUCKET/PREFIX. Its key is in ` + backupPasswordVariable + `.
A bucket needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and reads AWS_REGION and AWS_SESSION_TOKEN.`
	rootCommand.AddCommand(command)
}

func (o *repositoryOptions) addPointFlag(command *cobra.Command, defaultText string) {
	command.Flags().StringVar(&o.point, "point", "", "`ID` or number of a restore point (default "+defaultText+")")
}

func (o *repositoryOptions) addParallelFlag(command *cobra.Command) {
	command.Flags().IntVar(&o.parallelCount, "parallel", repository.DefaultParallelCount, "packs of 16 MiB in transfer at a time")
	command.PreRunE = func(*cobra.Command, []string) error {
		if o.parallelCount < 1 || o.parallelCount > maxParallelPackCount {
			return newUsageError("--parallel is %d, expected 1 to %d", o.parallelCount, maxParallelPackCount)
		}
		return nil
	}
}

// openStore also removes the repository's secrets from the environment, so that the nodes of "up" do not inherit them.
func openStore(location string) (store objectstore.Store, password string, err error) {
	// An environment file may add a byte order mark or a line ending.
	if password = strings.TrimRight(strings.TrimPrefix(os.Getenv(backupPasswordVariable), "\ufeff"), "\r\n"); password == "" {
		return nil, "", fmt.Errorf("%s is empty, expected the repository's key", backupPasswordVariable)
	}
	store, err = objectstore.Open(location, os.Getenv)
	for _, name := range append([]string{backupPasswordVariable}, objectstore.SecretVariables...) {
		err = errors.Join(err, os.Unsetenv(name))
	}
	return store, password, err
}

func (o *repositoryOptions) openRepository(ctx context.Context, location string) (*repository.Repository, error) {
	store, password, err := openStore(location)
	if err != nil {
		return nil, err
	}
	opened, err := repository.Open(ctx, store, password)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	if o.parallelCount > 0 {
		opened.ParallelCount = o.parallelCount
	}
	return opened, nil
}

func (o *repositoryOptions) openPoint(ctx context.Context, location string) (*repository.Point, error) {
	opened, err := o.openRepository(ctx, location)
	if err != nil {
		return nil, err
	}
	return opened.OpenPoint(ctx, o.point)
}

func formatByteCount(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

// startProgressReports prints progress to standard error until stop is called.
func startProgressReports(ctx context.Context, label string, progress *repository.Progress) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reports sync.WaitGroup
	reports.Go(func() {
		for wait.Sleep(ctx, backupProgressInterval) == nil {
			text := formatByteCount(progress.DoneBytes.Load())
			if totalBytes := progress.TotalBytes.Load(); totalBytes > 0 {
				text += " of " + formatByteCount(totalBytes)
			}
			fmt.Fprintf(os.Stderr, "%s: %s of content\n", label, text)
		}
	})
	return func() {
		cancel()
		reports.Wait()
	}
}

func newBackupRunCommand() *cobra.Command {
	var options repositoryOptions
	var retention time.Duration
	command := &cobra.Command{
		Use:   "run REPOSITORY",
		Short: "Add a restore point with every revision, user and link",
		Long: `Copy the cluster's metadata, and the blocks that REPOSITORY lacks, while saves continue. An empty
REPOSITORY is created. After an interruption, repeat the command: it keeps the blocks that were copied.

The token must be a backup device's. An administrator gets one from "tessera device create NAME --backup".`,
		Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			isBucket := strings.HasPrefix(arguments[0], "s3://")
			if retention < 0 {
				return newUsageError("--object-lock is %s, expected a positive duration", retention)
			} else if retention > 0 && !isBucket {
				return newUsageError("--object-lock needs a repository in S3, and %s is a directory", arguments[0])
			}
			store, password, err := openStore(arguments[0])
			if err != nil {
				return err
			}
			job := &repository.Backup{Source: sdk, Store: store, Password: password, ParallelCount: options.parallelCount, Retention: retention}
			if !isBucket {
				job.CheckLocation = func(isEmpty bool) error { return checkBackupVolume(arguments[0], isEmpty) }
				if err := job.CheckLocation(false); err != nil { // The volume may be unmounted while the run waits for the cluster.
					return fmt.Errorf("backup to %s: %w", arguments[0], err)
				}
			}
			stopReports := startProgressReports(command.Context(), "Backing up", &job.Progress)
			summary, err := job.Run(command.Context())
			if stopReports(); job.HasCreatedRepository {
				fmt.Fprintf(os.Stderr, "Created a repository in %s. Nothing in it can be restored without %s.\n", terminal.Escape(arguments[0]), backupPasswordVariable)
			}
			if err != nil {
				return fmt.Errorf("backup to %s: %w", arguments[0], err)
			}
			return printPointSummary(summary)
		}),
	}
	options.addParallelFlag(command)
	command.Flags().DurationVar(&retention, "object-lock", 0, "keep everything that this point needs undeletable for this `duration`, in a bucket with Object Lock")
	return command
}

func printPointSummary(summary repository.Summary) error {
	return printReport(summary, func(output io.Writer) {
		writeRow(output, "Restore point:", summary.ID)
		writeRow(output, "Started:", summary.StartTime.Local().Format(time.RFC3339))
		writeRow(output, "Content:", fmt.Sprintf("%s in %d blocks", formatByteCount(summary.BlockBytes), summary.BlockCount))
		writeRow(output, "Transferred:", fmt.Sprintf("%s in %d blocks, and %s of metadata",
			formatByteCount(summary.NewBlockBytes), summary.NewBlockCount, formatByteCount(summary.MetadataBytes)))
		if summary.PurgedBlockCount > 0 {
			writeRow(output, "Purged meanwhile:", fmt.Sprintf("%d blocks", summary.PurgedBlockCount))
		}
	})
}

func newBackupListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list REPOSITORY",
		Short: "List the restore points, oldest first",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := new(repositoryOptions).openRepository(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			summaries, damage, err := opened.ListPoints(command.Context())
			if err != nil {
				return err
			}
			return errors.Join(printReport(summaries, func(output io.Writer) {
				writeRow(output, "ID", "STARTED", "CONTENT", "TRANSFERRED", "HISTORY")
				for _, summary := range summaries {
					writeRow(output, summary.ID, summary.StartTime, formatByteCount(summary.BlockBytes), formatByteCount(summary.NewBlockBytes+summary.MetadataBytes), summary.HistoryID)
				}
			}), errors.Join(damage...))
		},
	}
}

func newBackupVerifyCommand() *cobra.Command {
	var options repositoryOptions
	var isIndexOnly bool
	command := &cobra.Command{
		Use:   "verify REPOSITORY",
		Short: "Read the repository, and check that each restore point is whole",
		Long: `Decrypt and hash every block, and check that each restore point has all the blocks that it references.
Damage is recorded in REPOSITORY, so that the next backup copies those blocks again. It needs no cluster.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := options.openRepository(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			var progress repository.Progress
			stopReports := startProgressReports(command.Context(), "Verifying", &progress)
			report, err := opened.Verify(command.Context(), repository.VerifyOptions{Point: options.point, IsIndexOnly: isIndexOnly}, &progress)
			if stopReports(); err != nil {
				return err
			}
			return printVerification(report)
		},
	}
	options.addPointFlag(command, "all")
	options.addParallelFlag(command)
	command.Flags().BoolVar(&isIndexOnly, "index-only", false, "check the presence and size of packs without reading them")
	return command
}

func printVerification(report repository.Report) error {
	err := printReport(report, func(output io.Writer) {
		for _, point := range report.Points {
			switch label := "Point " + point.ID + ":"; {
			case point.IsWhole:
				writeRow(output, label, "whole")
			case point.Error != "":
				writeRow(output, label, "DAMAGED: "+point.Error)
			default:
				writeRow(output, label, fmt.Sprintf("DAMAGED: %d blocks have no intact copy", point.MissingBlockCount))
			}
		}
		for _, damaged := range report.DamagedObjects {
			label := "Damaged object:"
			if damaged.IsReplaced {
				label = "Replaced object:"
			}
			writeRow(output, label, damaged.Name+": "+damaged.Error)
		}
		writeRow(output, "Verified:", formatByteCount(report.VerifiedBytes))
	})
	switch {
	case err != nil || !report.IsDamaged:
		return err
	case report.RecordError != "":
		return fmt.Errorf("the repository is damaged, and later backups will not repair it until a verification can record that: %s", report.RecordError)
	}
	return errors.New(`the repository is damaged; "tessera backup run" copies the damaged blocks again if the cluster still has them`)
}

func newBackupExtractCommand() *cobra.Command {
	var options repositoryOptions
	command := &cobra.Command{
		Use:   "extract REPOSITORY NAMESPACE DIRECTORY",
		Short: "Write the files of one namespace to an empty directory, without a cluster",
		Args:  cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			point, err := options.openPoint(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			var progress repository.Progress
			stopReports := startProgressReports(command.Context(), "Extracting", &progress)
			result, err := extract.Run(command.Context(), point, arguments[1], arguments[2], &progress)
			if stopReports(); err != nil {
				return err
			}
			for _, failure := range result.Failures {
				fmt.Fprintln(os.Stderr, terminal.Escape(fmt.Sprintf("Not extracted: %s: %s", failure.Path, failure.Error)))
			}
			if err := printResult(result, "Extracted %d files (%s) from restore point %s.", result.FileCount, formatByteCount(result.Bytes), result.Point); err != nil || result.FailureCount == 0 {
				return err
			}
			return fmt.Errorf("%d entries were not extracted", result.FailureCount)
		},
	}
	options.addPointFlag(command, "the newest")
	return command
}
