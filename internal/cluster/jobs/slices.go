package jobs

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// A slice should take about targetSliceDuration: each one queries every shard, and a failure repeats it.
	targetSliceDuration = 10 * time.Second
	maxSliceGrowth      = 16
	// A slice that keeps failing for sliceRetryTimeout, on any node, fails its job.
	sliceRetryTimeout = 5 * time.Minute
	sliceRetryDelay   = 250 * time.Millisecond
	// A slice occupies one storage node at a time, so there is a worker for each of them, within these bounds.
	// Each holds one page of references per shard.
	minWorkerCount, maxWorkersPerMetadataNode = 16, 24
)

// PermanentError is an error of a slice that fails the job at once.
type PermanentError struct{ error }

// NewPermanentError marks err as one that no retry can cure.
func NewPermanentError(err error) error { return PermanentError{err} }

type sliceRequest[Task any] struct {
	Task       Task
	Partitions []placement.PartitionID
}

// SliceHandler serves the calls of Distribute on a metadata node.
type SliceHandler = func(context.Context, *rpc.Bytes) (rpc.Bytes, error)

// NewSliceHandler returns the handler that passes each slice to execute.
func NewSliceHandler[Task, Result any](execute func(context.Context, Task, map[placement.PartitionID]bool) (Result, error)) SliceHandler {
	return func(ctx context.Context, encoded *rpc.Bytes) (rpc.Bytes, error) {
		var request sliceRequest[Task]
		if err := json.Unmarshal(*encoded, &request); err != nil {
			return nil, rpc.Errorf(rpc.InvalidArgument, "decode the slice: %v", err)
		}
		selected := make(map[placement.PartitionID]bool, len(request.Partitions))
		for _, partition := range request.Partitions {
			selected[partition] = true
		}
		result, err := execute(ctx, request.Task, selected)
		if _, isPermanent := errors.AsType[PermanentError](err); isPermanent {
			return nil, rpc.Errorf(rpc.InvalidArgument, "%v", err)
		} else if err != nil {
			return nil, rpc.Errorf(rpc.Unavailable, "%v", err)
		}
		return json.Marshal(result)
	}
}

// Distribute executes the pending partitions on the metadata nodes. newTask and merge may use the job's state.
func Distribute[Task, Result any](ctx context.Context, run *Run, method rpc.Method, newTask func() Task, merge func(Result)) error {
	queue := sliceQueue{pending: run.listPending(), workerCount: countWorkers(run.Map())}
	return run.RunWorkers(ctx, queue.workerCount, func(ctx context.Context, workerIndex int) error {
		executor := executor{run: run, method: method, nodeIndex: workerIndex}
		for length := 1; ; {
			request := sliceRequest[Task]{Partitions: queue.takeSlice(length)}
			if len(request.Partitions) == 0 {
				return nil
			}
			var encoded []byte
			var err error
			run.Update(func() { request.Task = newTask(); encoded, err = json.Marshal(request) })
			startTime := run.Now()
			var result Result
			if err := errors.Join(err, executor.executeSlice(ctx, encoded, &result)); err != nil {
				return err
			}
			run.finishSlice(request.Partitions, func() { merge(result) })
			length = adaptSliceLength(len(request.Partitions), run.Now().Sub(startTime))
		}
	})
}

func countWorkers(clusterMap *clustermap.Map) int {
	maxCount := maxWorkersPerMetadataNode * len(clusterMap.ListNodes(clustermap.RoleMetadata))
	return max(minWorkerCount, min(len(clusterMap.ListNodes(clustermap.RoleStorage)), maxCount))
}

func adaptSliceLength(length int, duration time.Duration) int {
	return max(1, int(float64(length)*min(targetSliceDuration.Seconds()/duration.Seconds(), maxSliceGrowth)))
}

type sliceQueue struct {
	mutex       sync.Mutex
	pending     []placement.PartitionID
	workerCount int
}

func (q *sliceQueue) takeSlice(length int) (taken []placement.PartitionID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// The last slices shrink, so that the workers finish together.
	length = min(length, len(q.pending)/q.workerCount+1, len(q.pending))
	taken, q.pending = q.pending[:length], q.pending[length:]
	return taken
}

// executor sends slices to one metadata node, and to the next after a failure.
type executor struct {
	run       *Run
	method    rpc.Method
	nodeIndex int
}

func (e *executor) executeSlice(ctx context.Context, request rpc.Bytes, result any) error {
	for deadline := (time.Time{}); ; e.nodeIndex++ {
		response, err := e.run.CallNode(ctx, e.nodeIndex, e.method, request)
		if err == nil {
			return json.Unmarshal(response, result)
		}
		if deadline.IsZero() {
			deadline = e.run.Now().Add(sliceRetryTimeout)
		}
		if rpc.GetCode(err) == rpc.InvalidArgument || e.run.Now().After(deadline) || e.run.Sleep(ctx, sliceRetryDelay) != nil {
			return err
		}
	}
}
