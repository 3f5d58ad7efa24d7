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
	if delete(d.versions, primary); !d.isNewestVersion(version, members) {
		return d.installSupersededGroup(members, version)
	}
	for _, companion := range companions {
		if !primary.IsInSync() && companion.Local != nil && companion.Remote.DiffersFrom(companion.Synced) {
			if err := d.disk.deleteLocal(companion); err != nil {
				return err
			}
		}
	}
	if d.advanceMembers(ctx, members[:1]); primary.IsInSync() || d.isExcluded(primary) {
		d.advanceMembers(ctx, companions)
	}
	return nil
}

// installSupersededGroup puts the staged version of a group on disk, in the order of downloadGroup. The newest version follows.
func (d *packageDownloader) installSupersededGroup(members []*tree.Node, version packageVersion) error {
	if version.states[members[0]].remote == nil {
		return nil // The next pass selects the newest version.
	}
	for _, companion := range members[1:] {
		if companion.Local != nil && (version.states[companion].remote == nil || version.needsDownload(companion)) {
			if err := d.disk.deleteLocal(companion); err != nil {
				return err
			}
		}
	}
	for _, member := range version.nodes {
		entry := version.states[member].remote
		if !version.needsDownload(member) || d.isExcluded(member) {
			continue
		}
		var current *localfs.Info
		if member.Local != nil {
			info, err := d.disk.checkReplaceable(member)
			if current = &info; err != nil {
				return err
			}
		}
		stagedPath := d.jobs.findStagedPath(member, entry)
		delete(d.jobs.staged, member)
		if err := d.disk.installFile(member, entry, stagedPath, "", current); err != nil {
			return err
		}
	}
	return nil
}
