package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/transport/pki"
)

type clusterRestoreOptions struct {
	seeds       []string
	isPlaintext bool
}

func init() {
	var options clusterRestoreOptions
	command := &cobra.Command{
		Use:   "restore DIRECTORY FILE --seeds ADDRESSES",
		Short: "Form the cluster again from a metadata backup and empty metadata nodes",
		Long: `Form the cluster whose credentials are in DIRECTORY again from the backup in FILE.

The metadata nodes must run with empty data directories, and all gateways and storage
nodes must be stopped. An interrupted restore resumes when the command is repeated.
The history ID changes, which makes devices resubmit what the backup lacks, and
garbage collection is suspended until "tessera gc resume".`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.restoreCluster(command.Context(), arguments[0], arguments[1])
		},
	}
	options.addFlags(command)
	clusterCommand.AddCommand(command)
}

func (o *clusterRestoreOptions) addFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&o.seeds, "seeds", nil, "HOST:PORT `addresses` of all metadata nodes")
	command.Flags().BoolVar(&o.isPlaintext, "plaintext", false, "connect to nodes that run with --plaintext")
	cobra.CheckErr(command.MarkFlagRequired("seeds"))
}

func (o *clusterRestoreOptions) restoreCluster(ctx context.Context, directory, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	credentials, err := pki.Load(directory)
	if err != nil {
		return err
	}
	pool, err := node.OpenAdministrativePool(directory, o.isPlaintext)
	if err != nil {
		return err
	}
	defer pool.Close()
	describeContext, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	nodes, err := describeMetadataNodes(describeContext, pool, o.seeds)
	if err != nil {
		return err
	}
	result, err := metadata.Restore(ctx, pool, credentials.ClusterID(), nodes, file)
	if err != nil {
		return err
	}
	backupTime := result.Backup.StartTime.Local().Format(time.RFC3339)
	warnOfUndoneChanges("after "+backupTime, true, true)
	return printResult(result, "Restored the backup of %s. The new history ID is %s, and garbage collection is suspended. Start the storage nodes and gateways.",
		backupTime, result.HistoryID)
}
