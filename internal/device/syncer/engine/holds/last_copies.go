package holds

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A user may delete and purge an omitted file on the server because it stays on this disk. When the rules include it
// again, that deletion applies only if the history still has its content. An upload would undo the purge, so it is blocked otherwise.

const (
	maxHistoryJobs       = 4
	queriesPerHistoryJob = 128
)

// LastCopyGuardConfig holds the dependencies of a LastCopyGuard.
type LastCopyGuardConfig struct {
	Trees   *tree.Tree
	Queue   *workqueue.Queue
	RunJob  inbox.JobRunner
	Session interface {
		ListHistory(ctx context.Context, fileID api.FileID) iter.Seq2[api.Listing, error]
		RequestJournalRead()
		NeedsJournalRead() bool
	}
}

// LastCopyGuard protects the files that have tree.Reincluded.
type LastCopyGuard struct {
	LastCopyGuardConfig
	// unconfirmed holds those that have a remote entry, which may predate their deletion.
	unconfirmed tree.Set
	// queries keeps the query of a node until that changes.
	queries   map[*tree.Node]*historyQuery
	unstarted []*historyQuery
	jobCount  int
}

// historyQuery asks whether the history of a file has a content. Its job owns the result until isAnswered is set.
type historyQuery struct {
	fileID      api.FileID
	contentID   block.Hash
	isAnswered  bool
	isInHistory bool
	err         error
}

// NewLastCopyGuard returns a LastCopyGuard that tracks no node yet.
func NewLastCopyGuard(config LastCopyGuardConfig) *LastCopyGuard {
	return &LastCopyGuard{LastCopyGuardConfig: config, unconfirmed: tree.Set{}, queries: map[*tree.Node]*historyQuery{}}
}

// TrackNode follows every change of node.
func (g *LastCopyGuard) TrackNode(node *tree.Node) {
	if !node.HasFlag(tree.Reincluded) {
		return
	}
	delete(g.queries, node)
	isUnconfirmed := node.Local != nil && node.Remote != nil
	if isUnconfirmed && !g.unconfirmed.Contains(node) {
		g.Session.RequestJournalRead()
	}
	g.unconfirmed.SetMembership(node, isUnconfirmed)
}

// ClearConfirmedFlags follows each update of the remote tree. A file that exists at the end of the journal needs no further protection.
func (g *LastCopyGuard) ClearConfirmedFlags() {
	if len(g.unconfirmed) == 0 || g.Session.NeedsJournalRead() {
		return
	}
	for _, node := range tree.ListSortedNodes(g.unconfirmed) {
		node.SetFlag(tree.Reincluded, false)
		g.Trees.MarkChanged(node)
	}
	g.unconfirmed = tree.Set{}
}

// CheckRemovable returns an error if one of nodes is an unchanged file that the server has deleted, and may be its last copy.
// It returns workqueue.ErrPostponed until jobs have read their histories.
func (g *LastCopyGuard) CheckRemovable(nodes []*tree.Node) (err error) {
	for _, node := range nodes {
		fileID := cmp.Or(node.FileID, node.FormerFileID)
		if !node.HasFlag(tree.Reincluded) || node.Remote != nil || node.Local == nil || node.Local.DiffersFrom(node.Synced) || node.IsStub() || fileID == 0 {
			continue
		}
		switch query := g.queries[node]; {
		case query == nil:
			g.queries[node] = &historyQuery{fileID: fileID, contentID: node.Local.ID}
			g.unstarted, err = append(g.unstarted, g.queries[node]), workqueue.ErrPostponed
		case !query.isAnswered:
			err = workqueue.ErrPostponed
		case query.err != nil:
			delete(g.queries, node)
			return fmt.Errorf("read the history of %q: %w", node.GetPath(tree.Local), query.err)
		case !query.isInHistory:
			return fmt.Errorf("%q was purged on the server while this device left it out, so it may be the last copy; "+
				"delete it, move it out of the synced directory, or rename it to upload it again", node.GetPath(tree.Local))
		}
	}
	return err
}

// LaunchQueries follows each planning pass.
func (g *LastCopyGuard) LaunchQueries(ctx context.Context) {
	for ; len(g.unstarted) > 0 && g.jobCount < maxHistoryJobs; g.jobCount++ {
		batch := g.unstarted[:min(len(g.unstarted), queriesPerHistoryJob)]
		g.unstarted = g.unstarted[len(batch):]
		g.RunJob(func() {
			var err error
			for _, query := range batch {
				if err == nil {
					query.isInHistory, err = g.findContent(ctx, query.fileID, query.contentID)
				}
				query.err = err
			}
		}, func() {
			for _, query := range batch {
				query.isAnswered = true
			}
			g.jobCount--
			g.Queue.ReportProgress()
		})
	}
}

// IsQuerying reports whether a job is running.
func (g *LastCopyGuard) IsQuerying() bool { return g.jobCount > 0 }

// findContent runs in a job. It reports whether an unpurged revision of the file fileID has contentID.
func (g *LastCopyGuard) findContent(ctx context.Context, fileID api.FileID, contentID block.Hash) (bool, error) {
	for page, err := range g.Session.ListHistory(ctx, fileID) {
		if remote.IsGone(err) {
			break
		} else if err != nil {
			return false, err
		}
		if slices.ContainsFunc(page.Files, func(file api.FileInfo) bool {
			return file.Op != api.ChangeDelete && !file.IsContentPurged && file.ContentID == contentID
		}) {
			return true, nil
		}
	}
	return false, nil
}
