package shard

import (
	"context"
	"math"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// Selector names an entry as of a seq.
type Selector struct {
	// FileID takes precedence over Path. With neither, the entry is the root directory.
	FileID api.FileID
	Path   string
	// Seq is 0 for the current state. One beyond the journal gives api.CodeFutureCursor.
	Seq api.Seq
}

// Pagination selects one page of a listing.
type Pagination struct {
	// Token is empty or the NextPageToken of the previous page.
	Token string
	// Limit defaults to api.DefaultListLimit and is reduced to api.MaxListLimit.
	Limit int
}

// PageRef identifies one page of a block list.
type PageRef struct {
	Hash block.Hash
	// Size is the sum of the page's block sizes.
	Size int64
}

// Content is the block list of a file revision.
type Content struct {
	ID         block.Hash
	BlockCount int
	// Blocks is the whole list if it has at most block.PageLength references.
	Blocks block.List
	// Pages describes a longer list; see Client.ReadPage. All but the last page are full.
	Pages []PageRef
	// PathRevision is set by OpenFile for a current path: the base revision that a write by that path must state.
	PathRevision api.Seq
}

// JournalRange is a contiguous range of a journal.
type JournalRange struct {
	// Entries are arguments for wire.DecodeEntry.
	Entries [][]byte
	HasMore bool
	// HeadSeq is the end of the journal.
	HeadSeq api.Seq
}

func (s Selector) newQuery(queryType journalpb.Query_Type) *journalpb.Query {
	return &journalpb.Query{Type: queryType, FileId: uint64(s.FileID), Path: s.Path, Seq: uint64(s.Seq)}
}

// StatFile describes an entry. It gives api.CodePurged if the entry, or the last
// one at an unoccupied path, is purged. Any other absent entry gives api.CodeNotFound.
func (c *Client) StatFile(ctx context.Context, scope Scope, selector Selector) (api.FileInfo, error) {
	answer, err := c.queryNamespace(ctx, scope, selector.newQuery(journalpb.Query_STAT_FILE))
	if err != nil {
		return api.FileInfo{}, err
	}
	return decodeOnlyFile(answer)
}

// OpenFile is StatFile that also returns the content, which is empty for a directory or symlink.
func (c *Client) OpenFile(ctx context.Context, scope Scope, selector Selector) (api.FileInfo, Content, error) {
	answer, err := c.queryNamespace(ctx, scope, selector.newQuery(journalpb.Query_OPEN_FILE))
	if err != nil {
		return api.FileInfo{}, Content{}, err
	}
	file, err := decodeOnlyFile(answer)
	if err != nil {
		return api.FileInfo{}, Content{}, err
	}
	content, err := getOnlyElement(decodeContents(answer.Contents))
	content.PathRevision = api.Seq(answer.PathRevision)
	return file, content, err
}

// ReadPage returns a staged or committed page. An absent one gives api.CodeMissingBlocks with MissingPages.
func (c *Client) ReadPage(ctx context.Context, scope Scope, page block.Hash) (block.List, error) {
	blocks, _, err := c.DescribePage(ctx, scope, page)
	return blocks, err
}

// DescribePage is ReadPage that also reports whether a revision uses the page.
func (c *Client) DescribePage(ctx context.Context, scope Scope, page block.Hash) (blocks block.List, isCommitted bool, err error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_READ_PAGE, Hashes: page[:]})
	if err != nil {
		return nil, false, err
	}
	blocks, err = block.UnpackList(answer.Blocks)
	return blocks, answer.IsPageCommitted, err
}

// FindMissingBlocks returns the hashes of the blocks that the namespace does not reference with that size.
func (c *Client) FindMissingBlocks(ctx context.Context, scope Scope, blocks block.List) ([]block.Hash, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_FIND_MISSING_BLOCKS, Blocks: blocks.Pack()})
	return journalpb.UnpackHashes(answer.GetHashes()), err
}

