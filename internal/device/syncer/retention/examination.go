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
	// isChanged means that the file had other bytes when it had fingerprint.
	isChanged bool
	// isKeptForGroup means that only another file of its group prevents its release.
	isKeptForGroup bool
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

// probe is the state of a file at the start of its examination.
type probe struct {
	info         localfs.Info
	isClosed     bool
	isReleasable bool
}

// examineGroup hashes each file that may have changed, and unlinks all files if nothing can change any of them.
func (x examiner) examineGroup(ctx context.Context, files []examination) {
	probes, isReleasable := make([]probe, len(files)), true
	for index := range files {
		file := &files[index]
		if probes[index], file.err = x.probeFile(file); localfs.IsAbsent(file.err) {
			file.outcome, file.err = released, nil
		} else {
			isReleasable = isReleasable && probes[index].isReleasable && !file.isChanged
		}
	}
	for index := range files {
		if file := &files[index]; file.outcome != released && file.err == nil {
			file.outcome, file.err = x.hashFile(ctx, file, probes[index], isReleasable)
			isReleasable = isReleasable && file.isHashed && file.err == nil
		}
	}
	for _, file := range files[:len(files)-1] { // The hash of a later file may have taken long.
		if isReleasable && file.outcome != released {
			_, err := localfs.StatExpected(x.Filesystem, file.GetPath(), file.fingerprint)
			isReleasable = err == nil
		}
	}
	for index := range files {
		file := &files[index]
		if file.isKeptForGroup = probes[index].isReleasable && !isReleasable; isReleasable && file.outcome != released {
			if file.err = x.Filesystem.RemoveFile(file.GetPath()); file.err == nil {
				file.outcome = released
			}
		}
	}
}

// probeFile also drops the results of a hash that a change has outdated.
func (x examiner) probeFile(file *examination) (result probe, err error) {
	bootKey := x.bootKeys[file.VolumePath]
	result.isClosed = bootKey != 0 && file.bootKey != 0 && bootKey != file.bootKey || x.Filesystem.IsKnownClosed(file.GetPath())
	// A writer that closed before the probe has changed the fingerprint by now.
	if result.info, err = x.Filesystem.Stat(file.GetPath()); err != nil {
		return probe{}, err
	}
	if file.size = result.info.GetStoredSize(); file.fingerprint != result.info.Fingerprint() {
		file.isHashed, file.isChanged = false, false
	}
	file.isHashFinal = file.isHashFinal && file.isHashed && result.isClosed
	result.isReleasable = x.isReleasable(file, result.isClosed)
	return result, nil
}

// hashFile reads the file unless an earlier hash still applies. Before a release, only a final one does.
func (x examiner) hashFile(ctx context.Context, file *examination, probed probe, precedesRelease bool) (outcome, error) {
	if file.isChanged {
		return changed, nil
	} else if file.isHashed && (!precedesRelease || file.isHashFinal) {
		return retained, nil
	}
	file.isHashed, file.isHashFinal, file.fingerprint = false, false, probed.info.Fingerprint()
	isExpected, hashErr := x.hasExpectedBytes(ctx, file.File, probed.info)
	if file.isChanged = hashErr == nil && !isExpected; file.isChanged {
		return changed, nil
	}
	if _, err := localfs.StatExpected(x.Filesystem, file.GetPath(), file.fingerprint); errors.Is(err, localfs.ErrChanged) {
		return retained, nil // It is hashed again.
	} else if err = cmp.Or(hashErr, err); err != nil {
		return retained, err
	}
	file.isHashed, file.isHashFinal = true, probed.isClosed
	return retained, nil
}

// isReleasable ignores other hard links: their owner may remove them before the write.
func (x examiner) isReleasable(file *examination, isClosed bool) bool {
	switch age := file.getAge(x.now); {
	case age.Abs() < MinAge:
		return false
	case isClosed:
		return true
	case age >= MaxAge:
		return !x.Filesystem.IsOpen(file.GetPath(), localfs.OpenForReading)
	}
	return file.isEvictable && x.Filesystem.SeemsClosed(file.GetPath())
}

// hasExpectedBytes reports whether the bytes of file, whose metadata is info, have one of its content keys. A content ID also covers the block boundaries.
func (x examiner) hasExpectedBytes(ctx context.Context, file File, info localfs.Info) (bool, error) {
	if info.Placeholder != nil {
		return slices.Contains(file.ContentKeys[:], GetContentKey(info.Placeholder.ContentID)), nil
	}
	size := info.Size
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
