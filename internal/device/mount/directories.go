package mount

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
)

// DirectoryEntry is one name in a directory.
type DirectoryEntry struct {
	Name  string
	Kind  api.Kind
	Inode uint64
}

func checkName(name string) error {
	if len(name) > api.MaxNameBytes {
		return syscall.ENAMETOOLONG
	} else if api.ValidateName(name) != nil {
		return syscall.EILSEQ
	}
	return nil
}

// findExisting returns the entry with exactly this name.
func (t *transaction) findExisting(directory *node, name string) (child, error) {
	if err := checkName(name); len(name) > api.MaxNameBytes {
		return child{}, err
	} else if err != nil {
		return child{}, syscall.ENOENT
	}
	found, err := t.findChild(directory.ns, directory.key, name)
	if err == nil && found.getName() != name {
		err = syscall.ENOENT
	}
	return found, err
}

// Lookup returns the entry called name, and references its node until Forget.
func (f *Filesystem) Lookup(parentID NodeID, name string) (attributes Attributes, err error) {
	if parentID == RootID {
		ns, err := f.findNamespace(name)
		if err != nil {
			return attributes, err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if ns.startLockListing(); !ns.isPast && ns.checkWritable() != nil && time.Since(f.refreshTime) > roleRefreshInterval {
			f.refreshTime = time.Now().Add(-minRefreshInterval)
			f.startTask(f.refreshOnDemand)
		}
		return ns.getRootNode().reference(), nil
	}
	err = f.runOperation(func(t *transaction) error {
		directory, err := f.getDirectory(parentID)
		if err != nil {
			return err
		}
		found, err := t.findExisting(directory, name)
		if err == nil {
			attributes = directory.ns.getNode(found).reference()
		}
		return err
	})
	if err == nil && f.waitForLocks(parentID) {
		return f.GetAttributes(attributes.Node)
	}
	return attributes, err
}

// ReadDirectory returns the entries of a directory, ordered by name.
func (f *Filesystem) ReadDirectory(id NodeID) (entries []DirectoryEntry, err error) {
	if id == RootID {
		return f.listTopDirectory(), nil
	}
	err = f.runOperation(func(*transaction) error {
		directory, err := f.getDirectory(id)
		if err != nil {
			return err
		}
		children, err := directory.ns.listChildren(directory.key)
		entries = make([]DirectoryEntry, len(children))
		for index, found := range children {
			entries[index] = DirectoryEntry{Name: found.getName(), Kind: found.getKind(), Inode: directory.ns.computeEntryInode(found.entry)}
			if existing := directory.ns.nodes[found.getKey()]; existing != nil {
				entries[index].Inode = existing.inode
			}
		}
		return err
	})
	slices.SortFunc(entries, func(a, b DirectoryEntry) int { return strings.Compare(a.Name, b.Name) })
	return entries, err
}

// getWritableDirectory also checks that the path of name in it is within the server's limits.
func (f *Filesystem) getWritableDirectory(id NodeID, name string) (*node, error) {
	directory, err := f.getDirectory(id)
	if err != nil {
		return nil, err
	}
	if err := directory.ns.checkWritable(); err != nil {
		return nil, err
	} else if directory.isSuperseded() && directory.ns.nodes[directory.key] == nil {
		return nil, syscall.ENOENT
	}
	if directoryPath, _ := directory.ns.getPath(directory.key); len(directoryPath)+1+len(name) > api.MaxPathBytes || strings.Count(directoryPath, "/")+2 > api.MaxPathDepth {
		return nil, syscall.ENAMETOOLONG
	}
	return directory, checkName(name)
}

// Creation describes a new entry.
type Creation struct {
	Parent      NodeID
	Name        string
	Kind        api.Kind
	Permissions uint32
	// Target is the text of a symlink.
	Target  string
	Process Process
	// Flags opens a new file unless it is 0.
	Flags OpenFlags
}

// Create adds an entry and references its node until Forget. A name that differs from another only in case or Unicode form gives EEXIST.
func (f *Filesystem) Create(creation Creation) (attributes Attributes, handle *Handle, err error) {
	if strings.ToValidUTF8(creation.Target, "") != creation.Target {
		return attributes, nil, syscall.EILSEQ
	}
	err = f.runOperation(func(t *transaction) error {
		directory, err := f.getWritableDirectory(creation.Parent, creation.Name)
		if err != nil {
			return err
		}
		ns := directory.ns
		if occupant, err := t.findChild(ns, directory.key, creation.Name); err != nil {
			return err
		} else if occupant.exists() {
			return syscall.EEXIST
		}
		created := ns.newNode(creation.Kind, 0, api.Attributes{ModifiedTime: time.Now(), Target: creation.Target})
		created.setPermissions(creation.Permissions)
		ns.placeChange(ns.addChange(listings.Entry{}, created), directory, creation.Name, creation.Process)
		if attributes = created.reference(); creation.Flags != 0 {
			handle = created.newHandle(creation.Flags, creation.Process)
		}
		return nil
	})
	return attributes, handle, err
}

// placeChange puts arriving at a free name. If a file has just left that name, this is a save through
// a temporary file or by unlink and create, and arriving's node becomes the next revision of that file.
func (ns *namespace) placeChange(arriving *change, directory *node, name string, process Process) {
	directory.attributes.ModifiedTime = time.Now()
	departed := ns.origins[newLocation(directory.key, name)]
	if departed == nil || departed == arriving || departed.getKind() != arriving.getKind() || arriving.getKind() == api.KindDirectory ||
		!departed.IsDeleted && !arriving.isNew() || departed.isInFlight && ns.intent.removesOrigin(departed) {
		arriving.place(directory.key, name)
		arriving.markModified()
		arriving.recordArrival(process)
		return
	}
	arrivingNode, departedNode, isStale := arriving.node, departed.node, arriving.IsStale
	parentKey, departedName := departed.ParentKey, departed.Name
	departed.unlink()
	arriving.cancelUpload()
	arriving.setNode(nil)
	departed.setNode(arrivingNode)
	if departedNode == nil {
		arriving.isUrgent = true
		arriving.markDeleted()
	} else {
		arriving.setNode(departedNode)
		arriving.place(parentKey, departedName)
		arriving.markModified()
	}
	departed.place(directory.key, name)
	departed.IsStale = isStale
	departed.markModified()
	departed.checkBase(process)
}

// checkRemovable returns the errno of deleting or replacing found where a directory is or is not expected.
func (ns *namespace) checkRemovable(found child, isDirectoryExpected bool) error {
	switch isDirectory := found.getKind() == api.KindDirectory; {
	case isDirectory && !isDirectoryExpected:
		return syscall.EISDIR
	case !isDirectory && isDirectoryExpected:
		return syscall.ENOTDIR
	case ns.locks.CheckWritable(found.getKey()) != nil:
		return syscall.EACCES
	case !isDirectory:
		return nil
	}
	children, err := ns.listChildren(found.getKey())
	if len(children) > 0 {
		return syscall.ENOTEMPTY
	}
	return err
}

func (ns *namespace) removeChild(found child) {
	removed := ns.getChange(found)
	target := removed.node
	target.isUnlinked = true
	removed.markDeleted()
	target.releaseIfUnused()
}

// Remove deletes a file or symlink, or with isDirectory an empty directory.
func (f *Filesystem) Remove(parentID NodeID, name string, isDirectory bool) error {
	return f.runOperation(func(t *transaction) error {
		directory, err := f.getWritableDirectory(parentID, name)
		if err != nil {
			return err
		}
		found, err := t.findExisting(directory, name)
		if err == nil {
			err = directory.ns.checkRemovable(found, isDirectory)
		}
		if err == nil {
			directory.ns.removeChild(found)
			directory.attributes.ModifiedTime = time.Now()
		}
		return err
	})
}

// Move describes a rename.
type Move struct {
	OldParent, NewParent NodeID
	OldName, NewName     string
	MayReplace           bool
	Process              Process
}

// Rename moves an entry within its namespace. Between namespaces it gives EXDEV.
func (f *Filesystem) Rename(move Move) error {
	return f.runOperation(func(t *transaction) error {
		oldDirectory, err := f.getWritableDirectory(move.OldParent, move.OldName)
		if err != nil {
			return err
		}
		newDirectory, err := f.getWritableDirectory(move.NewParent, move.NewName)
		if err != nil {
			return err
		}
		ns := oldDirectory.ns
		if newDirectory.ns != ns {
			return syscall.EXDEV
		}
		source, err := t.findExisting(oldDirectory, move.OldName)
		if err != nil {
			return err
		}
		occupant, err := t.findChild(ns, newDirectory.key, move.NewName)
		isOccupied := occupant.exists() && occupant.getKey() != source.getKey()
		switch {
		case err != nil:
			return err
		case ns.locks.CheckWritable(source.getKey()) != nil:
			return syscall.EACCES
		case ns.isWithin(newDirectory.key, source.getKey()):
			return syscall.EINVAL
		case isOccupied && (!move.MayReplace || occupant.getName() != move.NewName):
			return syscall.EEXIST
		case isOccupied:
			if err := ns.checkRemovable(occupant, source.getKind() == api.KindDirectory); err != nil {
				return err
			}
			ns.removeChild(occupant)
		}
		moved := ns.getChange(source)
		oldDirectory.attributes.ModifiedTime = time.Now()
		if ns.placeChange(moved, newDirectory, move.NewName, move.Process); source.getKind() == api.KindDirectory {
			ns.enqueueSubtree(moved.getKey())
		}
		return nil
	})
}

// isWithin reports whether key is ancestorKey or is beneath it.
func (ns *namespace) isWithin(key, ancestorKey api.FileID) bool {
	for depth := 0; key != 0 && key != ancestorKey && depth <= api.MaxPathDepth; depth++ {
		key, _, _ = ns.getLocation(key)
	}
	return key == ancestorKey
}

// enqueueSubtree examines the ignored changes beneath a directory again after it has moved.
func (ns *namespace) enqueueSubtree(directoryKey api.FileID) {
	for parentKey, children := range ns.links {
		if ns.isWithin(parentKey, directoryKey) {
			for _, linked := range children {
				ns.queue[linked] = true
			}
		}
	}
}
