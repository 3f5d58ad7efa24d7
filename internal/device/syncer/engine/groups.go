package engine

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func (d *packageDownloader) checkGroupReplaceable(members []*tree.Node) error {
	for _, member := range members {
		if member.Local != nil {
			if _, err := d.disk.checkReplaceable(member); err != nil {
				d.requestNodeScan(member)
				return err
			}
		}
	}
	return nil
}

// selectRetainedMembers returns the local files of each group among nodes that the server has changed, and that an undetected process may
// have open. All of them are displaced, because a late write to one is valid only with the others, and must not reach the new version.
func (d *packageDownloader) selectRetainedMembers(nodes []*tree.Node) map[*tree.Node]bool {
	isChanged := func(member *tree.Node) bool {
		return member.Remote.DiffersFrom(member.Synced) && !d.isExcluded(member) && (member.Local == nil || member.Remote == nil || !member.Local.HasSameData(member.Remote.Content))
	}
	mayHaveHiddenDescriptor := func(member *tree.Node) bool { // A visible descriptor delays the replacement.
		return !d.config.Filesystem.IsKnownClosed(member.GetPath(tree.Local)) && !d.config.Filesystem.IsOpen(member.GetPath(tree.Local), localfs.OpenForReading)
	}
	selected := map[*tree.Node]bool{}
	for _, node := range nodes {
		members := d.trees.FindGroup(node)
		if members == nil || members[0] != node || node.Local == nil || !slices.ContainsFunc(members, isChanged) {
			continue
		}
		members = slices.DeleteFunc(members, func(member *tree.Node) bool { return member.Local == nil })
		if slices.ContainsFunc(members, mayHaveHiddenDescriptor) {
			for _, member := range members {
				selected[member] = true
			}
		}
	}
	return selected
}

// downloadGroup executes planner.DownloadGroup once all changed files are staged. It removes outdated
// companions first and installs new ones last, so that a crash never leaves a database with another's log.
func (d *packageDownloader) downloadGroup(ctx context.Context, members []*tree.Node) error {
	primary, companions := members[0], members[1:]
	d.forgetLocalDeletions(companions)
	version := d.selectPackageVersion(primary, slices.DeleteFunc(slices.Clone(members), func(member *tree.Node) bool { return member.Remote == nil }), false)
	if err := d.stageMembers(ctx, version); err != nil {
		return err
	}
	if err := d.checkGroupReplaceable(members); err != nil {
		return err
	}
	if delete(d.versions, primary); !d.isNewestVersion(version, members) || version.retainedMembers[primary] {
		return d.installStagedGroup(members, version)
	}
	for _, companion := range companions {
		if !primary.IsInSync() && companion.Local != nil && companion.Remote.DiffersFrom(companion.Synced) {
			if err := d.disk.deleteLocal(companion); err != nil {
				return err
			}
		}
	}
	return errPerEntry
}

// installStagedGroup puts the staged version of a group on disk, in the order of downloadGroup. If it is not the newest, that follows.
func (d *packageDownloader) installStagedGroup(members []*tree.Node, version packageVersion) error {
	if version.states[members[0]].Remote == nil {
		return nil // The next pass selects the newest version.
	}
	for _, companion := range members[1:] {
		var err error
		switch entry := version.states[companion].Remote; {
		case companion.Local == nil:
		case entry != nil && version.retainedMembers[companion] && companion.Local.Content == entry.Content:
			delete(version.retainedMembers, companion)
			err = d.installGroupMember(companion, entry) // After a crash, its absence would be a local deletion.
		case entry == nil || version.needsDownload(companion):
			err = d.disk.deleteLocal(companion)
		}
		if err != nil {
			return err
		}
	}
	for _, member := range version.nodes {
		if version.needsDownload(member) && !d.isExcluded(member) {
			if err := d.installGroupMember(member, version.states[member].Remote); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *packageDownloader) installGroupMember(member *tree.Node, entry *tree.Entry) error {
	var current *localfs.Info
	if member.Local != nil {
		info, err := d.disk.checkReplaceable(member)
		if current = &info; err != nil {
			return err
		}
	}
	stagedPath := d.jobs.findStagedPath(member, entry)
	delete(d.jobs.staged, member)
	return d.disk.installFile(member, entry, stagedPath, "", current)
}
