package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

func init() {
	var baseRevision uint64
	command := &cobra.Command{
		Use:   "put LOCAL REMOTE",
		Short: "Upload a file",
		Long: `Upload LOCAL, or standard input if it is "-", to NAMESPACE:PATH.

Without --base the remote file must not exist. Repeating an interrupted upload resumes it.`,
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(2),
		RunE: withRemote(1, func(command *cobra.Command, target remote, arguments []string) error {
			directory, err := target.findDirectory(command.Context())
			switch {
			case err != nil:
				return err
			case directory != nil && arguments[0] == "-":
				return newUsageError("%q is a directory, and standard input has no file name", arguments[1])
			case directory != nil:
				target.path = path.Join(target.path, filepath.Base(arguments[0]))
			}
			result, err := putFile(command.Context(), arguments[0], target, api.Seq(baseRevision))
			if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.CurrentRevision != nil && *problem.CurrentRevision != api.Seq(baseRevision) {
				return fmt.Errorf("%w; to replace a file, pass its current revision as --base", err)
			} else if err != nil {
				return err
			}
			return printResult(result, "Saved %s as revision %d.", target.path, result.Revision)
		}),
	}
	command.Flags().Uint64Var(&baseRevision, "base", 0, "`revision` that this upload replaces")
	rootCommand.AddCommand(command)
}

func putFile(ctx context.Context, localPath string, target remote, baseRevision api.Seq) (result api.FileResult, err error) {
	file := os.Stdin
	if localPath != "-" {
		if file, err = callUntilCanceled(ctx, func() (*os.File, error) { return os.Open(localPath) }); err != nil {
			return result, err
		}
		defer file.Close()
	}
	info, err := file.Stat()
	if err != nil {
		return result, err
	}
	save := client.SaveRequest{Path: target.path, BaseRevision: baseRevision}
	isNamedFile := info.Mode().IsRegular() && localPath != "-"
	if isNamedFile {
		save.Attributes = api.Attributes{ModifiedTime: info.ModTime(), IsExecutable: info.Mode()&0o100 != 0}
	}
	var guard *localfs.ReadGuard
	if info.Mode().IsRegular() && info.Size() > 0 { // Files of /proc and of some FUSE volumes have content but report 0.
		opened, err := localfs.NewReadGuard(file, info.Size())
		if err != nil {
			return result, err
		}
		guard = &opened
	}
	switch {
	case info.IsDir():
		return result, fmt.Errorf("%s is a directory; upload it with \"tessera import\"", localPath)
	case isNamedFile && guard != nil:
		save.Source, save.Size = unchangedFile{file, info}, info.Size()
	default:
		// A retry reads the content again, which a pipe does not allow.
		spool, err := os.CreateTemp("", "tessera-put-*")
		if err != nil {
			return result, err
		}
		defer os.Remove(spool.Name())
		defer spool.Close()
		if save.Size, err = copyInput(ctx, spool, file); err != nil {
			return result, err
		}
		save.Source = spool
		// Some FUSE volumes report a file's size only after it has been read.
		if current, err := file.Stat(); err == nil && info.Size() == 0 && current.Size() == save.Size && current.ModTime().Equal(info.ModTime()) {
			info = current
		}
	}
	if info.Mode().IsRegular() {
		save.CheckSource = func() error { return unchangedFile{file, info}.checkWholeFile(guard) }
	}
	if save.KeepLogs, err = hasMatchingLog(ctx, target, localPath); err != nil {
		return result, err
	}
	bar := newProgressBar(save.Size, path.Base(target.path))
	save.OnProgress = func(byteCount int64) { _ = bar.Add64(byteCount) } // A display error must not stop the upload.
	if result, err = target.sdk.Save(ctx, target.namespace.ID, save); err == nil && save.CheckSource != nil {
		if err := save.CheckSource(); err != nil {
			return result, fmt.Errorf("the earlier content was saved as revision %d, but %w, with --base %[1]d", result.Revision, err)
		}
	}
	return result, err
}
