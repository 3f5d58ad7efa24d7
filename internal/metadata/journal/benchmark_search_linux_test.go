package journal_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
)

var searchFileCount = flag.Int("search-files", 1_000_000, "number of files for BenchmarkSearch")

// generateMediaName returns the name of a camera clip, a rendered frame, a photo, a cache file or a document.
func generateMediaName(random *rand.Rand, style, index int) string {
	switch style {
	case 0:
		return fmt.Sprintf("%c%03d_C%03d_%04d%c%d.mov", 'A'+random.IntN(6), random.IntN(1000), index, random.IntN(1232), 'A'+random.IntN(26), random.IntN(10))
	case 1:
		return fmt.Sprintf("sh%04d_comp_v%03d.%04d.exr", random.IntN(10_000), random.IntN(40), index)
	case 2:
		return fmt.Sprintf("IMG_%03d%04d.JPG", index, random.IntN(10_000))
	case 3:
		return fmt.Sprintf("%016x%016x.cfa", random.Uint64(), random.Uint64())
	default:
		words := []string{"Poster", "Brief", "Budget", "Café", "Final", "Draft", "Summer", "Logo", "Übersicht", "Pitch", "Storyboard", "Invoice"}
		return fmt.Sprintf("%s %s %d-%d.pdf", pickElement(random, words...), pickElement(random, words...), 2015+random.IntN(12), index)
	}
}

// BenchmarkSearch measures the first page of 100 matches in one namespace, without the network.
func BenchmarkSearch(b *testing.B) {
	const filesPerDirectory, pageLength = 250, 100
	n := newBenchmarkNode(b, 1)
	random := rand.New(n.random)
	commitDirectory := func(directory string) {
		saves, style := make([]api.Operation, filesPerDirectory), random.IntN(5)
		for index := range saves {
			saves[index] = n.newSave(directory+"/"+generateMediaName(random, style, index), 0)
		}
		n.applyBatch(n.newCommit(0, saves...))
	}
	n.applyBatch(n.newCommit(0, n.newSave("Zanzibar treatment.docx", 0)))
	for index := range *searchFileCount / filesPerDirectory {
		commitDirectory(fmt.Sprintf("job-%d/reel-%d", index/100, index%100))
	}
	require.NoError(b, n.engine.Flush())

	var cache *nameindex.Cache
	measurePage := func(b *testing.B, text string, prepare func()) {
		var longestStep time.Duration
		var matchCount int
		for b.Loop() {
			b.StopTimer()
			prepare()
			b.StartTimer()
			query := &journalpb.Query{Type: journalpb.Query_SEARCH_NAMES, User: benchmarkUser, SearchText: text, EndFileId: nameindex.StartID}
			for matchCount = 0; query.EndFileId > 0 && matchCount < pageLength; {
				query.Limit = uint32(pageLength - matchCount)
				startTime, view := time.Now(), n.engine.NewView()
				answer := journal.AnswerIndexedQuery(&keyspaceState{Reader: view}, query, cache)
				view.Close()
				require.Nil(b, answer.Refusal)
				query.EndFileId, matchCount, longestStep = answer.NextEndFileId, matchCount+len(answer.Entries), max(longestStep, time.Since(startTime))
			}
		}
		b.ReportMetric(float64(matchCount), "matches")
		b.ReportMetric(longestStep.Seconds()*1000, "longest-step-ms")
		b.ReportMetric(float64(cache.GetSize())/(1<<20), "index-MiB")
	}
	for _, text := range []string{"mov", "c003", "zanzibar"} {
		b.Run("cold/"+text, func(b *testing.B) { measurePage(b, text, func() { cache = nameindex.NewCache(4 << 30) }) })
	}
	for _, text := range []string{"mov", "c003", "cafe final 2019", "a001 c003", "zanzibar", "xylophone", "9876543", "0412 exr jpg", "zq", "0 1 _ zq", "e0 .m"} {
		b.Run("warm/"+text, func(b *testing.B) { measurePage(b, text, func() {}) })
	}
	var base api.Seq
	b.Run("after-10000-overwrites/zanzibar", func(b *testing.B) {
		measurePage(b, "zanzibar", func() {
			for range 10_000 {
				base = api.Seq(n.applyBatch(n.newCommit(0, n.newSave("autosave", base)))[0].Seq)
			}
		})
	})
	b.Run("after-10000-new-files/zanzibar", func(b *testing.B) {
		measurePage(b, "zanzibar", func() {
			for range 10_000 / filesPerDirectory {
				commitDirectory(fmt.Sprint("new/", random.Uint64()))
			}
		})
	})
}
