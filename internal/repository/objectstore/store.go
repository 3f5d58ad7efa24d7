// Package objectstore stores named, immutable objects in a directory or in an S3 bucket. It deletes none.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

var (
	// ErrUnreadable means that the store has answered, and that an object is absent or too short.
	ErrUnreadable = errors.New("the object is missing, truncated or unreadable")
	// ErrReadFailed means that the store has answered a read with an error of its own, as it does for a damaged object and during an outage.
	ErrReadFailed = errors.New("the store failed to read the object")
	// ErrLocked is returned by Lock, and ends its context, if another process holds the lock.
	ErrLocked = errors.New("another backup to this repository is running")
)

// UnknownSize is the listed size of a damaged entry.
const UnknownSize = -1

// Store is safe for concurrent use. Names are relative, and separated by slashes.
type Store interface {
	// Put stores data durably. After a failure or a crash, the object is whole or unchanged.
	Put(ctx context.Context, name string, data []byte) error
	// Create is Put that fails with fs.ErrExist if the object exists. The caller holds the lock.
	Create(ctx context.Context, name string, data []byte) error
	// Read fills buffer, which is not empty, from offset.
	Read(ctx context.Context, name string, offset int64, buffer []byte) error
	// List calls visit sequentially, in any order, for each object beneath directory, which is "" for all.
	// The size is UnknownSize for an entry that the store fails to read.
	List(ctx context.Context, directory string, visit func(name string, size int64) error) error
	// Lock prepares the store for writing, and excludes other callers until unlock is called or the process ends.
	// It only prevents duplicate work: no data depends on it.
	Lock(ctx context.Context) (lockContext context.Context, unlock func(), err error)
	// Retain keeps anyone from deleting the current version of an object before endTime.
	Retain(ctx context.Context, name string, endTime time.Time) error
	// Close releases the volume of a directory.
	Close()
}

// Open returns the store at location, which is a directory or s3://BUCKET/PREFIX. It sends no request and creates nothing.
func Open(location string, getVariable func(name string) string) (Store, error) {
	scheme, remainder, isURL := strings.Cut(location, "://")
	switch {
	case isURL && scheme == "s3":
		return openBucket(remainder, getVariable)
	case isURL || location == "" || strings.HasPrefix(location, "s3:"):
		return nil, fmt.Errorf("the repository is %q, expected a directory or s3://BUCKET/PREFIX", location)
	}
	return &directoryStore{root: location}, nil
}
