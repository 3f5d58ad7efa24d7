package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const bootstrapTimeout = 2 * time.Minute

func init() {
	var seeds []string
	var isPlaintext bool
	command := &cobra.Command{
		Use:   "bootstrap DIRECTORY --seeds ADDRESSES",
		Short: "Form the cluster created by init from its running, empty metadata nodes",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			pool, err := node.OpenAdministrativePool(arguments[0], isPlaintext)
			if err != nil {
				return err
			}
			defer pool.Close()
			ctx, cancel := context.WithTimeout(command.Context(), bootstrapTimeout)
			defer cancel()
			return bootstrapCluster(ctx, pool, arguments[0], seeds)
		},
	}
	command.Flags().StringSliceVar(&seeds, "seeds", nil, "HOST:PORT `addresses` of all initial metadata nodes")
	command.Flags().BoolVar(&isPlaintext, "plaintext", false, "connect to nodes that run with --plaintext")
	cobra.CheckErr(command.MarkFlagRequired("seeds"))
	clusterCommand.AddCommand(command)
}

// readBootstrapPlan returns what init has written to directory.
func readBootstrapPlan(directory string) (plan bootstrapPlan, administratorToken string, err error) {
	token, err := os.ReadFile(filepath.Join(directory, adminTokenFileName))
	err = errors.Join(err, atomicfile.ReadVersionedJSON(filepath.Join(directory, planFileName), planFormatVersion, &plan))
	return plan, strings.TrimSpace(string(token)), err
}

func bootstrapCluster(ctx context.Context, pool *rpc.Pool, directory string, seeds []string) error {
	plan, token, err := readBootstrapPlan(directory)
	if err != nil {
		return err
	}
	if plan.IsForRestore {
		return fmt.Errorf("%s was created with --restore; run \"tessera backup restore\" instead", directory)
	}
	// A second bootstrap onto emptied metadata nodes would make every stored block garbage.
	if plan.IsBootstrapped {
		return fmt.Errorf("the cluster in %s is already bootstrapped", directory)
	}
	spec := plan.buildSpec(token)
	if spec.Nodes, err = describeMetadataNodes(ctx, pool, seeds); err != nil {
		return err
	}
	if err := metadata.Bootstrap(ctx, pool, spec); err != nil {
		return err
	}
	plan.IsBootstrapped = true
	if err := atomicfile.WriteJSON(filepath.Join(directory, planFileName), plan); err != nil {
		return err
	}
	return printResult(plan, "Bootstrapped %d metadata nodes. Saves start once %d storage nodes and a gateway have joined.", len(seeds), plan.StorageNodeCount)
}

func describeMetadataNodes(ctx context.Context, pool *rpc.Pool, seeds []string) ([]metadata.BootstrapNode, error) {
	var nodes []metadata.BootstrapNode
	for _, seed := range seeds {
		description, err := node.Describe(ctx, pool, seed)
		if err != nil {
			return nil, err
		}
		if description.Role != string(node.RoleMetadata) {
			return nil, fmt.Errorf("seed %s is a %s node, expected a metadata node", seed, description.Role)
		}
		nodes = append(nodes, metadata.BootstrapNode{ID: description.NodeId, Address: description.Address, Domain: description.Domain, Site: description.Site, Host: description.Host})
	}
	return nodes, nil
}
