package revocations

import (
	"context"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodListGrants  rpc.Method = 712
	methodStoreGrants rpc.Method = 713

	fileName        = "revocations"
	maxCountPerKind = 100_000
	grantPageLength = 2000
	flushRetryDelay = 5 * time.Second
	// callTimeout bounds a call of a Holder.
	callTimeout = 5 * time.Second
)

// grantCursor is a version of the store of one process.
type grantCursor struct {
	StoreID uint64 `json:"store_id"`
	Version uint64 `json:"version"`
}

type listRequest struct {
	grantCursor
	lineageField
}

type grantPage struct {
	Grants []accounts.Grant `json:"grants"`
	Next   grantCursor      `json:"next"`
}

type storeRequest struct {
	lineageField
	Grants []accounts.Grant `json:"grants"`
	// IsBacklog is set for grants of unknown age, which must not evict others.
	IsBacklog bool `json:"is_backlog"`
	// ProbedHistoryNumber makes a holder with a later history refuse the request. Such a request has no grants.
	ProbedHistoryNumber *uint64 `json:"probed_history_number,omitempty"`
}

// Holder keeps one copy of the revoked grants, in the data directory of a gateway or a storage node.
type Holder struct {
	logger *slog.Logger
	getMap func() *clustermap.Map
	// lineageMutex orders the changes of the lineage and the transfers of grants.
	lineageMutex   sync.Mutex
	store          *store
	flushRequested chan struct{}
	flushedVersion observable.Value[uint64]
}

// NewHolder loads the file and serves it. The caller must call Run.
func NewHolder(runtime *node.Runtime, getMap func() *clustermap.Map) *Holder {
	h := &Holder{logger: runtime.Logger, getMap: getMap, flushRequested: make(chan struct{}, 1)}
	var err error
	if h.store, err = openStore(filepath.Join(runtime.DataDirectory, fileName), maxCountPerKind); err != nil {
		h.logger.Warn("some stored revocations were not loaded", "path", h.store.path, "error", err)
	}
	h.flushedVersion.Store(h.store.getVersion())
	handleJSON(runtime.Server, methodListGrants, h.listGrants)
	handleJSON(runtime.Server, methodStoreGrants, h.storeGrants)
	return h
}

// Run writes the file until ctx ends.
func (h *Holder) Run(ctx context.Context) error {
	return wait.RunOnSignal(ctx, h.flushRequested, func(ctx context.Context) {
		version, err := h.store.flush()
		if err == nil {
			h.flushedVersion.Store(version)
			return
		}
		h.logger.Warn("revocations were not stored; retrying", "path", h.store.path, "error", err)
		_ = wait.Sleep(ctx, flushRetryDelay)
		wait.SendSignal(h.flushRequested)
	})
}

func (h *Holder) addRecord(added record) {
	h.store.addRecord(added)
	wait.SendSignal(h.flushRequested)
}

// waitForFlush returns nil once the records that were added before the call are durable.
func (h *Holder) waitForFlush(ctx context.Context) error {
	version := h.store.getVersion()
	_, err := h.flushedVersion.WaitUntil(ctx, func(flushed uint64) bool { return flushed >= version })
	return err
}

func (h *Holder) listGrants(_ context.Context, request listRequest) (page grantPage, err error) {
	err = h.runInLineage(request.lineageField, func() { page = h.store.listGrantsAfter(request.grantCursor, grantPageLength) })
	return page, err
}

func (h *Holder) storeGrants(ctx context.Context, request storeRequest) (storeID uint64, err error) {
	if err := h.checkHistoryNumber(request.ProbedHistoryNumber); err != nil {
		return 0, err
	}
	if err := h.runInLineage(request.lineageField, func() {
		for _, grant := range request.Grants {
			if !request.IsBacklog || h.store.hasRoom(grant.Kind) {
				h.addRecord(record{Revoked: grant})
			}
		}
	}); err != nil {
		return 0, err
	}
	return h.store.id, h.waitForFlush(ctx)
}

func handleJSON[Request, Reply any](server *rpc.Server, method rpc.Method, handle func(context.Context, Request) (Reply, error)) {
	rpc.HandleUnary(server, method, func(ctx context.Context, encoded *rpc.Bytes) (rpc.Bytes, error) {
		var request Request
		if err := json.Unmarshal(*encoded, &request); err != nil {
			return nil, rpc.Errorf(rpc.InvalidArgument, "decode the request of method %d: %v", method, err)
		}
		reply, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}

func callJSON[Reply any](ctx context.Context, pool *rpc.Pool, address string, method rpc.Method, request any) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	encodedRequest, _ := json.Marshal(request) // Strings and integers always encode.
	var encodedReply rpc.Bytes
	if err = pool.Call(ctx, address, method, rpc.Bytes(encodedRequest), &encodedReply); err == nil {
		err = json.Unmarshal(encodedReply, &reply)
	}
	return reply, err
}
