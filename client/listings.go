package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// ListingKind selects what a listing contains.
type ListingKind string

const (
	// Children lists the directory at Query.Path, by name.
	Children ListingKind = "children"
	// Tree lists everything beneath the directory at Query.Path, depth first and by name.
	Tree ListingKind = "tree"
	// Deleted lists deleted entries, newest first.
	Deleted ListingKind = "deleted"
	// History lists the revisions of the file at Query.Path or with Query.FileID, newest first.
	History ListingKind = "history"
)

// Query selects an entry or a listing. Zero fields are omitted; a zero Seq means the current state.
type Query struct {
	Path      string
	FileID    api.FileID
	Seq       api.Seq
	PageToken string
	Limit     int
}

func setIfNonzero[Integer ~int | ~uint64](values url.Values, key string, value Integer) {
	if value != 0 {
		values.Set(key, strconv.FormatUint(uint64(value), 10))
	}
}

func (q Query) encode(seqKey string) url.Values {
	values := url.Values{}
	if q.Path != "" {
		values.Set("path", q.Path)
	}
	if q.PageToken != "" {
		values.Set("page_token", q.PageToken)
	}
	setIfNonzero(values, "file_id", q.FileID)
	setIfNonzero(values, seqKey, q.Seq)
	setIfNonzero(values, "limit", q.Limit)
	return values
}

// Stat returns the entry at query.Path or with query.FileID, as of query.Seq.
func (c *Client) Stat(ctx context.Context, namespace api.NamespaceID, query Query) (api.FileInfo, error) {
	return callJSON[api.FileInfo](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/stat", query.encode("revision")), nil)
}

// ListPage returns one page of a listing.
func (c *Client) ListPage(ctx context.Context, namespace api.NamespaceID, kind ListingKind, query Query) (api.Listing, error) {
	decodePage, _, err := c.fetchPage(ctx, namespace, kind, query)
	if err != nil {
		return api.Listing{}, err
	}
	return decodePage()
}

// ReadJournal returns up to limit entries after cursor. A zero limit is the server's default.
func (c *Client) ReadJournal(ctx context.Context, cursor api.Cursor, limit int) (api.JournalPage, error) {
	return callJSON[api.JournalPage](ctx, c, newJournalRequest(cursor, limit), nil)
}

func newJournalRequest(cursor api.Cursor, limit int) request {
	query := Query{Seq: cursor.Seq, Limit: limit}.encode("after")
	if cursor.HistoryID != "" {
		query.Set("history_id", cursor.HistoryID)
	}
	return newNamespaceRequest(http.MethodGet, cursor.Namespace, "/journal", query)
}

// FindSeq returns the last Seq committed at or before instant, or 0 if there is none.
func (c *Client) FindSeq(ctx context.Context, namespace api.NamespaceID, instant time.Time) (api.Seq, error) {
	query := url.Values{"time": {instant.UTC().Format(time.RFC3339Nano)}}
	result, err := callJSON[api.SeqResult](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/seq", query), nil)
	return result.Seq, err
}
