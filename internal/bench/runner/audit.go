package runner

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

// repairCorruptCopies runs fsck until it finds no damage or RepairTimeout has passed, because the
// scrubber may not have found flipped bits yet. The audit of the disks reports what remains.
func (r *run) repairCorruptCopies(ctx context.Context) {
	if !slices.ContainsFunc(r.Workload.Faults, func(fault workload.Fault) bool { return isStorageFault(fault, workload.Corrupt) }) {
		return
	}
	for deadline := time.Now().Add(r.RepairTimeout); ; {
		result, err := r.cluster.Administrator.RunFsck(ctx, api.FsckRequest{})
		if err == nil && !result.Damaged || time.Now().After(deadline) || !SleepUntil(ctx, time.Now().Add(statusInterval)) {
			return
		}
	}
}
