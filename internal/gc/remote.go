package gc

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/repair"
	"github.com/tessera-drive/tessera/internal/rpc"
)

const (
	methodMark rpc.Method = 520 + iota
	methodSweep
	methodReclaim
)

// reclaimTimeout bounds the compaction of a whole disk.
const reclaimTimeout = 7 * 24 * time.Hour

type remoteHolder struct{ repair.Endpoint }

func (h remoteHolder) Mark(ctx context.Context, request *gcpb.MarkRequest) (*gcpb.MarkResponse, error) {
	return repair.Call[gcpb.MarkResponse](ctx, h.Endpoint, methodMark, request, repair.CallTimeout)
}

func (h remoteHolder) Sweep(ctx context.Context, scope *gcpb.Scope) (*gcpb.SweepResponse, error) {
	return repair.Call[gcpb.SweepResponse](ctx, h.Endpoint, methodSweep, scope, repair.CallTimeout)
}

func (h remoteHolder) reclaimSpace(ctx context.Context, request *gcpb.ReclaimRequest) (*gcpb.ReclaimResponse, error) {
	return repair.Call[gcpb.ReclaimResponse](ctx, h.Endpoint, methodReclaim, request, reclaimTimeout)
}
