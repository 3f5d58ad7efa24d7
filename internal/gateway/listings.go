package gateway

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/shard"
)

// maxJournalPageBytes bounds the encoded entries of one api.JournalPage.
const maxJournalPageBytes = 4 << 20

func init() {
	registerRead("/stat", (*Gateway).statFile)
	registerRead("/children", (*Gateway).listChildren)
	registerRead("/tree", (*Gateway).listTree)
	registerRead("/deleted", (*Gateway).listDeleted)
	registerRead("/history", (*Gateway).listHistory)
	registerRead("/conflicts", (*Gateway).listConflicts)
	registerRead("/block-list", (*Gateway).readBlockList)
	registerRead("/seq", (*Gateway).findSeq)
	registerRead("/journal", (*Gateway).readJournal)
}

// readCall is a call with the query parameters that metadata reads share.
type readCall struct {
	*call
	selector   shard.Selector
	pagination shard.Pagination
}

// registerRead adds a GET endpoint under namespacePath that answers with the result of read.
func registerRead(suffix string, read func(*Gateway, context.Context, readCall) (any, error)) {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + suffix, handle: func(g *Gateway, ctx context.Context, call *call) error {
		parsed, err := parseReadCall(call)
		if err != nil {
			return err
		}
		result, err := read(g, ctx, parsed)
		compact, isCompact := result.(*wire.Listing)
		if err != nil || !isCompact {
			return call.writeResult(result, err)
		}
		return call.writeCompactListing(compact)
	}})
}

func (c *call) acceptsCompactListing() bool {
	return strings.Contains(c.request.Header.Get("Accept"), api.MediaTypeListing)
}

func (c *call) writeCompactListing(listing *wire.Listing) error {
	encoded, err := listing.MarshalVT()
	if err != nil {
		return err
	}
	header := c.writer.Header()
	header.Set("Content-Type", api.MediaTypeListing)
	header.Set("Content-Length", strconv.Itoa(len(encoded)))
	header["Cache-Control"] = cacheNoStore
	_, _ = c.writer.Write(encoded) // A client that is gone needs no answer.
	return nil
}

func parseReadCall(call *call) (readCall, error) {
	limit, err := call.getLimit()
	getParameter := func(name string) (value uint64) {
		if err == nil {
			value, err = call.getUintParameter(name)
		}
		return value
	}
	selector := shard.Selector{
		FileID: api.FileID(getParameter("file_id")),
		Path:   call.query.Get("path"),
		Seq:    api.Seq(max(getParameter("revision"), getParameter("seq"))),
	}
	if err == nil && selector.Path != "" {
		err = api.ValidatePath(selector.Path)
	}
	return readCall{call: call, selector: selector, pagination: shard.Pagination{Token: call.query.Get("page_token"), Limit: limit}}, err
}

func (g *Gateway) statFile(ctx context.Context, call readCall) (any, error) {
	return g.shards.StatFile(ctx, call.scope, call.selector)
}

func (g *Gateway) listChildren(ctx context.Context, call readCall) (any, error) {
	if call.acceptsCompactListing() {
		return g.shards.ListCompact(ctx, call.scope, call.selector, false, call.pagination)
	}
	return g.shards.ListChildren(ctx, call.scope, call.selector, call.pagination)
}

func (g *Gateway) listTree(ctx context.Context, call readCall) (any, error) {
	if call.acceptsCompactListing() {
		return g.shards.ListCompact(ctx, call.scope, shard.Selector{Seq: call.selector.Seq}, true, call.pagination)
	}
	return g.shards.ListTree(ctx, call.scope, call.selector.Seq, call.pagination)
}

func (g *Gateway) listDeleted(ctx context.Context, call readCall) (any, error) {
	return g.shards.ListDeleted(ctx, call.scope, call.pagination)
}

func (g *Gateway) listHistory(ctx context.Context, call readCall) (any, error) {
	return g.shards.ListHistory(ctx, call.scope, call.selector, call.pagination)
}

func (g *Gateway) listConflicts(ctx context.Context, call readCall) (any, error) {
	conflicts, err := g.shards.ListConflicts(ctx, call.scope)
	return api.ConflictList{Conflicts: conflicts}, err
}

// readBlockList returns the references from the offset to the end of its page.
func (g *Gateway) readBlockList(ctx context.Context, call readCall) (any, error) {
	offset, err := call.getUintParameter("offset")
	if err != nil {
		return nil, err
	}
	_, content, err := g.shards.OpenFile(ctx, call.scope, call.selector)
	result := api.BlockListPage{Blocks: block.List{}, BlockCount: content.BlockCount}
	if err != nil || offset >= uint64(content.BlockCount) {
		return result, err
	}
	page := content.Blocks
	if len(content.Pages) > 0 {
		if page, err = g.readContentPage(ctx, call.scope, content.Pages[offset/block.PageLength].Hash); err != nil {
			return nil, err
		}
	}
	result.Blocks = page[offset%block.PageLength:]
	return result, nil
}

func (g *Gateway) findSeq(ctx context.Context, call readCall) (any, error) {
	timestamp, err := time.Parse(time.RFC3339Nano, call.query.Get("time"))
	if err != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "parameter time is %q, expected an RFC 3339 timestamp", call.query.Get("time"))
	}
	seq, err := g.shards.FindSeq(ctx, call.scope, timestamp)
	return api.SeqResult{Seq: seq}, err
}

func (g *Gateway) readJournal(ctx context.Context, call readCall) (any, error) {
	afterSeq, err := call.getUintParameter("after")
	if err != nil {
		return nil, err
	}
	historyID := cmp.Or(call.query.Get("history_id"), g.control.Map().HistoryID)
	if err := call.requireHistory(historyID); err != nil {
		return nil, err
	}
	encoded, err := g.shards.ReadJournal(ctx, call.scope, api.Seq(afterSeq), call.pagination.Limit, maxJournalPageBytes)
	page := api.JournalPage{HistoryID: historyID, HasMore: encoded.HasMore, Entries: make([]api.JournalEntry, len(encoded.Entries))}
	for index := 0; err == nil && index < len(page.Entries); index++ {
		page.Entries[index], err = wire.DecodeEntry(encoded.Entries[index])
	}
	return page, err
}
