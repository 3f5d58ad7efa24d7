package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const minimalWorkload = `{"duration_s": 1, "groups": [{"name": "a", "namespace_count": 2, "writers_per_namespace": 1,
	"saves_per_s": 10, "file_sizes": [{"min_bytes": 0, "max_bytes": 9, "weight": 1}]}]}`

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func TestShippedWorkloadsSurviveEncoding(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		loaded, err := Load(path)
		require.NoError(t, err)
		encoded, err := json.Marshal(loaded)
		require.NoError(t, err)
		decoded, err := Parse(encoded)
		require.NoError(t, err)
		require.Equal(t, loaded, decoded, path)
	}
}

func TestParseNamesTheInvalidValue(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expected string }{
		{`"name"`, `"title"`, `unknown field "title"`},
		{`"duration_s": 1`, `"duration_s": 0`, "duration_s is 0"},
		{`"min_bytes": 0`, `"min_bytes": 10`, "groups[0].file_sizes.max_bytes is 9"},
		{`"weight": 1`, `"weight": 0`, "no bucket with a positive weight"},
		{`"writers_per`, `"watchers_per`, "writers_per_namespace is 0"},
		{`"saves_per_s": 10`, `"download_fraction": 1.5`, "download_fraction is 1.5"},
		{`"groups"`, `"faults": [{"action": "melt", "role": "storage"}], "groups"`, `faults[0].action is "melt"`},
		{`"saves_per_s": 10`, `"watcher_links": ["paris"]`, `has "paris", which is not in links`},
		{`"saves_per_s": 10`, `"range_reads_per_s": 1`, "range_bytes.min is 0"},
		{`"groups"`, `"links": [{"name": "a"}, {"name": "a"}], "groups"`, `links[1].name "a" is empty or not unique`},
		{`"groups"`, `"site_round_trip_s": 0.01, "groups"`, "site_count is 0"},
		{`"groups"`, `"faults": [{"action": "kill"}], "groups"`, `faults[0].role is ""`},
		{`"groups"`, `"site_count": 3, "faults": [{"action": "kill", "site": 3}], "groups"`, "faults[0].site is 3"},
		{`"groups"`, `"site_count": 3, "faults": [{"action": "wipe", "site": 0}], "groups"`, "expected a role"},
		{`]}]}`, `]}]} {}`, "after the top-level object"},
	} {
		_, err := Parse([]byte(strings.Replace(minimalWorkload, testCase.original, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestScaleKeepsAtLeastOneNamespace(t *testing.T) {
	original, err := Parse([]byte(minimalWorkload))
	require.NoError(t, err)
	scaled := original.Scale(0.1, 3)
	require.Equal(t, 1, scaled.Groups[0].NamespaceCount)
	require.InDelta(t, 3, scaled.SumSaveRates(), 1e-9)
	require.Equal(t, 2, original.Groups[0].NamespaceCount)
}

func TestEachNamespaceHasExactlyOneWorker(t *testing.T) {
	peak, err := Load("../../../workloads/peak.json")
	require.NoError(t, err)
	isAssigned, rate := map[Namespace]bool{}, 0.0
	for _, namespaces := range peak.AssignNamespaces(12) {
		deviceCount := 0
		for _, namespace := range namespaces {
			require.False(t, isAssigned[namespace])
			isAssigned[namespace] = true
			rate += namespace.Share * peak.Groups[namespace.GroupIndex].SavesPerSecond
			deviceCount += peak.Groups[namespace.GroupIndex].CountNamespaceDevices()
		}
		require.Less(t, deviceCount, 6000)
	}
	require.Len(t, isAssigned, 19001)
	require.InDelta(t, 9000, rate, 1e-6)
}

func TestSplitKeepsEveryDeviceAndOneOwner(t *testing.T) {
	const workerCount = 7
	peak, err := Load("../../../workloads/peak.json")
	require.NoError(t, err)
	deviceCount, partCounts := 0, map[bool]int{}
	for _, namespaces := range peak.SplitNamespaces(workerCount) {
		for _, namespace := range namespaces {
			deviceCount += namespace.DeviceCount
			partCounts[namespace.IsRemote]++
		}
	}
	require.Equal(t, 60_000, deviceCount)
	require.Equal(t, map[bool]int{false: 19001, true: workerCount - 1}, partCounts)
}

func TestZipfMatchesItsProbabilityMass(t *testing.T) {
	const count, drawCount = 6, 100_000
	for _, exponent := range []float64{0, 0.5, 1, 2.5} {
		random, frequencies, total := newRandom(), [count]float64{}, 0.0
		for range drawCount {
			frequencies[SampleZipf(random, count, exponent)] += 1.0 / drawCount
		}
		for index := range count {
			total += math.Pow(float64(index+1), -exponent)
		}
		for index, frequency := range frequencies {
			require.InDelta(t, math.Pow(float64(index+1), -exponent)/total, frequency, 0.005, "exponent %v, index %d", exponent, index)
		}
	}
}

func TestArrivalsFollowBursts(t *testing.T) {
	group := Group{SavesPerSecond: 20_000, Bursts: []Burst{{At: 1, Duration: 1, RateMultiplier: 3}, {At: 2, Duration: 1}}}
	random, counts := newRandom(), make([]float64, 4)
	for arrival := Seconds(0); arrival < 4; arrival = group.SampleArrival(random, 0.5, arrival) {
		counts[int(arrival)]++
	}
	require.InDeltaSlice(t, []float64{10_000, 30_000, 0, 10_000}, counts, 600)
	require.True(t, math.IsInf(float64(new(Group).SampleArrival(random, 1, 0)), 1))
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalWorkload))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(data)
		if err != nil {
			return
		}
		for _, group := range parsed.Groups {
			require.Positive(t, group.SampleFileCount(newRandom()))
			require.Less(t, SampleZipf(newRandom(), 5, group.FileZipf), 5)
			require.LessOrEqual(t, group.SampleEditSize(newRandom()), group.EditBytes.Max)
			if group.SavesPerSecond > 0 {
				require.GreaterOrEqual(t, group.SampleFileSize(newRandom()), int64(0))
			}
		}
	})
}

