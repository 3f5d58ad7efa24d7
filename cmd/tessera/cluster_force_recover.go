package main

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const formerStatusTimeout = 5 * time.Second

func init() {
	var access directAccess
	var options api.ForceRecoverRequest
	command := &cobra.Command{
		Use:   "force-recover --yes",
		Short: "Restart the groups that lost their quorum from the replicas that survive",
		Long: `Restart every group that has no leader from the replicas that are reachable now.

Commits that only the absent metadata nodes hold are lost, so first try to start the
nodes that "cluster status" waits for. Make sure that the absent nodes are stopped.
The command refuses while one of them is running, or may be serving behind a partition.
A shard with a survivor keeps its commits even if the other survivors precede its split.
If the command cannot adopt such a shard, it fails without --discard-splits.
The history ID changes, which makes devices resubmit what the cluster lacks, and
garbage collection is suspended until gc.suspended is set to false.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !options.AcceptDataLoss {
				return newUsageError("a forced recovery can lose acknowledged commits; pass --yes to confirm")
			}
			former := readFormerStatus(command.Context(), &access)
			result, err := callCluster(command.Context(), &access,
				func(sdk *client.Client, ctx context.Context) (api.ForceRecoverResult, error) {
					return sdk.ForceRecover(ctx, options)
				},
				func(pool *rpc.Pool) (api.ForceRecoverResult, error) {
					return admin.ForceRecover(command.Context(), pool, access.seeds, options)
				})
			if err != nil {
				return err
			}
			if len(result.Groups) == 0 {
				return reportRecoveryWithoutGroups(result, former)
			}
			warnOfUndoneRecovery(result.Groups)
			return printResult(result, "Recovered groups %v. The new history ID is %s. Garbage collection is suspended.", result.Groups, result.HistoryID)
		},
	}
	command.Flags().BoolVar(&options.AcceptDataLoss, "yes", false, "confirm that commits may be lost")
	command.Flags().BoolVar(&options.Force, "force", false, "change the history ID even if every group has a leader")
	command.Flags().BoolVar(&options.AssumeStopped, "assume-stopped", false, "confirm that the absent metadata nodes are stopped, where the network does not show it")
	command.Flags().BoolVar(&options.DiscardSplits, "discard-splits", false, "accept the loss of the commits of shards whose split the survivors lack, and that the recovery cannot adopt")
	access.addFlags(command)
	clusterCommand.AddCommand(command)
}

// readFormerStatus returns a status without a history ID if no node reports one within formerStatusTimeout.
func readFormerStatus(ctx context.Context, access *directAccess) api.Cluster {
	ctx, cancel := context.WithTimeout(ctx, formerStatusTimeout)
	defer cancel()
	cluster, _ := callCluster(ctx, access, (*client.Client).GetCluster, func(pool *rpc.Pool) (api.Cluster, error) {
		return clusterstatus.RunSurvey(ctx, pool, access.seeds).DescribeCluster(), nil
	})
	return cluster
}

// reportRecoveryWithoutGroups allows for a retry or a repeated command, whose result lacks the groups that the first attempt recovered.
// Garbage collection stays suspended until the operator has finished the steps that follow a recovery.
func reportRecoveryWithoutGroups(result api.ForceRecoverResult, former api.Cluster) error {
	format := "Every group has a leader. The new history ID is %s. Garbage collection is suspended."
	switch former.HistoryID {
	case "":
		format = "Every group has a leader. The history ID is %s. If it is new, garbage collection is suspended."
	case result.HistoryID:
		if !slices.ContainsFunc(former.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmGCSuspended }) {
			return printResult(result, "Every group has a leader. The history ID is %s.", result.HistoryID)
		}
		format = "Every group has a leader. The history ID is %s. Garbage collection is suspended, possibly by an earlier recovery."
	}
	warnOfUndoneChanges("while the surviving metadata nodes were behind any absent ones", true, true)
	return printResult(result, format, result.HistoryID)
}
