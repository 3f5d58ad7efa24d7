package engine

import (
	"fmt"

	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A connection finds its log by path, and applies it to whichever database is there.

// readDatabaseHeader returns zeros for what it cannot read.
func (d *syncedDirectory) readDatabaseHeader(location tree.Location) (header names.DatabaseHeader) {
	if file, err := d.config.Filesystem.Open(location.GetPath(tree.Local)); err == nil {
		_, _ = file.ReadAt(header[:], 0)
		file.Close()
	}
	return header
}

func (d *syncedDirectory) isLocalDatabase(node *tree.Node) bool {
	return node.Kind == localfs.KindFile && node.Local != nil && names.HasDatabaseSignature(d.readDatabaseHeader(node.Local.Location))
}

// checkOmittedLogs returns staging.ErrInUse if node is a database with transactions in a log that is not synced. A finished rollback journal starts with zeros.
func (u *usageMonitor) checkOmittedLogs(node *tree.Node) error {
	for _, name := range companions.ListCompanionNames(node.Local.Name) {
		location := tree.Location{Parent: node.Local.Parent, Name: name}
		if u.scanner.HasOmittedEntry(location.Parent, name) && u.readDatabaseHeader(location) != (names.DatabaseHeader{}) && u.isLocalDatabase(node) {
			return fmt.Errorf("%w, according to its unsynced log %q; open and close the database", staging.ErrInUse, name)
		}
	}
	return nil
}

// checkLogs returns an error if a commit of the group members would put database beside the log of another version.
func (c *saveChecker) checkLogs(database *tree.Node, members []*tree.Node) error {
	for _, log := range members {
		switch {
		case log == database || database.Kind != localfs.KindFile || database.Local == nil:
		case log.Local != nil && log.Local.DiffersFrom(log.Synced) && names.IsDatabaseLog(log.Local.Name) && c.state.StaleEditors[database.GetPath(tree.Local)].CopyPath != "":
			return fmt.Errorf("%q may belong to the conflict copy, which is %w", log.Local.Name, staging.ErrInUse)
		case log.Local == nil && c.isExcluded(log) && log.Remote.Size > 0 && database.IsRewritten() && c.isLocalDatabase(database) &&
			!c.scanner.Rules.WithExclusions(nil).WithOnlyPaths(nil).IsIgnored(log.GetPath(tree.Remote), false): // No device syncs an ignored log.
			return fmt.Errorf("the server has transactions in %q, which is excluded here; include it", log.GetPath(tree.Remote))
		}
	}
	return nil
}
