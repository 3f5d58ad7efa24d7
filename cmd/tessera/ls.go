package main

import (
	"context"
	"io"
	"path"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var revision uint64
	var isDeleted, isRecursive bool
	command := &cobra.Command{
		Use:     "ls REMOTE",
		Short:   "List a directory",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE: withRemote(0, func(command *cobra.Command, target remote, _ []string) error {
			if isDeleted {
				return printDeletedFiles(command.Context(), target)
			}
			if isRecursive {
				return printTree(command.Context(), target, api.Seq(revision))
			}
			files, err := listDirectory(command.Context(), target, api.Seq(revision))
			if err != nil {
				return err
			}
			return printFiles(files, "NAME", func(file api.FileInfo) string { return path.Base(file.Path) + getKindSuffix(file) })
		}),
	}
	command.Flags().Uint64Var(&revision, "revision", 0, "list the directory as of this `seq` (default: current)")
	command.Flags().BoolVar(&isDeleted, "deleted", false, "list the deleted entries of the whole namespace")
	command.Flags().BoolVarP(&isRecursive, "recursive", "R", false, "list everything beneath the directory, as of one seq")
	command.MarkFlagsMutuallyExclusive("recursive", "deleted")
	command.MarkFlagsMutuallyExclusive("revision", "deleted")
	rootCommand.AddCommand(command)
}

func printDeletedFiles(ctx context.Context, target remote) error {
	files, err := collectListing(ctx, target, client.Deleted, client.Query{})
	if err != nil {
		return err
	}
	return printFiles(files, "PATH", func(file api.FileInfo) string { return file.Path + getKindSuffix(file) })
}

// listDirectory returns the children of target, or target itself if it is not a directory.
func listDirectory(ctx context.Context, target remote, seq api.Seq) ([]api.FileInfo, error) {
	if target.path != "" {
		if file, err := target.stat(ctx, seq); err != nil || file.Kind != api.KindDirectory {
			return []api.FileInfo{file}, err
		}
	}
	return collectListing(ctx, target, client.Children, client.Query{Path: target.path, Seq: seq})
}

func collectListing(ctx context.Context, target remote, kind client.ListingKind, query client.Query) ([]api.FileInfo, error) {
	files := []api.FileInfo{}
	query.Limit = api.MaxListLimit
	for file, err := range target.sdk.List(ctx, target.namespace.ID, kind, query) {
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

func printFiles(files []api.FileInfo, lastHeading string, getLastCell func(api.FileInfo) string) error {
	return printReport(files, func(output io.Writer) {
		writeFileHeadings(output, lastHeading)
		for _, file := range files {
			writeFileRow(output, file, getLastCell(file))
		}
	})
}

func writeFileHeadings(output io.Writer, lastHeading string) {
	writeRow(output, "REVISION", "SIZE", "TIME", "USER", lastHeading)
}

func writeFileRow(output io.Writer, file api.FileInfo, lastCell string) {
	size := "-"
	if file.Kind == api.KindFile {
		size = humanize.IBytes(uint64(file.Size))
	}
	writeRow(output, file.Revision, size, file.Time, describeAuthor(file.User, file.Device), lastCell)
}

func getKindSuffix(file api.FileInfo) string {
	switch file.Kind {
	case api.KindDirectory:
		return "/"
	case api.KindSymlink:
		return " -> " + file.Target
	}
	return ""
}
