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
	// Removed means that the file was deleted, or renamed to another name.
	Removed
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
	// UnreadIdentity is set for a Read without an access, if the file that then had Name had never been read or mapped. It is that file's identity.
	UnreadIdentity uint64
}

// Source reports the accesses of other processes to the files of one synced directory.
type Source interface {
	// WatchDirectory starts reporting the entries of the directory at path, which has identity.
	WatchDirectory(path string, identity uint64)
	// TakeEvents returns, in order, the unreported events that happened before the call.
	TakeEvents() []Event
	// IsComplete reports whether all directories are watched.
	IsComplete() bool
	// IsUnread reports whether it is certain, without events, that the file at path has not been read since its last change.
	IsUnread(path string) bool
	// WasNeverRead is IsUnread since the creation of the file.
	WasNeverRead(path string) bool
	// WasRead reports whether it is certain, without events, that the file at path has been read since its last change.
	WasRead(path string) bool
	// WasReadBeforeWrite reports whether it is certain, without events, that the file at path was read before its last write.
	WasReadBeforeWrite(path string) bool
}
