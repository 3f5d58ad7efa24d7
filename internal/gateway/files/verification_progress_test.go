package files

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

type nopMonitor struct{ Monitor }

func (nopMonitor) RecordProgress() {}

func (nopMonitor) SuspendTimeout() {}

func (nopMonitor) ResumeTimeout() {}

func TestOnlyARetryContinuesAnInterruptedVerification(t *testing.T) {
	service, refs := &Service{verifications: newVerificationCache()}, make(block.List, 40)
	for index := range refs {
		refs[index] = block.Ref{Hash: block.Hash{byte(index)}, Size: 4 << 20}
	}
	// runAttempt is canceled once it has verified maxCount blocks.
	runAttempt := func(idempotencyKey string, maxCount int) (verified block.List) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		round, pinnedCount := service.newPinRound(ctx, Request{Scope: shard.Scope{IdempotencyKey: idempotencyKey}, Monitor: nopMonitor{}}), 0
		round.pinBlocks = func(ctx context.Context, batch []block.Ref, mode chain.PinMode) (chain.PinResult, error) {
			if pinnedCount += len(batch); len(verified) >= maxCount {
				cancel()
			} else if mode == chain.PinVerified {
				verified = append(verified, batch...)
			}
			return chain.PinResult{}, ctx.Err()
		}
		round.addRefs(refs, chain.PinVerified)
		_, err := round.waitForEpoch()
		require.Equal(t, err == nil, pinnedCount == len(refs))
		return verified
	}
	require.Equal(t, refs[:16], runAttempt("first", 16))
	require.Equal(t, refs[:16], runAttempt("second", 16))
	require.Equal(t, refs[16:32], runAttempt("first", 16))
	require.Equal(t, refs[32:], runAttempt("first", 16))
	require.Equal(t, refs, runAttempt("first", 40))
}

func TestRetrySharesTheVerificationOfADisconnectedAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, refs := &Service{verifications: newVerificationCache()}, make(block.List, 40)
		for index := range refs {
			refs[index] = block.Ref{Hash: block.Hash{byte(index)}, Size: 4 << 20}
		}
		var verifiedCount atomic.Int64
		runAttempt := func() {
			disconnected := make(chan struct{})
			close(disconnected)
			round := service.newPinRound(t.Context(), Request{Scope: shard.Scope{IdempotencyKey: "key"}, Monitor: nopMonitor{}, Disconnected: disconnected})
			round.pinBlocks = func(_ context.Context, batch []block.Ref, mode chain.PinMode) (chain.PinResult, error) {
				if mode == chain.PinVerified {
					verifiedCount.Add(int64(len(batch)))
					time.Sleep(time.Minute)
				}
				return chain.PinResult{}, nil
			}
			round.addRefs(refs, chain.PinVerified)
			_, err := round.waitForEpoch()
			assert.NoError(t, err)
		}
		var attempts sync.WaitGroup
		for range 3 {
			attempts.Go(runAttempt)
			time.Sleep(90 * time.Second)
		}
		attempts.Wait()
		runAttempt()
		require.EqualValues(t, len(refs), verifiedCount.Load())
	})
}
