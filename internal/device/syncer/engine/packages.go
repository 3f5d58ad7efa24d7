package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// errPerEntry means that a package or group is staged and unused, and cannot change in one step. The caller executes the actions of its members at once.
var errPerEntry = errors.New("the document is updated entry by entry")

// packageDownloader stages and installs whole versions of packages and groups.
type packageDownloader struct {
	*syncedDirectory
	usage       *usageMonitor
	permissions *permissionKeeper
	jobs        *jobScheduler
	copies      *copyRegistry
	disk        *diskWriter

	versions map[*tree.Node]packageVersion // By root.
}

// stageMembers starts a job for each file of version that is neither on disk nor staged, and then returns errPostponed.
func (d *packageDownloader) stageMembers(ctx context.Context, version packageVersion) (err error) {
	for _, member := range version.nodes {
		state := version.states[member]
		if member.Kind != localfs.KindFile || !version.needsDownload(member) || d.jobs.findStagedPath(member, state.Remote) != "" || d.isExcluded(member) {
			continue
		}
		if err = errPostponed; !d.jobs.isRunning(member) {
			file := d.jobs.describeFile(downloadJob, member)
			file.Content, file.Revision = state.Remote.Content, state.Revision
			// If its lane is full, a later pass starts it.
			if d.jobs.startFileJob(ctx, downloadJob, member, file) == nil && version.isWinner() {
				version.downloadCounts[member]++
			}
		}
	}
	return err
}

