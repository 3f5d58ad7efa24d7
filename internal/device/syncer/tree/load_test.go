package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadingADistantNodeIDGrowsTheTableOnce(t *testing.T) {
	countAllocations := func(id NodeID) float64 { return testing.AllocsPerRun(5, func() { New().LoadNode(id) }) }
	require.InDelta(t, countAllocations(2), countAllocations(1<<20), 2)
}
