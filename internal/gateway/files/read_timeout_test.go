package files

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/gateway/blockcache"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

type suspensionMonitor struct {
	nopTransferMonitor
	suspensionCount atomic.Int32
}

func (m *suspensionMonitor) SuspendTimeout() { m.suspensionCount.Add(1) }
func (m *suspensionMonitor) ResumeTimeout()  { m.suspensionCount.Add(-1) }

// delayedSource returns zeros after a minute.
type delayedSource struct{ blockcache.Source }

func (delayedSource) ReadSpan(_ context.Context, _ block.Ref, span chain.Span) ([]byte, error) {
	time.Sleep(time.Minute)
	return make([]byte, span.GetLength()), nil
}

// It is the regression test of T106.
func TestDownloadSuspendsItsTimeoutOnlyWhileItWaitsForStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := newSlowLinkService()
		service.cache = blockcache.New(delayedSource{}, func() int64 { return 0 })
		var monitor suspensionMonitor
		var countWhileWaiting atomic.Int32
		time.AfterFunc(time.Second, func() { countWhileWaiting.Store(monitor.suspensionCount.Load()) })
		err := service.SendBlocks(t.Context(), Request{Monitor: &monitor}, block.List{block.New(make([]byte, 100)).Ref}, Sink{Write: func(block.Ref, []byte) error {
			require.Zero(t, monitor.suspensionCount.Load())
			return nil
		}})
		require.NoError(t, err)
		require.EqualValues(t, 1, countWhileWaiting.Load())
	})
}

// It is the regression test of X142. A pin copies under-replicated blocks, which storage bounds by its own timeout.
func TestPinSuspendsTheTimeoutOfItsRequest(t *testing.T) {
	for _, mode := range []chain.PinMode{chain.PinFromMemory, chain.PinVerified} {
		var monitor suspensionMonitor
		var suspensionCountInPin int32
		round := (&Service{verifications: newVerificationCache()}).newPinRound(t.Context(), Request{Monitor: &monitor})
		round.pinBlocks = func(context.Context, []block.Ref, chain.PinMode) (chain.PinResult, error) {
			suspensionCountInPin = monitor.suspensionCount.Load()
			return chain.PinResult{}, nil
		}
		round.pinRefs(block.List{block.New([]byte("data")).Ref}, mode)
		require.EqualValues(t, 1, suspensionCountInPin, "mode %d", mode)
		require.Zero(t, monitor.suspensionCount.Load())
	}
}
