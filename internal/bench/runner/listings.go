package runner

import (
	"context"
	"fmt"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

// prepareListings creates, as empty files of one namespace, what the workload's listings read.
func (r *run) prepareListings(ctx context.Context) error {
	fileCount := 0
	for _, fault := range r.Workload.Faults {
		if fault.Action == workload.Listing {
			fileCount = max(fileCount, fault.FileCount)
		}
	}
	if fileCount == 0 {
		return nil
	}
	namespace, err := r.cluster.Administrator.CreateNamespace(ctx, "listing-"+client.NewIdempotencyKey())
	r.listedNamespace = namespace.ID
	for start := 0; err == nil && start < fileCount; start += api.MaxOperationsPerCommit {
		var commit client.Commit
		for index := start; index < min(start+api.MaxOperationsPerCommit, fileCount); index++ {
			commit.Operations = append(commit.Operations, api.Operation{Op: api.OpPut, Path: fmt.Sprintf("shot-%04d/frame-%07d.exr", index/1000, index)})
		}
		_, err = r.cluster.Administrator.Commit(ctx, namespace.ID, commit)
	}
	return err
}

// runListings makes deviceCount clients list that namespace repeatedly until ctx ends.
func (r *run) runListings(ctx context.Context, deviceCount int) error {
	var devices sync.WaitGroup
	defer devices.Wait()
	for index := range deviceCount {
		device, err := r.cluster.NewClient(r.cluster.AdminToken, r.cluster.Gateways[index%len(r.cluster.Gateways)])
		if err != nil {
			return err
		}
		devices.Go(func() {
			defer device.Close()
			for ctx.Err() == nil {
				for _, err := range device.List(ctx, r.listedNamespace, client.Tree, client.Query{}) {
					if err != nil {
						break // The listings are the fault, and the other devices are what is measured.
					}
				}
			}
		})
	}
	return nil
}
