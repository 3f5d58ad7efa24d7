package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/runner"
)

func newSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "search WORKLOAD.json", Short: "Find the highest rate that meets the SLO, with one run per trial", Args: cobra.ExactArgs(1),
	}
	var options runner.Options
	var precision float64
	addRunFlags(command, &options)
	addBoundedFlag(command.Flags(), &precision, "precision", 0.11, 0.001, 1, "largest relative gap between the passing and the failing rate")
	adjustments, reportPath := addWorkloadFlags(command), addReportFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		initial, err := adjustments.loadWorkload(arguments[0])
		if err != nil {
			return err
		}
		best, trials, err := runner.SearchRate(precision, func(rateScale float64) (*report.Report, error) {
			options.Workload = initial.Scale(1, rateScale)
			trial, err := runner.Run(command.Context(), options)
			if err == nil {
				fmt.Printf("%.0f saves/s: save %v, visible %v: %s\n", trial.SavesPerSecond, trial.Save, trial.Visible, trial.FormatSLO())
			}
			return trial, err
		})
		if err == nil && *reportPath != "" {
			err = report.WriteJSON(*reportPath, map[string]any{"best": best, "trials": trials})
		}
		if err != nil {
			return err
		}
		if last := trials[len(trials)-1]; last.HasSafetyViolation() {
			fmt.Print(last.FormatText())
			return publishReport(last, "")
		}
		if best == nil {
			return errors.New("no trial met the SLO")
		}
		fmt.Printf("\n%shighest rate within the SLO: %.0f saves/s\n", best.FormatText(), best.SavesPerSecond)
		return nil
	}
	return command
}
