package install

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// ErrPerEntry means that a package or group is staged and unused, and cannot change in one step. The caller executes the actions of its members at once.
var ErrPerEntry = errors.New("the document is updated entry by entry")

// PackageDownloaderConfig holds the dependencies of a PackageDownloader.
type PackageDownloaderConfig struct {
	Trees      *tree.Tree
	Scanner    *scanner.Scanner
	Retained   *retention.Store
	Inbox      interface{ RequestNodeScan(node *tree.Node) }
	Store      interface{ MarkUnsynced(directory *tree.Node) }
	Selection  interface{ IsExcluded(node *tree.Node) bool }
	Accesses   *access.Log
	Volumes    *volumes.Table
	Jobs       *jobs.Scheduler
	Disk       *Writer
	Filesystem localfs.Filesystem
	IsBusy     func(*tree.Node) bool
	Usage      interface {
		CheckDisplaceable(root *tree.Node) error
		CheckUnused(root *tree.Node) error
	}
	Permissions interface {
		RecordModeChange(node *tree.Node, isExecutable bool)
	}
}

// PackageDownloader stages and installs whole versions of packages and groups.
type PackageDownloader struct {
	PackageDownloaderConfig
	versions map[*tree.Node]packageVersion // By root.
}

// NewPackageDownloader returns a PackageDownloader that tracks no node yet.
func NewPackageDownloader(config PackageDownloaderConfig) *PackageDownloader {
	return &PackageDownloader{PackageDownloaderConfig: config, versions: map[*tree.Node]packageVersion{}}
}

// stageMembers starts a job for each file of version that is neither on disk nor staged, and then returns workqueue.ErrPostponed.
func (d *PackageDownloader) stageMembers(ctx context.Context, version packageVersion) (err error) {
	for _, member := range version.nodes {
		state := version.states[member]
		if member.Kind != localfs.KindFile || !version.needsDownload(member) || d.Jobs.FindStagedPath(member, state.Remote) != "" || d.Selection.IsExcluded(member) {
			continue
		}
		if err = workqueue.ErrPostponed; !d.Jobs.IsRunning(member) {
			// If its lane is full, a later pass starts it.
			if d.Jobs.StartDownload(ctx, member, state) == nil && version.isWinner() {
				version.downloadCounts[member]++
			}
		}
	}
	return err
}

// DownloadPackage replaces a package in one step, once all its changed files are staged.
func (d *PackageDownloader) DownloadPackage(ctx context.Context, root *tree.Node, members []*tree.Node) (err error) {
	for _, member := range members {
		if member.Local != nil {
			d.Permissions.RecordModeChange(member, member.Local.IsExecutable)
		}
	}
	crossings := d.listCrossings(root, members)
	if len(crossings) > 0 {
		delete(d.versions, root) // They are those of the newest version.
	}
	version := d.selectPackageVersion(root, d.Trees.ListSubtree(tree.Remote, root), d.versions[root].isCopied && d.versions[root].isWinner())
	if version.isCopied = version.isCopied || version.isWinner(); d.hasFailedDownload(version) {
		version.downloadCounts = nil
	}
	d.versions[root] = version
	if err := cmp.Or(d.stageMembers(ctx, version), d.stageCrossings(ctx, crossings)); err != nil {
		return err
	}
	var current staging.Snapshot
	if root.Local != nil {
		if err := d.Usage.CheckDisplaceable(root); err != nil {
			return err
		}
		if current, err = d.takeVerifiedSnapshot(root); err != nil {
			return err
		}
	}
	if len(crossings) > 0 {
		delete(d.versions, root)
		return d.applyCrossings(crossings)
	}
	delete(d.versions, root)
	err = d.installPackage(root, version, current)
	if errors.Is(err, staging.ErrCannotLink) && d.canExchangePackage(root, current) {
		if err := d.checkSpaceForCopy(root, version); err != nil {
			return err
		} else if version.isCopied {
			return errors.New("this volume cannot link the unchanged files of the package, and copying them has failed")
		}
		version.isCopied, version.downloadCounts = true, map[*tree.Node]int{}
		d.versions[root] = version
		return d.DownloadPackage(ctx, root, members)
	}
	if errors.Is(err, ErrPerEntry) || errors.Is(err, staging.ErrCannotLink) {
		return ErrPerEntry
	}
	d.Jobs.DropDownloads(slices.Concat(members, version.nodes)...)
	return err
}

