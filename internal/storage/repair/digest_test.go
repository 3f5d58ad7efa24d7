package repair

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func makeRandomRefs(random *rand.Rand, count int) block.List {
	refs := make(block.List, count)
	for index := range refs {
		refs[index] = block.New(binary.BigEndian.AppendUint64(nil, random.Uint64())).Ref
	}
	return refs
}

func TestDifferenceListsEveryMissingBlockAtACostThatFollowsTheDifference(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		local, missing := makeRandomRefs(random, random.IntN(20000)), makeRandomRefs(random, random.IntN(10))
		remote, digests := slices.Concat(missing, local), computeDigests(local, chooseBucketCount(uint64(len(local))))
		var listed, page block.List
		for bucket := 0; bucket < len(digests); {
			page, bucket = listDifference(remote, digests, bucket, 50)
			listed = append(listed, page...)
		}
		require.Subset(t, listed, missing, "seed %d", seed)
		require.LessOrEqual(t, len(listed), 2*blocksPerBucket*len(missing), "seed %d", seed)
	}
}

func TestMissingBlocksAreGroupedByTheirSources(t *testing.T) {
	refs := makeRandomRefs(rand.New(rand.NewPCG(1, 0)), 3)
	groups := addSource(addSource(nil, "a", slices.Clone(refs[:2])), "b", slices.Clone(refs[1:]))
	require.ElementsMatch(t, []copyGroup{
		{sources: []string{"a"}, refs: refs[0:1]},
		{sources: []string{"a", "b"}, refs: refs[1:2]},
		{sources: []string{"b"}, refs: refs[2:3]},
	}, groups)
}
