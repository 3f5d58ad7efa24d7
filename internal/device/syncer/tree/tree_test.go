package tree

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

func TestChildIndexMatchesALinearSearch(t *testing.T) {
	random, trees := rand.New(rand.NewPCG(1, 0)), New()
	parents := []*Node{trees.Root(), trees.AddNode(localfs.KindDirectory)}
	var nodes []*Node
	for range 8 {
		nodes = append(nodes, trees.AddNode(localfs.KindFile))
	}
	drawLocation := func() Location { return Location{parents[random.IntN(2)], string("aAb"[random.IntN(3)])} }
	drawEntry := func() *Entry { return []*Entry{nil, {Location: drawLocation()}}[min(1, random.IntN(4))] }
	for range 5000 {
		trees.SetEntries(nodes[random.IntN(len(nodes))], drawEntry(), drawEntry(), drawEntry())
		side, location := Side(random.IntN(2)), drawLocation()
		var expectedChildren, expectedOccupants []*Node
		for _, node := range nodes {
			if entry := node.GetEntry(side); entry != nil && entry.Parent == location.Parent {
				if expectedChildren = append(expectedChildren, node); strings.EqualFold(entry.Name, location.Name) {
					expectedOccupants = append(expectedOccupants, node)
				}
			}
		}
		occupants := slices.Collect(trees.FindOccupants(side, location))
		SortNodes(occupants)
		require.True(t, slices.Equal(expectedChildren, trees.ListChildren(side, location.Parent)))
		require.True(t, slices.Equal(expectedOccupants, occupants))
	}
}
