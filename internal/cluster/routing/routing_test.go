package routing

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableAgreesWithMovingEachNamespace(t *testing.T) {
	const namespaceCount = 200
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		table, owners := Table{BaseCount: 1 + random.IntN(4)}, make([]int, namespaceCount)
		for namespace := range owners {
			owners[namespace] = namespace % table.BaseCount
		}
		for _, offset := range random.Perm(20) {
			shards, first := table.ListShards(), random.Uint64N(namespaceCount)
			split := Split{uint64(offset), shards[random.IntN(len(shards))], table.BaseCount + offset, first, first + random.Uint64N(namespaceCount)}
			require.False(t, table.IsRouted(split.Child))
			previous := table
			table = table.WithSplits([]Split{split, split})
			require.Equal(t, append(previous.ListChildren(split.Parent), split), table.ListChildren(split.Parent))
			require.Equal(t, previous.CountChildren(split.Parent)+1, table.CountChildren(split.Parent))
			for namespace := range uint64(namespaceCount) {
				if owners[namespace] == split.Parent && split.Contains(namespace) {
					owners[namespace] = split.Child
				}
				require.Equal(t, owners[namespace], table.FindShard(namespace), "seed %d", seed)
				require.Equal(t, int(namespace)%table.BaseCount, table.FindBase(owners[namespace]), "seed %d", seed)
			}
		}
	}
}

func TestWithSplitRefusesContradictions(t *testing.T) {
	table := Table{BaseCount: 2, Splits: []Split{{1, 0, 2, 10, 20}}}
	for _, split := range []Split{{2, 3, 4, 0, 1}, {2, 0, 1, 0, 1}, {2, 1, 2, 0, 1}, {2, 0, 3, 2, 1}, {2, 0, -1, 0, 1}, {2, 0, MaxShardCount, 0, 1}} {
		_, err := table.WithSplit(split)
		require.Error(t, err, "%+v", split)
	}
	require.Equal(t, -1, Table{}.FindShard(7))
}
