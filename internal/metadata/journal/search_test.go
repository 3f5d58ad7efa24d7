package journal_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

// searchPaths returns the paths of all pages. The deadline of each page has passed unless timeout is positive.
func searchPaths(t testing.TB, client *shard.Client, user, text string, limit int, timeout time.Duration, namespaces ...api.NamespaceID) (paths []string) {
	request := shard.SearchRequest{
		Query: text, Pagination: shard.Pagination{Limit: limit},
		GetScope: func(namespace api.NamespaceID) shard.Scope { return shard.Scope{Namespace: namespace, User: user} },
	}
	for _, namespace := range namespaces {
		request.Namespaces = append(request.Namespaces, api.Namespace{ID: namespace})
	}
	for {
		request.Deadline = time.Now().Add(timeout)
		page, err := client.SearchNames(t.Context(), request)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Matches), limit)
		for _, match := range page.Matches {
			paths = append(paths, match.Path)
		}
		if request.Pagination.Token = page.NextPageToken; page.NextPageToken == "" {
			return paths
		}
	}
}

func TestSearchMatchesModelAfterRandomCommits(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.transport.NameCache = nameindex.NewCache(1 << 20)
			expected := &model{trees: []modelTree{{}}, lastID: api.RootID, isPurged: map[api.FileID]bool{}}
			random := generator{Rand: rand.New(rand.NewPCG(seed, 1)), model: expected}
			matchCount := 0
			for range 200 {
				applyRandomStep(f, random)
				text := pickElement(random.Rand, "a", "b", "c", "caf")
				entries := slices.DeleteFunc(expected.trees[expected.getHeadSeq()].listDepthFirst(), func(entry modelEntry) bool {
					return !strings.Contains(strings.ToLower(path.Base(entry.path)), text)
				})
				slices.SortFunc(entries, func(a, b modelEntry) int { return cmp.Compare(b.id, a.id) })
				var expectedPaths []string
				for _, entry := range entries {
					expectedPaths = append(expectedPaths, entry.path)
				}
				require.Equal(t, expectedPaths, searchPaths(t, f.client, f.viewer.User, text, 1+random.IntN(9), 0, f.viewer.Namespace), "query %q", text)
				matchCount += len(entries)
			}
			require.Greater(t, matchCount, 100)
		})
	}
}

func TestSearchPagesThroughReadableNamespaces(t *testing.T) {
	f := newFixture(t)
	var namespaces []api.NamespaceID
	var expectedPaths []string
	for index := range 40 {
		scope := shard.Scope{Namespace: api.NamespaceID(100 + index), User: []string{"olga", "olga", "olga", "eric"}[index%4]}
		_, err := f.client.CreateNamespace(f.ctx, scope, fmt.Sprint("project-", index))
		require.NoError(t, err)
		var names []string
		for file := range index % 5 {
			names = append(names, fmt.Sprintf("clip-%d-%d", index, file))
			_, err := f.tryCommit(scope, "", newPut(names[file], 0, nil))
			require.NoError(t, err)
		}
		if slices.Reverse(names); scope.User == "olga" {
			expectedPaths = append(expectedPaths, names...)
		}
		namespaces = slices.Insert(namespaces, 0, scope.Namespace)
	}
	for _, limit := range []int{1, 2, 3, 7, 1000} {
		for _, timeout := range []time.Duration{0, time.Hour} {
			require.Equal(t, expectedPaths, searchPaths(t, f.client, "olga", "clip", limit, timeout, namespaces...), "limit %d, timeout %s", limit, timeout)
		}
	}
}

func TestSearchFindsEntriesOfEarlierVersionsAndHistories(t *testing.T) {
	transport := shardtest.NewTransportAtVersion(api.BaseClusterVersion, 1, time.Now)
	transport.NameCache = nameindex.NewCache(1 << 20)
	historyID := shardtest.HistoryID
	client := shard.NewClientWithTransport(transport, func() shard.Cluster {
		return shard.Cluster{ShardCount: 1, HistoryID: historyID, Version: transport.ClusterVersion.Load()}
	})
	f := &fixture{TB: t, ctx: t.Context(), transport: transport, client: client, owner: shard.Scope{Namespace: 7, User: "olga"}}
	_, err := client.CreateNamespace(f.ctx, f.owner, "project")
	require.NoError(t, err)
	f.mustCommit(newPut("old clip", 0, nil))
	_, err = client.SearchNames(f.ctx, shard.SearchRequest{Query: "clip"})
	f.requireProblem(err, api.CodeUpgradePending)

	transport.ClusterVersion.Store(api.LatestClusterVersion)
	require.Equal(t, []string{"old clip"}, searchPaths(t, client, "olga", "clip", 1, 0, 7))

	historyID = "restored"
	action := &journalpb.Command_SetHistory{SetHistory: &journalpb.History{Id: historyID, MapVersion: 2, FileIdFloor: 1 << 50}}
	_, err = transport.Execute(f.ctx, 0, &journalpb.Command{Action: action})
	require.NoError(t, err)
	f.mustCommit(newPut("new clip", 0, nil))
	require.Equal(t, []string{"new clip", "old clip"}, searchPaths(t, client, "olga", "clip", 10, 0, 7))
}
