package engine

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// linkCheck is the answer for one local content of a file. It is requested after the save, so it includes each symlink that the save can have used.
type linkCheck struct {
	contentID            block.Hash
	isComplete, isTarget bool
}

// externalLinks finds the files to which a synced symlink leads through a path outside the local tree.
type externalLinks struct {
	*syncedDirectory

	checks    map[*tree.Node]*linkCheck
	isRunning bool
	// isRequested means that one of checks waits for the next job.
	isRequested bool
}

// listLinkPaths omits the symlinks that name an entry of the local tree. mayBeNewSymlinkTarget covers those.
func (l *externalLinks) listLinkPaths() (linkPaths []string) {
	for link := range l.predecessors.symlinks {
		if !link.IsInLocalTree() {
			continue
		}
		linkPath, target := link.GetPath(tree.Local), link.Local.Target
		if path.IsAbs(target) || l.trees.FindByPath(tree.Local, path.Join(path.Dir(linkPath), target)) == nil {
			linkPaths = append(linkPaths, linkPath)
		}
	}
	slices.Sort(linkPaths)
	return linkPaths
}

// checkTarget reports whether the save of node may have gone through a retargeted symlink. It returns errPostponed until a job has the answer.
func (l *externalLinks) checkTarget(node *tree.Node) (isTarget bool, _ error) {
	if !l.state.HasRetargetedSymlink || len(l.predecessors.symlinks) == 0 || l.config.ResolveLinks == nil {
		return false, nil
	}
	check := l.checks[node]
	if check == nil || check.contentID != node.Local.ID {
		check = &linkCheck{contentID: node.Local.ID}
		l.checks[node], l.isRequested = check, true
	}
	if !check.isComplete {
		return false, errPostponed
	}
	return check.isTarget, nil
}

// launchResolution answers all waiting checks with one job. A failure makes each file a possible target.
func (l *externalLinks) launchResolution(ctx context.Context) {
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
	newJobStarter(l.config, l.Inbox)(func() { targetPaths, err = l.config.ResolveLinks(ctx, linkPaths) }, func() {
		if l.isRunning, l.queue.hasProgress = false, true; err != nil {
			l.config.Logger.Info("cannot resolve the symlinks, so a first save of another device's file gets a mark", "error", err)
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
