package listings

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// siblingWindow is the number of children, from one that a caller waits for on, that are installed before other work.
const siblingWindow = 256

// ErrStopped is the result of the requests to an engine that has stopped.
var ErrStopped = errors.New("the sync engine has stopped")

// Entry is a child that is listed and not yet on disk.
type Entry struct {
	Name string
	Kind localfs.Kind
}

// Goal is the state of a directory for which a request waits.
type Goal uint8

const (
	// Listed means that the children are known. Those that the result does not have are on disk from then on.
	Listed Goal = iota
	// ChildInstalled means that the child Request.ChildName is on disk, or is known not to exist.
	ChildInstalled
	// Installed means that all children are on disk.
	Installed
)

// Request names a local directory by its path, relative to the root, and its localfs.Info.Identity.
type Request struct {
	Path      string
	Identity  uint64
	Goal      Goal
	ChildName string
}

// Result answers a request. Only one with the goal Listed has PendingEntries.
type Result struct {
	PendingEntries []Entry
	Err            error
}

type request struct {
	Request
	// results has room for the one result.
	results chan Result
	// isPrioritized means that the children of the directory have been put on top of the queue.
	isPrioritized bool
	// awaitedChild is the missing child of a prioritized request with the goal ChildInstalled.
	awaitedChild *tree.Node
}

// GateConfig holds the dependencies of a Gate.
type GateConfig struct {
	*Tracker
	Scanner    *scanner.Scanner
	Inbox      inbox.ScanRequester
	Filesystem localfs.Filesystem
}

// Gate makes other goroutines wait until a directory is complete, which means listed and installed.
// It knows directories by identity, because an application may have renamed one since the last scan.
type Gate struct {
	GateConfig
	// rootIdentity is that of the root, whose node has no fingerprint.
	rootIdentity uint64
	// incomplete holds the local directories that are not published, and identities those that are.
	incomplete tree.Set
	identities map[*tree.Node]uint64
	// attached holds the local directories that are unlisted or being installed.
	attached tree.Set
	// accepted holds the unanswered requests that precede the last scan.
	accepted []*request

	mutex sync.Mutex
	// useTimes has the last use of each complete directory, by identity.
	useTimes  map[uint64]time.Time
	posted    []*request
	isStopped bool
}

// NewGate returns a Gate that knows no complete directory yet.
func NewGate(config GateConfig) *Gate {
	gate := &Gate{
		GateConfig: config, incomplete: tree.Set{config.Trees.Root(): {}}, attached: tree.Set{},
		identities: map[*tree.Node]uint64{}, useTimes: map[uint64]time.Time{},
	}
	if config.IsOnDemand {
		root, _ := config.Filesystem.Stat(".") // The scan reports the error.
		gate.rootIdentity = root.Identity
	}
	return gate
}

// IsListed reports whether the directory with identity is known to be complete, which counts as a use. Any goroutine may call it.
func (g *Gate) IsListed(identity uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.recordUseLocked(identity)
}

func (g *Gate) recordUseLocked(identity uint64) (isComplete bool) {
	if _, isComplete = g.useTimes[identity]; isComplete {
		g.useTimes[identity] = g.Now()
	}
	return isComplete || !g.IsOnDemand
}

// PostRequest returns the channel that receives the result of posted. Any goroutine may call it.
func (g *Gate) PostRequest(posted Request) <-chan Result {
	if posted.Path == "." {
		posted.Identity = g.rootIdentity
	}
	results := make(chan Result, 1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.recordUseLocked(posted.Identity):
		results <- Result{}
	case g.isStopped:
		results <- Result{Err: ErrStopped}
	default:
		g.Inbox.RequestScan(posted.Path, false)
		g.posted = append(g.posted, &request{Request: posted, results: results})
	}
	return results
}

// RecordNewDirectory takes a directory that an application has just created. Any goroutine may call it.
func (g *Gate) RecordNewDirectory(identity uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.useTimes[identity] = g.Now()
}

// TrackDirectory follows every change of node. It withdraws a directory at once, and leaves it to AnswerRequests to publish one.
func (g *Gate) TrackDirectory(node *tree.Node) {
	if !g.IsOnDemand || !node.IsDirectory() {
		return
	}
	isIncomplete := node.Local != nil && node.HasFlag(tree.Unlisted|tree.Installing)
	g.trackDetachment(node)
	identity, isPublished := g.identities[node]
	isWithdrawn := isPublished && (isIncomplete || node.Local == nil || identity != node.Fingerprint.Identity)
	g.incomplete.SetMembership(node, node.Local != nil && !node.HasFlag(tree.Unlisted) && (isWithdrawn || !isPublished))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isWithdrawn {
		delete(g.identities, node)
		delete(g.useTimes, identity)
	}
	if isIncomplete {
		delete(g.useTimes, node.Fingerprint.Identity)
	}
}

