package install

import (
	"context"
	"errors"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// A hydration or an eviction keeps the content and the identity of a file. It is therefore no replacement for the bases of later saves.

// takeStagedFile returns the staged remote version of node if that is a stub as isStub says. Otherwise it starts the job for it, and returns nil.
func (w *Writer) takeStagedFile(ctx context.Context, node *tree.Node, isStub bool) (*transfer.File, error) {
	version, staged := w.Jobs.FindInstallableDownload(node)
	if version != node.Remote || staged.IsStub != isStub {
		return nil, w.Jobs.StartJob(ctx, jobs.Download, node)
	}
	w.Jobs.DropDownloads(node)
	return staged, nil
}

// HydrateFile executes planner.Hydrate. A job stages the content first.
func (w *Writer) HydrateFile(ctx context.Context, node *tree.Node) error {
	current, err := w.Volumes.StatNode(node)
	if err != nil {
		return err
	}
	stubPath := node.GetPath(tree.Local)
	file, err := w.takeStagedFile(ctx, node, false)
	if file == nil {
		return err
	}
	staged := w.Storage.Stubs.AdoptDownload(file)
	defer staged.Discard()
	w.Store.MarkUnsynced(node.Local.Parent)
	if err := w.Storage.InstallStaged(staged, stubPath); err != nil {
		return err
	}
	installed, err := w.Filesystem.Stat(stubPath)
	if err != nil || !installed.MatchesAfterRename(current) || installed.Permissions != current.Permissions || w.Filesystem.IsOpen(stubPath, localfs.OpenForWriting) {
		return localfs.ErrChanged // The scan has it hashed.
	}
	w.setStoredForm(node, installed.Fingerprint(), installed.Placeholder)
	return nil
}

func (w *Writer) setStoredForm(node *tree.Node, fingerprint localfs.Fingerprint, placeholder *localfs.Placeholder) {
	node.Fingerprint, node.Verification = fingerprint, tree.Verified
	node.SetPlaceholder(placeholder)
	w.Trees.MarkChanged(node)
}

// EvictFile executes planner.Evict. The displaced file goes through retention. No user waits for it, so a failure only postpones it.
func (w *Writer) EvictFile(ctx context.Context, node *tree.Node) error {
	err := w.replaceWithStub(ctx, node)
	if err == nil || errors.Is(err, workqueue.ErrPostponed) {
		return err
	}
	if w.Storage.PostponeStub(node); errors.Is(err, localfs.ErrChanged) {
		w.Inbox.RequestScan(node.GetPath(tree.Local), false)
	}
	return nil
}

func (w *Writer) replaceWithStub(ctx context.Context, node *tree.Node) error {
	current, err := w.checkReplaceable(node)
	if err != nil {
		return err
	}
	if current.HasOtherLinks || !node.IsStub() && w.Scanner.GetRecordedChange(node) != 0 { // Such a record would also explain a later change of the stub.
		return staging.ErrInUse
	}
	staged, err := w.takeStagedFile(ctx, node, true)
	if staged == nil {
		return err
	}
	targetPath, err := w.prepareLocation(node.Local.Location)
	if err != nil {
		return err
	}
	area := w.Volumes.GetStagingArea(node.Local.Parent)
	area.Origins = w.describeOrigins(node, nil)
	var fingerprint localfs.Fingerprint
	err = w.Storage.Stubs.ReplaceInPlace(staged.Path, targetPath, node.Fingerprint, func() (err error) {
		fingerprint, err = area.InstallFile(staged.Path, targetPath, &current)
		return err
	})
	if err == nil {
		w.setStoredForm(node, fingerprint, w.readPlaceholder(node))
	}
	return err
}

// readPlaceholder returns nil unless the local file of node is a stub. If that has changed since its installation, a scan follows.
func (w *Writer) readPlaceholder(node *tree.Node) *localfs.Placeholder {
	if w.Storage.Stubs == nil || node.Kind != localfs.KindFile {
		return nil
	}
	info, err := w.Filesystem.Stat(node.GetPath(tree.Local))
	if err != nil || info.Fingerprint() != node.Fingerprint {
		w.Inbox.RequestScan(node.GetPath(tree.Local), false)
	}
	return info.Placeholder
}

// RepairStubs follows each scan. It replaces what remains of damaged stubs at once, also offline, because the drive would serve those bytes.
// If the synced content is no longer current, reads fail until its successor is installed.
func (w *Writer) RepairStubs() {
	if w.Store.IsReadOnly {
		return
	}
	for _, node := range w.Storage.TakeReplacedStubs() {
		if isDamaged, _ := w.isDamagedStub(node); isDamaged && node.Synced != nil { // Otherwise DistrustChange removes it.
			w.rewriteStub(node, w.Storage.DescribeSyncedContent(node), node.Synced.ModifiedTime)
		}
	}
	for _, node := range w.Scanner.TakeForeignStubs() {
		if node.Local == nil {
			continue
		}
		data, _ := w.Volumes.ReadLocalFile(node) // Its hash reports the error.
		if placeholder := w.Storage.Stubs.DecodeForeignStub(data); placeholder != nil {
			w.rewriteStub(node, *placeholder, node.Local.ModifiedTime)
		}
	}
}

// rewriteStub needs no job, and leaves the trees to a scan.
func (w *Writer) rewriteStub(node *tree.Node, placeholder localfs.Placeholder, modifiedTime int64) {
	targetPath := node.GetPath(tree.Local)
	staged, err := w.Storage.Stubs.StageStub(placeholder, modifiedTime, targetPath)
	defer staged.Discard()
	if err == nil {
		w.Store.MarkUnsynced(node.Local.Parent)
		w.Inbox.RequestScan(targetPath, false)
		err = w.Storage.Stubs.ReplaceInPlace(staged.Path, targetPath, node.Fingerprint, func() error { return w.Filesystem.Exchange(staged.Path, targetPath) })
	}
	if err != nil {
		node.SetFlag(tree.Unrecorded, true)
		w.Trees.MarkChanged(node)
	}
}

func (w *Writer) isDamagedStub(node *tree.Node) (bool, error) {
	if node.Kind != localfs.KindFile || node.IsStub() || node.Local.Size > stub.Size {
		return false, nil
	}
	data, err := w.Volumes.ReadLocalFile(node)
	return err == nil && w.Storage.Stubs.IsDamagedStub(data), err
}

// DistrustChange executes planner.Distrust. What remains of a damaged stub is removed, and any other content conflicts with the server's.
func (w *Writer) DistrustChange(node *tree.Node) error {
	if !node.HasKnownData() {
		if isRemoved, err := w.removeDamagedStub(node); isRemoved || err != nil {
			return err
		}
		if node.Synced != nil && node.Synced.ID != readbase.UnknownContentID {
			w.Store.AddNotice(node.GetPath(tree.Local), "was changed in the cache directory, or just before a power loss; that version is kept as a conflict")
			_ = w.Copies.DiscardBase(node) // The result only says that the planner decides again.
		}
	}
	node.SetFlag(tree.Unrecorded, false)
	w.Trees.MarkChanged(node)
	return nil
}

func (w *Writer) removeDamagedStub(node *tree.Node) (isRemoved bool, _ error) {
	if isDamaged, err := w.isDamagedStub(node); !isDamaged {
		return false, err
	}
	if err := w.removeFile(node); err != nil { // Retention expects the content ID of the local entry.
		return false, err
	}
	w.Store.MarkUnsynced(node.Local.Parent)
	node.SetFlag(tree.Unrecorded, false)
	w.Trees.SetEntries(node, nil, nil, node.Remote)
	return true, nil
}

// AbandonChange executes planner.AbandonChange. The server's version then replaces the local one, until a device that has the content resubmits it.
func (r *ConflictResolver) AbandonChange(document *tree.Node, members []*tree.Node) {
	r.Store.AddNotice(document.GetDisplayPath(), "had a version that was never downloaded here, and that the server no longer has")
	for _, member := range members {
		member.SetFlag(tree.OverwrittenByMove|tree.UnsentConflict, false)
		r.Jobs.ForgetNode(member)
		r.Trees.SetSynced(member, member.Local)
	}
}
