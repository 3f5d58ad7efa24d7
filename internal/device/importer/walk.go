package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// directoryPaths locates a directory in the source and in the namespace.
type directoryPaths struct{ local, remote string }

// directory is the server's side of a directory, as one pass has listed it.
type directory struct {
	directoryPaths
	children map[string]api.FileInfo // By api.FoldName.
	// copies has the entries that may be conflict copies, by the folded name of their original.
	copies map[string][]api.FileInfo

	mutex sync.Mutex
	// reservedNames has the folded names of the local entries, and of the conflict copies that are planned.
	reservedNames map[string]bool
}

// document is what is committed, or becomes a conflict copy, as a whole: a file with its companions, a symlink, a package, or a directory without its entries.
type document struct {
	parent *directory
	name   string
	// members starts with the entry called name. Parents precede their entries.
	members []*member
	// hasCollision means that another local entry has the same folded name, and keeps it on the server.
	hasCollision bool
	plan
}

func (d *document) getLocalPath() string { return localfs.JoinPath(d.parent.local, d.name) }

func (d *document) isDirectory() bool { return d.members[0].info.Kind == localfs.KindDirectory }

func (d *document) isPackage() bool { return d.isDirectory() && names.IsPackage(d.name) }

// getMemberPath returns the path of one member, relative to the parent, if the document is called name.
func (d *document) getMemberPath(current *member, name string) string {
	if current == d.members[0] || d.isDirectory() {
		return name + strings.TrimPrefix(current.localPath, d.getLocalPath())
	}
	return companions.RenameCompanion(current.info.Name, name)
}

// pass walks directories, and hands their documents to the batcher.
type pass struct {
	*run
	listings *errgroup.Group
	batcher  batcher
}

// walkDirectory imports the entries called selectedNames, or all if there are none. isNew means that the server has none of them.
func (p *pass) walkDirectory(ctx context.Context, paths directoryPaths, selectedNames []string, isNew bool) error {
	entries, err := p.Source.ReadDirectory(paths.local)
	if err != nil {
		p.addFailure(paths.local, err)
		return nil
	}
	current, err := p.listDirectory(ctx, paths, isNew)
	if isEntryError(err) {
		p.addFailure(paths.local, err)
		return nil
	} else if err != nil {
		return err
	}
	isFirstVisit, isMissing := len(selectedNames) == 0, map[string]bool{}
	for _, name := range selectedNames {
		isMissing[name] = true
	}
	for _, next := range current.groupDocuments(p.filterEntries(paths.local, entries, isFirstVisit)) {
		if !isFirstVisit && !isMissing[next.name] {
			continue
		}
		delete(isMissing, next.name)
		if _, isOccupied := current.children[api.FoldName(next.name)]; next.hasCollision && !isOccupied && isFirstVisit && !p.IsDryRun {
			p.postpone(next) // Its conflict needs the file ID of the other spelling.
		} else if err := p.visitDocument(ctx, next); err != nil {
			return err
		}
	}
	for name := range isMissing {
		p.addFailure(localfs.JoinPath(paths.local, name), errSourceChanged)
	}
	return ctx.Err()
}

func (p *pass) visitDocument(ctx context.Context, next *document) error {
	if next.isPackage() {
		if err := p.listMembers(next, next.getLocalPath()); err != nil {
			p.addFailure(next.getLocalPath(), err) // A part of a package would look like the whole.
			return nil
		}
	}
	if !next.isDirectory() || next.isPackage() {
		p.batcher.addDocument(next)
		return nil
	}
	err := p.planDocument(ctx, next)
	isNew, paths := next.action == create, directoryPaths{next.getLocalPath(), path.Join(next.parent.remote, next.remoteName)}
	if err == nil && next.conflictOf != 0 {
		err = p.commitDocuments(ctx, []*document{next}) // Its entries would create it without the conflict.
	} else if err == nil && next.action == create {
		p.batcher.addDocument(next)
	}
	if err != nil {
		return p.handleFailure(next, err)
	}
	walk := func() error { return p.walkDirectory(ctx, paths, nil, isNew) }
	if p.listings.TryGo(walk) {
		return nil
	}
	return walk()
}

func (r *run) listDirectory(ctx context.Context, paths directoryPaths, isNew bool) (*directory, error) {
	current := &directory{directoryPaths: paths, children: map[string]api.FileInfo{}, copies: map[string][]api.FileInfo{}, reservedNames: map[string]bool{}}
	if isNew {
		return current, nil
	}
	foldedNames := map[api.FileID]string{}
	for child, err := range r.Client.List(ctx, r.Namespace, client.Children, client.Query{Path: paths.remote}) {
		if isAbsent(err) {
			break
		} else if err != nil {
			return nil, err
		}
		foldedNames[child.FileID] = api.FoldName(path.Base(child.Path))
		current.children[foldedNames[child.FileID]] = child
	}
	for _, child := range current.children {
		name := path.Base(child.Path)
		// The label of a long name truncates it, and a resolved conflict has no original.
		for _, original := range slices.Compact([]string{api.FoldName(names.RemoveConflictLabels(name)), foldedNames[child.ConflictOf]}) {
			if original != "" && original != api.FoldName(name) {
				current.copies[original] = append(current.copies[original], child)
			}
		}
	}
	return current, nil
}

