package retention

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

const (
	// MinAge lets an open(2) finish that had resolved the path just before the displacement. A probe does not see it until then.
	MinAge = 250 * time.Millisecond
	// MaxAge ends the retention of a file for which there is no exact probe, unless it is seen to be open.
	MaxAge = 7 * 24 * time.Hour
)

// outcome is the result of an examination.
type outcome uint8

const (
	retained outcome = iota
	// released also covers a file that is no longer at its path.
	released
	changed
)

// examination is what is known about a retained file. A job works on a copy.
type examination struct {
	File
	size int64
	// isHashed means that the file had the expected bytes when it had fingerprint.
	isHashed    bool
	fingerprint localfs.Fingerprint
	// isHashFinal means that the file was known to be closed before that hash, and at each probe since.
	isHashFinal bool
	// isEvictable lets an inexact probe release the file, because its volume needs the space.
	isEvictable bool

	outcome outcome
	err     error
}

// examiner runs in a job.
type examiner struct {
	Config
	chunking block.Chunking
	now      time.Time
	bootKeys map[string]uint64 // By volume path.
}

// examineFile hashes the file if it may have changed, and unlinks it if nothing can change it any more.
func (x examiner) examineFile(ctx context.Context, file *examination) (outcome, error) {
	filePath := file.GetPath()
	bootKey := x.bootKeys[file.VolumePath]
	isClosed := bootKey != 0 && file.bootKey != 0 && bootKey != file.bootKey || x.Filesystem.IsKnownClosed(filePath)
	info, err := x.Filesystem.Stat(filePath) // A writer that closed before the probe has changed the fingerprint by now.
	if localfs.IsAbsent(err) {
		return released, nil
	} else if err != nil {
		return retained, err
	}
	isReleasable := x.isReleasable(file, info, isClosed)
	file.size, file.isHashed = info.Size, file.isHashed && file.fingerprint == info.Fingerprint()
	if file.isHashFinal = file.isHashFinal && file.isHashed && isClosed; !file.isHashed || isReleasable && !file.isHashFinal {
		file.isHashed, file.isHashFinal = false, false
		isExpected, hashErr := x.hasExpectedBytes(ctx, file.File, info.Size)
		if hashErr == nil && !isExpected {
			return changed, nil
		}
		if _, err := localfs.StatExpected(x.Filesystem, filePath, info.Fingerprint()); errors.Is(err, localfs.ErrChanged) {
			return retained, nil // It is hashed again.
		} else if err = cmp.Or(hashErr, err); err != nil {
			return retained, err
		}
		file.isHashed, file.fingerprint, file.isHashFinal = true, info.Fingerprint(), isClosed
	}
	if isReleasable {
		if err := x.Filesystem.RemoveFile(filePath); err != nil {
			return retained, err
		}
		return released, nil
	}
	return retained, nil
}

func (x examiner) isReleasable(file *examination, info localfs.Info, isClosed bool) bool {
	switch age := file.getAge(x.now); {
	case info.HasOtherLinks && !info.HasWeakIdentity: // Later writes reach the other name. A FUSE volume may report a cached link count.
		return true
	case age.Abs() < MinAge:
		return false
	case isClosed:
		return true
	case age >= MaxAge:
		return !x.Filesystem.IsOpen(file.GetPath(), localfs.OpenForReading)
	}
	return file.isEvictable && x.Filesystem.SeemsClosed(file.GetPath())
}

// hasExpectedBytes reports whether the first size bytes of file have one of its content keys. A content ID also covers the block boundaries.
func (x examiner) hasExpectedBytes(ctx context.Context, file File, size int64) (bool, error) {
	source, err := x.Filesystem.Open(file.GetPath())
	if err != nil {
		return false, err
	}
	defer source.Close()
	needsHash := false
	for _, contentKey := range file.ContentKeys {
		if list, isFound := x.FindBlockList(file.NodeID, contentKey); !isFound {
			needsHash = needsHash || contentKey != 0
		} else if list.Size() == size {
			if isEqual, err := list.Matches(ctx, io.NewSectionReader(source, 0, size)); isEqual || err != nil {
				return isEqual, err
			}
		}
	}
	if !needsHash {
		return false, nil
	}
	if contentKey, err := ComputeContentKey(ctx, source, size); err != nil || slices.Contains(file.ContentKeys[:], contentKey) {
		return err == nil, err
	}
	list, err := x.chunking.HashFile(ctx, source, size) // The stored list may have been lost with the state.
	return err == nil && slices.Contains(file.ContentKeys[:], GetContentKey(list.ContentID())), err
}

// ComputeContentKey returns the key of the first size bytes of source, in blocks of block.MaxSize. It needs no stored list.
func ComputeContentKey(ctx context.Context, source io.ReaderAt, size int64) (uint64, error) {
	var list block.List
	data := bufferpool.Get(int(min(size, block.MaxSize)))
	defer bufferpool.Put(data)
	for offset := int64(0); offset < size; offset += block.MaxSize {
		part := data[:min(size-offset, block.MaxSize)]
		if err := cmp.Or(ctx.Err(), readat.ReadFull(source, part, offset)); err != nil {
			return 0, err
		}
		list = append(list, block.New(part).Ref)
	}
	return GetContentKey(list.ContentID()), nil
}
