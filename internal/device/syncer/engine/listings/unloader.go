package listings

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	// DefaultMaxNodeCount is the size of the trees above which the idle directories of an on-demand directory are unloaded.
	DefaultMaxNodeCount = 1_000_000
	// deselectedLimitDivisor gives the limit of other directories. What they unload is not selected, so nobody will wait for it.
	deselectedLimitDivisor = 100
	// minIdleTime is how long a directory stays listed after its last use.
	minIdleTime = 10 * time.Minute
	// searchInterval follows a search that has unloaded nothing.
	searchInterval = time.Minute
	// maxUnloadedPerStep is the number of nodes after which a step unloads no further directory.
	maxUnloadedPerStep = 2048
)

// Unloader makes listed directories unlisted again, least recently used first, while the trees are too large.
// It takes only a directory whose children have nothing that the server lacks, and no children of their own. Subtrees therefore shrink from their leaves.
//
// The directory is durably unlisted before its stubs are removed. After a crash in between it is listed again,
// and the absent stubs return, because package stub has no record of their removal.
type Unloader struct {
	*Gate
	Store *checkpoint.Store
	Disk  interface{ DeleteLocal(node *tree.Node) error }
	// Stubs is nil unless the directory is an on-demand one. Nothing is removed from the disk then.
	Stubs        *stub.Filesystem
	IsBusy       func(node *tree.Node) bool
	MaxNodeCount int

	// victims is the rest of the last search's result.
	victims    []*tree.Node
	searchTime time.Time
}

// UnloadDirectories follows a planning pass. It returns an error if the state cannot be saved.
func (u *Unloader) UnloadDirectories() error {
	limit := cmp.Or(u.MaxNodeCount, DefaultMaxNodeCount)
	if !u.IsOnDemand {
		limit /= deselectedLimitDivisor
	}
	if u.Trees.Len() <= limit || !u.IsPartial() || u.Queue.HasReadyNodes() || u.State.IsRestoreCheckPending {
		return nil
	}
	u.findVictims()
	var directories []*tree.Node
	for count := 0; len(u.victims) > 0 && count < min(maxUnloadedPerStep, u.Trees.Len()-limit); u.victims = u.victims[1:] {
		if directory := u.victims[0]; u.isUnloadable(directory) && u.withdrawIdleDirectory(directory) {
			u.MarkUnlisted(directory)
			directories, count = append(directories, directory), count+len(u.Trees.ListChildren(tree.Remote, directory))
		}
	}
	if len(directories) == 0 {
		return nil
	}
	u.searchTime = time.Time{} // Their parents may be next.
	if err := u.Store.SaveStateDurably(); err != nil || u.Trees.CountUnsaved() > 0 {
		return err // A directory that keeps a local child is listed again.
	}
	for _, directory := range directories {
		for _, child := range u.Trees.ListChildren(tree.Remote, directory) {
			if child.Local != nil && u.Disk.DeleteLocal(child) != nil {
				break
			}
			if u.Trees.SetRemote(child, nil); child.IsDirectory() {
				u.ForgetRemovedDirectory(child)
			}
		}
	}
	return nil
}

func (u *Unloader) findVictims() {
	if len(u.victims) > 0 || u.Now().Sub(u.searchTime).Abs() < searchInterval {
		return
	}
	u.searchTime = u.Now()
	for node := range u.Trees.All() {
		if node.IsDirectory() && u.isUnloadable(node) {
			u.victims = append(u.victims, node)
		}
	}
	useTimes := map[*tree.Node]time.Time{}
	for _, directory := range u.victims {
		useTimes[directory] = u.getUseTime(directory)
	}
	slices.SortStableFunc(u.victims, func(left, right *tree.Node) int { return useTimes[left].Compare(useTimes[right]) })
}

func (u *Unloader) isUnloadable(directory *tree.Node) bool {
	if directory.Remote == nil || directory.HasFlag(tree.Unlisted) || directory.Local != nil && (!u.IsOnDemand || u.Stubs == nil || !directory.IsAtRemotePath()) {
		return false
	}
	if !isUnchanged(directory) || u.IsBusy(directory) || u.IsUsed(directory) || u.Scanner.HasOmittedEntries(directory) || u.isNearDeselection(directory) {
		return false
	}
	children := slices.Concat(u.Trees.ListChildren(tree.Remote, directory), u.Trees.ListChildren(tree.Local, directory))
	return len(children) > 0 && !slices.ContainsFunc(children, func(child *tree.Node) bool { return !u.isDisposable(child) })
}

func isUnchanged(node *tree.Node) bool {
	return node.Remote != nil && node.Local == node.Synced && (node.Local == nil || node.IsInSync())
}

// isDisposable reports whether a listing would restore everything that the trees and the disk have of node.
func (u *Unloader) isDisposable(node *tree.Node) bool {
	const disposableFlags = tree.Placeholder | tree.Unlisted | tree.Installing | tree.AuthoredHere
	switch {
	case !isUnchanged(node) || node.Flags&^disposableFlags != 0 || node.ReadPath != nil || u.IsBusy(node):
		return false
	case node.IsDirectory() && (u.IsUsed(node) || len(u.Trees.ListSubtree(tree.Remote, node))+len(u.Trees.ListSubtree(tree.Local, node)) > 2):
		return false
	case node.Local == nil:
		return node.Base == readbase.Unused && u.Selection.IsExcluded(node)
	case node.ConflictOf != 0 || u.Stubs.GetChange(node.Fingerprint.Identity) != 0: // Such a record would make the absence a deletion.
		return false
	case node.IsDirectory():
		return u.isIdle(u.getUseTime(node)) && !u.Scanner.HasOmittedEntries(node)
	}
	return node.IsStub() || node.Kind == localfs.KindSymlink || node.Local.Size == 0
}

// isNearDeselection reports whether files that are no longer selected remain at, above or beneath directory. Status compares them with the remote tree.
func (u *Unloader) isNearDeselection(directory *tree.Node) bool {
	for key := range u.Scanner.Deselections {
		directoryPath, deselectedPath := directory.GetPath(tree.Remote)+"/", path.Clean(key)+"/"
		if strings.HasPrefix(deselectedPath, directoryPath) || strings.HasPrefix(directoryPath, key+"/") {
			return true
		}
	}
	return false
}

func (g *Gate) isIdle(useTime time.Time) bool { return g.Now().Sub(useTime).Abs() >= minIdleTime }

// getUseTime returns the zero time unless directory is published.
func (g *Gate) getUseTime(directory *tree.Node) time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.useTimes[g.identities[directory]]
}

// withdrawIdleDirectory reports whether no request has passed for directory within minIdleTime. Later ones then wait for a step.
func (g *Gate) withdrawIdleDirectory(directory *tree.Node) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	identity, isPublished := g.identities[directory]
	if directory.Local != nil && (!isPublished || !g.isIdle(g.useTimes[identity])) {
		return false
	}
	delete(g.useTimes, identity)
	return true
}
