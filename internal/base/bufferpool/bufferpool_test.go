package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachClassHasOneCapacityWithBoundedWaste(t *testing.T) {
	capacityByIndex := map[int]int{}
	for size := minPooledSize; size <= maxPooledSize; size += 1 + size/300 {
		index, capacity := findClass(size)
		require.Less(t, index, len(pools))
		require.True(t, size <= capacity && capacity <= size+size/4, "size %d, capacity %d", size, capacity)
		if expected, exists := capacityByIndex[index]; exists {
			require.Equal(t, expected, capacity)
		}
		capacityByIndex[index] = capacity
	}
}
