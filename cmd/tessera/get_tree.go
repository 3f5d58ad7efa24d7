package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/exporter"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// getTree downloads source as of seq, or as of now if seq is 0, into directory.
func getTree(ctx context.Context, source remote, seq api.Seq, directory string, hasWindowsNames bool) error {
	if directory == "" || directory == "-" {
		return newUsageError("LOCAL is %q, but --recursive needs a directory", directory)
	}
	resolvedDirectory, err := syncer.ResolvePath(directory)
	if err != nil {
		return err
	}
	snapshot, err := source.sdk.OpenSnapshot(ctx, source.getLocation(seq))
	if err != nil {
		return err
	}
	result, err := runExport(ctx, exporter.Config{Client: source.sdk, Snapshot: snapshot, Directory: resolvedDirectory, HasWindowsNames: hasWindowsNames})
	if err != nil && result.Seq != 0 {
		return fmt.Errorf("the download is incomplete, and repeating it with --revision %d resumes it: %w", result.Seq, err)
	} else if err != nil {
		return err
	}
	err = printReport(result, func(output io.Writer) {
		writeRow(output, fmt.Sprintf("Downloaded %s, %s, as of revision %d. %d were in %s already.",
			english.Plural(result.CreatedCount, "file", ""), humanize.IBytes(uint64(result.WrittenBytes)), result.Seq, result.UnchangedCount, directory))
		writeStatusItems(output, "failed", result.Failed, result.FailedCount)
	})
	if err == nil && result.FailedCount > 0 {
		return fmt.Errorf("%s cannot be downloaded", english.Plural(result.FailedCount, "entry", "entries"))
	}
	return err
}

// runExport shows the downloaded bytes on a terminal. The total is unknown, because the listing is streamed.
func runExport(ctx context.Context, config exporter.Config) (exporter.Result, error) {
	if term.IsTerminal(int(os.Stderr.Fd())) {
		bar := progressbar.DefaultBytes(-1, "Downloading")
		config.OnProgress = func(byteCount int64) { _ = bar.Add64(byteCount) } // A display error must not stop the download.
		defer bar.Exit()                                                       //nolint:errcheck // The same.
	}
	return exporter.Run(ctx, config)
}
