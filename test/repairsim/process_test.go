package repairsim

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
)

var errUnreachable = errors.New("node is unreachable")

// process is a coroutine that is suspended at every message and every throttled disk access.
type process struct {
	resume  func() (struct{}, bool)
	suspend func(struct{}) bool
	// wakeStep is the first step at which the random scheduler may resume the process.
	wakeStep int
	isDone   bool
}

func (w *world) spawn(body func()) *process {
	spawned := &process{}
	spawned.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		spawned.suspend = suspend
		body()
	})
	w.processes = append(w.processes, spawned)
	return spawned
}

// yield suspends the current process. Outside a process, calls run to completion.
func (w *world) yield() {
	if w.current == nil {
		return
	}
	if w.drawEvent(w.pauseProbability) {
		w.current.wakeStep = w.step + w.random.IntN(maxPauseSteps)
	}
	w.current.suspend(struct{}{})
}

// advance resumes target at most stepCount times.
func (w *world) advance(target *process, stepCount int) {
	for ; stepCount > 0 && !target.isDone; stepCount-- {
		w.current = target
		_, isRunning := target.resume()
		w.current, target.isDone = nil, !isRunning
	}
	w.processes = slices.DeleteFunc(w.processes, func(other *process) bool { return other.isDone })
}

func (w *world) finish(target *process) { w.advance(target, 1<<30) }

// deliver runs handle on the process that target has when the request arrives. The request or the
// response can be lost, and a request can arrive after its sender has timed out.
func deliver[Request, Response any](target *storageNode, request Request,
	handle func(*incarnation, context.Context, Request) (*Response, error),
) (*Response, error) {
	w := target.world
	send := func() (*Response, error) {
		w.yield()
		receiver := target.running
		if receiver == nil || w.drawEvent(w.lossProbability) {
			return nil, errUnreachable
		}
		response, err := handle(receiver, context.Background(), request)
		hasCrashed := target.running != receiver
		if w.yield(); hasCrashed || w.drawEvent(w.lossProbability) {
			return nil, errUnreachable
		}
		return response, err
	}
	if w.drawEvent(w.lossProbability) {
		w.spawn(func() { _, _ = send() }).wakeStep = w.step + w.random.IntN(maxPauseSteps)
		return nil, errUnreachable
	}
	return send()
}

func (n *storageNode) Summarize(_ context.Context, request *repairpb.Scope) (*repairpb.Summary, error) {
	return deliver(n, request, (*incarnation).Summarize)
}

func (n *storageNode) ListDifference(_ context.Context, request *repairpb.DifferenceRequest) (*repairpb.DifferenceResponse, error) {
	return deliver(n, request, (*incarnation).ListDifference)
}

func (n *storageNode) Fetch(_ context.Context, request *repairpb.FetchRequest) (*repairpb.FetchResponse, error) {
	return deliver(n, request, (*incarnation).Fetch)
}

func (n *storageNode) Adopt(_ context.Context, request *repairpb.AdoptRequest) (*repairpb.AdoptResponse, error) {
	return deliver(n, request, (*incarnation).Adopt)
}

func (n *storageNode) Mark(_ context.Context, request *gcpb.MarkRequest) (*gcpb.MarkResponse, error) {
	return deliver(n, request, (*incarnation).Mark)
}

func (n *storageNode) Sweep(_ context.Context, request *gcpb.Scope) (*gcpb.SweepResponse, error) {
	return deliver(n, request, (*incarnation).Sweep)
}

func (n *storageNode) ReclaimSpace(_ context.Context, request *gcpb.ReclaimRequest) (*gcpb.ReclaimResponse, error) {
	return deliver(n, request, func(receiver *incarnation, _ context.Context, request *gcpb.ReclaimRequest) (*gcpb.ReclaimResponse, error) {
		if request.IsFlushOnly {
			return receiver.FlushTrash(request.FirstEpoch)
		}
		n.reclaimSpace()
		if n.world.isReclaimPermanent {
			n.oldDisk = cloneSynced(n.disk)
		}
		return &gcpb.ReclaimResponse{UnsweptPartitions: receiver.ListUnsweptPartitions(request.FirstEpoch)}, nil
	})
}

func (w *world) Inspect(_ context.Context, nodeID string, request *fsckpb.InspectRequest) (*fsckpb.InspectResponse, error) {
	return deliver(w.getNode(nodeID), request, (*incarnation).Inspect)
}

// shardTransport suspends the caller before and after each shard request.
type shardTransport struct {
	shard.Transport
	world *world
}

func (t shardTransport) Execute(ctx context.Context, shardIndex int, command *journalpb.Command) (*journalpb.Result, error) {
	t.world.yield()
	defer t.world.yield()
	return t.Transport.Execute(ctx, shardIndex, command)
}

func (t shardTransport) Query(ctx context.Context, shardIndex int, query *journalpb.Query) (*journalpb.Answer, error) {
	t.world.yield()
	defer t.world.yield()
	return t.Transport.Query(ctx, shardIndex, query)
}
