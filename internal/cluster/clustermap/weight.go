package clustermap

import (
	"cmp"
	"slices"
)

// ComputeDefaultWeight returns the weight of a new storage node: its disk size, in the unit that the
// median node's weight implies. The first node has weight 1.
func (m *Map) ComputeDefaultWeight(diskBytes uint64) float64 {
	var weights []float64
	for _, node := range m.ListNodes(RoleStorage) {
		if node.DiskBytes > 0 && diskBytes > 0 {
			weights = append(weights, node.ScaleWeight(diskBytes))
		}
	}
	if len(weights) == 0 {
		return 1
	}
	slices.Sort(weights)
	return weights[(len(weights)-1)/2]
}

// ScaleWeight returns the weight that n would have with a disk of diskBytes.
func (n *Node) ScaleWeight(diskBytes uint64) float64 {
	if n.DiskBytes == 0 || diskBytes == 0 {
		return n.Weight
	}
	return cmp.Or(n.Weight, 1) * (float64(diskBytes) / float64(n.DiskBytes))
}