func TestGroupThatNeverReconnectsHasItsOwnWorker(t *testing.T) {
	reconnect, err := Load("../../../workloads/reconnect.json")
	require.NoError(t, err)
	const workerCount = 13
	for worker, namespaces := range reconnect.AssignNamespaces(workerCount) {
		require.NotEmpty(t, namespaces)
		for _, namespace := range namespaces {
			require.Equal(t, worker == workerCount-1, reconnect.Groups[namespace.GroupIndex].Name == "control")
		}
	}
}

func TestNamespacesThatShareDevicesOrALinkHaveOneWorker(t *testing.T) {
	const workerCount = 6
	for seed := range uint64(50) {
		random, generated := rand.New(rand.NewPCG(seed, 0)), Workload{}
		sampleLinks := func() []string { return []string{fmt.Sprint(random.IntN(8))}[:random.IntN(2)] }
		for range 8 {
			generated.Groups = append(generated.Groups, Group{
				NamespaceCount: 1 + random.IntN(20), NamespacesPerDevice: random.IntN(4), WritersPerNamespace: 1, WatchersPerNamespace: minSplitWatcherCount,
				WriterLinks: sampleLinks(), WatcherLinks: sampleLinks(), Reconnects: make([]Reconnect, random.IntN(2)),
			})
		}
		workersByLink, deviceCount := map[string]int{}, 0
		for worker, namespaces := range generated.SplitNamespaces(workerCount) {
			namespaceCounts := map[string]int{}
			for _, namespace := range namespaces {
				group, deviceSet := &generated.Groups[namespace.GroupIndex], fmt.Sprint(namespace.GroupIndex, namespace.DeviceSet, namespace.IsRemote)
				if namespaceCounts[deviceSet]++; namespaceCounts[deviceSet] == 1 {
					deviceCount += namespace.DeviceCount
				}
				require.LessOrEqual(t, namespaceCounts[deviceSet], max(group.NamespacesPerDevice, 1), "seed %d", seed)
				for _, name := range group.listLinkNames() {
					if earlier, isKnown := workersByLink[name]; isKnown {
						require.Equal(t, earlier, worker, "seed %d, link %s", seed, name)
					}
					workersByLink[name] = worker
				}
			}
		}
		require.Equal(t, generated.CountDevices(), deviceCount, "seed %d", seed)
	}
}
