package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tessera-drive/tessera/internal/bench/runner"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

// boundedValue is a numeric flag that refuses values outside [low, high].
type boundedValue[T int | float64] struct {
	target    *T
	low, high T
}

func (b boundedValue[T]) String() string { return fmt.Sprint(*b.target) }

func (b boundedValue[T]) Type() string { return "number" }

func (b boundedValue[T]) Set(text string) error {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || float64(T(value)) != value || T(value) < b.low || T(value) > b.high {
		return fmt.Errorf("expected a value of type %T from %v to %v", b.low, b.low, b.high)
	}
	*b.target = T(value)
	return nil
}

func addBoundedFlag[T int | float64](flags *pflag.FlagSet, target *T, name string, initial, low, high T, usage string) {
	*target = initial
	flags.Var(boundedValue[T]{target, low, high}, name, usage)
}

const (
	maxScale       = 1e6
	maxWorkerCount = 10_000
)

// workloadFlags adjust a workload file.
type workloadFlags struct {
	flags            *pflag.FlagSet
	scale, rateScale float64
}

func addWorkloadFlags(command *cobra.Command) *workloadFlags {
	w := &workloadFlags{flags: command.Flags()}
	addBoundedFlag(w.flags, &w.scale, "scale", 1, 0, maxScale, "multiply saves_per_s, range_reads_per_s and namespace_count")
	addBoundedFlag(w.flags, &w.rateScale, "rate-scale", 1, 0, maxScale, "multiply saves_per_s and range_reads_per_s only")
	w.flags.Uint64("seed", 0, "replace the workload's seed")
	w.flags.Duration("duration", 0, "replace the workload's duration_s")
	return w
}

func (w *workloadFlags) loadWorkload(path string) (workload.Workload, error) {
	loaded, err := workload.Load(path)
	if err != nil {
		return loaded, err
	}
	return w.adjustWorkload(loaded)
}

func (w *workloadFlags) adjustWorkload(original workload.Workload) (workload.Workload, error) {
	adjusted := original.Scale(w.scale, w.rateScale)
	if seed, err := w.flags.GetUint64("seed"); err == nil && w.flags.Changed("seed") {
		adjusted.Seed = seed
	}
	if duration, err := w.flags.GetDuration("duration"); err == nil && w.flags.Changed("duration") {
		adjusted.Duration = workload.Seconds(duration.Seconds())
	}
	return adjusted, adjusted.Validate()
}

// addTemporaryClusterFlags adds the flags that describe the cluster that a command starts.
func addTemporaryClusterFlags(flags *pflag.FlagSet, options *runner.ClusterOptions) {
	flags.StringVar(&options.Executable, "tessera", "", "server executable (default: the tessera beside this program)")
	flags.StringVar(&options.Directory, "dir", "", "parent of the temporary cluster directory (default: $TMPDIR)")
	flags.BoolVar(&options.KeepsDirectory, "keep", false, "keep the cluster's data and logs")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 0, "number of storage nodes (default 10, or 4 per site)")
	flags.IntVar(&options.MetadataNodeCount, "metadata-nodes", 0, "number of metadata nodes (default 5, or 2 per site); 3 gives three voters")
	flags.IntVar(&options.GatewayCount, "gateways", 0, "number of gateways (default: sized for the workload)")
	flags.IntVar(&options.ShardCount, "shards", 0, "number of journal shards (default: the server's)")
	flags.IntVar(&options.PartitionCount, "partitions", 0, "number of block partitions (default: the server's)")
	flags.BoolVar(&options.IsPlaintext, "plaintext", false, "disable TLS, to match a peer that runs without it")
	flags.StringToStringVar(&options.Settings, "set", nil, "cluster setting as `KEY=VALUE`; repeatable")
}

func addMeasurementFlags(flags *pflag.FlagSet, readBackFraction *float64, profileDirectory *string) {
	addBoundedFlag(flags, readBackFraction, "read-back-fraction", 1, 0, 1, "share of revisions to read back at the end")
	flags.StringVar(profileDirectory, "profile-directory", "", "write profiles of the measured interval to this directory")
}

func addRunFlags(command *cobra.Command, options *runner.Options) {
	flags := command.Flags()
	addTemporaryClusterFlags(flags, &options.Cluster)
	addMeasurementFlags(flags, &options.ReadBackFraction, &options.ProfileDirectory)
	addBoundedFlag(flags, &options.WorkerCount, "workers", 0, 0, maxWorkerCount, "number of load processes (default: sized for the workload)")
	flags.DurationVar(&options.RepairTimeout, "repair-timeout", runner.DefaultRepairTimeout, "time after the load within which a lost storage node must be repaired")
	flags.StringVar(&options.Cluster.ManifestPath, "cluster", "", "cluster.json of a running cluster to use instead of a temporary one")
	for _, name := range []string{"tessera", "storage-nodes", "metadata-nodes", "gateways", "shards", "partitions", "plaintext"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
}

func addReportFlag(command *cobra.Command) *string {
	return command.Flags().String("report", "", "write the full report to this JSON `file`")
}
