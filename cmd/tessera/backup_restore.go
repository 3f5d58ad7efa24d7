package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/repository/restore"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// repositoryRestoreOptions are the flags that "backup restore" and "up --restore" share.
type repositoryRestoreOptions struct {
	repositoryOptions
	location     string
	allowsDamage bool
}

func (o *repositoryRestoreOptions) addFlags(command *cobra.Command) {
	o.addPointFlag(command, "the newest")
	command.Flags().BoolVar(&o.allowsDamage, "allow-damage", false, "finish a restore although the repository lacks blocks; \"tessera fsck\" then names their files")
}

// prepareJob returns a job that the caller closes.
func (o *repositoryRestoreOptions) prepareJob(ctx context.Context) (*restore.Job, error) {
	point, err := o.openPoint(ctx, o.location)
	if err != nil {
		return nil, err
	}
	job := &restore.Job{Point: point, AllowsDamage: o.allowsDamage, ReportStep: func(text string) { fmt.Fprintln(os.Stderr, text) }}
	if err := job.Prepare(ctx); err != nil {
		job.Close()
		return nil, explainRestoreError(err)
	}
	return job, nil
}

func explainRestoreError(err error) error {
	if errors.Is(err, restore.ErrDamaged) {
		return fmt.Errorf("%w\nRepeat the command with --allow-damage to restore everything else, or restore another --point onto empty nodes", err)
	}
	return err
}

func runRestoreJob(ctx context.Context, job *restore.Job, target restore.Target) (restore.Result, error) {
	defer startProgressReports(ctx, "Restoring", &job.Progress)()
	result, err := job.Run(ctx, target)
	if err == nil && result.MissingBlockCount > 0 {
		fmt.Fprintf(os.Stderr, "Warning: %d blocks were not restored. \"tessera fsck\" names their files.\n", result.MissingBlockCount)
	}
	if err == nil && result.OperatorUser != accounts.AdministratorName {
		fmt.Fprintf(os.Stderr, "User %s is disabled or demoted in this point, so the operator's token belongs to user %s.\n", accounts.AdministratorName, result.OperatorUser)
	}
	return result, explainRestoreError(err)
}

func describeRestore(result restore.Result) string {
	return fmt.Sprintf("Restored point %s of %s. Later purges are undone, and so are revocations of which no record has survived. Garbage collection is suspended.",
		result.Point.ID, result.Point.StartTime.Local().Format(time.RFC3339))
}

// addUpFlags adds --restore to "up".
func (o *repositoryRestoreOptions) addUpFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.location, "restore", "", "create the cluster in a new --dir from this backup `repository`")
	o.addFlags(command)
}

// planLocalRestore sets options.Restore if --restore was passed.
func (o *repositoryRestoreOptions) planLocalRestore(command *cobra.Command, options *localcluster.Options) error {
	if !command.Flags().Changed("restore") {
		if o.point != "" || o.allowsDamage {
			return newUsageError("--point and --allow-damage need --restore")
		}
		return nil
	}
	job, err := o.prepareJob(command.Context())
	if err != nil {
		return err
	}
	options.Restore = &localcluster.Restore{
		PointID: job.Point.ID, ClusterID: job.Point.ClusterID,
		Run: func(ctx context.Context, spec metadata.BootstrapSpec, newPool func() *rpc.Pool) error {
			defer job.Close()
			result, err := runRestoreJob(ctx, job, restore.Target{Spec: spec, NewPool: newPool, FormerNodes: metadata.FormerNodes{HasNewAuthority: true, HasOtherGateways: true}})
			if errors.Is(err, restore.ErrNotEmpty) {
				return nil // An earlier process finished this restore, and ended before it recorded that in the directory.
			} else if err == nil {
				fmt.Println(describeRestore(result))
			}
			return err
		},
	}
	return nil
}

// readRepositoryClusterID returns "" for an empty location.
func readRepositoryClusterID(ctx context.Context, location string) (string, error) {
	if location == "" {
		return "", nil
	}
	opened, err := new(repositoryOptions).openRepository(ctx, location)
	if err != nil {
		return "", err
	}
	return opened.ClusterID, nil
}

func newBackupRestoreCommand() *cobra.Command {
	var options repositoryRestoreOptions
	var nodes clusterRestoreOptions
	var storageNodeCount int
	command := &cobra.Command{
		Use:   "restore REPOSITORY DIRECTORY --seeds ADDRESSES",
		Short: "Form the cluster again, with its content, on empty nodes",
		Long: `Form the cluster again from a restore point, in place of "tessera cluster bootstrap".

DIRECTORY is from "tessera init DIRECTORY --restore REPOSITORY", or is the cluster's original one.
The metadata and storage nodes must run with empty data directories. Start the gateways afterwards.
An interrupted restore resumes when the command is repeated.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("storage-nodes") && storageNodeCount < 3 {
				return newUsageError("--storage-nodes is %d, expected at least 3", storageNodeCount)
			}
			options.location = arguments[0]
			return options.restoreOntoNodes(command.Context(), arguments[1], nodes, storageNodeCount)
		},
	}
	options.addFlags(command)
	options.addParallelFlag(command)
	nodes.addFlags(command)
	command.Flags().IntVar(&storageNodeCount, "storage-nodes", 0, "number of storage nodes that must join before the content is restored (default that of \"tessera init\")")
	return command
}

func (o *repositoryRestoreOptions) restoreOntoNodes(ctx context.Context, directory string, nodes clusterRestoreOptions, storageNodeCount int) error {
	authority, err := pki.LoadAuthority(directory)
	if err != nil {
		return err
	}
	plan, token, err := readBootstrapPlan(directory)
	if err != nil {
		return err
	}
	target := restore.Target{Spec: plan.buildSpec(token), FormerNodes: metadata.FormerNodes{HasNewAuthority: plan.IsForRestore}, StoreToken: func(token string) error {
		tokenPath := filepath.Join(directory, adminTokenFileName)
		fmt.Fprintf(os.Stderr, "The former cluster may have revoked the token in %s, so a new one replaces it.\n", tokenPath)
		return atomicfile.WriteBytes(tokenPath, 0o600, []byte(token+"\n"))
	}}
	if storageNodeCount > 0 {
		target.Spec.ExpectedStorageNodes = storageNodeCount
	}
	if !plan.IsForRestore {
		target.Spec.Settings = nil // Those of the original bootstrap are older than the point's.
	}
	if target.NewPool, err = node.LoadAdministrativeDialer(directory, nodes.isPlaintext); err != nil {
		return err
	}
	job, err := o.prepareJob(ctx)
	if err != nil {
		return err
	}
	defer job.Close()
	if job.Point.ClusterID != authority.ClusterID() {
		return fmt.Errorf("the repository belongs to cluster %s, and %s to cluster %s; create the directory with \"tessera init DIRECTORY --restore REPOSITORY\"",
			job.Point.ClusterID, directory, authority.ClusterID())
	}
	pool := target.NewPool()
	defer pool.Close()
	describeContext, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	if target.Spec.Nodes, err = describeMetadataNodes(describeContext, pool, nodes.seeds); err != nil {
		return err
	}
	result, err := runRestoreJob(ctx, job, target)
	if err != nil {
		return err
	}
	plan.IsBootstrapped, plan.IsForRestore = true, false
	if err := atomicfile.WriteJSON(filepath.Join(directory, planFileName), plan); err != nil {
		return err
	}
	return printResult(result, "%s Start the gateways.", describeRestore(result))
}
