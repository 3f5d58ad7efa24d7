package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A stub that was moved to an ignored path is the only copy of its file once its revision is deleted or superseded, and purged.
// So it gets its content whatever happens to its node. Its record, stub.Omitted, lasts until then.

// omittedRetryDelay follows a job in which a hydration has failed.
const omittedRetryDelay = 2 * time.Second

// omittedStubs are the stubs that wait for their content.
type omittedStubs struct {
	// paths and failures are indexed by identity. hasValidPaths is false if a search is due.
	paths                    map[uint64]string
	failures                 map[uint64]error
	hasValidPaths, isRunning bool
	retryTime                time.Time
	// deletions holds, by identity, the nodes whose deletion has failed for such a stub. Status lists that deletion instead.
	deletions map[uint64]*tree.Node
}

// findOmittedStubs follows each complete scan, which covers the records up to endSeq.
func (p *Policy) findOmittedStubs(endSeq uint64) {
	for _, identity := range p.Scanner.TakeDepartedStubs() {
		p.recordOmission(identity)
	}
	if p.omitted.hasValidPaths {
		return
	}
	identities := p.Stubs.ListOmissions()
	if p.omitted.paths, p.omitted.hasValidPaths = nil, true; len(identities) > 0 {
		p.omitted.paths = p.Scanner.FindOmittedStubs()
	} else {
		clear(p.omitted.deletions)
	}
	for _, identity := range identities {
		if p.omitted.paths[identity] != "" {
			continue
		} else if !p.Stubs.ClearOmission(identity, endSeq) {
			p.omitted.hasValidPaths = false // The search may have missed a stub that has moved again.
		}
	}
}

func (p *Policy) recordOmission(identity uint64) {
	if p.Stubs.GetChange(identity)&stub.Omitted == 0 {
		p.Stubs.RecordOmission(identity)
		p.omitted.hasValidPaths, p.omitted.retryTime = false, time.Time{}
	}
}

// HydrateOmittedStubs follows each planning pass. One job at a time serves all of them.
func (p *Policy) HydrateOmittedStubs(ctx context.Context) {
	if len(p.omitted.paths) == 0 || p.omitted.isRunning || p.Now().Before(p.omitted.retryTime) {
		return
	}
	paths, failures := p.omitted.paths, map[uint64]error{}
	p.omitted.isRunning = true
	p.RunJob(func() {
		for _, identity := range slices.Sorted(maps.Keys(paths)) {
			if err := p.hydrateStub(ctx, identity, paths[identity]); err != nil && !errors.Is(err, localfs.ErrChanged) {
				failures[identity] = fmt.Errorf("%q is not synced, and cannot be downloaded to keep it on this device: %w", paths[identity], err)
			}
		}
	}, func() {
		// A search is needed only for the stubs that are no longer at their paths.
		p.omitted.isRunning, p.omitted.failures = false, failures
		p.omitted.hasValidPaths = p.omitted.hasValidPaths && len(failures) == len(paths)
		if len(failures) > 0 {
			p.omitted.retryTime = p.Now().Add(omittedRetryDelay)
		}
		p.Queue.ReportProgress()
	})
}

// hydrateStub runs in a job.
func (p *Policy) hydrateStub(ctx context.Context, identity uint64, stubPath string) error {
	info, err := p.Filesystem.Stat(stubPath)
	if localfs.IsAbsent(err) || err == nil && (info.Placeholder == nil || info.Identity != identity) {
		return localfs.ErrChanged
	} else if err != nil {
		return err
	}
	staged, err := p.Stubs.StageContent(ctx, *info.Placeholder)
	if err != nil {
		return err
	}
	defer staged.Discard()
	return p.InstallStaged(staged, stubPath)
}

// CheckDeletable precedes the deletion of the remote subtree root. It returns workqueue.ErrPostponed until its omitted stubs are hydrated.
func (p *Policy) CheckDeletable(root *tree.Node) (err error) {
	if p.Stubs == nil {
		return nil
	}
	for _, node := range p.Trees.ListSubtree(tree.Remote, root) {
		if node.Local != nil || !node.HasFlag(tree.Placeholder) {
			continue
		}
		if omittedPath := p.Scanner.FindOmittedPath(node); omittedPath != "" {
			if info, statErr := p.Filesystem.Stat(omittedPath); statErr == nil && info.Placeholder != nil {
				if failure := p.omitted.failures[info.Identity]; failure != nil {
					p.omitted.deletions[info.Identity] = node
					return fmt.Errorf("stays on the server, because %w", failure)
				}
				p.recordOmission(info.Identity) // A power loss may have lost the record.
				err = workqueue.ErrPostponed
			}
		}
	}
	return err
}

// IsHydrating reports whether an omitted stub is about to get its content.
func (p *Policy) IsHydrating() bool { return p.omitted.isRunning }

// ReportOmittedStubs adds the stubs that wait for their content to report.
func (p *Policy) ReportOmittedStubs(report *status.Report) {
	for _, identity := range slices.Sorted(maps.Keys(p.omitted.paths)) {
		if node := p.omitted.deletions[identity]; node != nil && node.IsDeletedLocally() {
			continue
		} else if failure := p.omitted.failures[identity]; failure != nil {
			report.AddBlocked(p.omitted.paths[identity], failure.Error())
		} else {
			report.AddPending(p.omitted.paths[identity], "downloading to keep it on this device")
		}
	}
}
