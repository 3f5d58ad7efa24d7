package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// searchIdleFactor bounds the share of time spent on asking again about known destinations.
const searchIdleFactor = 5

// Destination is where a locally deleted entry waits uncommitted, in a directory that another process syncs.
type Destination struct {
	Path string
	// IsPending means that a running process is expected to commit it.
	IsPending bool
}

// destinationTracker orders a move to a directory of another process, as Siblings does within this one.
type destinationTracker struct {
	*syncedDirectory
	holds *changeGuard

	searches map[*tree.Node]*destinationSearch
	// hasNewSearch means that an element of searches has not been in a job.
	hasNewSearch, isRunning bool
	retryTime               time.Time
}

type destinationSearch struct {
	Destination
	isAnswered, isConfirmed bool
}

// pendingMoveError is retried like a file in use, and is no reason to call the entry blocked.
type pendingMoveError string

func (e pendingMoveError) Error() string { return string(e) }
func (pendingMoveError) Unwrap() error   { return staging.ErrInUse }

// requestSearch returns errPostponed until the other directories have been searched for the locally deleted ones among nodes.
func (t *destinationTracker) requestSearch(nodes []*tree.Node) (err error) {
	for _, node := range nodes {
		if t.config.FindDestinations == nil || !node.IsDeletedLocally() || t.holds.confirmed.Contains(node) && t.config.IsConfirmed {
			continue
		}
		if t.searches[node] == nil {
			t.searches[node], t.hasNewSearch = &destinationSearch{}, true
		}
		if search := t.searches[node]; !search.isAnswered && !search.isConfirmed {
			err = errPostponed
		}
	}
	return err
}

// checkDeletable adds the other processes to changeGuard.checkDeletable. Confirming a large deletion does not confirm a move that no one was told of.
func (t *destinationTracker) checkDeletable(root *tree.Node) error {
	if err := t.holds.checkDeletable(root); err != nil {
		return err
	}
	nodes := t.trees.ListSubtree(tree.Remote, root)
	if err := t.requestSearch(nodes); err != nil {
		return err
	}
	for _, node := range nodes {
		switch search := t.searches[node]; {
		case search == nil || search.isConfirmed || search.Path == "":
		case search.IsPending:
			return pendingMoveError(fmt.Sprintf("%q was moved to %q, and the server keeps it until that is saved", node.GetPath(tree.Remote), search.Path))
		default:
			return newMoveError(node, search.Path)
		}
	}
	return nil
}

func (t *destinationTracker) trackNode(node *tree.Node) {
	if !node.IsDeletedLocally() {
		delete(t.searches, node)
	}
}

func (t *destinationTracker) confirmSearches() {
	for _, search := range t.searches {
		search.isConfirmed = true
	}
}

// launchSearch follows each planning pass. One job at a time serves all waiting deletions.
func (t *destinationTracker) launchSearch(ctx context.Context) {
	startTime, historyID := t.config.Now(), t.state.HistoryID
	if t.isRunning || !t.hasNewSearch && startTime.Before(t.retryTime) {
		return
	}
	var searches []*destinationSearch
	var departures []scanner.Departure
	for node, search := range t.searches {
		if !search.isAnswered || search.Path != "" {
			searches, departures = append(searches, search), append(departures, t.scanner.DescribeDeparture(node))
		}
	}
	t.hasNewSearch, t.isRunning, t.retryTime = false, true, never
	t.config.StartJob(func() {
		destinations, err := t.config.FindDestinations(ctx, historyID, departures)
		complete := func() {
			t.isRunning, t.hasNewSearch = false, t.hasNewSearch || err != nil
			for index := 0; err == nil && index < len(searches); index++ {
				t.recordAnswer(searches[index], destinations[departures[index].Identity], startTime)
			}
		}
		t.postEvent(func() { t.completions = append(t.completions, complete) })
	})
}

func (t *destinationTracker) recordAnswer(search *destinationSearch, destination Destination, startTime time.Time) {
	if now := t.config.Now(); destination.Path != "" {
		t.retryTime = now.Add(max(maxIdleTime, searchIdleFactor*now.Sub(startTime)))
	}
	if search.isAnswered && search.Destination != destination && t.queue.nextRetryTime.Before(never) {
		t.queue.requeueDelayed(never)
	}
	t.queue.hasProgress = t.queue.hasProgress || !search.isAnswered
	search.Destination, search.isAnswered = destination, true
}
