package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	parallelFetchCount = 8
	parallelSyncCount  = 16
	// A larger write makes Linux allocate and clear huge pages while it holds the file's lock. See journal/sync-performance.md.
	maxWriteSize = 64 << 10
	// reservedBytes stay free for the state database and the user's own saves.
	reservedBytes = 4 << 20
)

// download is a temporary file being filled.
type download struct {
	*File
	output localfs.File
	// resumableSize is the size that an interrupted download left.
	resumableSize int64
	// claimedBytes is its part of Manager.claimedBytes.
	claimedBytes int64
	// prefetched is nil unless the download has taken a prefetch.
	prefetched *prefetchedBlocks
	failure    atomic.Pointer[error]
}

func (d *download) recordFailure(err error) {
	if err != nil {
		d.failure.CompareAndSwap(nil, &err)
	}
}

// extent is the position of a block in a download.
type extent struct {
	block.Ref
	download *download
	offset   int64
}

// DownloadFiles makes each Path a durable file with the verified content and its
// attributes. It fetches only blocks that are neither there already nor in a local file.
func (m *Manager) DownloadFiles(ctx context.Context, files []*File) {
	downloads := m.openDownloads(ctx, files)
	var totalSize int64
	for _, current := range downloads {
		totalSize += current.Content.Size
	}
	ctx = flow.WithTransferSize(ctx, totalSize)
	var verification sync.WaitGroup
	if slices.ContainsFunc(downloads, func(current *download) bool { return current.prefetched != nil }) {
		verification.Go(func() { m.fillDownloads(ctx, downloads, true, runtime.GOMAXPROCS(0)) })
	}
	if m.IsSequential {
		verification.Wait()
	}
	m.fillDownloads(ctx, downloads, false, parallelFetchCount)
	verification.Wait()
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncCount)
	for _, current := range downloads {
		syncs.Go(func() error {
			current.Err = m.finishDownload(current)
			m.claimedBytes.Add(-current.claimedBytes)
			return nil
		})
	}
	_ = syncs.Wait()
	m.recordBlocks(files)
}

// fillDownloads fills either the prefetched extents of downloads or the others, with up to workerCount goroutines.
func (m *Manager) fillDownloads(ctx context.Context, downloads []*download, isPrefetched bool, workerCount int) {
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	var batch []extent
	var size int64
	for _, current := range downloads {
		var offset int64
		for _, ref := range current.blocks {
			target := extent{ref, current, offset}
			offset += int64(ref.Size)
			if _, isFound := current.prefetched.locateBlock(target); isFound != isPrefetched {
				continue
			}
			if size >= batchSize || len(batch) == block.PageLength {
				fullBatch := batch
				workers.Go(func() error { m.fillExtents(ctx, fullBatch); return nil })
				batch, size = nil, 0
			}
			batch, size = append(batch, target), size+int64(ref.Size)
		}
	}
	m.fillExtents(ctx, batch)
	_ = workers.Wait() // Failures are recorded per file.
}

func (m *Manager) openDownloads(ctx context.Context, files []*File) (downloads []*download) {
	freeBytes := map[string]int64{} // By staging directory.
	for _, file := range files {
		directory := path.Dir(file.Path)
		if _, isKnown := freeBytes[directory]; !isKnown {
			if file.Err = localfs.MakeDirectories(m.Filesystem, directory); file.Err != nil {
				continue
			}
			freeBytes[directory] = m.Filesystem.GetFreeBytes(directory) - reservedBytes
		}
		if file.blocks, file.Err = m.GetRemoteBlocks(ctx, file); file.Err != nil {
			continue
		}
		current := &download{File: file, prefetched: m.adoptPrefetch(file)}
		if info, err := m.Filesystem.Stat(file.Path); err == nil {
			if current.resumableSize = info.Size; info.Permissions&0o200 == 0 {
				// An interrupted installation has made it read-only. OpenWritable reports a failure.
				_ = m.Filesystem.SetPermissions(file.Path, info.Permissions|0o200)
			}
		}
		neededBytes := max(0, file.Content.Size-countZeroBytes(file.blocks)-current.resumableSize)
		availableBytes := max(0, freeBytes[directory])
		if m.ReservesSpace {
			availableBytes = max(0, m.Filesystem.GetFreeBytes(directory)-reservedBytes-m.claimedBytes.Add(neededBytes)+neededBytes)
			current.claimedBytes = neededBytes
		}
		if neededBytes > availableBytes {
			file.Err = fmt.Errorf("download needs %d bytes, %d are available: %w (ENOSPC)", neededBytes, availableBytes, syscall.ENOSPC)
		} else if current.output, file.Err = m.Filesystem.OpenWritable(file.Path); file.Err == nil {
			freeBytes[directory] -= neededBytes
			downloads = append(downloads, current)
			continue
		}
		m.claimedBytes.Add(-current.claimedBytes)
		m.releasePrefetch(current.prefetched)
	}
	return downloads
}

// GetRemoteBlocks returns the block list of the download file.
func (m *Manager) GetRemoteBlocks(ctx context.Context, file *File) (block.List, error) {
	if m.Database != nil {
		if list, isFound := m.Database.FindBlockList(file.NodeID, tree.Remote, file.Content.ID); isFound {
			return list, nil
		}
	}
	state := api.FileState{FileID: file.FileID, Size: file.Content.Size, ContentID: file.Content.ID, Blocks: file.ListedBlocks}
	info := api.FileInfo{FileState: state, Revision: file.Revision}
	if m.ReadCache != nil && len(file.ListedBlocks) == 0 {
		if list, isFound := m.ReadCache.FindCachedBlockList(m.Namespace, info); isFound {
			return list, nil
		}
	}
	return m.Server.GetBlockList(ctx, m.Namespace, info)
}

