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
	// DeviceSet is equal for the namespaces of a group that have the same devices.
	DeviceSet int
	// Share is the fraction of the group's saves that this namespace receives.
	Share float64
	// DeviceCount is the number of the namespace's devices on this worker.
	DeviceCount int
	// IsRemote is set if another worker runs the writers.
	IsRemote bool
}

// AssignNamespaces divides the namespaces among workerCount workers. A
// namespace and all its devices belong to one worker, so that worker can check
// its history and time its deliveries on one clock. So do the namespaces that
// share devices, and the groups that share a link. The result is
// deterministic, so workers need no coordination to agree on it.
func (w Workload) AssignNamespaces(workerCount int) [][]Namespace {
	return w.balanceNamespaces(w.listNamespaces(), workerCount)
}

// SplitNamespaces is AssignNamespaces, except that the watchers of a large namespace are divided among all workers,
// unless they have links or further namespaces.
func (w Workload) SplitNamespaces(workerCount int) [][]Namespace {
	countRemoteWatchers := func(namespace Namespace) int {
		group := &w.Groups[namespace.GroupIndex]
		if group.WatchersPerNamespace >= minSplitWatcherCount && group.NamespacesPerDevice <= 1 && len(group.listLinkNames()) == 0 {
			return group.WatchersPerNamespace / workerCount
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

// placementUnit holds namespaces that must be on one worker.
type placementUnit struct {
	namespaces    []Namespace
	cost          int64
	hasReconnects bool
}

func (w Workload) listPlacementUnits(namespaces []Namespace) []*placementUnit {
	type unitKey struct{ groupIndex, deviceSet int }
	var units []*placementUnit
	unitsByKey, components := map[unitKey]*placementUnit{}, w.findLinkComponents()
	for _, namespace := range namespaces {
		key := unitKey{namespace.GroupIndex, namespace.DeviceSet}
		if component, hasLinks := components[namespace.GroupIndex]; hasLinks {
			key = unitKey{groupIndex: component}
		}
		if unitsByKey[key] == nil {
			unitsByKey[key] = &placementUnit{}
			units = append(units, unitsByKey[key])
		}
		target := unitsByKey[key]
		target.namespaces, target.cost = append(target.namespaces, namespace), target.cost+w.estimateCost(namespace)
		target.hasReconnects = target.hasReconnects || len(w.Groups[namespace.GroupIndex].Reconnects) > 0
	}
	return units
}

// findLinkComponents maps the index of each group with links to that of one group of its connected component.
func (w Workload) findLinkComponents() map[int]int {
	components, groupsByLink := map[int]int{}, map[string]int{}
	for groupIndex, group := range w.Groups {
		for _, name := range group.listLinkNames() {
			if earlierGroup, isShared := groupsByLink[name]; isShared {
				merged := components[earlierGroup]
				for member, component := range components {
					if component == merged {
						components[member] = groupIndex
					}
				}
			}
			components[groupIndex], groupsByLink[name] = groupIndex, groupIndex
		}
	}
	return components
}

// balanceNamespaces gives the groups that never reconnect workers of their own, because a reconnection
// storm inside their process would delay their devices by more than the cluster does.
func (w Workload) balanceNamespaces(namespaces []Namespace, workerCount int) [][]Namespace {
	var reconnecting, steady []*placementUnit
	var totalCost, steadyCost int64
	units := w.listPlacementUnits(namespaces)
	for _, next := range units {
		if totalCost += next.cost; next.hasReconnects {
			reconnecting = append(reconnecting, next)
		} else {
			steady, steadyCost = append(steady, next), steadyCost+next.cost
		}
	}
	if len(reconnecting) == 0 || steadyCost == 0 || workerCount == 1 {
		return balanceByCost(units, workerCount)
	}
	steadyWorkerCount := min(max(1, int(int64(workerCount)*steadyCost/totalCost)), workerCount-1)
	return append(balanceByCost(reconnecting, workerCount-steadyWorkerCount), balanceByCost(steady, steadyWorkerCount)...)
}

func balanceByCost(units []*placementUnit, workerCount int) [][]Namespace {
	slices.SortStableFunc(units, func(a, b *placementUnit) int { return cmp.Compare(b.cost, a.cost) })
	assignments := make([][]Namespace, workerCount)
	costs := make([]int64, workerCount)
	for _, next := range units {
		worker := slices.Index(costs, slices.Min(costs))
		assignments[worker] = append(assignments[worker], next.namespaces...)
		costs[worker] += next.cost
	}
	return assignments
}

func (w Workload) listNamespaces() []Namespace {
	var namespaces []Namespace
	for groupIndex, group := range w.Groups {
		first, total := len(namespaces), 0.0
		for rank := range group.NamespaceCount {
			weight := math.Pow(float64(rank+1), -group.NamespaceZipf)
			namespaces = append(namespaces, Namespace{
				GroupIndex: groupIndex, Rank: rank, DeviceSet: rank % group.countDeviceSets(), Share: weight, DeviceCount: group.CountNamespaceDevices(),
			})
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
