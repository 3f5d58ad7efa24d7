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

// minSplitWatcherCount is the size from which SplitNamespaces divides a namespace's watchers.
const minSplitWatcherCount = 1000

// Namespace identifies one namespace of a workload, and the devices of it that one worker runs.
type Namespace struct {
	GroupIndex int
	// Rank is the index within the group; rank 0 receives the most saves.
	Rank int
	// Share is the fraction of the group's saves that this namespace receives.
	Share float64
	// DeviceCount is the number of the namespace's devices on this worker.
	DeviceCount int
	// IsRemote is set if another worker runs the writers.
	IsRemote bool
}

// AssignNamespaces divides the namespaces among workerCount workers. A
// namespace and all its devices belong to one worker, so that worker can check
// its history and time its deliveries on one clock. The result is
// deterministic, so workers need no coordination to agree on it.
func (w Workload) AssignNamespaces(workerCount int) [][]Namespace {
	return w.balanceNamespaces(w.listNamespaces(), workerCount)
}

// SplitNamespaces is AssignNamespaces, except that the watchers of a large namespace are divided among all workers.
func (w Workload) SplitNamespaces(workerCount int) [][]Namespace {
	countRemoteWatchers := func(namespace Namespace) int {
		if watcherCount := w.Groups[namespace.GroupIndex].WatchersPerNamespace; watcherCount >= minSplitWatcherCount {
			return watcherCount / workerCount
		}
		return 0
	}
	namespaces := w.listNamespaces()
	for index, namespace := range namespaces {
		namespaces[index].DeviceCount -= (workerCount - 1) * countRemoteWatchers(namespace)
	}
	assignments := w.balanceNamespaces(namespaces, workerCount)
	for owner, owned := range slices.Clone(assignments) {
		for _, remote := range owned {
			remote.DeviceCount, remote.IsRemote = countRemoteWatchers(remote), true
			for worker := range assignments {
				if worker != owner && remote.DeviceCount > 0 {
					assignments[worker] = append(assignments[worker], remote)
				}
			}
		}
	}
	return assignments
}

// balanceNamespaces gives the groups that never reconnect workers of their own, because a reconnection
// storm inside their process would delay their devices by more than the cluster does.
func (w Workload) balanceNamespaces(namespaces []Namespace, workerCount int) [][]Namespace {
	var reconnecting, steady []Namespace
	var totalCost, steadyCost int64
	for _, namespace := range namespaces {
		if totalCost += w.estimateCost(namespace); len(w.Groups[namespace.GroupIndex].Reconnects) > 0 {
			reconnecting = append(reconnecting, namespace)
		} else {
			steady, steadyCost = append(steady, namespace), steadyCost+w.estimateCost(namespace)
		}
	}
	if len(reconnecting) == 0 || steadyCost == 0 || workerCount == 1 {
		return w.balanceByCost(namespaces, workerCount)
	}
	steadyWorkerCount := min(max(1, int(int64(workerCount)*steadyCost/totalCost)), workerCount-1)
	return append(w.balanceByCost(reconnecting, workerCount-steadyWorkerCount), w.balanceByCost(steady, steadyWorkerCount)...)
}

func (w Workload) balanceByCost(namespaces []Namespace, workerCount int) [][]Namespace {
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
			namespaces = append(namespaces, Namespace{GroupIndex: groupIndex, Rank: rank, Share: weight, DeviceCount: group.CountNamespaceDevices()})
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
	deviceCount := float64(namespace.DeviceCount)
	costPerSave := saveCost + deviceCount*(deliveryCost+group.DownloadFraction*downloadCost)
	return int64(math.Round(deviceCount*deviceSecondCost + group.SavesPerSecond*namespace.Share*costPerSave))
}
