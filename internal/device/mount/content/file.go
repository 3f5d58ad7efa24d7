package content

import (
	"bytes"
	"io"
	"math"
	"sync"
)

// State describes the bytes of a file: Extents are local, the rest below SourceLimit is Source, and the remainder is zero.
type State struct {
	Source      Source  `json:"source,omitzero"`
	SourceLimit int64   `json:"source_limit,omitempty"`
	Size        int64   `json:"size,omitempty"`
	Extents     Extents `json:"extents,omitempty"`
	// The bytes of Extents are at their offsets in the draft DraftID, or in the immutable Data if that is 0.
	DraftID uint64 `json:"draft,omitempty"`
	Data    []byte `json:"data,omitempty"`
}

// NewState returns the state of an unmodified source.
func NewState(source Source) State {
	return State{Source: source, SourceLimit: source.Size, Size: source.Size}
}

// IsModified reports whether the bytes may differ from Source.
func (s *State) IsModified() bool {
	return len(s.Extents) > 0 || s.Size != s.Source.Size || s.SourceLimit != s.Source.Size
}

// File is the content of one inode. It is safe for concurrent use.
type File struct {
	store *Store
	// writeMutex serializes modifications. It is held during disk writes, unlike mutex.
	writeMutex sync.Mutex

	mutex   sync.Mutex
	state   State
	draft   *draft
	version uint64
}

// NewFile returns a file with the bytes of source.
func (s *Store) NewFile(source Source) *File { return &File{store: s, state: NewState(source)} }

// RestoreFile returns a file with a state that was saved before a restart.
func (s *Store) RestoreFile(state State) *File {
	if state.DraftID != 0 && s.restored[state.DraftID] == nil {
		s.restored[state.DraftID] = &draft{store: s, id: state.DraftID, writtenEnd: math.MaxInt64}
		s.lastID.Store(max(s.lastID.Load(), state.DraftID))
	}
	return &File{store: s, state: state, draft: s.restored[state.DraftID].retain()}
}

// Summary is what a File knows without I/O.
type Summary struct {
	Source     Source
	Size       int64
	IsModified bool
	// Version increases with each modification.
	Version uint64
}

// GetSummary returns the current summary.
func (f *File) GetSummary() Summary {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return Summary{Source: f.state.Source, Size: f.state.Size, IsModified: f.state.IsModified(), Version: f.version}
}

