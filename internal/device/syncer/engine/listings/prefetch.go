package listings

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A recursive walk would take one round trip per directory. Opening a path misses only directories that contain each other,
// so repeated misses beside each other show a walk. Each quadruples the number of entries that are listed ahead of it.
const (
	// walkTimeout is the longest time between two misses of one walk.
	walkTimeout = 3 * time.Second
	// minWalkLength is the number of sideways misses from which directories are prefetched.
	minWalkLength     = 2
	minPrefetchBudget = 2048
	maxPrefetchBudget = 32768
)

type prefetcher struct {
	lastMiss     *tree.Node
	lastMissTime time.Time
	walkLength   int
	// root contains the last two misses. budget is the number of entries that may still be prefetched beneath it.
	root   *tree.Node
	budget int
}

func (p *prefetcher) isActive() bool { return p.budget > 0 }

func listRemoteAncestors(node *tree.Node) (ancestors []*tree.Node) {
	for ; node.ID != tree.RootID; node = node.Remote.Parent {
		ancestors = append(ancestors, node)
	}
	return append(ancestors, node)
}

// recordMiss takes an unlisted directory for which a caller waits.
func (t *Tracker) recordMiss(directory *tree.Node) {
	p, now := &t.prefetch, t.Now()
	previous, isRecent := p.lastMiss, now.Sub(p.lastMissTime).Abs() < walkTimeout
	if p.lastMiss, p.lastMissTime = directory, now; previous == nil || previous.Remote == nil || !isRecent {
		p.walkLength = 0
		return
	}
	ancestors, previousAncestors := listRemoteAncestors(directory), listRemoteAncestors(previous)
	root := ancestors[slices.IndexFunc(ancestors, func(ancestor *tree.Node) bool { return slices.Contains(previousAncestors, ancestor) })]
	if root == previous {
		return
	}
	if p.walkLength++; p.walkLength >= minWalkLength {
		p.root, p.budget = root, min(maxPrefetchBudget, minPrefetchBudget<<min(2*(p.walkLength-minWalkLength), 16))
	}
}

// takePrefetches returns at most maxCount queries, depth first and by name, as a sorted walk would reach their directories.
func (t *Tracker) takePrefetches(maxCount int) (queries []Query) {
	p := &t.prefetch
	if !p.isActive() || maxCount == 0 {
		return nil
	}
	var visitDirectory func(directory *tree.Node)
	visitDirectory = func(directory *tree.Node) {
		switch overflowDepth, isUnlisted := t.unlisted[directory]; {
		case len(queries) == maxCount || overflowDepth == Children || t.Selection.IsExcluded(directory):
		case isUnlisted:
			query := Query{Directory: directory, Depth: Subtree, IsBounded: true, IsPrefetch: true}
			if overflowDepth == Subtree {
				query.Depth = Children
			}
			queries = append(queries, query)
		default:
			children := slices.DeleteFunc(t.Trees.ListChildren(tree.Remote, directory), func(child *tree.Node) bool { return !child.IsDirectory() })
			slices.SortFunc(children, func(left, right *tree.Node) int { return cmp.Compare(left.Remote.Name, right.Remote.Name) })
			for _, child := range children {
				visitDirectory(child)
			}
		}
	}
	if p.root.Remote != nil {
		visitDirectory(p.root)
	}
	if len(queries) == 0 {
		p.budget = 0
	}
	p.budget -= len(queries) // Empty and oversized directories have a cost too.
	return queries
}

// ChargePrefetch reports whether a prefetched listing with entryCount entries is within the budget.
func (t *Tracker) ChargePrefetch(entryCount int) bool {
	isAccepted := t.prefetch.budget > -maxBatchLength
	t.prefetch.budget -= entryCount
	return isAccepted
}
