package journal_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// benchmarkTransport serves one shard from a benchmarkNode, and records the longest command.
type benchmarkTransport struct {
	shard.Transport
	node            *benchmarkNode
	commandCount    int
	longestDuration time.Duration
}

func (t *benchmarkTransport) Execute(_ context.Context, _ int, command *journalpb.Command) (*journalpb.Result, error) {
	startTime := time.Now()
	result := t.node.applyBatch(command)[0]
	t.commandCount, t.longestDuration = t.commandCount+1, max(t.longestDuration, time.Since(startTime))
	return result, nil
}

func (t *benchmarkTransport) Query(_ context.Context, _ int, query *journalpb.Query) (*journalpb.Answer, error) {
	return t.node.answerQuery(query), nil
}

// measureOnce reports one run of step, which may change the state.
func measureOnce(b *testing.B, node *benchmarkNode, name string, step func(*shard.Client)) {
	transport, startTime := &benchmarkTransport{node: node}, time.Now()
	step(shard.NewClientWithTransport(transport, func() shard.Cluster { return shard.Cluster{ShardCount: 1, Version: journal.FormatVersion} }))
	b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	if transport.commandCount > 0 {
		b.ReportMetric(float64(transport.commandCount), name+"-commands")
		b.ReportMetric(transport.longestDuration.Seconds(), name+"-longest-s")
	}
}

// BenchmarkListAllNamespaces has all namespaces in one shard, which is the slowest case. Run it with -benchtime 1x.
func BenchmarkListAllNamespaces(b *testing.B) {
	for _, namespaceCount := range []int{200_000, 2_000_000} {
		b.Run(fmt.Sprint(namespaceCount), func(b *testing.B) {
			node := newBenchmarkNode(b, 0)
			for first := 0; first < namespaceCount; first += 1000 {
				commands := make([]*journalpb.Command, 1000)
				for index := range commands {
					action := &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: fmt.Sprint("Campaign ", first+index)}}
					commands[index] = &journalpb.Command{Namespace: uint64(first+index) * benchmarkShardCount, User: fmt.Sprint("user", (first+index)/5), Action: action}
				}
				node.applyBatch(commands...)
			}
			measureList := func(name string, filter shard.NamespaceFilter, limit, expectedCount int) {
				measureOnce(b, node, name, func(client *shard.Client) {
					count := 0
					for pagination, hasMore := (shard.Pagination{Limit: limit}), true; hasMore; hasMore = pagination.Token != "" && limit == api.MaxListLimit {
						page, err := client.ListAllNamespaces(b.Context(), filter, pagination)
						require.NoError(b, err)
						count, pagination.Token = count+len(page.Namespaces), page.NextPageToken
					}
					require.Equal(b, expectedCount, count)
				})
			}
			measureList("page", shard.NamespaceFilter{}, 200, 200)
			measureList("search", shard.NamespaceFilter{Text: fmt.Sprint("paign ", namespaceCount-1)}, 200, 1)
			measureList("member", shard.NamespaceFilter{Member: "user7"}, 200, 5)
			measureList("all", shard.NamespaceFilter{}, api.MaxListLimit, namespaceCount)
		})
	}
}

// BenchmarkUsageAndPurge has two versions of each file. Run it with -benchtime 1x.
func BenchmarkUsageAndPurge(b *testing.B) {
	const commitLength = 1000
	for _, fileCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			node, ctx, scope := newBenchmarkNode(b, 1), b.Context(), shard.Scope{User: benchmarkUser, IsAdministrator: true}
			for commitIndex := range 2 * fileCount / commitLength {
				operations, directory := make([]api.Operation, commitLength), commitIndex/2
				for index := range operations {
					operations[index] = node.newSave(fmt.Sprint(directory, "/", index), api.Seq(commitIndex%2*commitIndex))
				}
				node.applyBatch(node.newCommit(0, operations...))
			}
			measureOnce(b, node, "usage", func(client *shard.Client) {
				usage, err := client.MeasureUsage(ctx, scope)
				require.NoError(b, err)
				require.EqualValues(b, fileCount*1000, usage.HistoricalBytes)
			})
			measureOnce(b, node, "quota", func(client *shard.Client) {
				require.NoError(b, client.UpdateNamespace(ctx, scope, api.UpdateNamespaceRequest{QuotaBytes: new(int64(1 << 50))}))
			})
			var versions []api.Version
			measureOnce(b, node, "plan", func(client *shard.Client) {
				for pagination, hasMore := (shard.Pagination{Limit: api.MaxListLimit}), true; hasMore; hasMore = pagination.Token != "" {
					plan, err := client.ListSuperseded(ctx, scope, shard.Selector{}, time.Now(), pagination)
					require.NoError(b, err)
					for _, file := range plan.Files {
						versions = append(versions, api.Version{FileID: file.FileID, Revision: file.Revision})
					}
					pagination.Token = plan.NextPageToken
				}
			})
			measureOnce(b, node, "purge", func(client *shard.Client) {
				for part := range slices.Chunk(versions, api.MaxVersionsPerPurge) {
					_, err := client.PurgeSuperseded(ctx, scope, part, time.Now())
					require.NoError(b, err)
				}
				summary, err := client.GetSummary(ctx, scope)
				require.NoError(b, err)
				require.EqualValues(b, fileCount*1000, *summary.StoredBytes)
			})
		})
	}
}
