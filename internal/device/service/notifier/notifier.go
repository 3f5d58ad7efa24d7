// Package notifier shows a desktop notification, once, for each conflict or supersession mark of which the user is one of the two authors.
package notifier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/status"
)

const (
	stateFormatVersion = 1
	pollInterval       = time.Second
	// groupingInterval follows a listing that had news or failed, so that a burst of conflicts makes few notifications.
	groupingInterval = 10 * time.Second
	// listingInterval applies to a namespace that changes while its directories show no change of their
	// conflicts. It finds those in paths that this device excludes or has not listed.
	listingInterval = time.Minute
	requestTimeout  = 30 * time.Second
)

// Server is the part of *client.Client that the notifier uses.
type Server interface {
	GetIdentity(ctx context.Context) (api.Identity, error)
	GetNamespace(ctx context.Context, namespace api.NamespaceID) (api.Namespace, error)
	ListConflictsAndMarks(ctx context.Context, namespace api.NamespaceID) ([]api.Conflict, error)
}

// Config holds the dependencies of Run.
type Config struct {
	Server Server
	Logger *slog.Logger
	// StatePath is the file that records the notifications across restarts.
	StatePath string
	// ListReports returns the latest report of each directory, without waiting.
	ListReports func() []status.Report
	Show        func(ctx context.Context, message Message) error
}

type state struct {
	FormatVersion int `json:"format_version"`
	// Keys has the results of getKey for the open conflicts that have been shown.
	Keys map[api.NamespaceID][]string `json:"keys"`
}

// summary is what the directories of one namespace report.
type summary struct {
	cursor api.Seq
	// conflictCount and conflictDigest do not depend on the order of the directories.
	conflictCount  int
	conflictDigest uint64
}

// listing is the last successful one of a namespace.
type listing struct {
	summary
	time        time.Time
	serverCount int
}

type notifier struct {
	Config
	state     state
	seed      maphash.Seed
	listings  map[api.NamespaceID]listing
	dueTimes  map[api.NamespaceID]time.Time
	lastError string
}

// Run returns when ctx ends. It repeats a notification that could not be shown.
func Run(ctx context.Context, config Config) {
	n := &notifier{Config: config, seed: maphash.MakeSeed(), listings: map[api.NamespaceID]listing{}, dueTimes: map[api.NamespaceID]time.Time{}}
	// Without the file, the open conflicts are shown again.
	if atomicfile.ReadVersionedJSON(config.StatePath, stateFormatVersion, &n.state) != nil || n.state.Keys == nil {
		n.state = state{stateFormatVersion, map[api.NamespaceID][]string{}}
	}
	for wait.Sleep(ctx, pollInterval) == nil {
		for namespace, current := range n.summarizeReports() {
			n.checkNamespace(ctx, namespace, current)
		}
	}
}

func (n *notifier) summarizeReports() map[api.NamespaceID]summary {
	summaries := map[api.NamespaceID]summary{}
	for _, report := range n.ListReports() {
		if report.Cursor == 0 || report.State == status.Offline || report.State == status.Paused {
			continue
		}
		current := summaries[report.Namespace]
		current.cursor, current.conflictCount = max(current.cursor, report.Cursor), current.conflictCount+report.ConflictCount
		for _, item := range report.Conflicts {
			current.conflictDigest += maphash.Comparable(n.seed, item)
		}
		summaries[report.Namespace] = current
	}
	return summaries
}

func (n *notifier) checkNamespace(ctx context.Context, namespace api.NamespaceID, current summary) {
	previous, isListed := n.listings[namespace]
	// A conflict copy is in a report before it is on the server, so each commit matters until the server has as many.
	hasNews := current.conflictCount != previous.conflictCount || current.conflictDigest != previous.conflictDigest
	interval := listingInterval
	if current.conflictCount > previous.serverCount {
		interval = 0
	}
	isDue := !isListed || hasNews || current.cursor != previous.cursor && time.Since(previous.time) >= interval
	if !isDue || time.Now().Before(n.dueTimes[namespace]) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conflicts, err := n.Server.ListConflictsAndMarks(ctx, namespace)
	isShown := false
	if err == nil {
		isShown, err = n.showNewConflicts(ctx, namespace, conflicts)
	}
	if isShown || err != nil || !hasNews && isListed {
		n.dueTimes[namespace] = time.Now().Add(groupingInterval)
	}
	if err == nil {
		n.listings[namespace], n.lastError = listing{current, time.Now(), len(conflicts)}, ""
	} else if err.Error() != n.lastError && !errors.Is(err, context.Canceled) {
		n.lastError = err.Error()
		n.Logger.Warn("cannot show notifications of conflicts", "error", err)
	}
}

// getKey is unchanged by a rename or a later save.
func getKey(conflict api.Conflict) string {
	if conflict.SupersededRevision != 0 {
		return fmt.Sprint(conflict.Original.FileID, "@", conflict.SupersededRevision)
	}
	return fmt.Sprint(conflict.Copy.FileID)
}

func (n *notifier) showNewConflicts(ctx context.Context, namespaceID api.NamespaceID, conflicts []api.Conflict) (isShown bool, err error) {
	isKnown := map[string]bool{}
	for _, key := range n.state.Keys[namespaceID] {
		isKnown[key] = true
	}
	var keys []string
	var added []api.Conflict
	for _, conflict := range conflicts {
		if key := getKey(conflict); isKnown[key] {
			keys = append(keys, key)
		} else {
			added = append(added, conflict)
		}
	}
	if len(added) == 0 {
		return false, n.storeKeys(namespaceID, keys)
	}
	identity, identityError := n.Server.GetIdentity(ctx)
	namespace, err := n.Server.GetNamespace(ctx, namespaceID)
	if err = cmp.Or(identityError, err); err != nil {
		return false, err
	}
	added = slices.DeleteFunc(added, func(conflict api.Conflict) bool {
		return conflict.Copy.User != identity.User && conflict.Original.User != identity.User
	})
	for _, group := range groupConflicts(added) {
		if err := n.Show(ctx, describeGroup(namespace.Name, identity.User, group)); err != nil {
			return isShown, err
		}
		for _, conflict := range group {
			keys = append(keys, getKey(conflict))
		}
		isShown, err = true, n.storeKeys(namespaceID, keys)
	}
	return isShown, err
}

func (n *notifier) storeKeys(namespace api.NamespaceID, keys []string) error {
	if keys = slices.Sorted(slices.Values(keys)); slices.Equal(keys, n.state.Keys[namespace]) {
		return nil
	}
	if n.state.Keys[namespace] = keys; len(keys) == 0 {
		delete(n.state.Keys, namespace)
	}
	return atomicfile.WriteJSON(n.StatePath, n.state)
}
