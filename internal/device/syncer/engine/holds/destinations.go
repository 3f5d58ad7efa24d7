package holds

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// searchIdleFactor bounds the share of time spent on asking again about known destinations.
const searchIdleFactor = 5

// Destination is where a locally deleted entry waits uncommitted, in a directory that another process syncs.
type Destination struct {
	Path string
	// IsPending means that a running process is expected to commit it.
	IsPending bool
	// IsSameEntry means that it has overwritten its own counterpart in another copy of the namespace. That commits nothing, so the deletion is canceled.
	IsSameEntry bool
}

// DestinationFinder searches the directories that other processes sync with the history historyID, and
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
	// cancellationTimes holds when each deletion was canceled, in Unix nanoseconds, so that one overwrite cancels no second deletion.
	cancellationTimes map[api.FileID]int64
}

// NewDestinationTracker returns a DestinationTracker that tracks no node yet.
func NewDestinationTracker(config DestinationTrackerConfig) *DestinationTracker {
	return &DestinationTracker{
		DestinationTrackerConfig: config, searches: map[*tree.Node]*destinationSearch{}, retryTime: workqueue.Never, cancellationTimes: map[api.FileID]int64{},
	}
}

type destinationSearch struct {
	Destination
	isAnswered, isConfirmed bool
}

// pendingMoveError is retried like a file in use, and is no reason to call the entry blocked.
type pendingMoveError string

func (e pendingMoveError) Error() string { return string(e) }

func (pendingMoveError) Unwrap() error { return staging.ErrInUse }

// RequestSearch returns workqueue.ErrPostponed until the other directories have been searched for the locally deleted ones among nodes.
func (t *DestinationTracker) RequestSearch(nodes []*tree.Node) (err error) {
	for _, node := range nodes {
		if t.FindDestinations == nil || !node.IsDeletedLocally() {
			continue
		}
		if t.searches[node] == nil {
			t.searches[node], t.hasNewSearch = &destinationSearch{}, true
		}
		if search := t.searches[node]; !search.isAnswered && !search.isConfirmed {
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
	startTime, historyID := t.Now(), t.State.HistoryID
	if t.isRunning || !t.hasNewSearch && startTime.Before(t.retryTime) {
		return
	}
	maps.DeleteFunc(t.cancellationTimes, func(_ api.FileID, cancellationTime int64) bool { return cancellationTime < t.State.PresenceTime })
	var nodes []*tree.Node
	var searches []*destinationSearch
	var departures []scanner.Departure
	for node, search := range t.searches {
		if !search.isAnswered || search.Path != "" {
			nodes, searches = append(nodes, node), append(searches, search)
			departures = append(departures, t.Scanner.DescribeDeparture(node).WithPresenceTime(t.cancellationTimes[node.FileID]))
		}
	}
	t.hasNewSearch, t.isRunning, t.retryTime = false, true, workqueue.Never
	var destinations map[uint64]Destination
	var err error
	t.RunJob(func() { destinations, err = t.FindDestinations(ctx, historyID, departures) }, func() {
		t.isRunning, t.hasNewSearch = false, t.hasNewSearch || err != nil
		for index := 0; err == nil && index < len(searches); index++ {
			t.recordAnswer(searches[index], destinations[departures[index].Identity], startTime)
			if node := nodes[index]; searches[index].IsSameEntry && t.searches[node] == searches[index] {
				t.cancellationTimes[node.FileID] = t.Now().UnixNano()
				t.Holds.Accesses.ForgetLocalDeletions([]*tree.Node{node})
			}
		}
	})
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
