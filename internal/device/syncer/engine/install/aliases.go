package install

import (
	"fmt"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// AliasTable gives colliding local names other names on the server; see Options.KeepsLocalNames.
type AliasTable struct {
	Trees             *tree.Tree
	Filesystem        localfs.Filesystem
	AliasedFilesystem *localfs.AliasedFilesystem
	Inbox             inbox.ScanRequester
	Copies            interface {
		LinkConflict(node, original *tree.Node)
		ReportConflictCopy(node *tree.Node, location tree.Location, cause string)
	}
}

// AliasCollision executes planner.AliasCollision. The alias
// depends only on the name, so an import that keeps no state finds its earlier upload.
func (t *AliasTable) AliasCollision(node, occupant *tree.Node) error {
	location := tree.Location{Parent: node.Local.Parent, Name: names.FormatSpellingAlias(node.Local.Name)}
	if _, err := t.Filesystem.Stat(location.GetPath(tree.Local)); !localfs.IsAbsent(err) || t.Trees.IsOccupied(tree.Local, location) {
		return fmt.Errorf("the name collides with %q on the server, and %q is taken too; rename one of them", occupant.GetDisplayPath(), location.Name)
	}
	if !t.Trees.IsOccupied(tree.Remote, location) {
		t.Copies.ReportConflictCopy(node, location, "has a name that another entry uses, and keeps it on this device")
		t.Copies.LinkConflict(node, occupant)
	}
	t.AddAlias(node, location)
	return nil
}

// AddAlias gives the local entry of node the name of location in the trees only.
func (t *AliasTable) AddAlias(node *tree.Node, location tree.Location) {
	t.AliasedFilesystem.AddAlias(location.Parent.GetPath(tree.Local), node.Local.Name, location.Name)
	t.Trees.SetLocal(node, node.Local.WithLocation(location))
	t.Inbox.RequestScan(location.GetPath(tree.Local), true)
}

// RestoreAliases finds the entries on disk that the local tree has under an alias.
func (t *AliasTable) RestoreAliases() {
	if t.AliasedFilesystem == nil {
		return
	}
	for _, node := range t.Trees.ListSubtree(tree.Local, t.Trees.Root())[1:] { // Parents come first.
		if !names.IsSpellingAlias(node.Local.Name) {
			continue
		}
		if _, err := t.Filesystem.Stat(node.GetPath(tree.Local)); !localfs.IsAbsent(err) {
			continue
		}
		directoryPath := node.Local.Parent.GetPath(tree.Local)
		entries, _ := t.Filesystem.ReadDirectory(directoryPath) // The scan reports the error.
		for _, entry := range entries {
			if names.FormatSpellingAlias(entry.Name) == node.Local.Name {
				t.AliasedFilesystem.AddAlias(directoryPath, entry.Name, node.Local.Name)
			}
		}
	}
}
