package readbase

// EventKind is what an application did with a file.
type EventKind uint8

const (
	// Read is an access, or an open that ended without a write.
	Read EventKind = iota
	// Written means that the file was modified, or that its name now refers to another inode.
	Written
	// Opened means that the file may still be open.
	Opened
	// Released means that the last reference to a writable descriptor or mapping was dropped.
	Released
	// AttributesChanged means that the permissions, owner, extended attributes or timestamps were set.
	AttributesChanged
	// Lost means that events of any file may be missing.
	Lost
)

// Event is an access to the entry Name of the directory with DirectoryIdentity.
type Event struct {
	Kind              EventKind
	DirectoryIdentity uint64
	Name              string
	// IsInPlace is set for a Written that kept the inode.
	IsInPlace bool
}

// Source reports the accesses of other processes to the files of one synced directory.
type Source interface {
	// WatchDirectory starts reporting the entries of the directory at path, which has identity.
	WatchDirectory(path string, identity uint64)
	// TakeEvents returns, in order, the unreported events that happened before the call.
	TakeEvents() []Event
	// IsComplete reports whether all directories are watched.
	IsComplete() bool
}
