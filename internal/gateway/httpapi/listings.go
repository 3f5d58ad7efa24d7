package httpapi

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxJournalPageBytes bounds the encoded entries of one api.JournalPage.
const maxJournalPageBytes = 4 << 20

func init() {
	registerRead("/stat", listingEndpoints.statFile, "path", "file_id", "revision")
	registerRead("/children", listingEndpoints.listChildren, "path", "file_id", "seq", "page_token", "limit")
	registerRead("/tree", listingEndpoints.listTree, "path", "file_id", "seq", "page_token", "limit")
	registerRead("/deleted", listingEndpoints.listDeleted, "restorable", "page_token", "limit")
	registerRead("/undeletion", listingEndpoints.planUndeletion, "path", "file_id", "seq", "page_token", "limit")
	registerRead("/history", listingEndpoints.listHistory, "path", "file_id", "page_token", "limit")
	registerRead("/block-list", listingEndpoints.readBlockList, "path", "file_id", "revision", "offset")
	registerRead("/seq", listingEndpoints.findSeq, "time")
	registerRead("/journal", listingEndpoints.readJournal, "after", "limit", "history_id")
}

// readCall is a call with the query parameters that metadata reads share.
type readCall struct {
	*call
	selector   shard.Selector
	pagination shard.Pagination
}

// registerRead adds a GET endpoint under namespacePath that answers with the result of read.
func registerRead(suffix string, read func(listingEndpoints, context.Context, readCall) (any, error), parameters ...string) {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + suffix, parameters: parameters, handle: func(h *Handler, ctx context.Context, call *call) error {
		parsed, err := parseReadCall(call)
		if err != nil {
			return err
		}
		result, err := read(listingEndpoints{h}, ctx, parsed)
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
	header.Set(api.HeaderBodyLength, strconv.Itoa(len(encoded)))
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

func (h listingEndpoints) statFile(ctx context.Context, call readCall) (any, error) {
	return h.shards.StatFile(ctx, call.scope, call.selector)
}

func (h listingEndpoints) listChildren(ctx context.Context, call readCall) (any, error) {
	if call.acceptsCompactListing() {
		return h.shards.ListCompact(ctx, call.scope, call.selector, false, call.pagination)
	}
	return h.shards.ListChildren(ctx, call.scope, call.selector, call.pagination)
}

func (h listingEndpoints) listTree(ctx context.Context, call readCall) (any, error) {
	if call.acceptsCompactListing() {
		return h.shards.ListCompact(ctx, call.scope, call.selector, true, call.pagination)
	}
	return h.shards.ListSubtree(ctx, call.scope, call.selector, call.pagination)
}

func (h listingEndpoints) listDeleted(ctx context.Context, call readCall) (any, error) {
	if listsRestorable, err := call.getBoolParameter("restorable"); err != nil {
		return nil, err
	} else if listsRestorable {
		return h.shards.ListRestorable(ctx, call.scope, call.pagination)
	}
	return h.shards.ListDeleted(ctx, call.scope, call.pagination)
}

func (h listingEndpoints) planUndeletion(ctx context.Context, call readCall) (any, error) {
	return h.shards.PlanUndeletion(ctx, call.scope, call.selector, call.pagination)
}

func (h listingEndpoints) listHistory(ctx context.Context, call readCall) (any, error) {
	return h.shards.ListHistory(ctx, call.scope, call.selector, call.pagination)
}

func (h listingEndpoints) readBlockList(ctx context.Context, call readCall) (any, error) {
	offset, err := call.getUintParameter("offset")
	if err != nil {
		return nil, err
	}
	return h.files.ReadBlockList(ctx, call.scope, call.selector, offset)
}

func (h listingEndpoints) findSeq(ctx context.Context, call readCall) (any, error) {
	timestamp, err := time.Parse(time.RFC3339Nano, call.query.Get("time"))
	if err != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "parameter time is %q, expected an RFC 3339 timestamp", call.query.Get("time"))
	}
	seq, err := h.shards.FindSeq(ctx, call.scope, timestamp)
	return api.SeqResult{Seq: seq}, err
}

func (h listingEndpoints) readJournal(ctx context.Context, call readCall) (any, error) {
	afterSeq, err := call.getUintParameter("after")
	if err != nil {
		return nil, err
	}
	historyID := cmp.Or(call.query.Get("history_id"), h.control.Map().HistoryID)
	if err := call.requireHistory(historyID); err != nil {
		return nil, err
	}
	encoded, err := h.shards.ReadJournal(ctx, call.scope, api.Seq(afterSeq), call.pagination.Limit, maxJournalPageBytes)
	page := api.JournalPage{HistoryID: historyID, HasMore: encoded.HasMore, Entries: make([]api.JournalEntry, len(encoded.Entries))}
	for index := 0; err == nil && index < len(page.Entries); index++ {
		page.Entries[index], err = wire.DecodeEntry(encoded.Entries[index])
	}
	return page, err
}
