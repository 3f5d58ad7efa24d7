package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/bench/report"
)

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "merge RESULT.json...", Short: "Merge the results of all workers into one report", Args: cobra.MinimumNArgs(1),
	}
	reportPath := addReportFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		result, err := report.MergeFiles(paths)
		if err != nil {
			return err
		}
		outcome := report.New(result)
		fmt.Printf("%slatest worker start: %v late\n%s\n", outcome.FormatText(), result.MaxStartDelay, outcome.FormatSLO())
		return publishReport(outcome, *reportPath)
	}
	return command
}
