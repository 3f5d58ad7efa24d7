package files

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

func TestMissingAttachedBlockIsWrittenAgain(t *testing.T) {
	collected, stored, unattached := chain.NewBlock([]byte("collected")), chain.NewBlock([]byte("stored")), block.New([]byte("unattached")).Ref
	runRenewal := func(refs block.List, writeError error) (written []chain.Block, epoch uint64, err error) {
		round := (&Service{verifications: newVerificationCache()}).newPinRound(t.Context(), Request{Monitor: nopMonitor{}})
		round.isRenewal, round.attached = true, []chain.Block{collected, stored}
		round.pinBlocks = func(_ context.Context, batch []block.Ref, _ chain.PinMode) (chain.PinResult, error) {
			result := chain.PinResult{Epoch: 9}
			for _, ref := range batch {
				if ref.Hash != stored.Hash {
					result.Missing = append(result.Missing, ref.Hash)
				}
			}
			return result, nil
		}
		round.writeBlocks = func(blocks []chain.Block) (uint64, error) {
			written = append(written, blocks...)
			return 8, writeError
		}
		round.pinRefs(refs, chain.PinFromMemory)
		epoch, err = round.waitForEpoch()
		return written, epoch, err
	}
	written, epoch, err := runRenewal(block.List{getRef(collected), getRef(stored)}, nil)
	require.NoError(t, err)
	require.Equal(t, []chain.Block{collected}, written)
	require.EqualValues(t, 8, epoch)

	_, _, err = runRenewal(block.List{getRef(collected)}, chain.ErrFull)
	require.ErrorIs(t, err, chain.ErrFull)

	// Repeated references to the attached block must not fill the bounded list of missing blocks.
	_, _, err = runRenewal(append(slices.Repeat(block.List{getRef(collected)}, api.MaxRefsPerCommit), unattached), nil)
	problem, isProblem := errors.AsType[*api.Problem](err)
	require.True(t, isProblem)
	require.Equal(t, []block.Hash{unattached.Hash}, problem.MissingBlocks)
}
