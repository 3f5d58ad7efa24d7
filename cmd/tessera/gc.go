package main

import (
	"io"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var options api.GCRequest
	run := &cobra.Command{
		Use: "run", Short: "Run one garbage collection cycle and compact the disks", Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, _ []string) error {
			report, err := sdk.RunGC(command.Context(), options)
			if err != nil {
				return err
			}
			return printReport(report, func(output io.Writer) { writeGCReport(output, report) })
		}),
	}
	run.Flags().StringVar(&options.GracePeriod, "grace-period", "", "`duration` that replaces the gc.grace_period setting for this cycle")
	run.Flags().BoolVar(&options.Quick, "quick", false, "rewrite only segments that are at least 25% dead; purged content may stay on the disks")
	resume := &cobra.Command{
		Use: "resume", Short: "Resume garbage collection after a restore or a forced recovery", Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, _ []string) error {
			if err := sdk.ResumeGC(command.Context()); err != nil {
				return err
			}
			return printResult(map[string]bool{"suspended": false}, "Garbage collection is enabled.")
		}),
	}
	rootCommand.AddCommand(newParentCommand("gc", "Collect unreferenced blocks", groupOperation, run, resume))
}

func writeSkippedNodes(output io.Writer, reasons map[string]string) {
	for _, nodeID := range slices.Sorted(maps.Keys(reasons)) {
		writeRow(output, "Skipped "+nodeID+":", reasons[nodeID])
	}
}

func writeGCReport(output io.Writer, report api.GCReport) {
	writeRow(output, "Epoch:", report.Epoch)
	writeRow(output, "Referenced blocks:", report.ReferencedBlocks)
	writeRow(output, "Copies moved to trash:", report.TrashedCopies)
	writeRow(output, "Disk space reclaimed:", humanize.IBytes(report.ReclaimedBytes))
	if report.DeferredPartitions > 0 {
		writeRow(output, "Partitions deferred to the next cycle:", report.DeferredPartitions)
	}
	writeSkippedNodes(output, report.SkippedNodes)
}
