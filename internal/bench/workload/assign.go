package workload

import (
	"cmp"
	"math"
	"slices"
)

// Estimated load generator CPU costs in microseconds, used only to balance workers.
const (
	saveCost         = 200
	downloadCost     = 100
	deliveryCost     = 4
	deviceSecondCost = 150
)

// Namespace identifies one namespace of a workload.
type Namespace struct {
	GroupIndex int
	// Rank is the index within the group; rank 0 receives the most saves.
	Rank int
	// Share is the fraction of the group's saves that this namespace receives.
	Share float64
}

// AssignNamespaces divides the namespaces among workerCount workers. A
// namespace and all its devices belong to one worker, so that worker can check
// its history and time its deliveries on one clock. The result is
// deterministic, so workers need no coordination to agree on it.
func (w Workload) AssignNamespaces(workerCount int) [][]Namespace {
	namespaces := w.listNamespaces()
	slices.SortStableFunc(namespaces, func(a, b Namespace) int {
		return cmp.Compare(w.estimateCost(b), w.estimateCost(a))
	})
	assignments := make([][]Namespace, workerCount)
	costs := make([]int64, workerCount)
	for _, namespace := range namespaces {
		worker := slices.Index(costs, slices.Min(costs))
		assignments[worker] = append(assignments[worker], namespace)
		costs[worker] += w.estimateCost(namespace)
	}
	return assignments
}

func (w Workload) listNamespaces() []Namespace {
	var namespaces []Namespace
	for groupIndex, group := range w.Groups {
		first, total := len(namespaces), 0.0
		for rank := range group.NamespaceCount {
			weight := math.Pow(float64(rank+1), -group.NamespaceZipf)
			namespaces = append(namespaces, Namespace{GroupIndex: groupIndex, Rank: rank, Share: weight})
			total += weight
		}
		for index := first; index < len(namespaces); index++ {
			namespaces[index].Share /= total
		}
	}
	return namespaces
}

func (w Workload) estimateCost(namespace Namespace) int64 {
	group := &w.Groups[namespace.GroupIndex]
	deviceCount := float64(group.CountNamespaceDevices())
	costPerSave := saveCost + deviceCount*(deliveryCost+group.DownloadFraction*downloadCost)
	return int64(math.Round(deviceCount*deviceSecondCost + group.SavesPerSecond*namespace.Share*costPerSave))
}
