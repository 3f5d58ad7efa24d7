package journal_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/pebbleengine"
)

const (
	benchmarkUser       = "olga"
	benchmarkShardCount = 10
)

// benchmarkNode applies commands to Pebble as one metadata node does, without Raft.
type benchmarkNode struct {
	*testing.B
	engine   *pebbleengine.Engine
	machines [benchmarkShardCount]*journal.Machine
	random   *rand.ChaCha8
}

func newBenchmarkNode(b *testing.B, namespaceCount int) *benchmarkNode {
	engine, err := pebbleengine.Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	n := &benchmarkNode{B: b, engine: engine, random: rand.NewChaCha8([32]byte{})}
	for index := range n.machines {
		n.machines[index], err = journal.NewMachine(kv.NewMemory())
		require.NoError(b, err)
		// The machines share one keyspace, so each must finish its migration on an empty state.
		n.machines[index].Apply(kv.NewMemory(), journal.EncodeBatch(journal.FormatVersion, 0, 0, nil))
	}
	for namespace := range uint64(namespaceCount) {
		action := &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: "project"}}
		n.applyBatch(&journalpb.Command{Namespace: namespace, User: benchmarkUser, Action: action})
	}
	return n
}

// applyBatch applies commands of one shard and requires that all are accepted.
func (n *benchmarkNode) applyBatch(commands ...*journalpb.Command) []*journalpb.Result {
	encodedCommands := make([][]byte, len(commands))
	for index, command := range commands {
		encodedCommands[index], _ = command.MarshalVT()
	}
	batch := n.engine.NewBatch()
	defer batch.Close()
	results, _ := n.machines[commands[0].Namespace%benchmarkShardCount].Apply(&keyspaceState{Reader: batch, Writer: batch}, journal.EncodeBatch(journal.FormatVersion, time.Now().UnixNano(), 0, encodedCommands))
	require.NoError(n, batch.Commit())
	for _, result := range results {
		if result.Refusal != nil {
			n.Fatal(result.Refusal)
		}
	}
	return results
}

func (n *benchmarkNode) answerQuery(query *journalpb.Query) *journalpb.Answer {
	view := n.engine.NewView()
	defer view.Close()
	query.User = benchmarkUser
	answer := journal.AnswerQuery(&keyspaceState{Reader: view}, query)
	if answer.Refusal != nil {
		n.Fatal(answer.Refusal)
	}
	return answer
}

func (n *benchmarkNode) generateHash() (hash block.Hash) {
	_, _ = n.random.Read(hash[:])
	return hash
}

func (n *benchmarkNode) newCommit(namespace int, operations ...api.Operation) *journalpb.Command {
	commit, digests := &journalpb.Commit{}, n.generateHash()
	for index := range operations {
		commit.Operations = append(commit.Operations, journalpb.NewOperation(&operations[index]))
	}
	return &journalpb.Command{
		Namespace: uint64(namespace), User: benchmarkUser, Device: "400aa939b868ea64b26a",
		IdempotencyId: digests[:16], RequestDigest: digests[16:], Action: &journalpb.Command_Commit{Commit: commit},
	}
}

func (n *benchmarkNode) newSave(path string, base api.Seq) api.Operation {
	return newPut(path, base, block.List{{Hash: n.generateHash(), Size: 1000}})
}

// runMeasuredLoop also reports the CPU time of the process for each of itemCount
// items per step, which includes flushes, compactions and garbage collection.
func runMeasuredLoop(b *testing.B, itemCount int, step func()) {
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	startTime := getCPUTime()
	for b.Loop() {
		step()
	}
	b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N*itemCount), "cpu-ns/item")
}

// BenchmarkCommit measures one replica's cost per commit, over the files of workloads/rename.json.
func BenchmarkCommit(b *testing.B) {
	const namespaceCount, fileCount, batchLength = 1000, 100, 10
	for _, kind := range []string{"rename", "overwrite", "create", "quota"} {
		b.Run(kind, func(b *testing.B) {
			n := newBenchmarkNode(b, namespaceCount)
			random := rand.New(n.random)
			var names, revisions [namespaceCount][fileCount]uint64
			for namespace := range namespaceCount {
				var saves []api.Operation
				for file := range fileCount {
					names[namespace][file], revisions[namespace][file] = random.Uint64(), 1
					saves = append(saves, n.newSave(fmt.Sprint("d/", names[namespace][file]), 0))
				}
				if n.applyBatch(n.newCommit(namespace, saves...)); kind == "quota" {
					n.applyBatch(&journalpb.Command{Namespace: uint64(namespace), IsAdministrator: true, Action: &journalpb.Command_CountUsage{CountUsage: &journalpb.CountUsage{}}})
				}
			}
			runMeasuredLoop(b, batchLength, func() {
				var commands [batchLength]*journalpb.Command
				firstNamespace, file := random.IntN(namespaceCount), random.IntN(fileCount)
				for index := range commands {
					namespace := (firstNamespace + 7*benchmarkShardCount*index) % namespaceCount
					path, base := fmt.Sprint("d/", names[namespace][file]), api.Seq(revisions[namespace][file])
					switch kind {
					case "rename":
						names[namespace][file] = random.Uint64()
						commands[index] = n.newCommit(namespace, newMove(path, base, fmt.Sprint("d/", names[namespace][file])))
					case "overwrite", "quota": // The second counts the usage.
						commands[index] = n.newCommit(namespace, n.newSave(path, base))
					default:
						commands[index] = n.newCommit(namespace, n.newSave(fmt.Sprint("d/", random.Uint64()), 0))
					}
				}
				for index, result := range n.applyBatch(commands[:]...) {
					revisions[commands[index].Namespace][file] = result.Seq
				}
			})
		})
	}
}