// trackDetachment records an incomplete directory that leaves the local tree, and may still be on disk at an ignored path.
func (g *Gate) trackDetachment(node *tree.Node) {
	_, isRecorded := g.State.DetachedDirectories.FindRecord(node.Fingerprint.Identity)
	switch {
	case node.Local != nil && isRecorded:
		g.State.DetachedDirectories.DeleteRecord(node.Fingerprint.Identity)
	case node.Local == nil && g.attached.Contains(node) && node.HasFlag(tree.Unlisted|tree.Installing) && node.Fingerprint.Identity != 0:
		g.State.DetachedDirectories.SetRecord(node.Fingerprint.Identity, node.ID)
	}
	g.attached.SetMembership(node, node.Local != nil && node.HasFlag(tree.Unlisted|tree.Installing))
}

// admitOmittedDirectory takes a request for a directory that is not synced. One that was never complete would look empty, so it is removed instead.
// If it has entries, only the first request fails. From then on it is a directory of this device alone.
func (g *Gate) admitOmittedDirectory(current *request) error {
	if _, isIncomplete := g.State.DetachedDirectories.FindRecord(current.Identity); isIncomplete {
		g.State.DetachedDirectories.DeleteRecord(current.Identity)
		_ = g.Filesystem.RemoveDirectory(current.Path)
		return errors.New("it became ignored before its entries were downloaded; they are only on the server")
	}
	g.RecordNewDirectory(current.Identity)
	return nil
}

// AcceptRequests precedes the scan of a step, which therefore covers the path of each accepted request.
func (g *Gate) AcceptRequests() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.accepted, g.posted = append(g.accepted, g.posted...), nil
}

// findDirectory returns nil if the local tree lacks the directory of current.
func (g *Gate) findDirectory(current *request) *tree.Node {
	node := g.Trees.FindByPath(tree.Local, current.Path)
	if node == nil || node.ID != tree.RootID && (!node.IsDirectory() || node.Fingerprint.Identity != current.Identity) {
		return nil
	}
	return node
}

// DemandListings follows the scan of a step. It has the follower list what the requests wait for.
func (g *Gate) DemandListings() {
	clear(g.demanded)
	for _, current := range g.accepted {
		if directory := g.findDirectory(current); directory != nil && directory.HasFlag(tree.Unlisted) && !g.demanded.Contains(directory) {
			g.demanded[directory] = struct{}{}
			g.recordMiss(directory)
		}
	}
}

// findListedDirectory returns nil unless the directory of current has a remote entry with all its children.
func (g *Gate) findListedDirectory(current *request) *tree.Node {
	if directory := g.findDirectory(current); directory != nil && directory.Remote != nil && !directory.HasFlag(tree.Unlisted) && g.State.HasRemoteTree {
		return directory
	}
	return nil
}

// PrioritizeRequests precedes a planning pass. It puts the children that callers wait for on top of the queue, and answers those who wait for a listing.
func (g *Gate) PrioritizeRequests() {
	g.accepted = slices.DeleteFunc(g.accepted, func(current *request) bool {
		directory := g.findListedDirectory(current)
		if directory == nil || current.isPrioritized {
			return false
		}
		missing := g.listAwaitedChildren(current, directory)
		if current.Goal == ChildInstalled && len(missing) > 0 { // Node IDs follow the order of a listing, as the next lookups probably will.
			current.awaitedChild = missing[0]
			for offset := tree.NodeID(1); offset < siblingWindow; offset++ {
				if node := g.Trees.FindByID(missing[0].ID + offset); node != nil && node.Remote != nil && node.Remote.Parent == directory && g.isMissing(node) {
					missing = append(missing, node)
				}
			}
		}
		for _, child := range slices.Backward(missing) {
			g.Queue.PushNode(child)
		}
		if current.isPrioritized = true; current.Goal != Listed {
			return false
		}
		var result Result
		for _, child := range missing {
			result.PendingEntries = append(result.PendingEntries, Entry{child.Remote.Name, child.Kind})
		}
		current.results <- result
		return true
	})
}

// AnswerChildRequests follows the actions for child, so that no lookup waits for the rest of the step. It reports whether one still waits for child.
func (g *Gate) AnswerChildRequests(child *tree.Node) (isAwaited bool) {
	g.accepted = slices.DeleteFunc(g.accepted, func(current *request) bool {
		if current.awaitedChild != child {
			return false
		}
		if directory := g.findListedDirectory(current); directory == nil || len(g.listAwaitedChildren(current, directory)) > 0 {
			isAwaited = true
			return false
		}
		current.results <- Result{}
		return true
	})
	return isAwaited
}

