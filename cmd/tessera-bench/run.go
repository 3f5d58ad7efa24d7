package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/bench/runner"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "run WORKLOAD.json", Short: "Run a workload, check its history and report latencies", Args: cobra.ExactArgs(1),
	}
	var options runner.Options
	addRunFlags(command, &options)
	adjustments, reportPath := addWorkloadFlags(command), addReportFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Workload, err = adjustments.loadWorkload(arguments[0]); err != nil {
			return err
		}
		outcome, err := runner.Run(command.Context(), options)
		if err != nil {
			return err
		}
		fmt.Println(outcome.FormatText() + outcome.FormatFaults() + outcome.FormatSLO())
		return publishReport(outcome, *reportPath)
	}
	return command
}
