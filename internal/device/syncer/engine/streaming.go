package engine

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/sequences"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/streaming"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func (e *Engine) addStreaming(runJob inbox.JobRunner) {
	config := e.config
	e.transfers.IsSequential = config.MaxConcurrentFsyncs == 0
	e.sequences = &sequences.Sizer{Trees: e.trees, Now: config.Now}
	e.sender = &streaming.Sender{
		Trees: e.trees, State: e.state, Transfers: e.transfers, Scanner: e.scanner, Rules: e.rules, Holds: e.holds, Now: config.Now, RunJob: runJob,
		MinSize: config.MinStreamedSize, IDPrefix: rand.Text() + "-", Sequences: e.sequences,
	}
	e.prefetcher = &streaming.Prefetcher{
		Trees: e.trees, State: e.state, Transfers: e.transfers, Volumes: e.volumes, Sender: e.sender, Filesystem: config.Filesystem, Logger: config.Logger,
		Now: config.Now, RunJob: runJob, IsSubdirectory: config.RootID != 0, StoresContent: e.storesContent,
	}
}

// storesContent is streaming.Prefetcher.StoresContent.
func (e *Engine) storesContent(directory *tree.Node, filePath string) bool {
	if capabilities, _ := e.volumes.GetCapabilities(directory); !capabilities.HasExclusiveRename && !e.config.AllowsUnsafeRenames {
		return false
	}
	if e.scanner.IsIgnored(filePath, false) || e.selection.ValidateLocalPath(filePath) != nil {
		return false
	}
	if current := e.trees.FindByPath(tree.Remote, filePath); current != nil && !current.IsDirectory() {
		return e.storage.NeedsContent(current)
	}
	return e.config.Stubs == nil || directory.IsPinned()
}

// runStreaming ends each step, and returns idleTime or an earlier time.
func (e *Engine) runStreaming(ctx context.Context, idleTime time.Duration) time.Duration {
	isActive := e.state.HasRemoteTree && e.local.GetPauseError() == nil && e.session.GetOfflineError() == nil
	hints := e.TakeHints()
	if hints.HasPurge {
		e.prefetcher.DeletePrefetches()
	}
	e.prefetcher.RunStep(ctx, hints.Announcements, isActive)
	return e.sender.RunStep(ctx, isActive, idleTime)
}
