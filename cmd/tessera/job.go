package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	list := &cobra.Command{
		Use: "list", Short: "List the running and recent GC cycles and checks", Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, _ []string) error {
			jobs, err := sdk.ListJobs(command.Context())
			if err != nil {
				return err
			}
			return printReport(jobs, func(output io.Writer) { writeJobs(output, jobs...) })
		}),
	}
	show := &cobra.Command{
		Use: "show JOB", Short: "Show a job, and its report once it has succeeded", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			job, err := sdk.GetJob(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return printReport(job, func(output io.Writer) {
				writeJobs(output, job)
				writeRow(output)
				if job.GCReport != nil {
					writeGCReport(output, *job.GCReport)
				} else if job.FsckReport != nil {
					writeFsckReport(output, *job.FsckReport)
				}
			})
		}),
	}
	cancel := &cobra.Command{
		Use: "cancel JOB", Short: "Stop a job", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			if err := sdk.CancelJob(command.Context(), arguments[0]); err != nil {
				return err
			}
			return printResult(map[string]string{"id": arguments[0]}, "Job %s is not running any more.", arguments[0])
		}),
	}
	rootCommand.AddCommand(newParentCommand("job", "Follow GC cycles and checks, which continue if their command is interrupted", groupOperation, list, show, cancel))
}

func writeJobs(output io.Writer, jobs ...api.Job) {
	writeRow(output, "JOB", "KIND", "STATE", "STARTED", "PARTITIONS", "ERROR")
	for _, job := range jobs {
		writeRow(output, job.ID, job.Kind, job.State, job.StartedAt, fmt.Sprintf("%d/%d", job.DonePartitions, job.TotalPartitions), job.Error)
	}
}
