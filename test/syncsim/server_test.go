package syncsim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

const (
	namespaceID api.NamespaceID = 1
	uploadToken                 = "uploaded"
)

var (
	chunking       = block.Chunking{Chunker: block.Fixed, BlockSize: 1024}
	userNames      = []string{"ana", "ben", "cy"}
	ownerScope     = shard.Scope{Namespace: namespaceID, User: "owner", Device: "owner"}
	errUnreachable = errors.New("network is unreachable")
)

// server is the real journal state machine with a map for a block store.
type server struct {
	shards    *shard.Client
	historyID string
	blocks    sync.Map
	commits   []recordedCommit
	// getTime is the server's clock.
	getTime func() time.Time
	// hasNoForkRecords stands for a cluster that is not finalized.
	hasNoForkRecords bool
	// purgedFileIDs stands for the revocations that a gateway holds.
	purgedFileIDs []api.FileID
	// clusterVersion, if not 0, is what devices are told.
	clusterVersion uint32
}

type recordedCommit struct {
	scope     shard.Scope
	commit    shard.Commit
	historyID string
	time      time.Time
}

// restoreBackup starts a new history from a backup that was made right after the first commitCount commits.
func (s *server) restoreBackup(now func() time.Time, commitCount int) error {
	return s.restoreCommits(now, s.commits[:commitCount:commitCount])
}

// restoreCommits replays commits, each in its history and at its time, and then starts a new history.
func (s *server) restoreCommits(now func() time.Time, commits []recordedCommit) (err error) {
	ctx, newHistoryID, replayTime := context.Background(), s.historyID+"h", time.Time{}
	s.getTime, s.commits = now, commits
	transport := shardtest.NewTransport(1, func() time.Time { return cmp.Or(replayTime, s.getTime()) })
	s.shards = shard.NewClientWithTransport(transport, func() shard.Cluster {
		return shard.Cluster{ShardCount: 1, HistoryID: s.historyID, Version: api.LatestClusterVersion}
	})
	setHistory := func(historyID string) {
		s.historyID = historyID
		action := &journalpb.Command_SetHistory{SetHistory: &journalpb.History{Id: historyID, MapVersion: uint64(len(historyID))}}
		_, executeErr := transport.Execute(ctx, 0, &journalpb.Command{Action: action})
		err = errors.Join(err, executeErr)
	}
	setHistory("h")
	_, createErr := s.shards.CreateNamespace(ctx, ownerScope, "shared")
	for _, user := range userNames {
		err = errors.Join(err, createErr, s.shards.SetMember(ctx, ownerScope, user, api.RoleEditor))
	}
	for _, recorded := range commits {
		replayTime = recorded.time
		setHistory(recorded.historyID)
		_, commitErr := s.shards.Commit(ctx, recorded.scope, recorded.commit)
		err = errors.Join(err, commitErr)
	}
	replayTime = time.Time{}
	setHistory(newHistoryID)
	return err
}

// connection implements serverAPI for one device.
type connection struct {
	*server
	scope shard.Scope
}

func (c connection) GetIdentity(context.Context) (api.Identity, error) {
	return api.Identity{User: c.scope.User, Device: c.scope.Device, DeviceName: "laptop", Chunking: chunking, ClusterVersion: cmp.Or(c.clusterVersion, api.LatestClusterVersion)}, nil
}

func (c connection) checkHistory(historyID string) error {
	if historyID == c.historyID {
		return nil
	}
	return api.NewProblem(api.CodeHistoryMismatch, "history is %q", c.historyID)
}

func (c connection) ListPage(ctx context.Context, _ api.NamespaceID, kind client.ListingKind, query client.Query) (listing api.Listing, err error) {
	pagination := shard.Pagination{Token: query.PageToken, Limit: query.Limit}
	if kind == client.History {
		return c.shards.ListHistory(ctx, c.scope, shard.Selector{FileID: query.FileID, Path: query.Path}, pagination)
	}
	listDirectory := c.shards.ListSubtree
	if kind == client.Children {
		listDirectory = c.shards.ListChildren
	}
	listing, err = listDirectory(ctx, c.scope, shard.Selector{FileID: query.FileID, Seq: query.Seq}, pagination)
	listing.HistoryID = c.historyID
	return listing, err
}

func (c connection) ReadJournal(ctx context.Context, cursor api.Cursor, limit int) (page api.JournalPage, err error) {
	if err := c.checkHistory(cursor.HistoryID); err != nil {
		return page, err
	}
	journalRange, err := c.shards.ReadJournal(ctx, c.scope, cursor.Seq, limit, 0)
	for _, encoded := range journalRange.Entries {
		entry, decodeErr := wire.DecodeEntry(encoded)
		page.Entries, err = append(page.Entries, entry), errors.Join(err, decodeErr)
	}
	page.HasMore = journalRange.HasMore
	return page, err
}