// fillExtents writes the blocks of batch, and fetches the ones that the device lacks in one request.
func (m *Manager) fillExtents(ctx context.Context, batch []extent) {
	sources := localSources{transfers: m}
	defer sources.closeFile()
	var missing block.List
	targets := map[block.Hash][]extent{}
	for _, target := range batch {
		if target.download.recordFailure(ctx.Err()); target.download.failure.Load() != nil || sources.fillExtent(target) {
			continue
		}
		if targets[target.Hash] = append(targets[target.Hash], target); len(targets[target.Hash]) == 1 {
			missing = append(missing, target.Ref)
		}
	}
	for len(missing) > 0 {
		missing = m.fetchExtents(ctx, missing, targets)
	}
	if len(batch) > 1 || len(batch) == 1 && batch[0].Size > maxWriteSize {
		if first, last := batch[0], batch[len(batch)-1]; first.download == last.download {
			first.download.output.StartWriteback(first.offset, last.offset+int64(last.Size)-first.offset)
		}
	}
}

// fetchExtents downloads missing into targets. A lost block fails only its own files, and the
// result lists the blocks that the other files still need.
func (m *Manager) fetchExtents(ctx context.Context, missing block.List, targets map[block.Hash][]extent) block.List {
	var receivedCount int
	err := m.Server.FetchBlocks(ctx, m.Namespace, missing, func(index int, data []byte) error {
		receivedCount++
		m.DownloadedBytes.Add(int64(len(data)))
		for _, target := range targets[missing[index].Hash] {
			target.writeData(data)
		}
		return nil
	})
	failed, remaining := missing[receivedCount:], block.List(nil)
	if api.GetCode(err) == api.CodeBlockLost { // It concerns the first block that was not received.
		failed, remaining = failed[:1], failed[1:]
	}
	for _, ref := range failed {
		for _, target := range targets[ref.Hash] {
			target.download.recordFailure(err)
		}
	}
	return slices.DeleteFunc(remaining, func(ref block.Ref) bool {
		return !slices.ContainsFunc(targets[ref.Hash], func(target extent) bool { return target.download.failure.Load() == nil })
	})
}

func (m *Manager) finishDownload(current *download) (err error) {
	m.releasePrefetch(current.prefetched)
	if failure := current.failure.Load(); failure != nil {
		err = *failure
	} else if err = m.setAttributes(current); err == nil {
		if err = current.output.Sync(); err != nil {
			// The page cache no longer shows what is on disk, so the file cannot be resumed.
			return errors.Join(err, current.output.Close(), m.Filesystem.RemoveFile(current.Path))
		}
	}
	if err = cmp.Or(err, current.output.Close()); errors.Is(err, syscall.ENOSPC) {
		return errors.Join(fmt.Errorf("%w (ENOSPC)", err), m.Filesystem.RemoveFile(current.Path))
	}
	return err
}

func (m *Manager) setAttributes(current *download) error {
	info, err := current.output.Stat()
	if err == nil && info.Size != current.Content.Size { // It ends in a hole, or held a longer revision.
		err = current.output.Truncate(current.Content.Size)
	}
	if err != nil {
		return err
	}
	err = localfs.SetAttributes(m.Filesystem, current.Path, info, current.Content.ModifiedTime, current.Content.IsExecutable)
	if err == nil && current.InheritedPath != "" && m.Filesystem.InheritAttributes(current.Path, current.InheritedPath) != nil {
		current.InheritedPath = ""
	}
	return err
}

// localSources reads blocks from local files. It keeps the last file open.
type localSources struct {
	transfers *Manager
	nodeID    tree.NodeID
	file      localfs.File
}

func (s *localSources) closeFile() {
	if s.file != nil {
		s.file.Close()
		s.file = nil
	}
}

// fillExtent reports whether the block was found on this device, with the right hash.
func (s *localSources) fillExtent(target extent) bool {
	data := bufferpool.Get(int(target.Size))
	defer bufferpool.Put(data)
	readBlock := func(source localfs.File, offset int64) bool {
		return readat.ReadFull(source, data, offset) == nil && block.Sum(data) == target.Hash
	}
	prefetched := target.download.prefetched
	if offset, isFound := prefetched.locateBlock(target); isFound {
		if readat.ReadFull(cmp.Or(prefetched.source, target.download.output), data, offset) == nil && prefetched.hashes.computeHash(data) == target.Hash {
			if !prefetched.isMoved() {
				target.writeData(data)
			}
			return true
		}
	} else if !prefetched.isMoved() && target.offset < target.download.resumableSize && readBlock(target.download.output, target.offset) {
		return true
	}
	if cache := s.transfers.ReadCache; cache != nil && cache.ReadCachedBlock(s.transfers.Namespace, target.download.FileID, target.Ref, data) {
		target.writeData(data)
		return true
	}
	if s.transfers.Database == nil {
		return false
	}
	nodeID, offset, isFound := s.transfers.Database.LocateBlock(target.Ref)
	if !isFound {
		return false
	}
	if nodeID != s.nodeID {
		s.closeFile()
		s.nodeID = nodeID
		if sourcePath := s.transfers.LookupPath(nodeID); sourcePath != "" {
			s.file, _ = s.transfers.Filesystem.Open(sourcePath) // The block is fetched instead.
		}
	}
	if s.file == nil || !readBlock(s.file, offset) {
		return false
	}
	if cloner, canClone := target.download.output.(localfs.Cloner); !canClone || cloner.CloneRange(s.file, offset, target.offset, int64(target.Size)) != nil {
		target.writeData(data)
	} else if !readBlock(target.download.output, target.offset) {
		// The source has just changed. The next attempt finds the wrong block, as in any resumed download.
		target.download.recordFailure(localfs.ErrChanged)
	}
	return true
}
