package importer

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

type action uint8

const (
	undecided action = iota
	// keep means that the server has the document, under its own name or as a conflict copy.
	keep
	create
	update
)

// plan is what happens to a document.
type plan struct {
	action     action
	remoteName string
	// conflictOf is the entry that has the document's name, if the document is created as its conflict copy.
	conflictOf api.FileID
}

// version has the entries of a document on the server, by their folded path relative to its parent.
type version map[string]api.FileInfo

func (r *run) planDocument(ctx context.Context, current *document) error {
	parent, name := current.parent, current.name
	if current.hasCollision {
		name = names.FormatSpellingAlias(name)
	}
	if occupant, isOccupied := parent.children[api.FoldName(name)]; isOccupied {
		if isPlanned, err := r.planKeep(ctx, current, occupant); isPlanned || err != nil {
			return err
		}
		if r.IsUpdate {
			if isPlanned, err := r.planUpdate(ctx, current, occupant); isPlanned || err != nil {
				return err
			}
		}
	}
	for _, candidate := range parent.listOwnCopies(name) {
		if isPlanned, err := r.planKeep(ctx, current, candidate); isPlanned || err != nil {
			return err
		}
	}
	if current.plan = (plan{create, name, parent.findOccupant(current, name)}); current.conflictOf != 0 {
		current.remoteName = parent.reserveConflictName(current, name, names.Author{User: r.identity.User, Device: r.identity.DeviceName})
	} else if current.hasCollision {
		current.conflictOf = parent.children[api.FoldName(current.name)].FileID
	}
	return nil
}

// planKeep fails to plan unless the document at root on the server is equal to current.
func (r *run) planKeep(ctx context.Context, current *document, root api.FileInfo) (isPlanned bool, err error) {
	if isPlanned, err = r.isStoredAs(ctx, current, root); isPlanned {
		current.plan = plan{action: keep, remoteName: path.Base(root.Path)}
	}
	return isPlanned, err
}

// listOwnCopies returns the entries that may be conflict copies of the local entry called name. It omits those that stand for another local entry.
func (d *directory) listOwnCopies(name string) []api.FileInfo {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(d.copies[api.FoldName(names.RemoveConflictLabels(name))]), func(candidate api.FileInfo) bool {
		return d.reservedNames[api.FoldName(path.Base(candidate.Path))]
	})
}

// listRelatedNames returns the other names in the group of a file called name, such as those of its logs.
func listRelatedNames(name string) []string {
	if primaryName := companions.GetPrimaryName(name); primaryName != name {
		return []string{primaryName}
	}
	return companions.ListCompanionNames(name)
}

// findOccupant returns the entry that keeps a document from being created as name, or 0. A log beside another database would damage it.
func (d *directory) findOccupant(current *document, name string) api.FileID {
	if occupant, isOccupied := d.children[api.FoldName(name)]; isOccupied || current.members[0].info.Kind != localfs.KindFile {
		return occupant.FileID
	}
	for _, companion := range current.members[1:] {
		if occupant, isOccupied := d.children[api.FoldName(current.getMemberPath(companion, name))]; isOccupied {
			return occupant.FileID
		}
	}
	for _, relatedName := range listRelatedNames(name) {
		if related := d.children[api.FoldName(relatedName)]; related.Kind == api.KindFile {
			return related.FileID
		}
	}
	return 0
}

func (d *directory) reserveConflictName(current *document, name string, author names.Author) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for attempt := 1; ; attempt++ {
		conflictName := names.FormatConflictName(name, author, time.Now(), attempt)
		if !d.reservedNames[api.FoldName(conflictName)] && d.findOccupant(current, conflictName) == 0 {
			d.reservedNames[api.FoldName(conflictName)] = true
			return conflictName
		}
	}
}

// listVersion returns the document on the server whose first member is root.
func (r *run) listVersion(ctx context.Context, current *document, root api.FileInfo) (version, error) {
	name := path.Base(root.Path)
	stored := version{api.FoldName(name): root}
	if root.Kind == api.KindFile {
		for _, companionName := range companions.ListCompanionNames(name) {
			if companion, isPresent := current.parent.children[api.FoldName(companionName)]; isPresent {
				stored[api.FoldName(companionName)] = companion
			}
		}
	} else if root.Kind == api.KindDirectory && current.isPackage() {
		for entry, err := range r.Client.List(ctx, r.Namespace, client.Tree, client.Query{Path: root.Path}) {
			if err != nil {
				return nil, err
			}
			stored[api.FoldName(name+strings.TrimPrefix(entry.Path, root.Path))] = entry
		}
	}
	return stored, nil
}

// isStoredAs reports whether the document on the server at root has exactly the members of current.
func (r *run) isStoredAs(ctx context.Context, current *document, root api.FileInfo) (bool, error) {
	stored, err := r.listVersion(ctx, current, root)
	findEntry := func(next *member) api.FileInfo {
		return stored[api.FoldName(current.getMemberPath(next, path.Base(root.Path)))]
	}
	if err != nil || slices.ContainsFunc(current.members, func(next *member) bool { return !next.mayEqual(findEntry(next)) }) {
		return false, err
	}
	entryCount := len(stored)
	for _, entry := range stored {
		if root.Kind == api.KindFile && entry.Kind != api.KindFile {
			entryCount-- // It only has the name of a companion.
		}
	}
	if entryCount != len(current.members) { // A further member or log makes it another version.
		return false, nil
	}
	for _, next := range current.members {
		if isEqual, err := r.compareMember(ctx, next, findEntry(next)); !isEqual || err != nil {
			return false, err
		}
	}
	return true, nil
}

// planUpdate fails to plan if another program has written a member of the document at root, or if one would have to be deleted.
func (r *run) planUpdate(ctx context.Context, current *document, root api.FileInfo) (isPlanned bool, err error) {
	stored, err := r.listVersion(ctx, current, root)
	if err != nil {
		return false, err
	}
	entries, matchCount := make([]api.FileInfo, len(current.members)), 0
	for index, next := range current.members {
		entry, isPresent := stored[api.FoldName(current.getMemberPath(next, path.Base(root.Path)))]
		if !isPresent {
			continue
		}
		if entry.Kind != next.getKind() || entry.Device != r.identity.Device || entry.Kind != api.KindDirectory && !r.ledger.hasRevision(entry.Revision) {
			return false, nil
		}
		entries[index], matchCount = entry, matchCount+1
	}
	if matchCount < len(stored) {
		return false, nil
	}
	var size commitSize
	for index, next := range current.members {
		if next.isUnchanged, err = r.compareMember(ctx, next, entries[index]); err != nil {
			return false, err
		}
		size.addMember(next, r.identity.Chunking)
	}
	for index, next := range current.members {
		if next.isUnchanged = next.isUnchanged && size.fitsOneCommit(); size.fitsOneCommit() {
			next.base = api.FileResult{FileID: entries[index].FileID, Revision: entries[index].Revision}
		}
	}
	current.plan = plan{action: update, remoteName: path.Base(root.Path)}
	return size.fitsOneCommit(), nil
}
