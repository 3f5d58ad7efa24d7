package journal_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

// fixture is one in-memory shard with a namespace that has an owner, an editor and a viewer.
type fixture struct {
	testing.TB
	ctx                   context.Context
	transport             *shardtest.Transport
	client                *shard.Client
	now                   time.Time
	pinEpoch              uint64
	owner, editor, viewer shard.Scope
}

func newFixture(t testing.TB) *fixture {
	const namespace = 7
	f := &fixture{
		TB: t, ctx: t.Context(), now: time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC),
		owner:  shard.Scope{Namespace: namespace, User: "olga", Device: "olga-laptop"},
		editor: shard.Scope{Namespace: namespace, User: "eric", Device: "eric-laptop"},
		viewer: shard.Scope{Namespace: namespace, User: "vera", Device: "vera-laptop"},
	}
	f.transport = shardtest.NewTransport(1, func() time.Time { return f.now })
	f.client = shard.NewClientWithTransport(f.transport, func() shard.Cluster { return shard.Cluster{ShardCount: 1, Version: api.LatestClusterVersion} })
	_, err := f.client.CreateNamespace(f.ctx, f.owner, "project")
	require.NoError(t, err)
	require.NoError(t, f.client.SetMember(f.ctx, f.owner, f.editor.User, api.RoleEditor))
	require.NoError(t, f.client.SetMember(f.ctx, f.owner, f.viewer.User, api.RoleViewer))
	return f
}

// newBlocks returns count distinct references that depend only on label and their index.
func newBlocks(label string, count int) block.List {
	blocks := make(block.List, count)
	for index := range blocks {
		blocks[index] = block.New(fmt.Appendf(nil, "%s/%d", label, index)).Ref
	}
	return blocks
}

func newPut(path string, base api.Seq, blocks block.List) api.Operation {
	operation := api.Operation{Op: api.OpPut, Path: path, BaseRevision: base}
	for _, ref := range blocks {
		operation.Blocks = append(operation.Blocks, api.BlockClaim{Ref: ref})
	}
	return operation
}

func newMove(path string, base api.Seq, destination string) api.Operation {
	return api.Operation{Op: api.OpMove, Path: path, BaseRevision: base, Destination: destination}
}

func newDelete(path string, base api.Seq) api.Operation {
	return api.Operation{Op: api.OpDelete, Path: path, BaseRevision: base}
}

func (f *fixture) newPins() shard.Pins {
	return shard.Pins{Epoch: f.pinEpoch, IsProven: func(block.Ref) bool { return true }}
}

// tryCommit commits as a gateway does, with every block proven and every source pinned.
func (f *fixture) tryCommit(scope shard.Scope, idempotencyKey string, operations ...api.Operation) (api.CommitResult, error) {
	commit := shard.Commit{IdempotencyKey: idempotencyKey, Operations: operations, Pins: f.newPins()}
	preview, _ := f.client.PreviewCommit(f.ctx, scope, commit) // Commit repeats a refusal.
	for _, source := range preview.Sources {
		commit.Pins.ContentIDs = append(commit.Pins.ContentIDs, source.ID)
	}
	return f.client.Commit(f.ctx, scope, commit)
}

func (f *fixture) mustCommit(operations ...api.Operation) api.CommitResult {
	f.Helper()
	result, err := f.tryCommit(f.owner, "", operations...)
	require.NoError(f, err)
	return result
}

func (f *fixture) requireProblem(err error, code api.Code) api.Problem {
	f.Helper()
	problem, ok := errors.AsType[*api.Problem](err)
	require.True(f, ok, "expected %s, got %v", code, err)
	require.Equal(f, code, problem.Code, problem.Detail)
	return *problem
}

func (f *fixture) requireRefusal(code api.Code, operations ...api.Operation) api.Problem {
	f.Helper()
	_, err := f.tryCommit(f.owner, "", operations...)
	return f.requireProblem(err, code)
}

