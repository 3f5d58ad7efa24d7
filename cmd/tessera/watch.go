package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var after uint64
	command := &cobra.Command{
		Use:     "watch NAMESPACE",
		Short:   "Print commits as they happen; with --json, one entry per line",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE: withNamespace(func(command *cobra.Command, target remote, _ []string) error {
			cursor := api.Cursor{Namespace: target.namespace.ID, Seq: target.namespace.Seq, HistoryID: target.namespace.HistoryID}
			if command.Flags().Changed("after") {
				cursor.Seq = api.Seq(after)
			}
			wasConnected := true
			err := target.sdk.Watch(command.Context(), []api.Cursor{cursor}, client.WatchHandler{
				OnEntries: printWatchEvent,
				OnConnectionChange: func(err error) {
					if err != nil && wasConnected {
						writeRow(os.Stderr, fmt.Sprint("Reconnecting: ", err))
					}
					wasConnected = err == nil
				},
			})
			if errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		}),
	}
	command.Flags().Uint64Var(&after, "after", 0, "start after this `seq` (default: the latest commit)")
	rootCommand.AddCommand(command)
}

func printWatchEvent(event api.WatchEvent) error {
	output := bufio.NewWriter(os.Stdout)
	if !isJSONOutput {
		writeEntries(output, event.Entries)
		return output.Flush()
	}
	encoder := json.NewEncoder(output)
	for _, entry := range event.Entries {
		if err := encoder.Encode(entry); err != nil {
			return err
		}
	}
	return output.Flush()
}
