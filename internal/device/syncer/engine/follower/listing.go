package follower

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// boundedPageLength is the size of the largest listing that a bounded query accepts.
const boundedPageLength = 2000

// listRemoteTree makes the first listing. Entries are matched by path, and an absence on either side is no deletion.
func (f *Follower) listRemoteTree(ctx context.Context) error {
	f.LostChanges.StartRewind(0, fork.Unknown, false).Apply() // Discards the pages of an interrupted listing.
	f.restartHistory()
	f.State.Cursor = 0
	query := listings.Query{Directory: f.Trees.Root(), Depth: f.Listings.GetRequiredDepth(f.Trees.Root())}
	page, err := f.fetchPage(ctx, query, "")
	if err == nil || api.GetCode(err) == api.CodeNotFound {
		err = cmp.Or(f.verifyRoot(ctx, f.State.HistoryID != "" && page.HistoryID != f.State.HistoryID), err)
	}
	if err == nil {
		err = f.applyListing(ctx, query, page)
	}
	if err != nil {
		return err
	}
	f.State.HasRemoteTree, f.State.HistoryID, f.State.Cursor = true, page.HistoryID, page.Seq
	if err := f.Store.SaveState(); err != nil {
		return err
	}
	return f.describeNamespace(ctx)
}

// describeNamespace follows the first listing. It overlaps the queries that exchangeChanges would make in turn. Each writes its own fields of the state.
func (f *Follower) describeNamespace(ctx context.Context) error {
	if !f.IsConcurrent {
		return nil
	}
	var group errgroup.Group
	for _, query := range []func(context.Context) error{f.Permissions.ListServerLocks, f.Marks.ListMarks, f.describeHistory} {
		group.Go(func() error { return query(ctx) })
	}
	return group.Wait()
}

// listDueDirectories lists every required and requested directory at the cursor, and one batch of the others that are due.
func (f *Follower) listDueDirectories(ctx context.Context) error {
	for queries := f.Listings.TakeQueries(true); len(queries) > 0; queries = f.Listings.TakeQueries(false) {
		if err := f.listDirectories(ctx, queries); err != nil {
			return err
		}
	}
	return f.Permissions.ListServerLocks(ctx) // A locked file may have arrived.
}

// listDirectories fetches the first pages of queries concurrently. Each change that it makes is valid by itself, so it may fail at any point.
func (f *Follower) listDirectories(ctx context.Context, queries []listings.Query) error {
	pages, errs := make([]api.Listing, len(queries)), make([]error, len(queries))
	var group sync.WaitGroup
	for index, query := range queries {
		if fetch := func() { pages[index], errs[index] = f.fetchPage(ctx, query, "") }; f.IsConcurrent {
			group.Go(fetch)
		} else {
			fetch()
		}
	}
	group.Wait()
	for index, query := range queries {
		switch page := pages[index]; {
		case errs[index] != nil:
			return f.convertListingError(ctx, query, errs[index])
		case query.IsBounded && page.NextPageToken != "":
			f.Listings.RecordOverflow(query)
		case !query.IsPrefetch || f.Listings.ChargePrefetch(len(page.Files)):
			if err := f.applyListing(ctx, query, page); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertListingError explains why the server lacks a directory that the remote tree has at the cursor.
func (f *Follower) convertListingError(ctx context.Context, query listings.Query, err error) error {
	if !remote.IsGone(err) && api.GetCode(err) != api.CodeInvalidRequest {
		return err
	}
	return cmp.Or(f.Session.VerifyHistory(ctx), fmt.Errorf("directory %q with ID %d: %w: %w",
		query.Directory.GetPath(tree.Remote), query.Directory.FileID, err, errInconsistentJournal))
}

// fetchPage reads no tree but the file ID of the directory, so it may run on any goroutine. Before the first listing it reads the end of the journal.
func (f *Follower) fetchPage(ctx context.Context, query listings.Query, pageToken string) (api.Listing, error) {
	request := remote.PageRequest{FileID: query.Directory.FileID, Seq: f.State.Cursor, IsRecursive: query.Depth == listings.Subtree, PageToken: pageToken}
	if query.Directory.ID == tree.RootID {
		request.FileID = f.RootID
	}
	if query.IsBounded {
		request.Limit = boundedPageLength
	}
	page, err := f.Session.ListPage(ctx, request)
	if err == nil && f.State.HasRemoteTree {
		err = api.CheckHistoryID(f.State.HistoryID, page.HistoryID)
	}
	return page, err
}

// applyListing applies the first page of query and fetches the others. A directory is unlisted until all its children are applied.
func (f *Follower) applyListing(ctx context.Context, query listings.Query, page api.Listing) error {
	directories, historyID := []*tree.Node{query.Directory}, page.HistoryID
	ctx, cancel := context.WithCancel(ctx)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	defer cancel()
	for {
		pageToken := page.NextPageToken
		fetchNextPage := sync.OnceValues(func() (api.Listing, error) { return f.fetchPage(ctx, query, pageToken) })
		if f.IsConcurrent && pageToken != "" {
			fetches.Go(func() { _, _ = fetchNextPage() }) // The call below returns its results.
		}
		f.Store.TrackListing()
		for _, file := range page.Files {
			if !f.isInRemoteTree(file.FileID) { // The journal has kept any other entry current.
				if err := f.applyFileState(file, false); err != nil {
					return err
				}
			}
			if file.Kind == api.KindDirectory && query.Depth == listings.Subtree {
				directories = append(directories, f.Trees.FindByFileID(file.FileID))
			}
		}
		if page.NextPageToken == "" {
			break
		}
		err := f.Store.SaveState()
		if err == nil {
			page, err = fetchNextPage()
		}
		if err = cmp.Or(err, api.CheckHistoryID(historyID, page.HistoryID)); err != nil {
			return err
		}
	}
	for _, directory := range directories {
		f.Listings.MarkListed(directory)
	}
	return nil
}
