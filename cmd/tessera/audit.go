package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var after uint64
	var limit uint32
	command := &cobra.Command{
		Use: "audit", Short: "Print the audit log, oldest first (administrators only)", GroupID: groupOperation, Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, _ []string) error {
			events := []api.AuditEvent{}
			for hasMore := true; hasMore && (limit == 0 || len(events) < int(limit)); {
				page, err := sdk.ReadAudit(command.Context(), after+uint64(len(events)), max(int(limit)-len(events), 0))
				if err != nil {
					return err
				}
				events, hasMore = append(events, page.Events...), page.HasMore
			}
			return printReport(events, func(output io.Writer) {
				writeRow(output, "SEQ", "TIME", "USER", "ACTION", "TARGET", "DETAIL")
				for _, event := range events {
					writeRow(output, event.Seq, event.Time, event.User, event.Action, event.Target, event.Detail)
				}
			})
		}),
	}
	command.Flags().Uint64Var(&after, "after", 0, "start after this `seq`")
	command.Flags().Uint32Var(&limit, "limit", 0, "print at most this `number` of events (0 prints all)")
	rootCommand.AddCommand(command)
}
