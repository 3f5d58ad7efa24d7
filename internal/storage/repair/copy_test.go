package repair

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

const (
	copiedBlockCount = 100
	fetchLatency     = 10 * time.Millisecond
)

var errSourceFailed = errors.New("source failed")

// singleBlockThrottle admits every request and puts one block in each batch.
type singleBlockThrottle struct{}

func (singleBlockThrottle) Acquire(ctx context.Context, _ throttle.Class, _ int) error {
	return ctx.Err()
}

func (singleBlockThrottle) BatchBytes() int { return 1 }

type distantPeer struct {
	*Replica
	isFailing bool
}

func (p distantPeer) Fetch(ctx context.Context, request *repairpb.FetchRequest) (*repairpb.FetchResponse, error) {
	if time.Sleep(fetchLatency); p.isFailing {
		return nil, errSourceFailed
	}
	return p.Replica.Fetch(ctx, request)
}

func newTestReplica(t *testing.T, getPeer func(nodeID string) Peer) *Replica {
	store, err := segment.Open(segment.Options{FS: vfs.NewMem(), Directory: "/segments", PartitionCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return NewReplica(Config{Store: store, Throttle: singleBlockThrottle{}, GetPeer: getPeer, CopyWorkerCount: copyWorkerCount})
}

// copyFromSources copies copiedBlockCount blocks from sources named "intact", "empty" or "failing".
func copyFromSources(t *testing.T, sources ...string) (storedCount int, duration time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		peers := map[string]*Replica{"intact": newTestReplica(t, nil), "empty": newTestReplica(t, nil)}
		group := copyGroup{sources: sources}
		for index := range copiedBlockCount {
			stored := segment.NewBlock(fmt.Append(nil, index))
			require.NoError(t, peers["intact"].config.Store.Put([]segment.Block{stored}, 0))
			group.refs = append(group.refs, stored.Ref())
		}
		destination := newTestReplica(t, func(nodeID string) Peer { return distantPeer{peers[nodeID], nodeID == "failing"} })
		startTime := time.Now()
		err = destination.copyGroup(t.Context(), 0, group)
		storedCount, duration = destination.config.Store.Count(0), time.Since(startTime)
	})
	return storedCount, duration, err
}

func TestBatchesOfOnePartitionOverlap(t *testing.T) {
	storedCount, duration, err := copyFromSources(t, "intact")
	require.NoError(t, err)
	require.Equal(t, copiedBlockCount, storedCount)
	require.Less(t, duration, copiedBlockCount*fetchLatency/5, "simulated time")
}

func TestCopyContinuesWithoutAFailedSource(t *testing.T) {
	storedCount, _, err := copyFromSources(t, "failing", "intact")
	require.NoError(t, err)
	require.Equal(t, copiedBlockCount, storedCount)
}

func TestCopyFailsIfOnlyTheFailedSourceMayHoldABlock(t *testing.T) {
	_, _, err := copyFromSources(t, "failing", "empty")
	require.ErrorIs(t, err, errSourceFailed)
}
