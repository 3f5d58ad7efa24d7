package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

const maxParallelMeasurements = 8

func init() {
	var measuresAll bool
	command := &cobra.Command{
		Use:   "usage [NAMESPACE | --all]",
		Short: "Show the bytes that namespaces use, and their quotas",
		Long: `Show the bytes that a namespace uses, or without an argument each of your namespaces.
A block that several files or versions of a namespace share counts once. CURRENT has the existing
files, and HISTORICAL what only earlier versions and deleted files use. A quota limits TOTAL.`,
		GroupID: groupSharing,
		Args:    cobra.MaximumNArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			if measuresAll && len(arguments) > 0 {
				return newUsageError("--all is set, but NAMESPACE is %q", arguments[0])
			}
			ids, err := selectMeasuredNamespaces(command.Context(), sdk, arguments, measuresAll)
			if err != nil {
				return err
			}
			return printUsage(command.Context(), sdk, ids)
		}),
	}
	command.Flags().BoolVar(&measuresAll, "all", false, "measure the namespaces of all users; requires an administrator")
	rootCommand.AddCommand(command)
}

func selectMeasuredNamespaces(ctx context.Context, sdk *client.Client, arguments []string, measuresAll bool) (ids []api.NamespaceID, err error) {
	switch {
	case len(arguments) > 0:
		target, err := resolveWholeNamespace(ctx, sdk, "usage", arguments[0])
		return append(ids, target.namespace.ID), err
	case measuresAll:
		for summary, err := range sdk.ListAllNamespaces(ctx, client.NamespaceQuery{}) {
			if err != nil {
				return nil, err
			}
			ids = append(ids, summary.ID)
		}
		return ids, nil
	}
	namespaces, err := sdk.ListNamespaces(ctx)
	for _, namespace := range namespaces {
		ids = append(ids, namespace.ID)
	}
	return ids, err
}

func printUsage(ctx context.Context, sdk *client.Client, ids []api.NamespaceID) error {
	usages := make([]api.Usage, len(ids))
	measurements, ctx := errgroup.WithContext(ctx)
	measurements.SetLimit(maxParallelMeasurements)
	for index, id := range ids {
		measurements.Go(func() (err error) {
			usages[index], err = sdk.MeasureUsage(ctx, id)
			return err
		})
	}
	if err := measurements.Wait(); err != nil {
		return err
	}
	return printReport(usages, func(output io.Writer) {
		writeRow(output, "ID", "FILES", "CURRENT", "HISTORICAL", "TOTAL", "QUOTA", "NAME")
		for _, usage := range usages {
			quota := "none"
			if usage.QuotaBytes > 0 {
				quota = formatByteCount(usage.QuotaBytes)
			}
			writeRow(output, usage.Namespace, usage.FileCount, formatByteCount(usage.CurrentBytes), formatByteCount(usage.HistoricalBytes), formatByteCount(usage.TotalBytes), quota, usage.Name)
		}
	})
}
