package transfer

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// A prefetch may never be committed. It is scheduled like a transfer of speculativeSize bytes, so that downloads overtake it.
const speculativeSize = 1 << 30

// Prefetch is a temporary file with the announced blocks of another device's upload, at their announced offsets.
// The first download that needs most of its blocks takes it, whatever that file's name is, and reads each block again to verify it.
type Prefetch struct {
	// path is on the volume of stagingDirectory.
	path, stagingDirectory string
	hashes                 knownHashes
	// fetches counts the calls of FetchBatch that write to path.
	fetches sync.WaitGroup

	// Manager.prefetches.mutex guards these.
	isEnded bool
	// announced has the offset of each distinct block, and stored the written block at each offset.
	announced map[block.Ref]int64
	stored    map[int64]block.Ref
}

// prefetchSet holds the prefetches that a download may take, oldest first.
type prefetchSet struct {
	mutex  sync.Mutex
	active []*Prefetch
}

func (s *prefetchSet) endLocked(ended *Prefetch) (wasActive bool) {
	wasActive, ended.isEnded = !ended.isEnded, true
	s.active = slices.DeleteFunc(s.active, func(other *Prefetch) bool { return other == ended })
	return wasActive
}

// AddPrefetch returns an empty prefetch at the unused prefetchPath, for a download whose temporary file is in stagingDirectory.
func (m *Manager) AddPrefetch(prefetchPath, stagingDirectory string) *Prefetch {
	added := &Prefetch{path: prefetchPath, stagingDirectory: stagingDirectory, announced: map[block.Ref]int64{}, stored: map[int64]block.Ref{}}
	m.prefetches.mutex.Lock()
	defer m.prefetches.mutex.Unlock()
	m.prefetches.active = append(m.prefetches.active, added)
	return added
}

// IsPrefetchEnded reports whether prefetch was deleted, or taken by a download.
func (m *Manager) IsPrefetchEnded(prefetch *Prefetch) bool {
	m.prefetches.mutex.Lock()
	defer m.prefetches.mutex.Unlock()
	return prefetch.isEnded
}

// PlanPrefetch returns the arguments of FetchBatch for those of blocks that this device lacks.
func (m *Manager) PlanPrefetch(prefetch *Prefetch, blocks []api.AnnouncedBlock) (batches [][]api.AnnouncedBlock) {
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(announced api.AnnouncedBlock) bool {
		_, _, isLocal := m.Database.LocateBlock(announced.Ref)
		return isLocal
	})
	slices.SortFunc(blocks, func(left, right api.AnnouncedBlock) int { return cmp.Compare(left.Offset, right.Offset) })
	m.prefetches.mutex.Lock()
	defer m.prefetches.mutex.Unlock()
	var size int64
	for _, announced := range blocks {
		if _, isKnown := prefetch.announced[announced.Ref]; isKnown || prefetch.isEnded {
			continue
		}
		if len(batches) == 0 || size >= batchSize {
			batches, size = append(batches, nil), 0
		}
		prefetch.announced[announced.Ref], size = announced.Offset, size+int64(announced.Size)
		batches[len(batches)-1] = append(batches[len(batches)-1], announced)
	}
	return batches
}

// FetchBatch downloads batch into prefetch, unless that has ended.
func (m *Manager) FetchBatch(ctx context.Context, prefetch *Prefetch, batch []api.AnnouncedBlock) error {
	m.prefetches.mutex.Lock()
	if prefetch.isEnded {
		m.prefetches.mutex.Unlock()
		return nil
	}
	prefetch.fetches.Add(1)
	m.prefetches.mutex.Unlock()
	defer prefetch.fetches.Done()
	if err := localfs.MakeDirectories(m.Filesystem, path.Dir(prefetch.path)); err != nil {
		return err
	}
	output, err := m.Filesystem.OpenWritable(prefetch.path)
	if err != nil {
		return err
	}
	refs, target := make(block.List, len(batch)), &download{output: output}
	for index, announced := range batch {
		refs[index] = announced.Ref
	}
	err = m.Server.FetchBlocks(flow.WithTransferSize(flow.WithPreemption(ctx), speculativeSize), m.Namespace, refs, func(index int, data []byte) error {
		m.DownloadedBytes.Add(int64(len(data)))
		offset := batch[index].Offset
		extent{refs[index], target, offset}.writeData(data)
		if failure := target.failure.Load(); failure != nil {
			return *failure
		}
		prefetch.hashes.addBlock(refs[index].Hash, data)
		m.prefetches.mutex.Lock()
		defer m.prefetches.mutex.Unlock()
		prefetch.stored[offset] = refs[index]
		return nil
	})
	last := batch[len(batch)-1]
	output.StartWriteback(batch[0].Offset, last.Offset+int64(last.Size)-batch[0].Offset)
	return cmp.Or(err, output.Close())
}

