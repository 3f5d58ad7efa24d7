package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/importer"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

type importFlags struct {
	config       importer.Config
	manifestPath string
}

func init() {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import DIRECTORY REMOTE",
		Short: "Upload a directory, such as a camera card or a NAS, without changing it",
		Long: `Upload the entries of DIRECTORY into NAMESPACE[:PATH]. Nothing is written to DIRECTORY or deleted on the server.

A file whose path has other bytes on the server becomes a conflict copy. Repeating an interrupted import resumes it.
The exit status is 0 if every entry is stored, 3 if every entry is stored and some became conflict copies, and 1 otherwise.`,
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(2),
		RunE: withRemote(1, func(command *cobra.Command, target remote, arguments []string) error {
			return flags.runImport(command.Context(), arguments[0], target)
		}),
	}
	set := command.Flags()
	set.BoolVar(&flags.config.IsUpdate, "update", false, "replace the files that an earlier import by this device wrote and nobody has changed since")
	set.BoolVar(&flags.config.IsDryRun, "dry-run", false, "report what an import would do, and change nothing")
	set.StringVar(&flags.manifestPath, "manifest", "", "once every entry is stored, write the checksums to this `file`, for \"sha256sum --check\" in DIRECTORY")
	command.MarkFlagsMutuallyExclusive("dry-run", "manifest")
	rootCommand.AddCommand(command)
}

func (f *importFlags) runImport(ctx context.Context, directory string, target remote) error {
	if directory == "" {
		return newUsageError("DIRECTORY must not be empty")
	}
	directory, err := syncer.ResolvePath(directory)
	if err != nil {
		return err
	}
	source, err := localfs.OpenRootForReading(directory)
	if err != nil {
		return err
	}
	defer source.Close()
	config := &f.config
	config.Client, config.Namespace, config.RemotePath, config.Source = target.sdk, target.namespace.ID, target.path, source
	if ledgerDirectory, err := syncer.ResolvePath(syncer.GetLedgerDirectory()); err == nil && syncer.GetLedgerDirectory() != "" && !syncer.ContainsPath(directory, ledgerDirectory) {
		config.LedgerDirectory = ledgerDirectory
	}
	if f.manifestPath == "" {
		return f.importAndReport(ctx, directory)
	}
	if manifestPath, err := syncer.ResolvePath(f.manifestPath); err != nil || syncer.ContainsPath(directory, manifestPath) {
		return errors.Join(err, newUsageError("--manifest %q is inside %s, and an import does not write to its source", f.manifestPath, directory))
	}
	var importError error
	err = atomicfile.Write(f.manifestPath, 0o644, func(file *os.File) error {
		manifest := bufio.NewWriter(file)
		config.Manifest = manifest
		importError = f.importAndReport(ctx, directory)
		if _, hasOnlyConflicts := errors.AsType[exitError](importError); importError != nil && !hasOnlyConflicts {
			return importError // The manifest of a part would pass its check.
		}
		return manifest.Flush()
	})
	if err != nil {
		return err
	}
	return importError
}

func (f *importFlags) importAndReport(ctx context.Context, directory string) error {
	if term.IsTerminal(int(os.Stderr.Fd())) {
		bar := newProgressBar(measureTree(ctx, directory), filepath.Base(directory))
		f.config.OnProgress = func(byteCount int64) { _ = bar.Add64(byteCount) } // A display error must not stop the import.
		defer bar.Exit()                                                         //nolint:errcheck // The same.
	}
	result, err := importer.Run(ctx, f.config)
	if err != nil {
		return fmt.Errorf("the import is incomplete, and repeating it resumes it: %w", err)
	}
	err = printReport(result, func(output io.Writer) {
		format := "Stored %d new and %d updated files, %s. %d were on the server already."
		if f.config.IsDryRun {
			format = "Would store %d new and %d updated files, %s. %d are on the server already."
		}
		writeRow(output, fmt.Sprintf(format, result.CreatedCount, result.UpdatedCount, humanize.IBytes(uint64(result.WrittenBytes)), result.UnchangedCount))
		writeStatusItems(output, "ignored", result.Ignored, result.IgnoredCount)
		writeStatusItems(output, "conflict", result.Conflicts, result.ConflictCount)
		writeStatusItems(output, "failed", result.Failed, result.FailedCount)
	})
	switch {
	case err != nil:
		return err
	case result.FailedCount > 0:
		return fmt.Errorf("%s cannot be imported", english.Plural(result.FailedCount, "entry", "entries"))
	case result.ConflictCount > 0 && !f.config.IsDryRun:
		return exitError{fmt.Errorf("conflict copies made: %d; see \"tessera conflicts\"", result.ConflictCount), exitConflict}
	}
	return nil
}

// measureTree estimates the total of a progress bar.
func measureTree(ctx context.Context, directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, _ error) error { // The import reports the errors.
		if entry != nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return ctx.Err()
	})
	return byteCount
}
