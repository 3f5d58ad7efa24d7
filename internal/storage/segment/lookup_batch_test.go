package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestBatchOfLookupsFindsExactlyTheLiveBlocks(t *testing.T) {
	store, err := Open(Options{FS: vfs.NewMem(), Directory: "/segments", PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	var refs block.List
	liveSizes := map[block.Hash]uint32{}
	for number := range 600 {
		content := NewBlock(fmt.Append(nil, number))
		if refs = append(refs, content.Ref()); number%3 > 0 {
			require.NoError(t, store.Put([]Block{content}, 1))
		}
		switch number % 3 {
		case 1:
			require.Equal(t, 1, store.Trash([]block.Hash{content.Hash}, 2, time.Now()))
		case 2:
			liveSizes[content.Hash] = content.Ref().Size
		}
		if number == 300 {
			require.NoError(t, store.SyncIndex())
		}
	}
	random, countsByDensity := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 200 {
		batch := make(block.List, random.IntN(1<<random.IntN(10)))
		for position := range batch {
			batch[position] = refs[random.IntN(len(refs))]
		}
		if random.IntN(4) > 0 {
			slices.SortFunc(batch, func(a, b block.Ref) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
		}
		countsByDensity[store.isDense(batch)]++
		sizes, err := store.FindLiveSizes(batch)
		require.NoError(t, err)
		for position, ref := range batch {
			require.Equal(t, liveSizes[ref.Hash], sizes[position])
		}
	}
	require.Len(t, countsByDensity, 2)
}