// listAwaitedChildren returns the missing children of directory that current is about.
func (g *Gate) listAwaitedChildren(current *request, directory *tree.Node) (children []*tree.Node) {
	if current.Goal != ChildInstalled {
		children = g.Trees.ListChildren(tree.Remote, directory)
	} else if child := g.Trees.FindChild(tree.Remote, tree.Location{Parent: directory, Name: current.ChildName}); child != nil {
		children = append(children, child)
	}
	return slices.DeleteFunc(children, func(child *tree.Node) bool { return !g.isMissing(child) })
}

func (g *Gate) hasMissingChild(directory *tree.Node) bool {
	return slices.ContainsFunc(g.Trees.ListChildren(tree.Remote, directory), g.isMissing)
}

// isComplete also takes a new local directory, which may be about to merge with a remote one.
func (g *Gate) isComplete(directory *tree.Node) bool {
	switch {
	case !g.State.HasRemoteTree || !directory.IsInLocalTree():
		return false
	case directory.ID == tree.RootID:
		return g.State.IsRootInstalled || !g.hasMissingChild(directory)
	case directory.Remote != nil:
		return !directory.HasFlag(tree.Unlisted) && (!directory.HasFlag(tree.Installing) || !g.hasMissingChild(directory))
	}
	if counterpart := g.Trees.FindRemoteCounterpart(directory); counterpart != nil && counterpart.Local == nil {
		return !counterpart.HasFlag(tree.Unlisted | tree.Installing)
	}
	parent := directory.Local.Parent
	return !parent.HasFlag(tree.Unlisted) && (parent.Remote != nil || g.isComplete(parent))
}

// PublishDirectories lets requests for the directories that have become complete pass without a step.
func (g *Gate) PublishDirectories() {
	if !g.IsOnDemand {
		return
	}
	for _, directory := range tree.ListSortedNodes(g.incomplete) {
		if !g.isComplete(directory) {
			continue
		}
		identity := directory.Fingerprint.Identity
		if directory.ID == tree.RootID {
			g.State.IsRootInstalled, identity = true, g.rootIdentity
		} else if directory.HasFlag(tree.Installing) {
			directory.SetFlag(tree.Installing, false)
			g.Trees.MarkChanged(directory)
		}
		delete(g.incomplete, directory)
		g.identities[directory] = identity
		g.RecordNewDirectory(identity)
	}
}

// AnswerRequests ends a step. obstacle is the reason why the engine can neither list nor install anything, or nil.
func (g *Gate) AnswerRequests(obstacle error) {
	g.PublishDirectories()
	g.accepted = slices.DeleteFunc(g.accepted, func(current *request) bool {
		isDone, err := g.checkRequest(current)
		if !isDone && err == nil {
			err = obstacle
		}
		if err != nil {
			current.results <- Result{Err: fmt.Errorf("list %q: %w", current.Path, err)}
		} else if isDone {
			current.results <- Result{}
		}
		return isDone || err != nil
	})
}

func (g *Gate) checkRequest(current *request) (isDone bool, err error) {
	directory := g.findDirectory(current)
	if directory == nil {
		info, err := g.Filesystem.Stat(current.Path)
		switch {
		case err != nil:
			return false, err
		case info.Identity != current.Identity || info.Kind != localfs.KindDirectory:
			return false, localfs.ErrChanged
		case g.Scanner.IsOmitted(current.Path, info):
			err = g.admitOmittedDirectory(current)
			return err == nil, err
		}
		g.Inbox.RequestScan(current.Path, false)
		return false, nil
	}
	if _, isPublished := g.identities[directory]; isPublished {
		g.RecordNewDirectory(current.Identity) // After an exchange, the former node of that identity may have withdrawn it.
		return true, nil
	}
	if directory.HasFlag(tree.Unlisted) {
		g.demanded[directory] = struct{}{} // The next step follows at once.
	}
	missing := g.listAwaitedChildren(current, directory)
	if index := slices.IndexFunc(missing, g.Queue.IsBlocked); index >= 0 {
		return false, fmt.Errorf("%q cannot be created: %s", missing[index].Remote.Name, g.Queue.GetReason(missing[index]))
	}
	return current.Goal == ChildInstalled && len(missing) == 0 && g.findListedDirectory(current) != nil, nil
}

// Stop fails the requests that wait, and the later ones that would.
func (g *Gate) Stop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, current := range slices.Concat(g.accepted, g.posted) {
		current.results <- Result{Err: ErrStopped}
	}
	g.accepted, g.posted, g.isStopped = nil, nil, true
}
