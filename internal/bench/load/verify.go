package load

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

const (
	revisionsPerReadBack = 64
	// maxFailedChecks ends a phase early: each failure can take a whole retry timeout, and the run has already failed.
	maxFailedChecks = 8
)

// runChecks calls check for each item, until maxFailedChecks calls have returned false.
func runChecks[T any](ctx context.Context, items []T, check func(T, context.Context) bool) error {
	var failureCount atomic.Int64
	return runInParallel(ctx, items, func(ctx context.Context, item T) error {
		if failureCount.Load() < maxFailedChecks && !check(item, ctx) {
			failureCount.Add(1)
		}
		return ctx.Err()
	})
}

// Verify checks the history of every namespace against its stored journal,
// reads revisions back, and returns the worker's result.
func (g *Generator) Verify(ctx context.Context) (*report.Result, error) {
	if err := g.waitForRemoteWriters(ctx); err != nil {
		return nil, err
	}
	slog.Debug("checking journals", "worker", g.options.WorkerIndex)
	if err := runChecks(ctx, g.namespaces, (*namespace).verifyJournal); err != nil {
		return nil, err
	}
	g.stopWatches()
	g.watches.Wait()
	g.tasks.waitUntilIdle()
	traffic := g.countLinkTraffic(g.warmupTraffic)
	for _, space := range g.namespaces {
		space.recordMissedEntries()
	}

	slog.Debug("reading revisions back", "worker", g.options.WorkerIndex)
	batches := g.listReadBackBatches()
	if err := runChecks(ctx, batches, readBackBatch.readRevisions); err != nil {
		return nil, err
	}
	result := g.recorder.sumShards()
	result.WorkerIndexes, result.DeviceCount, result.Links = []int{g.options.WorkerIndex}, len(g.devices), traffic
	result.SampledBlocks = sampleBlocks(batches, g.options.SampledBlockLimit).Pack()
	return result, nil
}

// verifyJournal returns false if it ran into a timeout.
func (n *namespace) verifyJournal(ctx context.Context) bool {
	if n.IsRemote {
		n.waitForLastEntry(ctx, history.MaxDeliveryDelay)
	}
	stored, err := n.readStoredJournal(ctx)
	if err != nil {
		n.recordViolation(history.DurableCommit, "the journal is unreadable: %v", err)
		return false
	}
	n.storedEntryCount = len(stored)
	deadline := readClock() + catchUpTimeout
	for _, joined := range n.members {
		if !joined.waitForCursor(ctx, api.Seq(len(stored)), deadline) {
			n.recordViolation(history.Recovery, "device %s stopped at seq %d of %d", joined.id, joined.getCursor(), len(stored))
		}
	}
	journal := *n.journal.Load()
	if len(journal) > len(stored) {
		// A commit with an unknown outcome may have been applied after the first read.
		if stored, err = n.readStoredJournal(ctx); err != nil || len(journal) > len(stored) {
			n.recordViolation(history.DurableCommit, "devices received seq %d, but the journal ends at %d (error: %v)",
				len(journal), len(stored), err)
		}
	}
	for index := range max(len(journal), len(stored)) {
		if index >= len(journal) {
			n.history.Journal = append(n.history.Journal, &stored[index])
			continue
		}
		delivered := &journal[index].decoded
		n.history.Journal = append(n.history.Journal, delivered)
		if index < len(stored) && !history.AreEntriesEqual(delivered, &stored[index], n.isPurged) {
			n.recordViolation(history.DurableCommit, "devices received %s, but the journal holds %s",
				history.DescribeEntry(delivered), history.DescribeEntry(&stored[index]))
		}
	}
	if !n.IsRemote {
		for _, violation := range n.history.Check() {
			n.recordViolation(violation.Promise, "%s", violation.Detail)
		}
	}
	return readClock() < deadline
}

// recordMissedEntries measures the stored entries that some member never received. It requires that the watches have ended.
func (n *namespace) recordMissedEntries() {
	entries := slices.Clip(*n.journal.Load())
	for index := len(entries); index < min(n.storedEntryCount, len(n.history.Journal)); index++ {
		missed := &entry{decoded: *n.history.Journal[index]}
		missed.acknowledgedAt.Store(int64(n.earlyAcknowledgements[missed.decoded.Seq]))
		entries = append(entries, missed)
	}
	for _, joined := range n.members {
		if cursor, end := int(joined.getCursor()), min(n.storedEntryCount, len(entries)); cursor < end {
			joined.recordMissedEntries(entries[cursor:end])
		}
	}
}

func (n *namespace) readStoredJournal(ctx context.Context) ([]api.JournalEntry, error) {
	var entries []api.JournalEntry
	for {
		cursor := api.Cursor{Namespace: n.id, Seq: api.Seq(len(entries)), HistoryID: n.historyID}
		page, err := n.members[0].directClient.ReadJournal(ctx, cursor, api.MaxListLimit)
		if err != nil {
			return nil, err
		}
		for _, next := range page.Entries {
			if entries = append(entries, next); int(next.Seq) != len(entries) {
				return nil, fmt.Errorf("entry %d has seq %d", len(entries), next.Seq)
			}
		}
		if !page.HasMore {
			return entries, nil
		}
	}
}

type readBackBatch struct {
	reader   *member
	versions []version
}

// listReadBackBatches selects revisions in random order, including those of overwritten and deleted files.
func (g *Generator) listReadBackBatches() []readBackBatch {
	var batches []readBackBatch
	for _, space := range g.namespaces {
		var versions []version
		for _, stored := range space.files {
			for _, candidate := range stored.versions {
				if candidate.body != nil && !stored.isPurged && rand.Float64() < g.options.ReadBackFraction {
					versions = append(versions, candidate)
				}
			}
		}
		for chunk := range slices.Chunk(versions, revisionsPerReadBack) {
			batches = append(batches, readBackBatch{space.members[len(batches)%len(space.members)], chunk})
		}
	}
	shuffleItems(batches)
	return batches
}

// readRevisions looks up each revision by path and seq, and verifies its bytes. It reports whether all were right.
func (b readBackBatch) readRevisions(ctx context.Context) bool {
	space, files := b.reader.namespace, make([]api.FileInfo, len(b.versions))
	for index, expected := range b.versions {
		info, err := b.reader.directClient.Stat(ctx, space.id, client.Query{Path: expected.path, Seq: expected.seq})
		if err != nil || info.FileID != expected.fileID || info.Revision != expected.seq || info.ContentID != expected.body.id {
			space.recordViolation(history.RevisionRetention,
				"%s at seq %d is revision %d of file %d with content %s (error: %v), expected file %d with content %s",
				expected.path, expected.seq, info.Revision, info.FileID, info.ContentID, err, expected.fileID, expected.body.id)
			return false
		}
		files[index] = info
	}
	if err := space.fetchFiles(ctx, b.reader.directClient, files, 1); err != nil {
		space.recordViolation(history.ExactRead, "read back %d revisions: %v", len(files), err)
		return false
	}
	space.generator.recorder.updateResult(func(result *report.Result) { result.ReadBackCount += int64(len(files)) })
	return true
}

func sampleBlocks(batches []readBackBatch, limit int) block.List {
	var refs block.List
	isSampled := map[block.Ref]bool{}
	for _, batch := range batches {
		for _, sampled := range batch.versions {
			for _, ref := range sampled.body.blocks {
				if len(refs) == limit {
					return refs
				}
				if !isSampled[ref] {
					isSampled[ref], refs = true, append(refs, ref)
				}
			}
		}
	}
	return refs
}
