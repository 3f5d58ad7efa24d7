package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tessera-drive/tessera/internal/base/terminal"
)

// isJSONOutput is the --json flag.
var isJSONOutput bool

func init() {
	rootCommand.PersistentFlags().BoolVar(&isJSONOutput, "json", false, "print the result as JSON")
}

// printReport prints value with --json, and otherwise what writeText writes, with tab-separated columns aligned.
func printReport(value any, writeText func(output io.Writer)) error {
	if isJSONOutput {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	buffered := bufio.NewWriter(os.Stdout)
	table := newTableWriter(buffered)
	writeText(table)
	return errors.Join(table.Flush(), buffered.Flush())
}

func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// writeRow writes one line of tab-separated cells, with control characters escaped.
func writeRow(output io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		if instant, isTime := cell.(time.Time); isTime {
			cell = instant.Local().Format(time.DateTime)
		}
		texts[index] = terminal.Escape(fmt.Sprint(cell))
	}
	fmt.Fprintln(output, strings.Join(texts, "\t"))
}

// printResult prints value with --json, and otherwise one formatted line.
func printResult(value any, format string, arguments ...any) error {
	return printReport(value, func(output io.Writer) { writeRow(output, fmt.Sprintf(format, arguments...)) })
}
