package journal

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestLinkFilterPassesEveryLinkAndFewAbsentNames(t *testing.T) {
	const namespace = 1
	random, cache := rand.New(rand.NewPCG(1, 0)), newCachedState()
	cache.ReadWriter = kv.NewMemory()
	var keys [][]byte
	passedCount := 0
	for directoryID := uint64(2); directoryID < 100; directoryID++ {
		for index := range 100 {
			key := newLinkKey(prefixLink, namespace, &node{FileId: directoryID - random.Uint64N(2)}, strconv.Itoa(len(keys)))
			if cache.mayHaveLink(key) {
				passedCount++
			}
			cache.Set(key, nil)
			cache.Set(newKey(prefixHead, namespace), encodeRecord(&journalpb.Head{LastFileId: directoryID}))
			if keys = append(keys, key); index == 50 && directoryID%40 == 0 {
				cache.links.linkCount = maxFilteredLinks - 1
			}
			require.True(t, cache.mayHaveLink(keys[random.IntN(len(keys))]))
		}
	}
	require.Less(t, passedCount, len(keys)/10)
}
