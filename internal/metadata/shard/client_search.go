package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
)

const (
	searchClusterVersion = 4
	// maxSearchConcurrency is the number of namespaces that one request searches at once.
	maxSearchConcurrency = 16
	searchTokenFormat    = "%016x-%x"
)

// SearchRequest selects one page of a search by name.
type SearchRequest struct {
	Query string
	// Namespaces are searched in the order of their IDs. One that the caller cannot read has no matches.
	Namespaces []api.Namespace
	// GetScope returns the caller's scope in a namespace.
	GetScope   func(api.NamespaceID) Scope
	Pagination Pagination
	// Deadline is the time after which the page ends even if it is not full.
	Deadline time.Time
}

// searchCursor selects the file IDs below endID in namespace, and all later namespaces.
type searchCursor struct {
	namespace api.NamespaceID
	endID     uint64
}

func (c searchCursor) formatToken() string {
	return fmt.Sprintf(searchTokenFormat, uint64(c.namespace), c.endID)
}

func parseSearchToken(token string) (searchCursor, error) {
	cursor := searchCursor{endID: nameindex.StartID}
	if token == "" {
		return cursor, nil
	}
	if _, err := fmt.Sscanf(token, searchTokenFormat, (*uint64)(&cursor.namespace), &cursor.endID); err != nil || cursor.formatToken() != token {
		return cursor, api.NewProblem(api.CodeInvalidRequest, "page_token %.200q is not the next_page_token of a search", token)
	}
	return cursor, nil
}

// namespaceSearch is the part of a page that one namespace contributes. Its fields are final once finished is closed.
type namespaceSearch struct {
	// cursor.endID is 0 if the namespace has no further match.
	cursor   searchCursor
	files    [][]byte
	err      error
	finished chan struct{}
}

// SearchNames returns the current entries whose names match request.Query. An entry that matches from the first page
// to the last is in exactly one of them. A namespace that cannot be read now fails the page.
func (c *Client) SearchNames(ctx context.Context, request SearchRequest) (api.SearchPage, error) {
	_, patternError := nameindex.ParsePattern(request.Query)
	start, tokenError := parseSearchToken(request.Pagination.Token)
	if err := cmp.Or(patternError, tokenError, api.CheckClusterVersion(c.GetClusterVersion(), searchClusterVersion, "search")); err != nil {
		return api.SearchPage{}, err
	}
	namespaces := slices.DeleteFunc(slices.Clone(request.Namespaces), func(namespace api.Namespace) bool { return namespace.ID < start.namespace })
	slices.SortFunc(namespaces, func(a, b api.Namespace) int { return cmp.Compare(a.ID, b.ID) })

	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	page, limit := api.SearchPage{Matches: []api.SearchMatch{}}, min(cmp.Or(request.Pagination.Limit, api.MaxSearchLimit), api.MaxSearchLimit)
	var searches []*namespaceSearch
	for index, namespace := range namespaces {
		remainingCount := limit - len(page.Matches)
		if remainingCount == 0 || index == len(searches) && index > 0 && time.Now().After(request.Deadline) {
			page.NextPageToken = searchCursor{namespace.ID, nameindex.StartID}.formatToken()
			break
		}
		for len(searches) < min(index+maxSearchConcurrency, len(namespaces)) && (index == len(searches) || time.Now().Before(request.Deadline)) {
			search := &namespaceSearch{cursor: searchCursor{namespaces[len(searches)].ID, nameindex.StartID}, finished: make(chan struct{})}
			if search.cursor.namespace == start.namespace {
				search.cursor = start
			}
			searches = append(searches, search)
			goroutines.Go(func() { c.searchNamespace(ctx, request, search, remainingCount) })
		}
		if err := searches[index].appendMatches(&page, namespace, remainingCount); err != nil {
			return api.SearchPage{}, err
		}
		if searches[index] = nil; page.NextPageToken != "" {
			break
		}
	}
	return page, nil
}

// searchNamespace runs at least one step, so that every page makes progress.
func (c *Client) searchNamespace(ctx context.Context, request SearchRequest, search *namespaceSearch, limit int) {
	defer close(search.finished)
	for shouldContinue := search.cursor.endID > 0; shouldContinue; {
		answer, err := c.queryNamespace(ctx, request.GetScope(search.cursor.namespace), &journalpb.Query{
			Type: journalpb.Query_SEARCH_NAMES, SearchText: request.Query, EndFileId: search.cursor.endID, Limit: clampToUint32(limit - len(search.files)),
		})
		if api.GetCode(err) == api.CodeNamespaceNotFound {
			search.files, search.cursor.endID = nil, 0
			return
		}
		search.files, search.cursor.endID, search.err = append(search.files, answer.GetEntries()...), answer.GetNextEndFileId(), err
		shouldContinue = err == nil && search.cursor.endID > 0 && len(search.files) < limit && time.Now().Before(request.Deadline)
	}
}

// appendMatches waits for the search. It sets page.NextPageToken unless it has added the last match of namespace.
func (s *namespaceSearch) appendMatches(page *api.SearchPage, namespace api.Namespace, limit int) error {
	if <-s.finished; s.err != nil {
		return s.err
	}
	for _, encoded := range s.files[:min(limit, len(s.files))] {
		file, err := wire.DecodeFile(encoded)
		if err != nil {
			return err
		}
		page.Matches = append(page.Matches, api.SearchMatch{Namespace: namespace.ID, NamespaceName: namespace.Name, FileInfo: file})
	}
	if len(s.files) > limit {
		s.cursor.endID = uint64(page.Matches[len(page.Matches)-1].FileID)
	}
	if s.cursor.endID > 0 {
		page.NextPageToken = s.cursor.formatToken()
	}
	return nil
}
