package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// BenchmarkScale pages through queries at two sizes. The longest page should not depend on the size.
func BenchmarkScale(b *testing.B) {
	for _, size := range []int{50_000, 500_000} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) { runScaleBenchmark(b, size) })
	}
}

// runScaleBenchmark creates size files in one directory, size deleted files in another, and size revisions of one file.
func runScaleBenchmark(b *testing.B, size int) {
	const batchLength = 200
	n := newBenchmarkNode(b, 1)
	var seq api.Seq
	var lastSave api.Operation
	for first := 0; first < size; first += batchLength {
		var commands []*journalpb.Command
		for index := first; index < first+batchLength; index++ {
			lastSave = n.newSave("autosave/project", seq)
			operations := []api.Operation{lastSave, n.newSave(fmt.Sprintf("frames/%07d.exr", index), 0), n.newSave(fmt.Sprintf("autosave/%07d.tmp", index), 0)}
			if index > 0 {
				operations = append(operations, api.Operation{Op: api.OpDelete, Path: fmt.Sprintf("autosave/%07d.tmp", index-1), BaseRevision: seq})
			}
			commands, seq = append(commands, n.newCommit(0, operations...)), seq+1
		}
		n.applyBatch(commands...)
	}
	require.NoError(b, n.engine.Flush())
	for _, listing := range []struct {
		name  string
		query *journalpb.Query
	}{
		{"directory", &journalpb.Query{Type: journalpb.Query_LIST_CHILDREN, Path: "frames"}},
		{"deleted", &journalpb.Query{Type: journalpb.Query_LIST_DELETED}},
		{"history", &journalpb.Query{Type: journalpb.Query_LIST_HISTORY, Path: "autosave/project"}},
		{"directory-after-deletions", &journalpb.Query{Type: journalpb.Query_LIST_CHILDREN, Path: "autosave"}},
		{"directory-after-deletions-at-old-seq", &journalpb.Query{Type: journalpb.Query_LIST_CHILDREN, Path: "autosave", Seq: uint64(seq - 1)}},
		{"find-revisions", &journalpb.Query{Type: journalpb.Query_FIND_REVISIONS, Hashes: lastSave.Blocks[0].Hash[:]}},
	} {
		b.Run(listing.name, func(b *testing.B) {
			var longestDuration time.Duration
			for query := listing.query; b.Loop(); {
				for hasMore := true; hasMore; hasMore = query.PageToken != "" {
					startTime := time.Now()
					query.PageToken = n.answerQuery(query).NextPageToken
					longestDuration = max(longestDuration, time.Since(startTime))
				}
			}
			b.ReportMetric(longestDuration.Seconds()*1000, "longest-page-ms")
		})
	}
}
