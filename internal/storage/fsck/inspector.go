package fsck

import (
	"context"
	"errors"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodInspect rpc.Method = 540
	// batchesPerRequest bounds the time of one request at the scheduler's minimum rate.
	batchesPerRequest = 4
)

// Verifier reads blocks at a limited rate, and has the corrupt ones repaired. *repair.Replica implements it.
type Verifier interface {
	CutBatch(refs block.List) (batch, rest block.List)
	VerifyBlocks(ctx context.Context, refs block.List, class throttle.Class) ([]error, error)
}

// Inspector is the storage node's side of a check.
type Inspector struct {
	Store   *segment.Store
	Replica Verifier
}

// Register adds the inspector's handler to server.
func (i Inspector) Register(server *rpc.Server) { rpc.HandleUnary(server, methodInspect, i.Inspect) }

// Inspect returns the state of the local copies of a prefix of the requested blocks. A trashed copy
// counts as absent. A corrupt copy is quarantined and queued for repair.
func (i Inspector) Inspect(ctx context.Context, request *fsckpb.InspectRequest) (*fsckpb.InspectResponse, error) {
	refs, err := block.UnpackList(request.Refs)
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "refs: %v", err)
	}
	sizes, err := i.Store.FindLiveSizes(refs)
	if err != nil {
		return nil, err
	}
	states := make([]fsckpb.CopyState, len(refs))
	var present block.List
	var presentIndexes []int
	for index, ref := range refs {
		if sizes[index] > 0 {
			states[index] = fsckpb.CopyState_COPY_STATE_VALID
			present, presentIndexes = append(present, block.Ref{Hash: ref.Hash, Size: sizes[index]}), append(presentIndexes, index)
		}
	}
	for batchCount := 0; len(present) > 0 && !request.IndexOnly; batchCount++ {
		if batchCount == batchesPerRequest {
			states = states[:presentIndexes[0]]
			break
		}
		var batch block.List
		batch, present = i.Replica.CutBatch(present)
		results, err := i.Replica.VerifyBlocks(ctx, batch, throttle.Maintenance)
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			if errors.Is(result, segment.ErrNotFound) {
				states[presentIndexes[index]] = fsckpb.CopyState_COPY_STATE_ABSENT
			} else if result != nil {
				states[presentIndexes[index]] = fsckpb.CopyState_COPY_STATE_CORRUPT
			}
		}
		presentIndexes = presentIndexes[len(batch):]
	}
	return &fsckpb.InspectResponse{States: states}, i.Store.GetIndexError()
}
