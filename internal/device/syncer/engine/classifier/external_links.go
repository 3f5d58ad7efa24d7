package classifier

import (
	"context"
	"log/slog"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// linkCheck is the answer for one local content of a file. It is requested after the save, so it includes each symlink that the save can have used.
type linkCheck struct {
	contentID            block.Hash
	isComplete, isTarget bool
}

// LinkCheckerConfig holds the dependencies of a LinkChecker.
type LinkCheckerConfig struct {
	Trees        *tree.Tree
	State        *statedb.State
	Logger       *slog.Logger
	RunJob       inbox.JobRunner
	ResolveLinks func(ctx context.Context, linkPaths []string) (targetPaths []string, err error)
	Queue        interface{ ReportProgress() }
	Predecessors interface{ GetSymlinks() tree.Set }
}

// LinkChecker finds the files to which a synced symlink leads through a path outside the local tree.
type LinkChecker struct {
	LinkCheckerConfig
	checks    map[*tree.Node]*linkCheck
	isRunning bool
	// isRequested means that one of checks waits for the next job.
	isRequested bool
}

// NewLinkChecker returns a LinkChecker that tracks no node yet.
func NewLinkChecker(config LinkCheckerConfig) *LinkChecker {
	return &LinkChecker{LinkCheckerConfig: config, checks: map[*tree.Node]*linkCheck{}}
}

// IsResolving reports whether a job is running.
func (l *LinkChecker) IsResolving() bool { return l.isRunning }

func (l *LinkChecker) forgetNode(node *tree.Node) { delete(l.checks, node) }

// listLinkPaths omits the symlinks that name an entry of the local tree. Package predecessors covers those.
func (l *LinkChecker) listLinkPaths() (linkPaths []string) {
	for link := range l.Predecessors.GetSymlinks() {
		if !link.IsInLocalTree() {
			continue
		}
		linkPath, target := link.GetPath(tree.Local), link.Local.Target
		if path.IsAbs(target) || l.Trees.FindByPath(tree.Local, path.Join(path.Dir(linkPath), target)) == nil {
			linkPaths = append(linkPaths, linkPath)
		}
	}
	slices.Sort(linkPaths)
	return linkPaths
}

// checkTarget reports whether the save of node may have gone through a retargeted symlink. It returns workqueue.ErrPostponed until a job has the answer.
func (l *LinkChecker) checkTarget(node *tree.Node) (isTarget bool, _ error) {
	if !l.State.HasRetargetedSymlink || len(l.Predecessors.GetSymlinks()) == 0 || l.ResolveLinks == nil {
		return false, nil
	}
	check := l.checks[node]
	if check == nil || check.contentID != node.Local.ID {
		check = &linkCheck{contentID: node.Local.ID}
		l.checks[node], l.isRequested = check, true
	}
	if !check.isComplete {
		return false, workqueue.ErrPostponed
	}
	return check.isTarget, nil
}

// LaunchResolution answers all waiting checks with one job. A failure makes each file a possible target.
func (l *LinkChecker) LaunchResolution(ctx context.Context) {
	if l.isRunning || !l.isRequested {
		return
	}
	waiting := map[*tree.Node]*linkCheck{}
	for node, check := range l.checks {
		if !check.isComplete {
			waiting[node] = check
		}
	}
	l.isRunning, l.isRequested = true, false
	linkPaths := l.listLinkPaths()
	var targetPaths []string
	var err error
	l.RunJob(func() { targetPaths, err = l.ResolveLinks(ctx, linkPaths) }, func() {
		l.Queue.ReportProgress()
		if l.isRunning = false; err != nil {
			l.Logger.Info("cannot resolve the symlinks, so a first save of another device's file gets a mark", "error", err)
		}
		isTarget := map[string]bool{".": err != nil}
		for _, targetPath := range targetPaths {
			isTarget[api.FoldName(targetPath)] = true
		}
		for node, check := range waiting {
			check.isComplete, check.isTarget = true, isTarget["."]
			for ; node.IsInLocalTree() && node.ID != tree.RootID; node = node.Local.Parent {
				check.isTarget = check.isTarget || isTarget[api.FoldName(node.GetPath(tree.Local))]
			}
		}
	})
}
