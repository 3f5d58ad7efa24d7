package mount

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
)

const (
	// A lookup lists its directory if that has at most lookupPageLength entries. A longer one is listed after lookupMissCount lookups.
	lookupPageLength = 2000
	lookupMissCount  = 8
	// After walkMissCount subdirectories of one directory were read, up to subtreePageCount pages beneath it are prefetched.
	walkMissCount    = 2
	subtreePageCount = 5
	maxMissCounts    = 4096
)

// missingListing is the error of an operation that needs the child name of a directory, or all children if name is empty.
type missingListing struct {
	ns          *namespace
	directoryID api.FileID
	name        string
}

func (m missingListing) Error() string {
	return fmt.Sprintf("directory %d is not listed", m.directoryID)
}

type listingLoad struct {
	done chan struct{}
	err  error
	// isAbsent means that the requested name does not exist.
	isAbsent bool
}

// transaction is one attempt of an operation, under the mutex.
type transaction struct {
	// absences are the names that the server has just reported as absent from unlisted directories.
	absences []missingListing
}

// runOperation calls operation under the mutex, again after loading each listing that it lacks.
// operation must change nothing before it has all its listings.
func (f *Filesystem) runOperation(operation func(*transaction) error) error {
	for current := (transaction{}); ; {
		f.mutex.Lock()
		err := operation(&current)
		missing, isMissing := errors.AsType[missingListing](err)
		if !isMissing {
			f.mutex.Unlock()
			return err
		}
		load := missing.ns.startLoad(missing)
		f.mutex.Unlock()
		if <-load.done; load.err != nil {
			return load.err
		} else if load.isAbsent {
			current.absences = append(current.absences, missing)
		}
	}
}

// loadDirectory lists a directory unless it is listed. The caller does not hold the mutex.
func (ns *namespace) loadDirectory(directoryKey api.FileID) error {
	return ns.filesystem.runOperation(func(*transaction) error {
		if ns.isListed(directoryKey) {
			return nil
		}
		return missingListing{ns: ns, directoryID: directoryKey}
	})
}

// isListed reports whether the overlay and the cached tree together have every child of the directory.
func (ns *namespace) isListed(directoryKey api.FileID) bool {
	if directory := ns.changes[directoryKey]; isLocalKey(directoryKey) || directory != nil && directory.CreationSeq > ns.tree.Seq() {
		return true
	}
	return ns.tree.IsListed(directoryKey)
}

func (t *transaction) isKnownAbsent(missing missingListing) bool {
	return slices.Contains(t.absences, missing)
}

func (ns *namespace) startLoad(missing missingListing) *listingLoad {
	f := ns.filesystem
	if load := ns.loads[missing]; load != nil {
		return load
	}
	if err := ns.tree.Err(); err != nil {
		f.config.Logger.Warn("the listing cache is unreadable and is fetched again", "error", err)
		backlog := ns.backlog
		ns.resetTree(ns.tree.Seq())
		ns.backlog = backlog
	}
	load, treeLoad, id := &listingLoad{done: make(chan struct{})}, ns.tree.BeginLoad(), ns.Info.ID
	finishLoad := func() {
		treeLoad.End()
		delete(ns.loads, missing)
		close(load.done)
	}
	ns.loads[missing] = load
	if directory, isFound := ns.tree.GetEntry(missing.directoryID); isFound && missing.name == "" {
		ns.countSubdirectoryMiss(directory.ParentID)
	} else if missing.name != "" && ns.countMiss(missKey{missing.directoryID, true}) == lookupMissCount {
		ns.startLoad(missingListing{ns: ns, directoryID: missing.directoryID})
	}
	if load.err = ns.tree.Err(); load.err != nil || !f.startTask(func() {
		load.isAbsent, load.err = f.loadChildren(id, missing, treeLoad)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		finishLoad()
	}) {
		load.err = errors.Join(load.err, f.ctx.Err())
		finishLoad()
	}
	return load
}

func (f *Filesystem) addEntries(load *listings.Load, files []api.FileInfo, listedIDs ...api.FileID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	load.AddEntries(files, listedIDs)
	f.treeSignal.notify()
}

func (f *Filesystem) loadChildren(id api.NamespaceID, missing missingListing, load *listings.Load) (isAbsent bool, err error) {
	query := client.Query{FileID: missing.directoryID, Seq: load.Seq, Limit: api.MaxListLimit}
	if missing.name != "" {
		query.Limit = lookupPageLength
	}
	for {
		page, err := f.config.Server.ListPage(f.ctx, id, client.Children, query)
		if api.GetCode(err) == api.CodeNotFound || err == nil && load.Seq == 0 {
			return false, syscall.ENOENT
		} else if err != nil {
			return false, err
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			f.addEntries(load, page.Files, missing.directoryID)
			return false, nil
		}
		if f.addEntries(load, page.Files); missing.name == "" || len(page.Files) == 0 {
			continue
		}
		file, err := f.config.Server.Stat(f.ctx, id, client.Query{Path: path.Join(path.Dir(page.Files[0].Path), missing.name), Seq: load.Seq})
		if api.GetCode(err) == api.CodeNotFound {
			return true, nil
		} else if err == nil {
			f.addEntries(load, []api.FileInfo{file})
		}
		return false, err
	}
}

// missKey counts the requests for names in a directory, or for listings of its subdirectories.
type missKey struct {
	directoryID api.FileID
	isLookup    bool
}

func (ns *namespace) countMiss(key missKey) int {
	if len(ns.missCounts) >= maxMissCounts {
		clear(ns.missCounts)
	}
	ns.missCounts[key]++
	return ns.missCounts[key]
}

// countSubdirectoryMiss prefetches the subtree of a directory that a program appears to walk.
func (ns *namespace) countSubdirectoryMiss(directoryID api.FileID) {
	f := ns.filesystem
	if ns.countMiss(missKey{directoryID: directoryID}) != walkMissCount {
		return
	}
	load, id := ns.tree.BeginLoad(), ns.Info.ID
	f.startTask(func() {
		f.loadSubtree(id, directoryID, load)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		load.End()
	})
}

// loadSubtree relies on the depth-first order: a directory is complete once an entry outside it follows.
func (f *Filesystem) loadSubtree(id api.NamespaceID, directoryID api.FileID, load *listings.Load) {
	query, ancestorIDs := client.Query{FileID: directoryID, Seq: load.Seq, Limit: api.MaxListLimit}, []api.FileID{directoryID}
	for range subtreePageCount {
		page, err := f.config.Server.ListPage(f.ctx, id, client.Tree, query)
		if err != nil {
			return // Each directory is listed on demand.
		}
		var listedIDs []api.FileID
		for _, file := range page.Files {
			depth := slices.Index(ancestorIDs, file.ParentID) + 1
			if listedIDs, ancestorIDs = append(listedIDs, ancestorIDs[depth:]...), ancestorIDs[:depth]; file.Kind == api.KindDirectory {
				ancestorIDs = append(ancestorIDs, file.FileID)
			}
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			f.addEntries(load, page.Files, append(listedIDs, ancestorIDs...)...)
			return
		}
		f.addEntries(load, page.Files, listedIDs...)
	}
}
