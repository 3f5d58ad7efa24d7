package engine

import (
	"fmt"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// aliasTable gives colliding local names other names on the server; see Options.KeepsLocalNames.
type aliasTable struct {
	*syncedDirectory
	copies *copyRegistry

	filesystem *localfs.AliasedFilesystem // Nil without KeepsLocalNames.
}

// aliasCollision executes planner.AliasCollision. The alias
// depends only on the name, so an import that keeps no state finds its earlier upload.
func (t *aliasTable) aliasCollision(node, occupant *tree.Node) error {
	location := tree.Location{Parent: node.Local.Parent, Name: names.FormatSpellingAlias(node.Local.Name)}
	if _, err := t.config.Filesystem.Stat(location.GetPath(tree.Local)); !localfs.IsAbsent(err) || t.trees.IsOccupied(tree.Local, location) {
		return fmt.Errorf("the name collides with %q on the server, and %q is taken too; rename one of them", occupant.GetDisplayPath(), location.Name)
	}
	if !t.trees.IsOccupied(tree.Remote, location) {
		t.copies.reportConflictCopy(node, location, "has a name that another entry uses, and keeps it on this device")
		t.copies.linkConflict(node, occupant)
	}
	t.addAlias(node, location)
	return nil
}

// addAlias gives the local entry of node the name of location in the trees only.
func (t *aliasTable) addAlias(node *tree.Node, location tree.Location) {
	t.filesystem.AddAlias(location.Parent.GetPath(tree.Local), node.Local.Name, location.Name)
	t.trees.SetLocal(node, node.Local.WithLocation(location))
	t.RequestScan(location.GetPath(tree.Local), true)
}

// restoreAliases finds the entries on disk that the local tree has under an alias.
func (t *aliasTable) restoreAliases() {
	if t.filesystem == nil {
		return
	}
	for _, node := range t.trees.ListSubtree(tree.Local, t.trees.Root())[1:] { // Parents come first.
		if !names.IsSpellingAlias(node.Local.Name) {
			continue
		}
		if _, err := t.config.Filesystem.Stat(node.GetPath(tree.Local)); !localfs.IsAbsent(err) {
			continue
		}
		directoryPath := node.Local.Parent.GetPath(tree.Local)
		entries, _ := t.config.Filesystem.ReadDirectory(directoryPath) // The scan reports the error.
		for _, entry := range entries {
			if names.FormatSpellingAlias(entry.Name) == node.Local.Name {
				t.filesystem.AddAlias(directoryPath, entry.Name, node.Local.Name)
			}
		}
	}
}