// stagePages stages blocks and returns the operation that creates path from the pages.
func (f *fixture) stagePages(path string, blocks block.List) api.Operation {
	f.Helper()
	for page := range blocks.Pages() {
		hash, err := f.client.StagePage(f.ctx, f.owner, page, f.newPins())
		require.NoError(f, err)
		require.Equal(f, page.PageHash(), hash)
	}
	return api.Operation{Op: api.OpPut, Path: path, Pages: blocks.PageHashes()}
}

func (f *fixture) readBlocks(selector shard.Selector) block.List {
	f.Helper()
	file, content, err := f.client.OpenFile(f.ctx, f.viewer, selector)
	require.NoError(f, err)
	blocks := append(block.List{}, content.Blocks...)
	for _, page := range content.Pages {
		pageBlocks, err := f.client.ReadPage(f.ctx, f.viewer, page.Hash)
		require.NoError(f, err)
		require.Equal(f, page.Size, pageBlocks.Size())
		blocks = append(blocks, pageBlocks...)
	}
	require.Len(f, blocks, content.BlockCount)
	require.Equal(f, blocks.ContentID(), file.ContentID)
	require.Equal(f, blocks.Size(), file.Size)
	return blocks
}

// collectPages concatenates the pages of a listing with at most limit items each.
func (f *fixture) collectPages(limit int, listPage func(shard.Pagination) (api.Listing, error)) (files []api.FileInfo) {
	f.Helper()
	for pagination := (shard.Pagination{Limit: limit}); ; {
		listing, err := listPage(pagination)
		require.NoError(f, err)
		require.LessOrEqual(f, len(listing.Files), limit)
		files = append(files, listing.Files...)
		if pagination.Token = listing.NextPageToken; pagination.Token == "" {
			return files
		}
	}
}

func (f *fixture) listTree(seq api.Seq, limit int) []api.FileInfo {
	return f.collectPages(limit, func(pagination shard.Pagination) (api.Listing, error) {
		return f.client.ListTree(f.ctx, f.viewer, seq, pagination)
	})
}

func (f *fixture) listHistory(selector shard.Selector) []api.FileInfo {
	return f.collectPages(2, func(pagination shard.Pagination) (api.Listing, error) {
		return f.client.ListHistory(f.ctx, f.viewer, selector, pagination)
	})
}

// summarizeFiles returns "OP PATH@REVISION" for each file, without OP if that is empty.
func summarizeFiles(files []api.FileInfo) (summaries []string) {
	for _, file := range files {
		summary := fmt.Sprintf("%s@%d", file.Path, file.Revision)
		if file.Op != "" {
			summary = string(file.Op) + " " + summary
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

func (f *fixture) readJournal() (entries []api.JournalEntry) {
	f.Helper()
	for hasMore := true; hasMore; {
		page, err := f.client.ReadJournal(f.ctx, f.viewer, api.Seq(len(entries)), 7, 500)
		require.NoError(f, err)
		for _, encoded := range page.Entries {
			entry, err := wire.DecodeEntry(encoded)
			require.NoError(f, err)
			entries = append(entries, entry)
			require.EqualValues(f, len(entries), entry.Seq)
		}
		hasMore = page.HasMore
	}
	return entries
}

func newBlockSet(blocks block.List) map[block.Ref]bool {
	set := map[block.Ref]bool{}
	for _, ref := range blocks {
		set[ref] = true
	}
	return set
}

func (f *fixture) listReferences() map[block.Ref]bool {
	f.Helper()
	var references block.List
	for startHash := (block.Hash{}); ; startHash = references[len(references)-1].Hash {
		page, hasMore, err := f.client.ListReferences(f.ctx, 0, 0, startHash, block.Hash(bytes.Repeat([]byte{0xff}, block.HashSize)), 100)
		require.NoError(f, err)
		if references = append(references, page...); !hasMore {
			return newBlockSet(references)
		}
	}
}