// WriteAt writes data at offset. The file stays in memory while its writes end below inlineLimit.
func (f *File) WriteAt(data []byte, offset, inlineLimit int64) error {
	if len(data) == 0 {
		return nil
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	end, target, inlineData := offset+int64(len(data)), f.draft, f.state.Data
	switch {
	case target != nil:
		if err := target.writeAt(data, offset); err != nil {
			return err
		}
	case end <= inlineLimit:
		if err := f.store.reserveSpace(int64(len(data))); err != nil {
			return err
		}
		if offset < int64(len(inlineData)) {
			inlineData = bytes.Clone(inlineData) // Snapshots share the bytes below its length.
		}
		inlineData = append(inlineData, make([]byte, max(0, end-int64(len(inlineData))))...)
		copy(inlineData[offset:], data)
	default:
		target = (&draft{store: f.store, id: f.store.lastID.Add(1)}).retain()
		err := target.writeAt(inlineData, 0)
		if err == nil {
			err = target.writeAt(data, offset)
		}
		if inlineData = nil; err != nil {
			target.release()
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.draft = target; target != nil {
		f.state.DraftID = target.id
	}
	f.state.Data, f.state.Extents, f.state.Size = inlineData, f.state.Extents.addRange(offset, end), max(f.state.Size, end)
	f.version++
	return nil
}

// Truncate sets the size. It leaves the bytes of earlier snapshots intact.
func (f *File) Truncate(size int64) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.state.Size, f.state.SourceLimit, f.state.Extents = size, min(size, f.state.SourceLimit), f.state.Extents.copyRange(0, size)
	if len(f.state.Extents) == 0 {
		f.draft.release()
		f.draft, f.state.DraftID, f.state.Data = nil, 0, nil
	}
	f.version++
}

// Rebase drops the local bytes in favour of source, which has the bytes of version, unless the file has changed since.
func (f *File) Rebase(version uint64, source Source) {
	if !f.writeMutex.TryLock() {
		return
	}
	defer f.writeMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.version == version {
		f.draft.release()
		f.draft, f.state = nil, NewState(source)
	}
}

// Release frees the local bytes of a file that is no longer used.
func (f *File) Release() { f.Truncate(0) }

// takeSnapshot describes the bytes from start to end.
func (f *File) takeSnapshot(start, end int64) *Snapshot {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	snapshot := &Snapshot{State: f.state, Version: f.version, store: f.store, draft: f.draft.retain()}
	if snapshot.Extents = f.state.Extents.copyRange(start, end); f.draft != nil {
		snapshot.overwriteCount = f.draft.overwriteCount.Load()
	}
	return snapshot
}

// TakeSnapshot returns the current state. The caller must release it.
func (f *File) TakeSnapshot() *Snapshot { return f.takeSnapshot(0, math.MaxInt64) }

// Read reads up to len(buffer) bytes at offset, and prefetches what pattern predicts. The count is short only at the end of the file.
func (f *File) Read(buffer []byte, offset int64, pattern *ReadPattern) (int, error) {
	snapshot := f.takeSnapshot(offset, offset+int64(len(buffer)))
	defer snapshot.Release()
	buffer = buffer[:max(0, min(int64(len(buffer)), snapshot.Size-offset))]
	isRandom := false
	if size := int64(len(buffer)); offset < snapshot.SourceLimit && !snapshot.Extents.coversRange(offset, offset+size) {
		var ranges []Extent
		var frame Extent
		ranges, frame, isRandom = pattern.recordRead(offset, size, snapshot.SourceLimit, f.store.GetReadAheadLimit())
		f.store.prefetchFrame(snapshot.Source, frame)
		for index, next := range ranges {
			distance := int64(index) * (next.End - next.Start)
			if index == 0 {
				distance = max(0, next.Start-offset)
			}
			f.store.Prefetch(snapshot.Source, next.Start, next.End, distance)
		}
		if pattern.isLongStream() {
			f.store.preloadNextBlock(snapshot.Source, offset)
		}
	}
	return len(buffer), snapshot.fillBuffer(buffer, offset, isRandom)
}

// Snapshot is the state of a File at one version. Only an overwrite in place changes its bytes; see IsIntact.
type Snapshot struct {
	State
	Version uint64

	store          *Store
	draft          *draft
	overwriteCount uint64
}

// Release ends the use of s, which may be nil.
func (s *Snapshot) Release() {
	if s != nil {
		s.draft.release()
	}
}

// Retain adds a reference that needs its own Release.
func (s *Snapshot) Retain() { s.draft.retain() }

// IsIntact reports whether every read so far returned the bytes of Version.
func (s *Snapshot) IsIntact() bool {
	return s.draft == nil || s.draft.overwriteCount.Load() == s.overwriteCount
}

// Sync makes the bytes in the draft durable. See also Store.SyncDirectory.
func (s *Snapshot) Sync() error {
	if s.draft == nil {
		return nil
	}
	return s.draft.syncFile()
}

// ReadAt implements io.ReaderAt.
func (s *Snapshot) ReadAt(buffer []byte, offset int64) (int, error) {
	count := int(max(0, min(int64(len(buffer)), s.Size-offset)))
	if err := s.fillBuffer(buffer[:count], offset, false); err != nil {
		return 0, err
	} else if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (s *Snapshot) fillBuffer(buffer []byte, offset int64, isRandom bool) (err error) {
	for index := s.Extents.findIndex(offset); len(buffer) > 0 && err == nil; {
		size, next := int64(len(buffer)), Extent{Start: math.MaxInt64}
		if index < len(s.Extents) {
			next = s.Extents[index]
		}
		switch {
		case next.Start <= offset:
			if size, index = min(size, next.End-offset), index+1; s.draft != nil {
				err = s.draft.readAt(buffer[:size], offset)
			} else {
				copy(buffer[:size], s.Data[offset:])
			}
		case offset < s.SourceLimit:
			size = min(size, next.Start-offset, s.SourceLimit-offset)
			err = s.store.readSource(s.Source, buffer[:size], offset, isRandom)
		default:
			size = min(size, next.Start-offset)
			clear(buffer[:size])
		}
		buffer, offset = buffer[size:], offset+size
	}
	return err
}
