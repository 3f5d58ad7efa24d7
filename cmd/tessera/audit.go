package main

import (
	"context"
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
			events, err := readAuditEvents(command.Context(), sdk.ReadAudit, after, int(limit))
			if err != nil {
				return err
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

// readAuditEvents returns up to limit events after afterSeq, or all if limit is 0. The log may have dropped the first ones.
func readAuditEvents(ctx context.Context, readPage func(context.Context, uint64, int) (api.AuditPage, error), afterSeq uint64, limit int) ([]api.AuditEvent, error) {
	events := []api.AuditEvent{}
	for hasMore := true; hasMore && (limit == 0 || len(events) < limit); {
		page, err := readPage(ctx, afterSeq, max(limit-len(events), 0))
		if err != nil {
			return nil, err
		}
		if events, hasMore = append(events, page.Events...), page.HasMore; len(events) > 0 {
			afterSeq = events[len(events)-1].Seq
		}
	}
	return events, nil
}
