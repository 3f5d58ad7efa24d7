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
	return printFileStream(target.sdk.ListSnapshot(ctx, snapshot), func(file api.FileInfo) (api.FileInfo, string) {
		return file, snapshot.GetRelativePath(file)
	})
}

// printFileStream prints items in bounded memory. describeItem returns the file and the path of a row.
func printFileStream[Item any](items iter.Seq2[Item, error], describeItem func(Item) (api.FileInfo, string)) error {
	output := bufio.NewWriter(os.Stdout)
	if isJSONOutput {
		return errors.Join(writeJSONArray(output, items), output.Flush())
	}
	table, rowCount := newTableWriter(output), 0
	writeFileHeadings(table, "PATH")
	for item, err := range items {
		if err != nil && rowCount == 0 {
			return err // Headings alone would look like an empty result.
		} else if err != nil {
			return errors.Join(err, table.Flush(), output.Flush())
		}
		file, path := describeItem(item)
		writeFileRow(table, file, path+getKindSuffix(file))
		if rowCount++; rowCount%alignedRowCount == 0 {
			if err := table.Flush(); err != nil {
				return err
			}
		}
	}
	return errors.Join(table.Flush(), output.Flush())
}

// writeJSONArray leaves the array open after an error, so that no parser accepts a partial listing.
func writeJSONArray[Item any](output *bufio.Writer, items iter.Seq2[Item, error]) error {
	fmt.Fprint(output, "[")
	separator := ""
	for item, err := range items {
		if err != nil {
			return err
		}
		encoded, err := json.MarshalIndent(item, "  ", "  ")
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