// canExchangePackage is false if the local package root, whose metadata is current, is read-only or has a mount point.
func (d *PackageDownloader) canExchangePackage(root *tree.Node, current staging.Snapshot) bool {
	isMountPoint := func(member *tree.Node) bool { return member.HasFlag(tree.MountPoint) }
	return root.Local != nil && current["."].Permissions&0o200 != 0 && !slices.ContainsFunc(d.Trees.ListSubtree(tree.Local, root), isMountPoint)
}

// DeletePackage removes a package in one step, unless it has ignored entries, which stay.
func (d *PackageDownloader) DeletePackage(root *tree.Node, members []*tree.Node) error {
	if err := d.Usage.CheckDisplaceable(root); err != nil {
		return err
	}
	current, err := d.Volumes.GetStagingArea(root.Local.Parent).TakeSnapshot(root.GetPath(tree.Local))
	if err = cmp.Or(err, d.Volumes.CheckScanned(root)); err != nil {
		return err
	}
	differs := func(member *tree.Node) bool {
		return member.HasFlag(tree.MountPoint) || current[tree.GetRelativePath(tree.Local, root, member)].Fingerprint() != member.Fingerprint
	}
	if len(current) != len(members) || slices.ContainsFunc(members, differs) {
		return ErrPerEntry
	}
	if err := d.Disk.removeSubtree(root, current); err != nil {
		return err
	}
	d.Accesses.RecordDeparture(root)
	d.Store.MarkUnsynced(root.Local.Parent)
	for _, member := range slices.Backward(members) {
		d.Trees.SetEntries(member, nil, nil, nil)
	}
	return nil
}

// takeVerifiedSnapshot returns the state on disk of a subtree that matches the local tree and has no open file.
func (d *PackageDownloader) takeVerifiedSnapshot(root *tree.Node) (staging.Snapshot, error) {
	rootPath := root.GetPath(tree.Local)
	snapshot, err := d.Volumes.GetStagingArea(root.Local.Parent).TakeSnapshot(rootPath)
	if err != nil {
		return nil, err
	}
	unmatched := maps.Clone(snapshot)
	for _, member := range d.Trees.ListSubtree(tree.Local, root) {
		relativePath := tree.GetRelativePath(tree.Local, root, member)
		if delete(unmatched, relativePath); snapshot[relativePath].Fingerprint() != member.Fingerprint {
			return nil, localfs.ErrChanged
		}
		if member.Kind == localfs.KindFile && d.Filesystem.IsOpen(member.GetPath(tree.Local), localfs.OpenForReading) {
			return nil, staging.ErrInUse
		}
	}
	for _, relativePath := range slices.Sorted(maps.Keys(unmatched)) {
		if d.Scanner.IsSyncable(rootPath+"/"+relativePath, unmatched[relativePath]) {
			return nil, localfs.ErrChanged
		}
	}
	return snapshot, nil
}

func (d *PackageDownloader) installPackage(root *tree.Node, version packageVersion, current staging.Snapshot) error {
	targetPath, err := d.Disk.prepareLocation(root.Remote.Location)
	if err != nil {
		return err
	}
	installed, entries := d.listPackageEntries(root, version)
	untracked := maps.Clone(current)
	for _, member := range d.Trees.ListSubtree(tree.Local, root) {
		if member.Remote == nil { // A move may have taken this deleted entry to an excluded path.
			delete(untracked, tree.GetRelativePath(tree.Local, root, member))
		}
	}
	kept := d.listKeptDirectories(root, installed)
	for _, directory := range kept {
		entries = append(entries, staging.PackageEntry{Path: directory.relativePath, Kind: localfs.KindDirectory})
	}
	if entries, err = d.appendUnsyncedEntries(entries, targetPath, untracked, !version.isWinner()); err != nil {
		return err
	}
	fingerprints, err := d.Disk.getReplacementArea(root, version.indexMembers(root, installed)).InstallPackage(entries, targetPath, current)
	if err != nil {
		return d.Disk.convertCreationError(targetPath, err)
	}
	d.recordInstalledPackage(root, version, installed, fingerprints)
	for _, directory := range kept {
		directory.node.Fingerprint = fingerprints[directory.relativePath]
		d.Trees.SetEntries(directory.node, directory.entry, directory.entry, nil)
	}
	return nil
}

