package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/runner"
)

func newWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "worker WORKLOAD.json",
		Short: "Generate and check one share of a workload, on any machine",
		Long: "Generate and check one share of a workload. Start every worker with the same arguments except --index and\n" +
			"--result, then pass all results to \"merge\", which reports violations. A worker injects no faults.",
		Args: cobra.ExactArgs(1),
	}
	options := runner.WorkerOptions{Input: os.Stdin, Output: os.Stdout}
	flags, adjustments := command.Flags(), addWorkloadFlags(command)
	addMeasurementFlags(flags, &options.ReadBackFraction, &options.ProfileDirectory)
	addBoundedFlag(flags, &options.Index, "index", 0, 0, maxWorkerCount, "index of this worker, from 0")
	addBoundedFlag(flags, &options.Count, "count", 1, 1, maxWorkerCount, "number of workers on all machines")
	flags.StringVar(&options.ManifestPath, "cluster", "", "cluster.json with gateways, ca_file and admin_token")
	startAt := flags.Int64("start-at", 0, "Unix time at which the warm-up starts (default: read Unix nanoseconds from standard input)")
	flags.DurationSliceVar(&options.Outage, "outage", nil, "`START,END` of a planned loss of quorum, counted from the end of the warm-up; P7 is exempt between them")
	flags.DurationVar(&options.MaxClockOffset, "split-watchers", 0,
		"divide the watchers of large namespaces among all workers, given the largest clock `OFFSET` between a worker and a metadata node")
	resultPath := flags.String("result", "", "write this worker's result to this `file`")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	cobra.CheckErr(command.MarkFlagRequired("result"))
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if outage := options.Outage; len(outage) > 0 && (len(outage) != 2 || outage[0] >= outage[1]) {
			return fmt.Errorf("--outage is %v, expected START,END with START less than END", outage)
		}
		if command.Flags().Changed("split-watchers") && (options.MaxClockOffset <= 0 || *startAt == 0) {
			return fmt.Errorf("--split-watchers is %v and --start-at is %d, expected both to be positive", options.MaxClockOffset, *startAt)
		}
		if options.Index >= options.Count {
			return fmt.Errorf("--index is %d, expected less than --count %d", options.Index, options.Count)
		}
		if options.Workload, err = adjustments.loadWorkload(arguments[0]); err != nil {
			return err
		}
		if *startAt != 0 {
			options.StartTime = time.Unix(*startAt, 0)
		}
		result, err := runner.RunWorker(command.Context(), options)
		if err != nil {
			return fmt.Errorf("worker %d: %w", options.Index, err)
		}
		return report.WriteJSON(*resultPath, result)
	}
	return command
}
