package journal_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// BenchmarkFill applies the commits of "tessera-bench fill" in four shards. Each iteration is 16,000 revisions.
// With -count, the state grows from one result to the next.
func BenchmarkFill(b *testing.B) {
	const shardCount, namespacesPerShard, filesPerCommit = 4, 16, 250
	n := newBenchmarkNode(b, namespacesPerShard*benchmarkShardCount)
	commitCount := 0
	b.Run("growing", func(b *testing.B) {
		runMeasuredLoop(b, shardCount*namespacesPerShard*filesPerCommit, func() {
			prefix := fmt.Sprintf("job-%d/reel-%d/frame-%d-", commitCount/8000, commitCount/8%1000, commitCount%8/2)
			var shards sync.WaitGroup
			for shard := range shardCount {
				writer := *n
				writer.random = rand.NewChaCha8(n.generateHash())
				shards.Go(func() {
					for index := range namespacesPerShard {
						saves := make([]api.Operation, filesPerCommit)
						for file := range saves {
							saves[file] = writer.newSave(fmt.Sprint(prefix, file, ".exr"), api.Seq(commitCount*(commitCount%2)))
						}
						writer.applyBatch(writer.newCommit(shard+index*benchmarkShardCount, saves...))
					}
				})
			}
			shards.Wait()
			commitCount++
		})
		require.NoError(b, n.engine.Flush())
		revisionCount := float64(commitCount * shardCount * namespacesPerShard * filesPerCommit)
		b.ReportMetric(revisionCount/1e6, "Mrevisions")
		b.ReportMetric(float64(n.engine.EstimateSize([]byte{0}, []byte{0xff}))/revisionCount, "B/revision")
	})
}
