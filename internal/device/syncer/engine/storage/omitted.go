package storage

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A stub that was moved to an ignored path is about to be the only copy of its file, so it gets its content before the deletion is committed.

// omittedHydration is the job that hydrates the omitted stubs of one deleted subtree.
type omittedHydration struct {
	root      *tree.Node
	isRunning bool
	err       error
}

// CheckDeletable precedes the deletion of the remote subtree root. It returns workqueue.ErrPostponed while a job hydrates its omitted stubs.
func (p *Policy) CheckDeletable(ctx context.Context, root *tree.Node) error {
	if p.Stubs == nil {
		return nil
	}
	var stubPaths []string
	for _, node := range p.Trees.ListSubtree(tree.Remote, root) {
		if node.Local != nil || !node.HasFlag(tree.Placeholder) {
			continue
		}
		if omittedPath := p.Scanner.FindOmittedPath(node); omittedPath != "" {
			if info, err := p.Filesystem.Stat(omittedPath); err == nil && info.Placeholder != nil {
				stubPaths = append(stubPaths, omittedPath)
			}
		}
	}
	switch last := p.omitted; {
	case len(stubPaths) == 0:
		return nil
	case last.isRunning:
	case last.root == root && last.err != nil:
		p.omitted = omittedHydration{}
		return last.err
	default:
		p.omitted = omittedHydration{root: root, isRunning: true}
		var err error
		p.RunJob(func() { err = p.hydrateStubs(ctx, stubPaths) }, func() {
			p.omitted = omittedHydration{root: root, err: err}
			p.Queue.PushNode(root)
			p.Queue.ReportProgress()
		})
	}
	return workqueue.ErrPostponed
}

// IsHydrating reports whether a job of CheckDeletable is running.
func (p *Policy) IsHydrating() bool { return p.omitted.isRunning }

// hydrateStubs runs in a job.
func (p *Policy) hydrateStubs(ctx context.Context, stubPaths []string) error {
	for _, stubPath := range stubPaths {
		info, err := p.Filesystem.Stat(stubPath)
		if err != nil || info.Placeholder == nil {
			continue // The next CheckDeletable finds it if it has moved.
		}
		staged, err := p.Stubs.StageContent(ctx, *info.Placeholder)
		if err == nil {
			err = p.InstallStaged(staged, stubPath)
			staged.Discard()
		}
		if err != nil {
			return fmt.Errorf("stays on the server until %q, which is not synced, is downloaded: %w", stubPath, err)
		}
	}
	return nil
}
