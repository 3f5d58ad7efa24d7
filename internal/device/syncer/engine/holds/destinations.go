package holds

import (
	"context"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// searchIdleFactor bounds the share of time spent on asking again about known destinations.
const searchIdleFactor = 5

// Destination is where a locally deleted entry waits uncommitted, in a synced directory for which no running engine of this process answers.
type Destination struct {
	Path string
	// IsPending means that a running process is expected to commit it.
	IsPending bool
	// IsSameEntry means that it was renamed onto its own counterpart in another copy of the namespace. That commits nothing, so the deletion is canceled.
	IsSameEntry bool
	// CopyStatePath is set if Path is its counterpart in another copy of this user. A move onto that leaves the same disks as a deletion.
	// It is the directory whose removal ends that copy.
	CopyStatePath string
}

// DestinationFinder searches those directories of the history historyID, and
// returns the uncommitted entries by the identity of their departure. It fails only when ctx ends.
type DestinationFinder func(ctx context.Context, historyID string, departures []scanner.Departure) (map[uint64]Destination, error)

// DestinationTrackerConfig holds the dependencies of a DestinationTracker.
type DestinationTrackerConfig struct {
	Trees            *tree.Tree
	State            *statedb.State
	Scanner          *scanner.Scanner
	Queue            *workqueue.Queue
	Holds            *Guard
	Now              func() time.Time
	RunJob           inbox.JobRunner
	FindDestinations DestinationFinder
	IsStartConfirmed bool
}

// DestinationTracker orders a move to a directory of another process, as siblings.Registry does within this one.
type DestinationTracker struct {
	DestinationTrackerConfig
	searches map[*tree.Node]*destinationSearch
	// hasNewSearch means that an element of searches has not been in a job.
	hasNewSearch, isRunning bool
	retryTime               time.Time
}

// NewDestinationTracker returns a DestinationTracker that tracks no node yet.
func NewDestinationTracker(config DestinationTrackerConfig) *DestinationTracker {
	return &DestinationTracker{DestinationTrackerConfig: config, searches: map[*tree.Node]*destinationSearch{}, retryTime: workqueue.Never}
}

type destinationSearch struct {
	Destination
	isAnswered, isConfirmed bool
	// stopCount is siblings.Registry.CountStops from before the answer.
	stopCount int
}

// pendingMoveError is retried like a file in use, and is no reason to call the entry blocked.
type pendingMoveError string

func (e pendingMoveError) Error() string { return string(e) }

func (pendingMoveError) Unwrap() error { return staging.ErrInUse }

// RequestSearch returns workqueue.ErrPostponed until the other directories have been searched for the locally deleted ones among nodes.
// A search leaves out the running engines of this process, so it is repeated once one of them has stopped.
func (t *DestinationTracker) RequestSearch(nodes []*tree.Node) (err error) {
	stopCount := t.Holds.Siblings.CountStops()
	for _, node := range nodes {
		if t.FindDestinations == nil || !node.IsDeletedLocally() {
			continue
		}
		if t.searches[node] == nil {
			t.searches[node], t.hasNewSearch = &destinationSearch{}, true
		}
		search := t.searches[node]
		if search.isAnswered && search.Path == "" && search.stopCount != stopCount {
			search.isAnswered, t.hasNewSearch = false, true
		}
		if !search.isAnswered && !search.isConfirmed {
			err = workqueue.ErrPostponed
		}
	}
	return err
}

// CheckDeletable adds the other processes to Guard.CheckDeletable. Confirming a large deletion does not confirm a move that no one was told of.
func (t *DestinationTracker) CheckDeletable(root *tree.Node) error {
	if err := t.Holds.checkDeletable(root); err != nil {
		return err
	}
	nodes := t.Trees.ListSubtree(tree.Remote, root)
	if err := t.RequestSearch(nodes); err != nil {
		return err
	}
	for _, node := range nodes {
		switch search := t.searches[node]; {
		case search == nil || search.isConfirmed || search.Path == "":
		case search.CopyStatePath != "":
			if !t.Holds.isPartOfSave(node) {
				return fmt.Errorf("%q may have been moved onto %q, which is the same file on the server, so the server keeps it; run \"tessera resolve\" with --confirm-deletes "+
					"or --restore-deletes, or stop the other copy and delete %q once it is synced", node.GetPath(tree.Remote), search.Path, search.CopyStatePath)
			}
		case t.IsStartConfirmed && t.Holds.isConfirmed(node): // The search has still canceled the deletions with IsSameEntry.
		case search.IsPending:
			return pendingMoveError(fmt.Sprintf("%q was moved to %q, and the server keeps it until that is saved", node.GetPath(tree.Remote), search.Path))
		default:
			return newMoveError(node, search.Path)
		}
	}
	return nil
}

// TrackNode follows every change of node.
func (t *DestinationTracker) TrackNode(node *tree.Node) {
	if !node.IsDeletedLocally() {
		delete(t.searches, node)
	}
}

// ConfirmSearches lets the deletions that wait for a destination proceed.
func (t *DestinationTracker) ConfirmSearches() {
	for _, search := range t.searches {
		search.isConfirmed = true
	}
}

// IsSearching reports whether a job is running.
func (t *DestinationTracker) IsSearching() bool { return t.isRunning }

// LaunchSearch follows each planning pass. One job at a time serves all waiting deletions.
func (t *DestinationTracker) LaunchSearch(ctx context.Context) {
	startTime, historyID, stopCount := t.Now(), t.State.HistoryID, t.Holds.Siblings.CountStops()
	if t.isRunning || !t.hasNewSearch && startTime.Before(t.retryTime) {
		return
	}
	var nodes []*tree.Node
	var searches []*destinationSearch
	var departures []scanner.Departure
	for node, search := range t.searches {
		if !search.isAnswered || search.Path != "" {
			nodes, searches = append(nodes, node), append(searches, search)
			departure := t.Scanner.DescribeDeparture(node)
			departure.IsUserData = !node.IsDirectory() && !t.isApplicationFile(node)
			departures = append(departures, departure)
		}
	}
	t.hasNewSearch, t.isRunning, t.retryTime = false, true, workqueue.Never
	var destinations map[uint64]Destination
	var err error
	t.RunJob(func() { destinations, err = t.FindDestinations(ctx, historyID, departures) }, func() {
		t.isRunning, t.hasNewSearch = false, t.hasNewSearch || err != nil
		for index := 0; err == nil && index < len(searches); index++ {
			t.recordAnswer(searches[index], destinations[departures[index].Identity], startTime)
			searches[index].stopCount = stopCount
			if node := nodes[index]; searches[index].IsSameEntry && t.searches[node] == searches[index] {
				t.Holds.Accesses.ForgetLocalDeletions([]*tree.Node{node})
			}
		}
	})
}

// isApplicationFile reports whether the deleted file node is a lock file or a database log whose document is still here.
func (t *DestinationTracker) isApplicationFile(node *tree.Node) bool {
	hasSibling := func(name string) bool {
		return t.Trees.IsOccupied(tree.Local, tree.Location{Parent: node.Remote.Parent, Name: name})
	}
	name := node.Remote.Name
	return names.IsLockFile(name, node.Remote.Size, hasSibling) || names.IsDatabaseLog(name) && hasSibling(companions.GetPrimaryName(name))
}

func (t *DestinationTracker) recordAnswer(search *destinationSearch, destination Destination, startTime time.Time) {
	if now := t.Now(); destination.Path != "" {
		t.retryTime = now.Add(max(workqueue.MaxIdleTime, searchIdleFactor*now.Sub(startTime)))
	}
	if search.isAnswered && search.Destination != destination && t.Queue.HasScheduledRetry() {
		t.Queue.CancelDelays()
	}
	if !search.isAnswered {
		t.Queue.ReportProgress()
	}
	search.Destination, search.isAnswered = destination, true
}
