package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/bench/chaos"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

func newChaosCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "chaos [WORKLOAD.json]",
		Short: "Inject random faults under load and check every promise",
		Long: "Inject random faults under load and check every promise. The default load is 300 saves/s of the peak\n" +
			"workload for 5 minutes. The server executable must be built with -tags faults.",
		Args: cobra.MaximumNArgs(1),
	}
	var options chaos.Options
	flags := command.Flags()
	addTemporaryClusterFlags(flags, &options.Cluster)
	flags.StringSliceVar(&options.Scenarios, "scenarios", chaos.ListScenarios(), "types of fault rounds to draw from")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", chaos.DefaultRecoveryTimeout, "time allowed for the cluster to become healthy after a round")
	defect := flags.String("defect", "", "enable a deliberate server defect, to show that it is detected")
	adjustments, reportPath := addWorkloadFlags(command), addReportFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		initial, err := chaos.LoadDefaultWorkload()
		if len(arguments) > 0 {
			initial, err = workload.Load(arguments[0])
		}
		if err != nil {
			return err
		}
		if options.Workload, err = adjustments.adjustWorkload(initial); err != nil {
			return err
		}
		options.Defect = fault.Defect(*defect)
		outcome, err := chaos.Run(command.Context(), options)
		if err != nil {
			return err
		}
		fmt.Print(outcome.FormatText())
		return publishReport(outcome, *reportPath)
	}
	return command
}