// keptDirectory was deleted on the server and has ignored entries here. It is assembled with them, and then deleted like any other directory.
type keptDirectory struct {
	node         *tree.Node
	entry        *tree.Entry
	relativePath string
}

// listKeptDirectories returns those of the package root whose path is still free among installed, parents first.
func (d *PackageDownloader) listKeptDirectories(root *tree.Node, installed []*tree.Node) (kept []keptDirectory) {
	if root.Local == nil {
		return nil
	}
	members, isNeeded, keepsPath := d.Trees.ListSubtree(tree.Local, root), map[*tree.Node]bool{}, map[*tree.Node]bool{}
	for _, member := range slices.Backward(members) {
		if member.IsDirectory() && (isNeeded[member] || d.Scanner.HasOmittedEntries(member)) {
			isNeeded[member], isNeeded[member.Local.Parent] = true, true
		}
	}
	for _, member := range installed {
		keepsPath[member] = member == root || member.Local != nil && member.Local.Location == member.Remote.Location && keepsPath[member.Local.Parent]
	}
	for _, member := range members {
		if isNeeded[member] && member.Remote == nil && member.Local == member.Synced && keepsPath[member.Local.Parent] && !d.Trees.IsOccupied(tree.Remote, member.Local.Location) {
			keepsPath[member], kept = true, append(kept, keptDirectory{member, member.Local, tree.GetRelativePath(tree.Local, root, member)})
		}
	}
	return kept
}

// listPackageEntries returns the members of version that belong on this device, and an entry for each.
func (d *PackageDownloader) listPackageEntries(root *tree.Node, version packageVersion) (installed []*tree.Node, entries []staging.PackageEntry) {
	installed = slices.DeleteFunc(slices.Clone(version.nodes), d.Selection.IsExcluded)
	entries = make([]staging.PackageEntry, len(installed))
	for index, member := range installed {
		entry := staging.PackageEntry{Path: tree.GetRelativePath(tree.Remote, root, member), Kind: member.Kind, Source: version.states[member].Remote.Target}
		if member.Kind == localfs.KindFile {
			if entry.IsDownload = version.needsDownload(member); entry.IsDownload {
				entry.Source = d.Jobs.FindStagedPath(member, version.states[member].Remote)
			} else {
				entry.Source = member.GetPath(tree.Local)
			}
		}
		entries[index] = entry
	}
	return installed, entries
}

func (d *PackageDownloader) recordInstalledPackage(root *tree.Node, version packageVersion, installed []*tree.Node, fingerprints map[string]localfs.Fingerprint) {
	// The directories of the new package have new identities, so its events stay unresolved until all members are recorded.
	d.Accesses.ApplyEventsBeforeScan()
	for _, member := range slices.Backward(d.Trees.ListSubtree(tree.Local, root)) {
		d.Trees.SetEntries(member, nil, nil, member.Remote)
	}
	for _, member := range installed {
		d.Disk.setInstalledEntry(member, version.states[member].Remote, fingerprints[tree.GetRelativePath(tree.Remote, root, member)])
	}
}

