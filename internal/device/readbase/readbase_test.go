package readbase

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestSaveIsStaleOnlyIfOtherContentWasLastUsed(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var base Base
		var onDisk, lastUsed byte = 1, 0
		for range 30 {
			if random.IntN(3) == 0 {
				base, lastUsed = Current, onDisk
			} else {
				base, onDisk = base.ApplyReplacement(block.Sum([]byte{onDisk})), byte(1+random.IntN(3))
			}
			require.Equal(t, lastUsed != 0 && lastUsed != onDisk, base.IsStale(block.Sum([]byte{onDisk})), "seed %d", seed)
		}
	}
}

func TestLosingSaveKeepsItsBaseUntilResolution(t *testing.T) {
	first, second := block.Sum([]byte("r1")), block.Sum([]byte("r2"))
	for _, base := range []Base{Unused, Current, Pin(first)} {
		require.True(t, base.ApplyConflict(first).ApplyConflict(second).IsStale(second))
	}
	require.False(t, ApplyResolution(second).IsStale(second))
	require.True(t, Current.ApplyReplacement(block.Hash{}).IsStale(block.Hash{}), "a package has no content ID")
	require.False(t, ApplyResolution(block.Hash{}).IsStale(block.Hash{}))
}
