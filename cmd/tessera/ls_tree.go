package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"

	"github.com/tessera-drive/tessera/api"
)

// alignedRowCount is the number of rows that are buffered to align their columns.
const alignedRowCount = 10_000

// printTree prints the descendants of target as of one seq, in memory that does not grow with their number.
func printTree(ctx context.Context, target remote, seq api.Seq) error {
	snapshot, err := target.sdk.OpenSnapshot(ctx, target.getLocation(seq))
	if err != nil {
		return err
	}
	files, output := target.sdk.ListSnapshot(ctx, snapshot), bufio.NewWriter(os.Stdout)
	if isJSONOutput {
		return errors.Join(writeJSONArray(output, files), output.Flush())
	}
	table, rowCount := newTableWriter(output), 0
	writeFileHeadings(table, "PATH")
	for file, err := range files {
		if err != nil {
			return errors.Join(err, table.Flush(), output.Flush())
		}
		writeFileRow(table, file, snapshot.GetRelativePath(file)+getKindSuffix(file))
		if rowCount++; rowCount%alignedRowCount == 0 {
			if err := table.Flush(); err != nil {
				return err
			}
		}
	}
	return errors.Join(table.Flush(), output.Flush())
}

// writeJSONArray leaves the array open after an error, so that no parser accepts a partial listing.
func writeJSONArray(output *bufio.Writer, files iter.Seq2[api.FileInfo, error]) error {
	fmt.Fprint(output, "[")
	separator := ""
	for file, err := range files {
		if err != nil {
			return err
		}
		encoded, err := json.MarshalIndent(file, "  ", "  ")
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(output, "%s\n  %s", separator, encoded); err != nil {
			return err
		}
		separator = ","
	}
	_, err := fmt.Fprint(output, "\n]\n")
	return err
}