// BenchmarkMillionFiles reads a directory of a million files, each created by its own commit.
func BenchmarkMillionFiles(b *testing.B) {
	const fileCount, batchLength = 1_000_000, 200
	n := newBenchmarkNode(b, 1)
	for first := 0; first < fileCount; first += batchLength {
		var commands []*journalpb.Command
		for index := range batchLength {
			commands = append(commands, n.newCommit(0, n.newSave(fmt.Sprintf("frames/%07d.exr", first+index), 0)))
		}
		n.applyBatch(commands...)
	}
	b.Run("list", func(b *testing.B) {
		runMeasuredLoop(b, fileCount, func() {
			query := &journalpb.Query{Type: journalpb.Query_LIST_TREE, Limit: api.MaxListLimit}
			for hasMore := true; hasMore; hasMore = query.PageToken != "" {
				query.PageToken = n.answerQuery(query).NextPageToken
			}
		})
	})
	b.Run("journal", func(b *testing.B) {
		runMeasuredLoop(b, fileCount, func() {
			for query := (&journalpb.Query{Type: journalpb.Query_READ_JOURNAL, Limit: api.MaxListLimit}); query.Seq < fileCount; {
				query.Seq += uint64(len(n.answerQuery(query).Entries))
			}
		})
	})
	headSeq := uint64(fileCount)
	b.Run("move", func(b *testing.B) {
		runMeasuredLoop(b, 1, func() {
			move := api.Operation{Op: api.OpMove, FileID: api.RootID + 1, BaseRevision: api.Seq(headSeq), Destination: fmt.Sprint(headSeq)}
			headSeq = n.applyBatch(n.newCommit(0, move))[0].Seq
		})
	})
	b.Run("old-revision", func(b *testing.B) {
		runMeasuredLoop(b, 1, func() {
			index := n.random.Uint64() % fileCount
			n.answerQuery(&journalpb.Query{Type: journalpb.Query_OPEN_FILE, Path: fmt.Sprintf("frames/%07d.exr", index), Seq: index + 1})
		})
	})
}

// BenchmarkLongFile stages and commits a file. Its cost per block should not depend on the file's length.
func BenchmarkLongFile(b *testing.B) {
	for _, pageCount := range []int{1, 100, 1000} {
		b.Run(fmt.Sprint("pages=", pageCount), func(b *testing.B) {
			n := newBenchmarkNode(b, 1)
			runMeasuredLoop(b, pageCount*block.PageLength, func() {
				put, page := api.Operation{Op: api.OpPut, Path: n.generateHash().String()}, make(block.List, block.PageLength)
				for range pageCount {
					for index := range page {
						page[index] = block.Ref{Hash: n.generateHash(), Size: 1000}
					}
					action := &journalpb.Command_StagePage{StagePage: &journalpb.StagePage{Blocks: page.Pack()}}
					n.applyBatch(&journalpb.Command{User: benchmarkUser, Action: action})
					put.Pages = append(put.Pages, page.PageHash())
				}
				n.applyBatch(n.newCommit(0, put))
			})
		})
	}
}

// BenchmarkPurge reports the longest time for which the purge of one file delays the other commands of its shard.
func BenchmarkPurge(b *testing.B) {
	const revisionCount = 500_000
	n := newBenchmarkNode(b, 1)
	var longestDuration, totalDuration time.Duration
	for b.Loop() {
		var base uint64
		for range revisionCount {
			base = n.applyBatch(n.newCommit(0, n.newSave("autosave", api.Seq(base))))[0].Seq
		}
		command := &journalpb.Command{Action: &journalpb.Command_Purge{Purge: &journalpb.Purge{Path: "autosave"}}}
		for hasMore := true; hasMore; command.Action = (&journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{}}) {
			startTime := time.Now()
			hasMore = n.applyBatch(command)[0].HasMore || command.GetPurge() != nil
			longestDuration, totalDuration = max(longestDuration, time.Since(startTime)), totalDuration+time.Since(startTime)
		}
	}
	b.ReportMetric(longestDuration.Seconds(), "longest-s")
	b.ReportMetric(totalDuration.Seconds()/float64(b.N), "s/purge")
}