// filterEntries returns the entries to import, sorted by name. With isReported it adds the others to the result.
func (r *run) filterEntries(directoryPath string, entries []localfs.Info, isReported bool) []localfs.Info {
	slices.SortFunc(entries, func(left, right localfs.Info) int { return cmp.Compare(left.Name, right.Name) })
	return slices.DeleteFunc(entries, func(info localfs.Info) bool {
		entryPath := localfs.JoinPath(directoryPath, info.Name)
		if r.isIgnored(entryPath, info, isReported) {
			return true
		}
		err := validateEntry(entryPath, info)
		if err != nil && isReported {
			r.addFailure(entryPath, err)
		}
		return err != nil
	})
}

func validateEntry(entryPath string, info localfs.Info) error {
	if info.IsUnreadable() {
		return localfs.ErrUnreadableEntry
	} else if info.Kind == localfs.KindSpecial {
		return errors.New("sockets, pipes and devices are not imported")
	}
	return api.ValidatePath(entryPath)
}

// isIgnored applies the rules of sync, but keeps a resource fork: the source may be erased after the import.
func (r *run) isIgnored(entryPath string, info localfs.Info, isReported bool) bool {
	if !r.rules.IsIgnored(entryPath, info.Kind == localfs.KindDirectory) {
		return false
	}
	if ownerPath := path.Join(path.Dir(entryPath), strings.TrimPrefix(info.Name, "._")); names.IsAppleDouble(entryPath) && info.Kind == localfs.KindFile && !r.rules.IsIgnored(ownerPath, false) {
		if header, err := r.readPrefix(entryPath, names.AppleDoubleHeaderSize); err != nil || !names.LacksResourceFork(header) {
			return false
		}
	}
	if isReported {
		r.addItem(&r.result.Ignored, &r.result.IgnoredCount, entryPath, "is ignored or excluded")
	}
	return true
}

// listMembers adds everything beneath directoryPath to a package.
func (r *run) listMembers(current *document, directoryPath string) error {
	entries, err := r.Source.ReadDirectory(directoryPath)
	if err != nil {
		return err
	}
	slices.SortFunc(entries, func(left, right localfs.Info) int { return cmp.Compare(left.Name, right.Name) })
	spellings := map[string]string{}
	for _, info := range entries {
		entryPath := directoryPath + "/" + info.Name
		if r.isIgnored(entryPath, info, true) {
			continue
		}
		if err := validateEntry(entryPath, info); err != nil {
			return fmt.Errorf("%q: %w", entryPath, err)
		}
		if other, isTaken := spellings[api.FoldName(info.Name)]; isTaken {
			return fmt.Errorf("%q differs from %q only in case or Unicode form", entryPath, other)
		}
		spellings[api.FoldName(info.Name)] = info.Name
		if current.members = append(current.members, &member{localPath: entryPath, info: info}); info.Kind == localfs.KindDirectory {
			if err := r.listMembers(current, entryPath); err != nil {
				return err
			}
		}
	}
	return nil
}

// groupDocuments takes entries that are sorted by name. Of several spellings, the server's keeps the name, or else the first.
func (d *directory) groupDocuments(entries []localfs.Info) (documents []*document) {
	files, spellings := map[string]localfs.Info{}, map[string]string{}
	for _, info := range entries {
		foldedName := api.FoldName(info.Name)
		if !d.reservedNames[foldedName] || path.Base(d.children[foldedName].Path) == info.Name {
			d.reservedNames[foldedName], spellings[foldedName] = true, info.Name
		}
		if info.Kind == localfs.KindFile {
			files[info.Name] = info
		}
	}
	isCompanion := map[string]bool{}
	for _, info := range entries {
		next := &document{parent: d, name: info.Name, hasCollision: spellings[api.FoldName(info.Name)] != info.Name}
		next.members = []*member{{localPath: next.getLocalPath(), info: info}}
		for _, name := range companions.ListCompanionNames(info.Name) {
			if companion, isPresent := files[name]; isPresent && info.Kind == localfs.KindFile {
				next.members, isCompanion[name] = append(next.members, &member{localPath: localfs.JoinPath(d.local, name), info: companion}), true
			}
		}
		documents = append(documents, next)
	}
	return slices.DeleteFunc(documents, func(next *document) bool { return isCompanion[next.name] })
}