// EndPrefetch keeps any download from taking prefetch. Unless one has, the caller then calls RemovePrefetch.
func (m *Manager) EndPrefetch(prefetch *Prefetch) (wasActive bool) {
	m.prefetches.mutex.Lock()
	defer m.prefetches.mutex.Unlock()
	return m.prefetches.endLocked(prefetch)
}

// WaitForFetches returns once no FetchBatch writes to p, which has ended.
func (p *Prefetch) WaitForFetches() { p.fetches.Wait() }

// RemovePrefetch deletes the file of an ended prefetch, once no FetchBatch writes to it.
func (m *Manager) RemovePrefetch(prefetch *Prefetch) {
	prefetch.WaitForFetches()
	_ = m.Filesystem.RemoveFile(prefetch.path) // It may be absent, and the next start removes leftovers.
}

// countOffsets counts a rewritten block once, because its last version replaces the others.
func (p *Prefetch) countOffsets() int {
	return len(slices.Compact(slices.Sorted(maps.Values(p.announced))))
}

// takePrefetch ends and returns the prefetch with the most blocks of file, among those of which file has at least half, or nil.
func (m *Manager) takePrefetch(file *File) (taken *Prefetch) {
	m.prefetches.mutex.Lock()
	defer m.prefetches.mutex.Unlock()
	mostCount := 0
	for _, candidate := range m.prefetches.active {
		if candidate.stagingDirectory != path.Dir(file.Path) {
			continue
		}
		isShared := map[block.Ref]bool{}
		for _, ref := range file.blocks {
			if _, isAnnounced := candidate.announced[ref]; isAnnounced {
				isShared[ref] = true
			}
		}
		if len(isShared) > mostCount && 2*len(isShared) >= candidate.countOffsets() {
			taken, mostCount = candidate, len(isShared)
		}
	}
	if taken != nil {
		m.prefetches.endLocked(taken)
	}
	return taken
}

// prefetchedBlocks is a prefetch that a download has taken.
type prefetchedBlocks struct {
	*Prefetch
	// source is nil if the prefetch has become the download's temporary file.
	source localfs.File
}

// adoptPrefetch precedes the opening of file.Path. If that is absent and most prefetched blocks are at their final
// offsets, the prefetch is moved there. Otherwise they are copied. The result is nil, or must be passed to releasePrefetch.
func (m *Manager) adoptPrefetch(file *File) *prefetchedBlocks {
	prefetch := m.takePrefetch(file)
	if prefetch == nil {
		return nil
	}
	prefetch.WaitForFetches()
	var offset int64
	alignedCount := 0
	for _, ref := range file.blocks {
		if prefetch.stored[offset] == ref {
			alignedCount++
		}
		offset += int64(ref.Size)
	}
	if 2*alignedCount >= len(prefetch.stored) && m.Filesystem.Rename(prefetch.path, file.Path) == nil {
		return &prefetchedBlocks{Prefetch: prefetch}
	}
	source, err := m.Filesystem.Open(prefetch.path)
	if err != nil {
		m.RemovePrefetch(prefetch)
		return nil
	}
	return &prefetchedBlocks{prefetch, source}
}

func (m *Manager) releasePrefetch(prefetched *prefetchedBlocks) {
	if prefetched == nil {
		return
	}
	if prefetched.source != nil {
		prefetched.source.Close()
		m.RemovePrefetch(prefetched.Prefetch)
	}
	m.prefetches.mutex.Lock()
	defer m.prefetches.mutex.Unlock()
	prefetched.announced, prefetched.stored = nil, nil
	prefetched.hashes.hashByDigest.Clear()
}

// isMoved reports whether p has become the download's temporary file. p may be nil.
func (p *prefetchedBlocks) isMoved() bool { return p != nil && p.source == nil }

// locateBlock returns the offset in the prefetch from which target can be filled. p may be nil.
func (p *prefetchedBlocks) locateBlock(target extent) (offset int64, isFound bool) {
	if p == nil {
		return 0, false
	}
	if offset = target.offset; !p.isMoved() {
		offset = p.announced[target.Ref]
	}
	return offset, p.stored[offset] == target.Ref
}
