// Package remote makes the engine's queries of a namespace's metadata, and tracks whether the server is reachable.
// It changes neither the server nor the trees. Package commits makes all changes, and package transfer moves blocks.
package remote

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

const (
	// OfflineRetryInterval is the time between attempts to reach the server.
	OfflineRetryInterval = time.Second
	// clusterVersionLifetime is how long the server's answer decides between a mark and a conflict copy.
	clusterVersionLifetime = 10 * time.Second
	listingPageLength      = 5000
	journalPageLength      = 1000
)

// Server is the part of *client.Client that reads a namespace's metadata.
type Server interface {
	GetIdentity(ctx context.Context) (api.Identity, error)
	ListPage(ctx context.Context, namespace api.NamespaceID, kind client.ListingKind, query client.Query) (api.Listing, error)
	ReadJournal(ctx context.Context, cursor api.Cursor, limit int) (api.JournalPage, error)
	Stat(ctx context.Context, namespace api.NamespaceID, query client.Query) (api.FileInfo, error)
	GetNamespace(ctx context.Context, namespace api.NamespaceID) (api.Namespace, error)
	ListForks(ctx context.Context, namespace api.NamespaceID) (api.ForkList, error)
	FindSeq(ctx context.Context, namespace api.NamespaceID, instant time.Time) (api.Seq, error)
	ListConflictsAndMarks(ctx context.Context, namespace api.NamespaceID) ([]api.Conflict, error)
	ListLocks(ctx context.Context, namespace api.NamespaceID) ([]api.Lock, error)
}

// Session makes all queries of one namespace's metadata, and knows whether the server is reachable.
type Session struct {
	State     *statedb.State
	Server    Server
	Now       func() time.Time
	Namespace api.NamespaceID
	// CheckBinding, if set, must succeed for LoadIdentity to.
	CheckBinding func(ctx context.Context) error

	identity           api.Identity
	isCurrent          bool
	offlineError       error
	retryTime          time.Time
	clusterVersion     uint32
	clusterVersionTime time.Time
}

var errOtherCluster = errors.New("this directory was synced with another cluster; log in to that one, or delete .tessera to upload the directory to this one")

// LoadIdentity refuses another cluster, which would look like a restored one: the ID of a home namespace depends only on the user's name.
func (s *Session) LoadIdentity(ctx context.Context) error {
	identity, err := s.Server.GetIdentity(ctx)
	if err != nil {
		return err
	}
	if s.State.ClusterID = cmp.Or(s.State.ClusterID, identity.ClusterID); identity.ClusterID != "" && identity.ClusterID != s.State.ClusterID {
		return errOtherCluster
	}
	if s.CheckBinding != nil {
		if err := s.CheckBinding(ctx); err != nil {
			return err
		}
	}
	s.identity = identity
	return nil
}

// GetIdentity returns the zero value until LoadIdentity has succeeded.
func (s *Session) GetIdentity() api.Identity { return s.identity }

// HasMarks reports whether the cluster stores supersession marks.
func (s *Session) HasMarks(ctx context.Context) (bool, error) {
	if s.Now().Sub(s.clusterVersionTime).Abs() >= clusterVersionLifetime {
		identity, err := s.Server.GetIdentity(ctx)
		if err != nil {
			return false, err
		}
		s.clusterVersion, s.clusterVersionTime = identity.ClusterVersion, s.Now()
	}
	return s.clusterVersion >= api.MarksClusterVersion, nil
}

// GetCursor returns the journal position of the remote tree, if it has been listed and the user is still a member.
func (s *Session) GetCursor() (cursor api.Cursor, isValid bool) {
	isValid = s.State.HasRemoteTree && api.GetCode(s.offlineError) != api.CodeNamespaceNotFound
	return api.Cursor{Namespace: s.Namespace, Seq: s.State.Cursor, HistoryID: s.State.HistoryID}, isValid
}

// SetOfflineError records the result, which may be nil, of an exchange with the server.
func (s *Session) SetOfflineError(err error) {
	if s.offlineError = err; err != nil {
		s.isCurrent, s.retryTime = false, s.Now().Add(OfflineRetryInterval)
	}
}

// GetOfflineError returns nil if the last exchange succeeded.
func (s *Session) GetOfflineError() error { return s.offlineError }

// IsRetryDue is false for OfflineRetryInterval after a failed exchange.
func (s *Session) IsRetryDue() bool { return !s.Now().Before(s.retryTime) }

// RequestJournalRead records that the journal may have entries that are not pushed.
func (s *Session) RequestJournalRead() { s.isCurrent = false }

// NeedsJournalRead is true from the start, and from each request or failure, until ReadJournal has reached the end.
func (s *Session) NeedsJournalRead() bool { return !s.isCurrent }

// ReadJournal returns the next entries after the cursor.
func (s *Session) ReadJournal(ctx context.Context) ([]api.JournalEntry, error) {
	cursor, _ := s.GetCursor()
	page, err := s.Server.ReadJournal(ctx, cursor, journalPageLength)
	if err == nil {
		s.isCurrent = !page.HasMore
	}
	return page.Entries, err
}

