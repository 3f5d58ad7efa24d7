package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func init() {
	var options localcluster.Options
	var assignments []string
	var isDemo bool
	var restoreOptions repositoryRestoreOptions
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: `Run a cluster on the loopback interface, with one process for each node, until
SIGINT or SIGTERM. Failure domains are simulated: all copies share this machine.

Starting the same --dir again keeps its data, nodes, ports and settings. A larger
node count adds nodes, and --sites gives sites to a cluster that has none.`,
		GroupID: groupOperation,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Settings, err = settings.ParseAssignments(assignments); err != nil {
				return exitError{err, exitUsage}
			}
			for _, name := range []string{"storage-nodes", "metadata-nodes", "gateways", "domains", "sites", "shards"} {
				if flag := command.Flag(name); flag.Changed && flag.Value.String() == "0" {
					return newUsageError("--%s is 0, expected a positive count", name)
				}
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			if !command.Flags().Changed("port") && localcluster.Exists(options.Directory) {
				options.Port = 0
			}
			if err := restoreOptions.planLocalRestore(command, &options); err != nil {
				return err
			}
			if options.ShardCount > 0 && (options.Restore != nil || localcluster.Exists(options.Directory)) {
				fmt.Fprintln(os.Stderr, "--shards applies only to a new, empty cluster. This one keeps its shards, and splits add more.")
			}
			return runLocalCluster(command.Context(), options, isDemo)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "tessera-data", "`directory` of the cluster's data, logs and cluster.json")
	flags.IntVar(&options.Port, "port", 7400, "port of the first gateway; 0 picks free ports")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 0, fmt.Sprintf("number of storage nodes (default %d)", localcluster.DefaultStorageNodeCount))
	flags.IntVar(&options.MetadataNodeCount, "metadata-nodes", 0, fmt.Sprintf("number of metadata nodes (default %d)", localcluster.DefaultMetadataNodeCount))
	flags.IntVar(&options.GatewayCount, "gateways", 0, fmt.Sprintf("number of gateways (default %d)", localcluster.DefaultGatewayCount))
	flags.IntVar(&options.DomainCount, "domains", 0, fmt.Sprintf("number of simulated failure domains (default %d)", localcluster.DefaultDomainCount))
	flags.IntVar(&options.SiteCount, "sites", 0, "number of simulated sites, at least 3; each defaults to 2 domains, 4 storage nodes, 2 metadata nodes and a gateway")
	flags.IntVar(&options.ShardCount, "shards", 0, "number of journal shards with which a new cluster starts (default 2 per metadata node)")
	flags.StringArrayVar(&assignments, "set", nil, "cluster setting as `KEY=VALUE`; repeatable")
	flags.BoolVar(&options.IsPlaintext, "plaintext", false, "disable TLS")
	flags.BoolVar(&isDemo, "demo", false, "create two users who share a namespace, and sync it to two directories")
	restoreOptions.addUpFlags(command)
	rootCommand.AddCommand(command)
}

func runLocalCluster(ctx context.Context, options localcluster.Options, isDemo bool) (err error) {
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	fmt.Printf("Cluster is ready: %d storage nodes, %d metadata nodes, %d simulated failure domains on this machine.\n",
		len(cluster.ListNodes(node.RoleStorage)), len(cluster.ListNodes(node.RoleMetadata)), cluster.DomainCount)
	if cluster.SiteCount > 0 {
		fmt.Printf("The domains are in %d simulated sites.\n", cluster.SiteCount)
	}
	fmt.Printf("Gateways: %s\nCredentials and nodes: %s\n", strings.Join(cluster.Gateways, " "), filepath.Join(cluster.Directory, localcluster.ManifestFileName))
	printPendingUpgrade(ctx, cluster)

	var monitors sync.WaitGroup
	defer monitors.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, member := range cluster.Nodes {
		monitors.Go(func() { reportNodeExit(ctx, member) })
	}
	if isDemo {
		if err := startDemo(ctx, cluster, options.Executable, &monitors); err != nil {
			return fmt.Errorf("start the demo: %w", err)
		}
	}
	fmt.Println("Press Ctrl-C to stop.")
	<-ctx.Done()
	return nil
}

// printPendingUpgrade prints nothing if the cluster version is the latest or cannot be read.
func printPendingUpgrade(ctx context.Context, cluster *localcluster.Cluster) {
	administrator, err := cluster.NewClient(cluster.AdminToken)
	if err != nil {
		return
	}
	defer administrator.Close()
	if version, err := administrator.GetClusterVersion(ctx); err == nil && version < api.LatestClusterVersion {
		fmt.Println("Cluster version:", formatClusterVersion(api.ClusterVersionStatus{Current: version, Target: version, Supported: api.LatestClusterVersion}))
	}
}

func reportNodeExit(ctx context.Context, member *localcluster.Node) {
	select {
	case <-member.Exited():
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		fmt.Fprintf(os.Stderr, "Node %s exited and is not restarted. Log: %s\n", member.ID, member.LogFile)
	}
}
