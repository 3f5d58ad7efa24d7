package follower

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// The ignore file at the top of a namespace applies to every device. One that syncs a subdirectory keeps a copy in its state.

// trackProjectRules takes a change that is not yet converted for a subdirectory.
func (f *Follower) trackProjectRules(change api.Change) {
	if change.Path == ignore.FileName || change.FileID == f.projectRulesID {
		f.hasProjectRules = false
	}
}

// updateProjectRules returns errScanPending if the rules have changed, because nothing may be planned before a scan has applied them.
func (f *Follower) updateProjectRules(ctx context.Context) error {
	if f.RootID == 0 {
		return nil
	}
	if !f.hasProjectRules {
		patterns, err := f.readProjectPatterns(ctx)
		if err != nil {
			return fmt.Errorf("read the project's %s: %w", ignore.FileName, err)
		}
		f.State.ProjectPatterns, f.hasProjectRules = patterns, true
	}
	hasChanged := f.Selection.SetProjectPatterns(f.State.ProjectPatterns, f.State.RootPath)
	if f.Selection.IsRootIgnored() {
		return fmt.Errorf("the project's %s ignores the synced directory %q, so nothing is synced", ignore.FileName, f.State.RootPath)
	} else if hasChanged {
		return errScanPending
	}
	return nil
}

func (f *Follower) readProjectPatterns(ctx context.Context) ([]byte, error) {
	file, err := f.Session.StatEntry(ctx, 0, ignore.FileName)
	switch f.projectRulesID = file.FileID; {
	case remote.IsGone(err), err == nil && (file.Kind != api.KindFile || file.Path != ignore.FileName):
		return nil, nil
	case err != nil:
		return nil, err
	case file.Size > ignore.MaxFileBytes:
		return nil, fmt.Errorf("it has %d bytes, and the limit is %d", file.Size, ignore.MaxFileBytes)
	}
	patterns, isFound, err := f.Transfers.ReadVersion(ctx, transfer.Version{Content: tree.ConvertContent(file, nil), FileID: file.FileID, Revision: file.Revision})
	if err == nil && !isFound {
		err = fmt.Errorf("revision %d is no longer on the server", file.Revision)
	}
	return patterns, err
}