// ReadJournal returns at most limit entries from afterSeq+1, and stops after the
// entry that reaches maxBytes. Zero selects the default of either bound.
func (c *Client) ReadJournal(ctx context.Context, scope Scope, afterSeq api.Seq, limit, maxBytes int) (JournalRange, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{
		Type: journalpb.Query_READ_JOURNAL, Seq: uint64(afterSeq), Limit: clampToUint32(limit), MaxBytes: clampToUint32(maxBytes),
	})
	return JournalRange{Entries: answer.GetEntries(), HasMore: answer.GetHasMore(), HeadSeq: api.Seq(answer.GetSeq())}, err
}

// FindSeq returns the last seq committed at or before timestamp, or 0.
func (c *Client) FindSeq(ctx context.Context, scope Scope, timestamp time.Time) (api.Seq, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_FIND_SEQ, TimeUnixNano: clampToUnixNano(timestamp)})
	return api.Seq(answer.GetSeq()), err
}

// ListChildren lists one directory, ordered by folded name.
func (c *Client) ListChildren(ctx context.Context, scope Scope, directory Selector, pagination Pagination) (api.Listing, error) {
	return c.queryListing(ctx, scope, directory.newQuery(journalpb.Query_LIST_CHILDREN), pagination)
}

// ListTree lists every entry as of seq (0 is current), depth first with parents before children.
func (c *Client) ListTree(ctx context.Context, scope Scope, seq api.Seq, pagination Pagination) (api.Listing, error) {
	return c.queryListing(ctx, scope, Selector{Seq: seq}.newQuery(journalpb.Query_LIST_TREE), pagination)
}

// ListDeleted lists deleted entries, newest first. A deleted directory stands for everything beneath it.
func (c *Client) ListDeleted(ctx context.Context, scope Scope, pagination Pagination) (api.Listing, error) {
	return c.queryListing(ctx, scope, &journalpb.Query{Type: journalpb.Query_LIST_DELETED}, pagination)
}

// ListHistory lists the revisions of an entry, newest first. A path selects the entry that is, or last was, there.
func (c *Client) ListHistory(ctx context.Context, scope Scope, selector Selector, pagination Pagination) (api.Listing, error) {
	return c.queryListing(ctx, scope, selector.newQuery(journalpb.Query_LIST_HISTORY), pagination)
}

// ListCompact is ListChildren, or with isRecursive a depth-first listing of directory, without decoding the entries.
func (c *Client) ListCompact(ctx context.Context, scope Scope, directory Selector, isRecursive bool, pagination Pagination) (*wire.Listing, error) {
	query := directory.newQuery(journalpb.Query_LIST_CHILDREN)
	if isRecursive {
		query.Type = journalpb.Query_LIST_TREE
	}
	return c.queryCompactListing(ctx, scope, query, pagination)
}

func (c *Client) queryListing(ctx context.Context, scope Scope, query *journalpb.Query, pagination Pagination) (api.Listing, error) {
	compact, err := c.queryCompactListing(ctx, scope, query, pagination)
	if err != nil {
		return api.Listing{}, err
	}
	return compact.ToAPI()
}

func (c *Client) queryCompactListing(ctx context.Context, scope Scope, query *journalpb.Query, pagination Pagination) (*wire.Listing, error) {
	query.PageToken, query.Limit = pagination.Token, clampToUint32(pagination.Limit)
	answer, err := c.queryNamespace(ctx, scope, query)
	if err != nil {
		return nil, err
	}
	return &wire.Listing{Seq: answer.Seq, HistoryId: query.HistoryId, Files: answer.Entries, NextPageToken: answer.NextPageToken}, nil
}

func clampToUint32(value int) uint32 { return uint32(min(max(value, 0), math.MaxInt32)) }

// clampToUnixNano saturates outside the years 1678 to 2262, where Time.UnixNano is undefined.
func clampToUnixNano(timestamp time.Time) int64 { return int64(timestamp.Sub(time.Unix(0, 0))) }