// appendUnsyncedEntries adds the ignored entries of the current package to the new one. Those that cannot be linked are moved after the exchange.
func (d *PackageDownloader) appendUnsyncedEntries(entries []staging.PackageEntry, rootPath string, current staging.Snapshot, canLink bool) ([]staging.PackageEntry, error) {
	isDirectory, isCarried := map[string]bool{}, map[string]bool{}
	for _, entry := range entries {
		isDirectory[entry.Path] = entry.Kind == localfs.KindDirectory
	}
	for _, relativePath := range slices.Sorted(maps.Keys(current)) {
		info, fullPath := current[relativePath], path.Join(rootPath, relativePath)
		if isCarried[relativePath] = isCarried[path.Dir(relativePath)]; isCarried[relativePath] || d.Scanner.IsSyncable(fullPath, info) {
			continue
		}
		if !isDirectory[path.Dir(relativePath)] {
			return nil, ErrPerEntry
		}
		isDirectory[relativePath] = info.Kind == localfs.KindDirectory
		isCarried[relativePath] = !canLink || info.Kind != localfs.KindFile && info.Kind != localfs.KindDirectory
		entries = append(entries, staging.PackageEntry{Path: relativePath, Kind: info.Kind, Source: fullPath, IsCarried: isCarried[relativePath]})
	}
	return entries, nil
}

// No rename both moves an entry into or out of a package and replaces that package. A remote move
// across its boundary therefore becomes a download, which is built from the local blocks, and a deletion.

// crossing is an entry that is in a package on one side only.
type crossing struct {
	node *tree.Node
	// isCopyable is false if the subtree has local changes or omitted entries, which only a rename takes along.
	isCopyable bool
}

func (d *PackageDownloader) listCrossings(root *tree.Node, members []*tree.Node) (crossings []crossing) {
	isInRemotePackage := map[*tree.Node]bool{}
	for _, node := range d.Trees.ListSubtree(tree.Remote, root) {
		isInRemotePackage[node] = true
	}
	needsRename := func(node *tree.Node) bool {
		return node == root || node.Local != node.Synced || node.HasFlag(tree.MountPoint) || d.Scanner.HasOmittedEntries(node) || d.Selection.IsExcluded(node)
	}
	for _, node := range members {
		if node.Local != nil && node.Remote != nil && (node.IsBeneath(root) != isInRemotePackage[node] || d.Selection.IsExcluded(node)) {
			crossings = append(crossings, crossing{node, !slices.ContainsFunc(d.Trees.ListSubtree(tree.Local, node), needsRename)})
		}
	}
	return crossings
}

func areCopyable(crossings []crossing) bool {
	return !slices.ContainsFunc(crossings, func(current crossing) bool { return !current.isCopyable })
}

// stageCrossings returns workqueue.ErrPostponed until each file that crosses is staged, so that none is fetched after its local copy is gone.
func (d *PackageDownloader) stageCrossings(ctx context.Context, crossings []crossing) (err error) {
	if !areCopyable(crossings) {
		return nil
	}
	for _, current := range crossings {
		for _, node := range d.Trees.ListSubtree(tree.Local, current.node) {
			if node.Kind != localfs.KindFile || node.Remote == nil || d.Jobs.FindStagedPath(node, node.Remote) != "" {
				continue
			}
			d.Jobs.RetainDownload(node)
			if err = workqueue.ErrPostponed; !d.IsBusy(node) {
				_ = d.Jobs.StartJob(ctx, jobs.Download, node) // If its lane is full, a later pass starts it.
			}
		}
	}
	return err
}

// applyCrossings runs when the package is staged and unused. The next pass installs it, unless it is updated entry by entry at once.
func (d *PackageDownloader) applyCrossings(crossings []crossing) error {
	for _, current := range crossings {
		if err := d.Usage.CheckUnused(current.node); err != nil {
			return err
		}
	}
	if !areCopyable(crossings) {
		return ErrPerEntry
	}
	for _, current := range crossings {
		if current.node.Local == nil { // It was beneath another.
			continue
		}
		d.Accesses.RecordReadPaths(current.node, current.node.GetPath(tree.Local))
		if err := d.Disk.splitSubtree(current.node, true); err != nil {
			return err
		}
	}
	return nil
}
