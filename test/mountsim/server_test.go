package mountsim

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

const (
	namespaceID   api.NamespaceID = 1
	namespaceName                 = "films"
	uploadToken                   = "uploaded"
	pollInterval                  = 500 * time.Microsecond
)

var (
	chunking       = block.Chunking{Chunker: block.Fixed, BlockSize: 16 << 10}
	userNames      = []string{"ana", "ben", "cy"}
	ownerScope     = shard.Scope{Namespace: namespaceID, User: "owner", Device: "owner"}
	errUnreachable = errors.New("network is unreachable")
)

// history is the metadata of a cluster between two restores.
type history struct {
	*shard.Client
	id string
}

// server is the real journal state machine with a map for a block store.
type server struct {
	history atomic.Pointer[history]
	blocks  sync.Map
	// isFull makes the server refuse every commit for lack of space.
	isFull atomic.Bool
}

// startHistory replaces the namespace with an empty one.
func (s *server) startHistory(ctx context.Context, id string) error {
	shards := shardtest.NewClient(1, time.Now)
	_, err := shards.CreateNamespace(ctx, ownerScope, namespaceName)
	for _, user := range userNames {
		err = errors.Join(err, shards.SetMember(ctx, ownerScope, user, api.RoleEditor))
	}
	s.history.Store(&history{shards, id})
	return err
}

// connection implements mount.Server for one process of a device.
type connection struct {
	*server
	scope shard.Scope
	// failurePercent of the requests are lost, and as many replies to commits. Up to maxDelay microseconds precede each.
	failurePercent, maxDelay atomic.Int32
	isOffline, isWatchPaused atomic.Bool
	requestCount             atomic.Int64
	sentBytes                atomic.Int64
}

func (c *connection) passNetwork() error {
	if maxDelay := c.maxDelay.Load(); maxDelay > 0 {
		time.Sleep(time.Duration(rand.Int32N(maxDelay)) * time.Microsecond)
	}
	if c.isOffline.Load() || rand.Int32N(100) < c.failurePercent.Load() {
		return errUnreachable
	}
	return nil
}

// callServer runs one request, in historyID unless that is empty.
func callServer[Result any](c *connection, historyID string, handle func(*history) (Result, error)) (result Result, err error) {
	c.requestCount.Add(1)
	if err := c.passNetwork(); err != nil {
		return result, err
	}
	current := c.history.Load()
	if err := api.CheckHistoryID(historyID, current.id); err != nil {
		return result, err
	}
	return handle(current)
}

func (c *connection) GetIdentity(context.Context) (api.Identity, error) {
	return api.Identity{User: c.scope.User, Device: c.scope.Device, DeviceName: "laptop", Chunking: chunking}, c.passNetwork()
}

func (c *connection) ListAvailableNamespaces(ctx context.Context) (api.NamespaceList, error) {
	return callServer(c, "", func(h *history) (api.NamespaceList, error) {
		info, err := h.GetNamespace(ctx, c.scope)
		if info.HistoryID = h.id; api.GetCode(err) == api.CodeNamespaceNotFound {
			return api.NamespaceList{}, nil
		}
		return api.NamespaceList{Namespaces: []api.Namespace{info}}, err
	})
}

func newSelector(query client.Query) shard.Selector {
	return shard.Selector{FileID: query.FileID, Path: query.Path, Seq: query.Seq}
}

func (c *connection) ListPage(ctx context.Context, _ api.NamespaceID, kind client.ListingKind, query client.Query) (api.Listing, error) {
	return callServer(c, "", func(h *history) (listing api.Listing, err error) {
		defer func() { listing.HistoryID = h.id }()
		// Short pages exercise partial listings.
		pagination := shard.Pagination{Token: query.PageToken, Limit: max(3, query.Limit/1000)}
		if kind == client.History {
			return h.ListHistory(ctx, c.scope, newSelector(query), pagination)
		}
		if kind == client.Tree {
			return h.ListSubtree(ctx, c.scope, newSelector(query), pagination)
		}
		return h.ListChildren(ctx, c.scope, newSelector(query), pagination)
	})
}

func (c *connection) Stat(ctx context.Context, _ api.NamespaceID, query client.Query) (api.FileInfo, error) {
	return callServer(c, "", func(h *history) (api.FileInfo, error) { return h.StatFile(ctx, c.scope, newSelector(query)) })
}

func (c *connection) FindSeq(ctx context.Context, _ api.NamespaceID, instant time.Time) (api.Seq, error) {
	return callServer(c, "", func(h *history) (api.Seq, error) { return h.FindSeq(ctx, c.scope, instant) })
}

func (c *connection) readJournal(ctx context.Context, h *history, seq api.Seq) (page api.JournalPage, err error) {
	journalRange, err := h.ReadJournal(ctx, c.scope, seq, 0, 0)
	for _, encoded := range journalRange.Entries {
		entry, decodeErr := wire.DecodeEntry(encoded)
		page.Entries, err = append(page.Entries, entry), errors.Join(err, decodeErr)
	}
	page.HasMore = journalRange.HasMore
	return page, err
}

func (c *connection) ReadJournal(ctx context.Context, cursor api.Cursor, _ int) (api.JournalPage, error) {
	return callServer(c, cursor.HistoryID, func(h *history) (api.JournalPage, error) { return c.readJournal(ctx, h, cursor.Seq) })
}

