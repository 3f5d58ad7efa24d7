package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var options api.FsckRequest
	command := &cobra.Command{
		Use: "fsck", Short: "Verify every copy of every referenced block", GroupID: groupOperation, Args: cobra.NoArgs,
		Long: "Verify every copy of every referenced block. The exit status is 1 if a block is lost or unreachable, " +
			"has copies in fewer than three failure domains, or has a corrupt copy, or if a metadata record is damaged.",
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, _ []string) error {
			report, err := sdk.RunFsck(command.Context(), options)
			if err != nil {
				return err
			}
			if err := printReport(report, func(output io.Writer) { writeFsckReport(output, report) }); err != nil || !report.Damaged {
				return err
			}
			return errors.New("fsck found damage; blocks that still have a valid copy are repaired automatically")
		}),
	}
	command.Flags().BoolVar(&options.Quick, "quick", false, "check the storage nodes' indexes without reading the blocks")
	rootCommand.AddCommand(command)
}

func writeFsckReport(output io.Writer, report api.FsckReport) {
	for _, damaged := range report.Blocks {
		state := "DEGRADED"
		if len(damaged.ValidCopies) == 0 && len(damaged.UnreachableNodes) > 0 {
			state = "UNREACHABLE"
		} else if len(damaged.ValidCopies) == 0 {
			state = "LOST"
		}
		writeRow(output, fmt.Sprintf("%s block %s", state, damaged.Hash))
		for _, location := range damaged.ValidCopies {
			writeRow(output, fmt.Sprintf("  valid copy on %s (%s)", location.Node, location.Domain))
		}
		for _, location := range damaged.CorruptCopies {
			writeRow(output, fmt.Sprintf("  corrupt copy on %s (%s)", location.Node, location.Domain))
		}
		for _, nodeID := range damaged.UnreachableNodes {
			writeRow(output, "  no answer from "+nodeID)
		}
		for _, use := range damaged.Revisions {
			writeRow(output, fmt.Sprintf("  %s:%s revision %d (namespace %s)", use.NamespaceName, use.Path, use.Revision, use.Namespace))
		}
	}
	for _, record := range report.DamagedRecords {
		writeRow(output, fmt.Sprintf("DAMAGED metadata of %s (namespace %s): %s", record.NamespaceName, record.Namespace, record.Description))
	}
	if report.Truncated {
		writeRow(output, "The list above is truncated; the totals are complete.")
	}
	writeRow(output, "Checked blocks:", report.CheckedBlocks)
	writeRow(output, "Lost blocks:", report.LostBlocks)
	writeRow(output, "Unreachable blocks:", report.UnreachableBlocks)
	writeRow(output, "Under-replicated blocks:", report.UnderReplicatedBlocks)
	writeRow(output, "Corrupt copies:", report.CorruptCopies)
	for _, domain := range slices.Sorted(maps.Keys(report.CopiesByDomain)) {
		writeRow(output, "Valid copies in "+domain+":", report.CopiesByDomain[domain])
	}
	writeSkippedNodes(output, report.SkippedNodes)
}
