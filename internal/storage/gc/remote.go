package gc

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/noderpc"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodMark rpc.Method = 520 + iota
	methodSweep
	methodReclaim
)

// reclaimTimeout bounds the compaction of a whole disk.
const reclaimTimeout = 7 * 24 * time.Hour

type remoteHolder struct{ noderpc.Endpoint }

func (h remoteHolder) Mark(ctx context.Context, request *gcpb.MarkRequest) (*gcpb.MarkResponse, error) {
	return noderpc.Call[gcpb.MarkResponse](ctx, h.Endpoint, methodMark, request, noderpc.CallTimeout)
}

func (h remoteHolder) Sweep(ctx context.Context, scope *gcpb.Scope) (*gcpb.SweepResponse, error) {
	return noderpc.Call[gcpb.SweepResponse](ctx, h.Endpoint, methodSweep, scope, noderpc.CallTimeout)
}

func (h remoteHolder) ReclaimSpace(ctx context.Context, request *gcpb.ReclaimRequest) (*gcpb.ReclaimResponse, error) {
	timeout := reclaimTimeout
	if request.IsFlushOnly {
		timeout = noderpc.CallTimeout
	}
	return noderpc.Call[gcpb.ReclaimResponse](ctx, h.Endpoint, methodReclaim, request, timeout)
}
