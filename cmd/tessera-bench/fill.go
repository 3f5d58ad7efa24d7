package main

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/bench/fill"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const fillProgressInterval = 10 * time.Second

func newFillCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fill --cluster cluster.json --revisions N",
		Short: "Age a cluster with revisions of small unique files",
		Long: "Age a cluster with revisions of small unique files, closed loop. Each file gets two revisions, and each\n" +
			"revision one new block. A sample is read back at the end. Several fills may run at once.",
		Args: cobra.NoArgs,
	}
	options, flags := fill.Options{CommittedCount: new(atomic.Int64)}, command.Flags()
	manifestPath := flags.String("cluster", "", "cluster.json of a running cluster")
	var revisionCount int
	addBoundedFlag(flags, &revisionCount, "revisions", 1, 1, math.MaxInt, "number of revisions to add")
	addBoundedFlag(flags, &options.WriterCount, "writers", 64, 1, 4096, "number of commits in flight, each in its own namespace")
	addBoundedFlag(flags, &options.FilesPerCommit, "files-per-commit", 250, 1, api.MaxOperationsPerCommit, "number of revisions in one commit")
	addBoundedFlag(flags, &options.FileSize, "file-size", 32, fill.MinFileSize, api.MaxBlockBytesPerBatch, "bytes in each file")
	// Off by default, because real commits spread over all partitions. Use it to age hundreds of storage nodes sooner; see journal/aged-cluster.md.
	addBoundedFlag(flags, &options.HashPrefixBits, "hash-prefix-bits", 0, 0, 12, "leading hash bits that the blocks of a commit share, so that it writes to fewer storage nodes")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	cobra.CheckErr(command.MarkFlagRequired("revisions"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if commitBytes := options.FileSize * options.FilesPerCommit; commitBytes > api.MaxBlockBytesPerBatch {
			return fmt.Errorf("--file-size times --files-per-commit is %d bytes, expected at most %d", commitBytes, api.MaxBlockBytesPerBatch)
		}
		manifest, err := localcluster.LoadManifest(*manifestPath)
		if err != nil {
			return err
		}
		options.RevisionCount, options.Connect = int64(revisionCount), func(token string) (*client.Client, error) { return manifest.NewClient(token) }
		administrator, err := options.Connect(manifest.AdminToken)
		if err != nil {
			return err
		}
		defer administrator.Close()
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		go logFillProgress(ctx, options.CommittedCount)
		startTime := time.Now()
		verifiedCount, err := fill.Run(ctx, administrator, options)
		seconds, committedCount := time.Since(startTime).Seconds(), options.CommittedCount.Load()
		fmt.Printf("%d revisions in %.1f s, %.0f revisions/s\n", committedCount, seconds, float64(committedCount)/seconds)
		if err == nil {
			fmt.Printf("%d revisions read back\n", verifiedCount)
		}
		return err
	}
	return command
}

func logFillProgress(ctx context.Context, committedCount *atomic.Int64) {
	for previous := int64(0); wait.Sleep(ctx, fillProgressInterval) == nil; {
		current := committedCount.Load()
		slog.Info("filling", "revision_count", current, "revisions_per_s", (current-previous)/int64(fillProgressInterval.Seconds()))
		previous = current
	}
}