// ReadCursorEntry returns the entry at the cursor, if the journal still has it.
func (s *Session) ReadCursorEntry(ctx context.Context) ([]api.JournalEntry, error) {
	cursor, _ := s.GetCursor()
	cursor.Seq--
	page, err := s.Server.ReadJournal(ctx, cursor, 1)
	return page.Entries, err
}

// ListTree yields the pages of what is beneath the directory fileID at seq, parents first. Seq 0 is the end of the journal.
func (s *Session) ListTree(ctx context.Context, fileID api.FileID, seq api.Seq) iter.Seq2[api.Listing, error] {
	return s.listPages(ctx, client.Tree, client.Query{FileID: fileID, Seq: seq, Limit: listingPageLength})
}

// PageRequest selects a page of the children of the directory FileID at Seq, or with IsRecursive of all its descendants. Limit may be 0.
type PageRequest struct {
	FileID      api.FileID
	Seq         api.Seq
	IsRecursive bool
	PageToken   string
	Limit       int
}

// ListPage is safe for concurrent use.
func (s *Session) ListPage(ctx context.Context, request PageRequest) (api.Listing, error) {
	kind := client.Children
	if request.IsRecursive {
		kind = client.Tree
	}
	query := client.Query{FileID: request.FileID, Seq: request.Seq, PageToken: request.PageToken, Limit: cmp.Or(request.Limit, listingPageLength)}
	return s.Server.ListPage(ctx, s.Namespace, kind, query)
}

// VerifyHistory returns an error unless the cursor is in the server's current history.
func (s *Session) VerifyHistory(ctx context.Context) error {
	cursor, _ := s.GetCursor()
	_, err := s.Server.ReadJournal(ctx, cursor, 1)
	return err
}

// StatAtCursor returns the entry fileID as of the cursor, which is not 0.
func (s *Session) StatAtCursor(ctx context.Context, fileID api.FileID) (api.FileInfo, error) {
	return s.Server.Stat(ctx, s.Namespace, client.Query{FileID: fileID, Seq: s.State.Cursor})
}

// ListHistory yields the pages of the revisions of fileID, newest first. It is safe for concurrent use.
func (s *Session) ListHistory(ctx context.Context, fileID api.FileID) iter.Seq2[api.Listing, error] {
	return s.listPages(ctx, client.History, client.Query{FileID: fileID})
}

// listPages ends after an error.
func (s *Session) listPages(ctx context.Context, kind client.ListingKind, query client.Query) iter.Seq2[api.Listing, error] {
	return func(yield func(api.Listing, error) bool) {
		for {
			page, err := s.Server.ListPage(ctx, s.Namespace, kind, query)
			if query.PageToken = page.NextPageToken; !yield(page, err) || err != nil || query.PageToken == "" {
				return
			}
		}
	}
}

// CheckHistory returns nil if the server has a revision of the file fileID, or else of entryPath.
func (s *Session) CheckHistory(ctx context.Context, fileID api.FileID, entryPath string) error {
	_, err := s.Server.ListPage(ctx, s.Namespace, client.History, client.Query{FileID: fileID, Path: entryPath, Limit: 1})
	return err
}

// StatEntry returns the current revision of the file fileID, or else of entryPath.
func (s *Session) StatEntry(ctx context.Context, fileID api.FileID, entryPath string) (api.FileInfo, error) {
	return s.Server.Stat(ctx, s.Namespace, client.Query{FileID: fileID, Path: entryPath})
}

// FindSeq returns the last seq at or before instant.
func (s *Session) FindSeq(ctx context.Context, instant time.Time) (api.Seq, error) {
	return s.Server.FindSeq(ctx, s.Namespace, instant)
}

// ListLocks returns the locks of the namespace.
func (s *Session) ListLocks(ctx context.Context) ([]api.Lock, error) {
	return s.Server.ListLocks(ctx, s.Namespace)
}

// ListConflicts returns the open conflicts and marks of the namespace.
func (s *Session) ListConflicts(ctx context.Context) ([]api.Conflict, error) {
	return s.Server.ListConflictsAndMarks(ctx, s.Namespace)
}

// ListForks also gives the current history ID of a server that has no fork records.
func (s *Session) ListForks(ctx context.Context) (api.ForkList, error) {
	forks, err := s.Server.ListForks(ctx, s.Namespace)
	if api.GetCode(err) != api.CodeNotFound {
		return forks, err
	}
	namespace, err := s.Server.GetNamespace(ctx, s.Namespace)
	return api.ForkList{HistoryID: namespace.HistoryID}, err
}

// IsGone reports whether err says that a file has never existed in this history, or was purged.
func IsGone(err error) bool {
	return api.GetCode(err) == api.CodeNotFound || api.GetCode(err) == api.CodePurged
}
