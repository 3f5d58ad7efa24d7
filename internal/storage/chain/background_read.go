package chain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// methodReadInBackground is methodReadForPin through the disk's background scheduler. It needs cluster version 4.
const methodReadInBackground rpc.Method = 420

const (
	maxBackgroundWait     = 2 * time.Minute
	livenessCheckInterval = time.Second
)

// HandleBackgroundReads serves Client.ReadInBackground from store. admit blocks until the disk may read byteCount bytes.
func HandleBackgroundReads(server *rpc.Server, store *segment.Store, admit func(ctx context.Context, byteCount int) error) {
	rpc.HandleUnary(server, methodReadInBackground, func(ctx context.Context, request *rpc.Bytes) (rpc.Bytes, error) {
		refs, err := block.UnpackList(*request)
		if err != nil || len(refs) != 1 {
			return nil, rpc.Errorf(rpc.InvalidArgument, "request of %d bytes is not one valid block reference", len(*request))
		}
		if err := admit(ctx, int(refs[0].Size)); err != nil {
			return nil, err
		}
		data, err := store.Read(refs[0].Hash)
		if err != nil && !errors.Is(err, segment.ErrUnreadable) && store.GetIndexError() == nil {
			return nil, rpc.Errorf(rpc.NotFound, "%v", err)
		}
		return data, err
	})
}

// ReadInBackground is Read at the priority of maintenance. It asks each holder of the cached map once, one at a time, so
// the caller decides whether to retry. It does not affect the latency history of other reads, and leaves a block in the trash.
func (c *Client) ReadInBackground(ctx context.Context, ref block.Ref, shouldAskDownNodes bool) ([]byte, error) {
	request := newBlockRequest(methodReadInBackground, ref)
	failure := fmt.Errorf("%w: hash %s, size %d", ErrNotFound, ref.Hash, ref.Size)
	for _, source := range c.getView().locateHolders(ref.Hash).orderForRead(ref.Hash, shouldAskDownNodes) {
		data, err := c.callInBackground(ctx, source, request.encode())
		if c.verifyReply(request, readReply{source: source, data: data, err: err}) {
			return data, nil
		}
		if err != nil && rpc.GetCode(err) != rpc.NotFound {
			failure = fmt.Errorf("%w: read block %s from node %s: %w", ErrUnavailable, ref.Hash, source.ID, err)
		}
	}
	return nil, failure
}

// callInBackground waits for as long as the node is up, within maxBackgroundWait: at the lowest rate, its queue takes longer than RequestTimeout.
func (c *Client) callInBackground(ctx context.Context, source holder, request rpc.Bytes) (data rpc.Bytes, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxBackgroundWait)
	defer cancel()
	defer time.AfterFunc(livenessCheckInterval, func() {
		for c.cluster.Map().IsUp(source.ID) && wait.Sleep(ctx, livenessCheckInterval) == nil {
		}
		cancel()
	}).Stop()
	err = c.backgroundPool.Call(ctx, source.Address, methodReadInBackground, request, &data)
	return data, err
}
