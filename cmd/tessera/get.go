package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

func init() {
	var revision uint64
	var isRecursive, hasWindowsNames bool
	command := &cobra.Command{
		Use:   "get REMOTE LOCAL",
		Short: "Download a file or a directory",
		Long: `Download NAMESPACE:PATH to LOCAL, or to standard output if it is "-".

LOCAL is replaced only after the whole file has been downloaded and verified. A database is downloaded with its log.

With --recursive, the directory LOCAL receives the entries of NAMESPACE[:PATH] as of one seq. No local entry is replaced.
Repeating an interrupted download resumes it. The exit status is 0 only if every entry has arrived.`,
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(2),
		RunE: withRemote(0, func(command *cobra.Command, source remote, arguments []string) error {
			if isRecursive {
				return getTree(command.Context(), source, api.Seq(revision), arguments[1], hasWindowsNames)
			}
			if hasWindowsNames {
				return newUsageError("--windows-names needs --recursive")
			}
			file, err := source.sdk.StatRevision(command.Context(), source.getLocation(api.Seq(revision)))
			if err != nil {
				return err
			}
			if file.Kind == api.KindDirectory {
				return fmt.Errorf("%q is a directory, expected a file; pass -r to download its entries", arguments[0])
			}
			return getFile(command.Context(), source, file, cmp.Or(api.Seq(revision), max(source.namespace.Seq, file.Revision)), arguments[1])
		}),
	}
	command.Flags().Uint64Var(&revision, "revision", 0, "read as of this `seq` (default: current)")
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "download a directory with everything beneath it")
	command.Flags().BoolVar(&hasWindowsNames, "windows-names", false, "with --recursive, refuse the names that Windows cannot store")
	rootCommand.AddCommand(command)
}

func downloadFile(ctx context.Context, source remote, file api.FileInfo, output io.Writer) error {
	return source.sdk.Download(ctx, source.namespace.ID, file, io.MultiWriter(output, newProgressBar(file.Size, path.Base(file.Path))))
}

// getFile downloads file, which is current at seq.
func getFile(ctx context.Context, source remote, file api.FileInfo, seq api.Seq, localPath string) error {
	download := func(output io.Writer) error { return downloadFile(ctx, source, file, output) }
	if localPath == "-" {
		return download(os.Stdout)
	}
	if existing, err := os.Stat(localPath); err == nil && existing.IsDir() {
		localPath = filepath.Join(localPath, path.Base(source.path))
	}
	mode := os.FileMode(0o666)
	if file.IsExecutable {
		mode = 0o777
	}
	if existing, err := os.Stat(localPath); err == nil && !existing.Mode().IsRegular() {
		// A device or pipe is written to, never replaced.
		output, err := callUntilCanceled(ctx, func() (*os.File, error) { return os.OpenFile(localPath, os.O_WRONLY, 0) })
		if err != nil {
			return err
		}
		return errors.Join(download(output), output.Close())
	} else if err == nil {
		if output, err := openDescriptorPath(localPath); err != nil {
			return err
		} else if output != nil {
			return errors.Join(download(output), output.Close())
		}
		mode &= existing.Mode().Perm() | 0o700
		if localPath, err = filepath.EvalSymlinks(localPath); err != nil {
			return err
		}
	}
	logs, err := source.sdk.ListDatabaseLogs(ctx, source.namespace.ID, file, seq)
	if err == nil {
		err = checkLocalLogs(ctx, source, logs, file, localPath)
	}
	if err != nil {
		return err
	}
	// The database comes first, because the local one must never be beside the new log.
	for _, member := range append([]client.DatabaseLog{{FileInfo: file}}, logs...) {
		if err := atomicfile.Write(localPath+member.Suffix, mode, func(output *os.File) error {
			if err := downloadFile(ctx, source, member.FileInfo, localfs.NewWritebackWriter(output)); err != nil {
				return err
			}
			return os.Chtimes(output.Name(), time.Time{}, member.ModifiedTime)
		}); err != nil {
			return err
		}
	}
	return printResult(file, "Downloaded revision %d to %s.", file.Revision, localPath)
}