// downloadPackage replaces a package in one step, once all its changed files are staged.
func (d *packageDownloader) downloadPackage(ctx context.Context, root *tree.Node, members []*tree.Node) (err error) {
	for _, member := range members {
		if member.Local != nil {
			d.permissions.recordModeChange(member, member.Local.IsExecutable)
		}
	}
	crossings := d.listCrossings(root, members)
	if len(crossings) > 0 {
		delete(d.versions, root) // They are those of the newest version.
	}
	version := d.selectPackageVersion(root, d.trees.ListSubtree(tree.Remote, root), d.versions[root].isCopied && d.versions[root].isWinner())
	if version.isCopied = version.isCopied || version.isWinner(); d.hasFailedDownload(version) {
		version.downloadCounts = nil
	}
	d.versions[root] = version
	if err := cmp.Or(d.stageMembers(ctx, version), d.stageCrossings(ctx, crossings)); err != nil {
		return err
	}
	var current staging.Snapshot
	if root.Local != nil {
		if err := d.usage.checkDisplaceable(root); err != nil {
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
		return d.downloadPackage(ctx, root, members)
	}
	if errors.Is(err, errPerEntry) || errors.Is(err, staging.ErrCannotLink) {
		return errPerEntry
	}
	for _, member := range slices.Concat(members, version.nodes) {
		delete(d.jobs.staged, member)
	}
	return err
}

// canExchangePackage is false if the local package root, whose metadata is current, is read-only or has a mount point.
func (d *packageDownloader) canExchangePackage(root *tree.Node, current staging.Snapshot) bool {
	isMountPoint := func(member *tree.Node) bool { return member.HasFlag(tree.MountPoint) }
	return root.Local != nil && current["."].Permissions&0o200 != 0 && !slices.ContainsFunc(d.trees.ListSubtree(tree.Local, root), isMountPoint)
}

// deletePackage removes a package in one step, unless it has ignored entries, which stay.
func (d *packageDownloader) deletePackage(root *tree.Node, members []*tree.Node) error {
	if err := d.usage.checkDisplaceable(root); err != nil {
		return err
	}
	current, err := d.getStagingArea(root.Local.Parent).TakeSnapshot(root.GetPath(tree.Local))
	if err = cmp.Or(err, d.checkScanned(root)); err != nil {
		return err
	}
	differs := func(member *tree.Node) bool {
		return member.HasFlag(tree.MountPoint) || current[tree.GetRelativePath(tree.Local, root, member)].Fingerprint() != member.Fingerprint
	}
	if len(current) != len(members) || slices.ContainsFunc(members, differs) {
		return errPerEntry
	}
	if err := d.removeSubtree(root, current); err != nil {
		return err
	}
	d.accesses.recordDeparture(root)
	d.unsyncedDirectories[root.Local.Parent] = struct{}{}
	for _, member := range slices.Backward(members) {
		d.trees.SetEntries(member, nil, nil, nil)
	}
	return nil
}

// checkScanned returns localfs.ErrChanged if the subtree root has a change that no scan has found yet, as with polling.
func (d *syncedDirectory) checkScanned(root *tree.Node) error {
	for _, directory := range d.trees.ListSubtree(tree.Local, root) {
		if !directory.IsDirectory() || d.scanner.GetListingError(directory) != nil {
			continue
		}
		directoryPath := directory.GetPath(tree.Local)
		entries, err := d.config.Filesystem.ReadDirectory(directoryPath)
		if localfs.IsAbsent(err) {
			return localfs.ErrChanged
		}
		for _, entry := range entries {
			child := d.trees.FindChild(tree.Local, tree.Location{Parent: directory, Name: entry.Name})
			isKnown := child != nil && child.Fingerprint == entry.Fingerprint() || d.scanner.HasOmittedEntry(directory, entry.Name)
			if !isKnown && d.scanner.IsSyncable(directoryPath+"/"+entry.Name, entry) {
				return localfs.ErrChanged
			}
		}
	}
	return nil
}

// takeVerifiedSnapshot returns the state on disk of a subtree that matches the local tree and has no open file.
func (d *packageDownloader) takeVerifiedSnapshot(root *tree.Node) (staging.Snapshot, error) {
	rootPath := root.GetPath(tree.Local)
	snapshot, err := d.getStagingArea(root.Local.Parent).TakeSnapshot(rootPath)
	if err != nil {
		return nil, err
	}
	unmatched := maps.Clone(snapshot)
	for _, member := range d.trees.ListSubtree(tree.Local, root) {
		relativePath := tree.GetRelativePath(tree.Local, root, member)
		if delete(unmatched, relativePath); snapshot[relativePath].Fingerprint() != member.Fingerprint {
			return nil, localfs.ErrChanged
		}
		if member.Kind == localfs.KindFile && d.config.Filesystem.IsOpen(member.GetPath(tree.Local), localfs.OpenForReading) {
			return nil, staging.ErrInUse
		}
	}
	for _, relativePath := range slices.Sorted(maps.Keys(unmatched)) {
		if d.scanner.IsSyncable(rootPath+"/"+relativePath, unmatched[relativePath]) {
			return nil, localfs.ErrChanged
		}
	}
	return snapshot, nil
}

func (d *packageDownloader) installPackage(root *tree.Node, version packageVersion, current staging.Snapshot) error {
	targetPath, err := d.disk.prepareLocation(root.Remote.Location)
	if err != nil {
		return err
	}
	installed, entries := d.listPackageEntries(root, version)
	untracked := maps.Clone(current)
	for _, member := range d.trees.ListSubtree(tree.Local, root) {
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
	fingerprints, err := d.copies.getReplacementArea(root, version.indexMembers(root, installed)).InstallPackage(entries, targetPath, current)
	if err != nil {
		return d.disk.convertCreationError(targetPath, err)
	}
	d.recordInstalledPackage(root, version, installed, fingerprints)
	for _, directory := range kept {
		directory.node.Fingerprint = fingerprints[directory.relativePath]
		d.trees.SetEntries(directory.node, directory.entry, directory.entry, nil)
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
func (d *packageDownloader) listKeptDirectories(root *tree.Node, installed []*tree.Node) (kept []keptDirectory) {
	if root.Local == nil {
		return nil
	}
	members, isNeeded, keepsPath := d.trees.ListSubtree(tree.Local, root), map[*tree.Node]bool{}, map[*tree.Node]bool{}
	for _, member := range slices.Backward(members) {
		if member.IsDirectory() && (isNeeded[member] || d.scanner.HasOmittedEntries(member)) {
			isNeeded[member], isNeeded[member.Local.Parent] = true, true
		}
	}
	for _, member := range installed {
		keepsPath[member] = member == root || member.Local != nil && member.Local.Location == member.Remote.Location && keepsPath[member.Local.Parent]
	}
	for _, member := range members {
		if isNeeded[member] && member.Remote == nil && member.Local == member.Synced && keepsPath[member.Local.Parent] && !d.trees.IsOccupied(tree.Remote, member.Local.Location) {
			keepsPath[member], kept = true, append(kept, keptDirectory{member, member.Local, tree.GetRelativePath(tree.Local, root, member)})
		}
	}
	return kept
}

// listPackageEntries returns the members of version that belong on this device, and an entry for each.
func (d *packageDownloader) listPackageEntries(root *tree.Node, version packageVersion) (installed []*tree.Node, entries []staging.PackageEntry) {
	installed = slices.DeleteFunc(slices.Clone(version.nodes), d.isExcluded)
	entries = make([]staging.PackageEntry, len(installed))
	for index, member := range installed {
		entry := staging.PackageEntry{Path: tree.GetRelativePath(tree.Remote, root, member), Kind: member.Kind, Source: version.states[member].Remote.Target}
		if member.Kind == localfs.KindFile {
			if entry.IsDownload = version.needsDownload(member); entry.IsDownload {
				entry.Source = d.jobs.findStagedPath(member, version.states[member].Remote)
			} else {
				entry.Source = member.GetPath(tree.Local)
			}
		}
		entries[index] = entry
	}
	return installed, entries
}

func (d *packageDownloader) recordInstalledPackage(root *tree.Node, version packageVersion, installed []*tree.Node, fingerprints map[string]localfs.Fingerprint) {
	// The directories of the new package have new identities, so its events stay unresolved until all members are recorded.
	d.accesses.applyEventsBeforeScan()
	for _, member := range slices.Backward(d.trees.ListSubtree(tree.Local, root)) {
		d.trees.SetEntries(member, nil, nil, member.Remote)
	}
	for _, member := range installed {
		d.disk.setInstalledEntry(member, version.states[member].Remote, fingerprints[tree.GetRelativePath(tree.Remote, root, member)])
	}
}

// appendUnsyncedEntries adds the ignored entries of the current package to the new one. Those that cannot be linked are moved after the exchange.
func (d *packageDownloader) appendUnsyncedEntries(entries []staging.PackageEntry, rootPath string, current staging.Snapshot, canLink bool) ([]staging.PackageEntry, error) {
	isDirectory, isCarried := map[string]bool{}, map[string]bool{}
	for _, entry := range entries {
		isDirectory[entry.Path] = entry.Kind == localfs.KindDirectory
	}
	for _, relativePath := range slices.Sorted(maps.Keys(current)) {
		info, fullPath := current[relativePath], path.Join(rootPath, relativePath)
		if isCarried[relativePath] = isCarried[path.Dir(relativePath)]; isCarried[relativePath] || d.scanner.IsSyncable(fullPath, info) {
			continue
		}
		if !isDirectory[path.Dir(relativePath)] {
			return nil, errPerEntry
		}
		isDirectory[relativePath] = info.Kind == localfs.KindDirectory
		isCarried[relativePath] = !canLink || info.Kind != localfs.KindFile && info.Kind != localfs.KindDirectory
		entries = append(entries, staging.PackageEntry{Path: relativePath, Kind: info.Kind, Source: fullPath, IsCarried: isCarried[relativePath]})
	}
	return entries, nil
}
