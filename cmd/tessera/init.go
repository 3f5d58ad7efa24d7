package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/transport/pki"
)

// Files that init writes next to the certificate authority.
const (
	planFileName       = "bootstrap.json"
	adminTokenFileName = "admin-token"
	joinTokenFileName  = "join-token"

	planFormatVersion = 1
	// largeClusterNodeCount is the size from which 4,096 partitions give a lost disk at most 12 receivers.
	largeClusterNodeCount    = 1024
	defaultJoinTokenLifetime = 24 * time.Hour
)

// bootstrapPlan carries the choices of "init" to "cluster bootstrap".
type bootstrapPlan struct {
	FormatVersion    int               `json:"format_version"`
	StorageNodeCount int               `json:"storage_nodes"`
	ShardCount       int               `json:"shards"`
	VoterCount       int               `json:"voters"`
	PartitionCount   int               `json:"partitions"`
	Settings         map[string]string `json:"settings"`
	IsBootstrapped   bool              `json:"bootstrapped"`
	// IsForRestore is set from "init --restore" until the restore has finished. A bootstrap would make an empty cluster with that ID.
	IsForRestore bool `json:"for_restore,omitempty"`
}

// buildSpec returns the specification of the cluster without its nodes.
func (p bootstrapPlan) buildSpec(administratorToken string) metadata.BootstrapSpec {
	return metadata.BootstrapSpec{
		ShardCount: p.ShardCount, VoterCount: p.VoterCount, PartitionCount: p.PartitionCount,
		ExpectedStorageNodes: p.StorageNodeCount, Settings: p.Settings, AdministratorToken: administratorToken,
	}
}

func init() {
	plan := bootstrapPlan{FormatVersion: planFormatVersion}
	var assignments, gatewayHosts []string
	var repositoryLocation string
	command := &cobra.Command{
		Use:     "init DIRECTORY",
		Short:   "Create the certificate authority, ID, tokens and settings of a new cluster",
		GroupID: groupOperation,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if plan.StorageNodeCount >= largeClusterNodeCount && !command.Flags().Changed("partitions") {
				plan.PartitionCount = placement.MinGroupedPartitionCount
			}
			if plan.Settings, err = settings.ParseAssignments(assignments); err != nil {
				return exitError{err, exitUsage}
			}
			if plan.VoterCount != 3 && plan.VoterCount != 5 {
				return newUsageError("--voters is %d, expected 3 or 5", plan.VoterCount)
			}
			if plan.StorageNodeCount < 3 {
				return newUsageError("--storage-nodes is %d, expected at least 3", plan.StorageNodeCount)
			}
			clusterID, err := readRepositoryClusterID(command.Context(), repositoryLocation)
			if err != nil {
				return err
			}
			plan.IsForRestore = clusterID != ""
			return initializeCluster(arguments[0], clusterID, plan, gatewayHosts)
		},
	}
	flags := command.Flags()
	flags.IntVar(&plan.StorageNodeCount, "storage-nodes", 3, "number of storage nodes that must join before the first save")
	flags.IntVar(&plan.ShardCount, "shards", 64, "number of journal shards to start with; splits add more")
	flags.IntVar(&plan.VoterCount, "voters", 5, "voters in each metadata group: 5, or 3 to tolerate only one failure")
	flags.IntVar(&plan.PartitionCount, "partitions", 4096, "number of block partitions; permanent. Choose 32768 for 1024 or more eventual storage nodes; that is the default if --storage-nodes has so many")
	flags.StringArrayVar(&assignments, "set", nil, "cluster setting as `KEY=VALUE`; repeatable")
	flags.StringVar(&repositoryLocation, "restore", "", "take the cluster ID from this backup `repository`, for \"tessera backup restore\"")
	addGatewayHostFlag(command, &gatewayHosts)
	rootCommand.AddCommand(command, newJoinTokenCommand())
}

func addGatewayHostFlag(command *cobra.Command, gatewayHosts *[]string) {
	command.Flags().StringSliceVar(gatewayHosts, "gateway-host", nil, "`hostnames`, patterns such as *.example.com or IP addresses that the join token allows in a gateway's --url")
	command.PreRunE = func(*cobra.Command, []string) error {
		if err := pki.ValidateGatewayHosts(*gatewayHosts); err != nil {
			return exitError{err, exitUsage}
		}
		return nil
	}
}

// initializeCluster generates the cluster ID if clusterID is empty.
func initializeCluster(directory, clusterID string, plan bootstrapPlan, gatewayHosts []string) error {
	administratorToken := accounts.NewToken()
	if err := plan.buildSpec(administratorToken).Validate(); err != nil {
		return exitError{err, exitUsage}
	}
	if err := pki.CreateAuthorityForCluster(directory, clusterID); err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(directory)
	if err != nil {
		return err
	}
	joinToken, err := authority.IssueJoinToken(time.Now().Add(defaultJoinTokenLifetime), gatewayHosts...)
	if err != nil {
		return err
	}
	err = errors.Join(
		atomicfile.WriteJSON(filepath.Join(directory, planFileName), plan),
		atomicfile.WriteBytes(filepath.Join(directory, adminTokenFileName), 0o600, []byte(administratorToken+"\n")),
		atomicfile.WriteBytes(filepath.Join(directory, joinTokenFileName), 0o600, []byte(joinToken+"\n")),
	)
	if err != nil {
		return err
	}
	return printReport(map[string]string{"cluster_id": authority.ClusterID(), "directory": directory}, func(output io.Writer) {
		fmt.Fprintf(output, "Created cluster %s in %s:\n", authority.ClusterID(), directory)
		writeRow(output, "", pki.SecretFileName, "secret; copy it to the credentials directory of each metadata node")
		writeRow(output, "", joinTokenFileName, "secret; storage nodes, and gateways at a --gateway-host, can join with it for 24 hours")
		writeRow(output, "", adminTokenFileName, "secret; the administrator's token")
		writeRow(output, "", pki.AuthorityFileName, "public; devices verify gateways with it")
		if plan.IsForRestore {
			fmt.Fprintf(output, "Start the metadata and storage nodes, then run: tessera backup restore REPOSITORY %s --seeds HOST:PORT,...\n", directory)
		} else {
			fmt.Fprintf(output, "Start the metadata nodes, then run: tessera cluster bootstrap %s --seeds HOST:PORT,...\n", directory)
		}
	})
}

func newJoinTokenCommand() *cobra.Command {
	var lifetime time.Duration
	var gatewayHosts []string
	command := &cobra.Command{
		Use:     "join-token DIRECTORY",
		Short:   "Print a new token with which nodes join the cluster created in DIRECTORY",
		GroupID: groupOperation,
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			authority, err := pki.LoadAuthority(arguments[0])
			if err != nil {
				return err
			}
			token, err := authority.IssueJoinToken(time.Now().Add(lifetime), gatewayHosts...)
			if err != nil {
				return err
			}
			return printResult(map[string]string{"token": token}, "%s", token)
		},
	}
	command.Flags().DurationVar(&lifetime, "lifetime", defaultJoinTokenLifetime, "time until the token expires")
	addGatewayHostFlag(command, &gatewayHosts)
	return command
}