func (c connection) Commit(ctx context.Context, _ api.NamespaceID, request client.Commit) (api.CommitResult, error) {
	if err := c.checkHistory(request.HistoryID); err != nil {
		return api.CommitResult{}, err
	}
	if _, err := c.UploadBlocks(ctx, namespaceID, request.Blocks); err != nil {
		return api.CommitResult{}, err
	}
	isProven := map[block.Ref]bool{}
	for _, attached := range request.Blocks {
		isProven[attached.Ref] = true
	}
	for _, operation := range request.Operations {
		for _, claim := range operation.Blocks {
			isProven[claim.Ref] = isProven[claim.Ref] || claim.Token == uploadToken
		}
	}
	commit := shard.Commit{IdempotencyKey: request.IdempotencyKey, Operations: request.Operations}
	commit.Pins.IsProven = func(ref block.Ref) bool { return isProven[ref] }
	for _, operation := range request.Operations {
		if operation.Op == api.OpCopy || operation.Op == api.OpRestore {
			source, _ := c.Stat(ctx, namespaceID, client.Query{FileID: cmp.Or(operation.SourceFileID, operation.FileID), Seq: operation.SourceRevision}) // The commit reports the error.
			commit.Pins.ContentIDs = append(commit.Pins.ContentIDs, source.ContentID)
		}
	}
	result, err := c.shards.Commit(ctx, c.scope, commit)
	if err == nil {
		c.commits = append(c.commits, recordedCommit{c.scope, commit, c.historyID, c.getTime()})
	}
	return result, err
}

func (c connection) FindMissingBlocks(ctx context.Context, _ api.NamespaceID, refs block.List) ([]block.Hash, error) {
	return c.shards.FindMissingBlocks(ctx, c.scope, refs)
}

func (c connection) UploadBlocks(_ context.Context, _ api.NamespaceID, blocks []block.Block) (tokens []string, err error) {
	for _, uploaded := range blocks {
		if err := uploaded.Verify(); err != nil {
			return nil, api.NewProblem(api.CodeInvalidBlock, "%v", err)
		}
		c.blocks.Store(uploaded.Hash, string(uploaded.Data))
		tokens = append(tokens, uploadToken)
	}
	return tokens, nil
}

func (connection) RepeatUpload(_ context.Context, _ api.NamespaceID, list block.List, _ io.ReaderAt, _ func(int64), _ []block.Hash) (client.Content, error) {
	return client.Content{}, fmt.Errorf("file has %d bytes; large files are tested against a cluster", list.Size())
}

func (c connection) StagePage(ctx context.Context, _ api.NamespaceID, claims []api.BlockClaim) (block.Hash, error) {
	var refs block.List
	isProven := map[block.Ref]bool{}
	for _, claim := range claims {
		refs, isProven[claim.Ref] = append(refs, claim.Ref), claim.Token == uploadToken
	}
	return c.shards.StagePage(ctx, c.scope, refs, shard.Pins{IsProven: func(ref block.Ref) bool { return isProven[ref] }})
}

func (c connection) AnnounceBlocks(ctx context.Context, namespace api.NamespaceID, announcement api.Announcement) (err error) {
	if err = announcement.Validate(); err == nil && !announcement.IsAbandoned() {
		_, err = c.StagePage(ctx, namespace, announcement.ListClaims())
	}
	return err
}

func (c connection) GetBlockList(ctx context.Context, _ api.NamespaceID, file api.FileInfo) (block.List, error) {
	_, content, err := c.shards.OpenFile(ctx, c.scope, shard.Selector{FileID: file.FileID, Seq: file.Revision})
	return content.Blocks, err
}

func (c connection) FetchBlocks(_ context.Context, _ api.NamespaceID, refs block.List, receive func(int, []byte) error) error {
	for index, ref := range refs {
		data, _ := c.blocks.Load(ref.Hash)
		if err := receive(index, []byte(data.(string))); err != nil {
			return err
		}
	}
	return nil
}

func (c connection) Stat(ctx context.Context, _ api.NamespaceID, query client.Query) (api.FileInfo, error) {
	return c.shards.StatFile(ctx, c.scope, shard.Selector{FileID: query.FileID, Path: query.Path, Seq: query.Seq})
}

func (c connection) ListForks(ctx context.Context, _ api.NamespaceID) (api.ForkList, error) {
	if c.hasNoForkRecords {
		return api.ForkList{HistoryID: c.historyID, PurgedFileIDs: c.purgedFileIDs}, nil
	}
	forks, err := c.shards.ListForks(ctx, c.scope)
	forks.PurgedFileIDs = c.purgedFileIDs
	return forks, err
}

func (c connection) FindSeq(ctx context.Context, _ api.NamespaceID, instant time.Time) (api.Seq, error) {
	return c.shards.FindSeq(ctx, c.scope, instant)
}

func (c connection) ListLocks(ctx context.Context, _ api.NamespaceID) ([]api.Lock, error) {
	return c.shards.ListLocks(ctx, c.scope)
}

func (c connection) GetNamespace(ctx context.Context, _ api.NamespaceID) (api.Namespace, error) {
	return c.shards.GetNamespace(ctx, c.scope)
}

func (c connection) ListConflicts(ctx context.Context, _ api.NamespaceID) ([]api.Conflict, error) {
	page, err := c.shards.ListConflicts(ctx, c.scope, shard.Pagination{Limit: api.MaxListLimit})
	return page.Conflicts, err
}

func (c connection) ListConflictsAndMarks(ctx context.Context, _ api.NamespaceID) ([]api.Conflict, error) {
	page, err := c.shards.ListConflictsAndMarks(ctx, c.scope, shard.Pagination{Limit: api.MaxListLimit})
	return page.Conflicts, err
}
