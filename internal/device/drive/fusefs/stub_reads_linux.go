package fusefs

import (
	"cmp"
	"fmt"
	"io"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readcache"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// minStreamedSize is the size from which a stub is read without the kernel's page cache.
const minStreamedSize = 1 << 20

// getStreamingFlags bypasses the page cache for a large stub. That would hold a second copy, and split reads into 128 KiB; see journal/mount-speed.md.
func (f *Filesystem) getStreamingFlags(opened *handle) uint32 {
	if f.canMapDirectFiles && !opened.isWritable() && opened.isStub.Load() && opened.placeholder.Size >= minStreamedSize {
		return fuse.FOPEN_DIRECT_IO
	}
	return 0
}

// borrowedResult lets the kernel copy from the cache's memory.
type borrowedResult struct {
	fuse.ReadResult
	data    []byte
	release func()
}

// Slices makes go-fuse call Done only after it has written the reply, also without splice.
func (r borrowedResult) Slices() ([][]byte, fuse.Status) { return [][]byte{r.data}, fuse.OK }

func (r borrowedResult) Done() { r.release() }

// readStub returns all requested bytes or an error, because the kernel fills the rest of a short read with zeros.
func (f *Filesystem) readStub(interrupt <-chan struct{}, in *fuse.ReadIn, opened *handle, buffer []byte) (fuse.ReadResult, fuse.Status) {
	request, offset := f.startRequest(interrupt, &in.InHeader), int64(in.Offset)
	buffer = buffer[:max(0, min(int64(len(buffer)), opened.placeholder.Size-offset))]
	if len(buffer) > 0 {
		if data, release := opened.reader.BorrowRange(offset, len(buffer)); data != nil {
			return borrowedResult{fuse.ReadResultData(data), data, release}, f.finishRequest(request, nil)
		}
		if length, err := opened.reader.ReadAt(request, buffer, offset); length < len(buffer) {
			// The result must be nil: without splicing, go-fuse replaces the status by that of any result.
			return nil, f.finishRequest(request, remoteError{cmp.Or(err, io.ErrUnexpectedEOF)})
		}
	}
	return fuse.ReadResultData(buffer), f.finishRequest(request, nil)
}

func convertPlaceholder(placeholder localfs.Placeholder) readcache.Content {
	return readcache.Content{
		Namespace: placeholder.Namespace, FileID: placeholder.FileID, Revision: placeholder.Revision, ContentID: placeholder.ContentID, Size: placeholder.Size,
	}
}

// newReader returns a reader of the stub target, which may prefetch the other files of its directory.
func (v *Volume) newReader(target *node, placeholder localfs.Placeholder) *readcache.Reader {
	reader := v.filesystem.cache.NewReader(convertPlaceholder(placeholder))
	if locations := v.filesystem.table.listLocations(target); len(locations) > 0 {
		at := locations[0]
		reader.HintSiblings(fmt.Sprint(at.parent.id), at.name, siblings{v, at.parent})
	}
	return reader
}

// siblings implements readcache.Siblings. It covers the entries whose stubs are not yet written, because a program
// opens its first files right after the listing. After an error or a concurrent rename, nothing is prefetched.
type siblings struct {
	volume    *Volume
	directory *node
}

func (s siblings) ListNames() (names []string) {
	request := s.volume.filesystem.startRequest(nil, &fuse.InHeader{})
	defer s.volume.filesystem.finishRequest(request, nil)
	entries, _ := s.volume.readDirectory(request, &directoryHandle{node: s.directory})
	for _, entry := range entries {
		if entry.Kind == localfs.KindFile {
			names = append(names, entry.Name)
		}
	}
	return names
}

func (s siblings) FindContent(name string) (content readcache.Content, isStub bool) {
	info, err := s.statChild(name)
	if localfs.IsAbsent(err) {
		request := s.volume.filesystem.startRequest(nil, &fuse.InHeader{})
		defer s.volume.filesystem.finishRequest(request, nil)
		if _, err = s.volume.listDirectory(request, s.directory, listings.Request{Goal: listings.ChildInstalled, ChildName: name}); err == nil {
			info, err = s.statChild(name)
		}
	}
	if err != nil || info.Placeholder == nil {
		return content, false
	}
	return convertPlaceholder(*info.Placeholder), true
}

func (s siblings) statChild(name string) (localfs.Info, error) {
	path, _, err := s.volume.filesystem.table.getPath(s.directory)
	if err != nil {
		return localfs.Info{}, err
	}
	return s.volume.stubs.Stat(localfs.JoinPath(path, name))
}