func (c *connection) Watch(ctx context.Context, cursors []api.Cursor, handler client.WatchHandler) error {
	for cursor := cursors[0]; wait.Sleep(ctx, pollInterval) == nil; {
		if c.isWatchPaused.Load() {
			continue
		}
		err, current := c.passNetwork(), c.history.Load()
		if err != nil {
			handler.OnConnectionChange(err)
			continue
		} else if err := api.CheckHistoryID(cursor.HistoryID, current.id); err != nil {
			return err
		}
		page, err := c.readJournal(ctx, current, cursor.Seq)
		if err == nil {
			handler.OnConnectionChange(nil)
		}
		if cursor.Seq += api.Seq(len(page.Entries)); err == nil && len(page.Entries) > 0 {
			err = handler.OnEntries(api.WatchEvent{Namespace: namespaceID, Entries: page.Entries})
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (c *connection) ListLocks(ctx context.Context, _ api.NamespaceID) ([]api.Lock, error) {
	return callServer(c, "", func(h *history) ([]api.Lock, error) { return h.ListLocks(ctx, c.scope) })
}

func (c *connection) ListConflicts(ctx context.Context, _ api.NamespaceID) ([]api.Conflict, error) {
	return callServer(c, "", func(h *history) ([]api.Conflict, error) {
		page, err := h.ListConflicts(ctx, c.scope, shard.Pagination{Limit: api.MaxListLimit})
		return page.Conflicts, err
	})
}

func (c *connection) storeBlock(stored block.Block) error {
	if err := stored.Verify(); err != nil {
		return api.NewProblem(api.CodeInvalidBlock, "%v", err)
	}
	c.blocks.Store(stored.Hash, string(stored.Data))
	c.sentBytes.Add(int64(stored.Size))
	return nil
}

func (c *connection) Commit(ctx context.Context, _ api.NamespaceID, request client.Commit) (api.CommitResult, error) {
	return callServer(c, request.HistoryID, func(h *history) (api.CommitResult, error) {
		if c.isFull.Load() {
			return api.CommitResult{}, &api.Problem{Status: http.StatusInsufficientStorage, Detail: "no space is left"}
		}
		isProven := map[block.Ref]bool{}
		for _, attached := range request.Blocks {
			if isProven[attached.Ref] = true; c.storeBlock(attached) != nil {
				panic("an attached block does not match its hash")
			}
		}
		for _, operation := range request.Operations {
			for _, claim := range operation.Blocks {
				isProven[claim.Ref] = isProven[claim.Ref] || claim.Token == uploadToken
			}
		}
		commit := shard.Commit{IdempotencyKey: request.IdempotencyKey, Operations: request.Operations, KeepLogs: request.KeepLogs}
		commit.Pins.IsProven = func(ref block.Ref) bool { return isProven[ref] }
		result, err := h.Commit(ctx, c.scope, commit)
		if networkErr := c.passNetwork(); networkErr != nil {
			return api.CommitResult{}, networkErr
		}
		return result, err
	})
}

func (c *connection) RepeatUpload(ctx context.Context, _ api.NamespaceID, list block.List, source io.ReaderAt, _ func(int64), _ []block.Hash) (client.Content, error) {
	return callServer(c, "", func(h *history) (uploaded client.Content, err error) {
		var offset int64
		for _, ref := range list {
			claim := api.BlockClaim{Ref: ref}
			if missing, err := h.FindMissingBlocks(ctx, c.scope, block.List{ref}); err != nil {
				return uploaded, err
			} else if len(missing) > 0 {
				data := make([]byte, ref.Size)
				if _, err := source.ReadAt(data, offset); err != nil {
					return uploaded, err
				} else if err := c.storeBlock(block.Block{Ref: ref, Data: data}); err != nil {
					return uploaded, err
				}
				claim.Token = uploadToken
			}
			uploaded.Blocks, offset = append(uploaded.Blocks, claim), offset+int64(ref.Size)
		}
		return uploaded, nil
	})
}

func (*connection) StagePage(context.Context, api.NamespaceID, []api.BlockClaim) (block.Hash, error) {
	return block.Hash{}, errors.New("large files are tested against a cluster")
}

func (c *connection) GetBlockList(ctx context.Context, _ api.NamespaceID, file api.FileInfo) (block.List, error) {
	return callServer(c, "", func(h *history) (block.List, error) {
		_, content, err := h.OpenFile(ctx, c.scope, shard.Selector{FileID: file.FileID, Seq: file.Revision})
		if err == nil && content.Blocks.ContentID() != file.ContentID {
			err = api.NewProblem(api.CodeNotFound, "the content ID differs")
		}
		return content.Blocks, err
	})
}

func (c *connection) FetchBlocks(_ context.Context, _ api.NamespaceID, refs block.List, receive func(int, []byte) error) error {
	_, err := callServer(c, "", func(*history) (_ any, err error) {
		for index := 0; index < len(refs) && err == nil; index++ {
			data, _ := c.blocks.Load(refs[index].Hash)
			err = receive(index, []byte(data.(string)))
		}
		return nil, err
	})
	return err
}

func (c *connection) readRevision(ctx context.Context, file api.FileInfo) (content []byte, err error) {
	list, err := c.GetBlockList(ctx, namespaceID, file)
	for _, ref := range list {
		data, _ := c.blocks.Load(ref.Hash)
		content = append(content, data.(string)...)
	}
	return content, err
}

func (c *connection) ReadRange(ctx context.Context, _ api.NamespaceID, file api.FileInfo, buffer []byte, offset int64) error {
	content, err := c.readRevision(ctx, file)
	if err == nil {
		copy(buffer, content[offset:])
	}
	return err
}
