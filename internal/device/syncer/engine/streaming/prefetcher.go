package streaming

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

const (
	// maxPrefetchCount bounds the files, and maxUploadCount the uploads that are remembered.
	maxPrefetchCount, maxUploadCount = 16, 1024
	maxFetchCount                    = 8
	// maxBlockCount bounds the memory of all prefetches. It is 1 TiB of 4 MiB blocks.
	maxBlockCount = 1 << 18
	// A prefetch is deleted idleTimeout after its last announcement, plus the time in which its sender reads it again at minRereadRate bytes per second.
	idleTimeout, minRereadRate = 2 * time.Minute, 50_000_000
)

// Prefetcher downloads the announced blocks of the files that this device would download. The files of a volume take at most half of the space that is free without them.
type Prefetcher struct {
	Trees      *tree.Tree
	State      *statedb.State
	Transfers  *transfer.Manager
	Volumes    *volumes.Table
	Sender     *Sender
	Filesystem localfs.Filesystem
	Logger     *slog.Logger
	Now        func() time.Time
	RunJob     inbox.JobRunner
	// IsSubdirectory means that the trees hold only State.RootPath of the namespace.
	IsSubdirectory bool
	// StoresContent reports whether a new revision at filePath, which is in or beneath directory, would be downloaded.
	StoresContent func(directory *tree.Node, filePath string) bool

	uploads                  []*announcedUpload
	createdCount, fetchCount int
	isVolumeCleaned          map[string]bool
}

// announcedUpload outlives its prefetch, so that a late announcement starts no new one.
type announcedUpload struct {
	id, volumePath string
	prefetch       *transfer.Prefetch // It is nil once it has ended.
	batches        [][]api.AnnouncedBlock
	// size is the end of the last planned block, and fetchedSize the sum of the fetched ones.
	size, fetchedSize int64
	blockCount        int
	lastTime          time.Time
	ctx               context.Context
	cancel            context.CancelFunc
}

func getPrefetchDirectory(volumePath string) string {
	return localfs.JoinPath(volumePath, names.StateDirectory+"/prefetch")
}

// RunStep takes the announcements since the last step. Without isActive it only deletes prefetches.
func (p *Prefetcher) RunStep(ctx context.Context, announcements []api.Announcement, isActive bool) {
	if p.Sender.MinSize == 0 {
		return
	}
	p.uploads = slices.DeleteFunc(p.uploads, func(upload *announcedUpload) bool {
		isExpired := p.Now().Sub(upload.lastTime).Abs() > idleTimeout+time.Duration(upload.size/minRereadRate)*time.Second
		if upload.prefetch != nil && (isExpired || p.Transfers.IsPrefetchEnded(upload.prefetch)) {
			p.endPrefetch(upload)
		}
		return isExpired
	})
	p.freeSpace()
	if !isActive {
		return
	}
	for _, volume := range p.Volumes.ListVolumes() {
		p.removeLeftovers(volume.GetPath(tree.Local))
	}
	for _, announcement := range announcements {
		p.handleAnnouncement(ctx, announcement)
	}
	for _, upload := range p.uploads {
		for len(upload.batches) > 0 && p.fetchCount < maxFetchCount {
			p.startFetch(upload)
		}
	}
}

// freeSpace deletes the newest prefetches of a volume that other files have filled, until the rest take at most twice its free space.
// The margin over the bound of planBlocks keeps a small save from deleting a prefetch that has reached that bound.
func (p *Prefetcher) freeSpace() {
	keptSizeByVolume := map[string]int64{}
	for _, upload := range p.uploads {
		if upload.prefetch == nil || upload.fetchedSize == 0 {
			continue
		}
		if size := keptSizeByVolume[upload.volumePath] + upload.fetchedSize; size/2 > p.Filesystem.GetFreeBytes(upload.volumePath) {
			p.endPrefetch(upload)
		} else {
			keptSizeByVolume[upload.volumePath] = size
		}
	}
}

// removeLeftovers deletes the prefetches of earlier runs, once for each volume.
func (p *Prefetcher) removeLeftovers(volumePath string) {
	if p.isVolumeCleaned[volumePath] {
		return
	}
	if p.isVolumeCleaned == nil {
		p.isVolumeCleaned = map[string]bool{}
	}
	p.isVolumeCleaned[volumePath] = true
	directory := getPrefetchDirectory(volumePath)
	entries, _ := p.Filesystem.ReadDirectory(directory) // It is usually absent.
	for _, entry := range entries {
		if err := p.Filesystem.RemoveFile(directory + "/" + entry.Name); err != nil {
			p.Logger.Warn("cannot remove a temporary file", "error", err)
		}
	}
}

func (p *Prefetcher) handleAnnouncement(ctx context.Context, announcement api.Announcement) {
	index := slices.IndexFunc(p.uploads, func(other *announcedUpload) bool { return other.id == announcement.UploadID })
	if index < 0 && (announcement.IsAbandoned() || p.Sender.IsOwnUpload(announcement)) {
		return
	}
	directory := p.findDirectory(announcement)
	if index < 0 {
		if index = len(p.uploads); directory == nil || !p.addUpload(ctx, announcement.UploadID, directory) {
			return
		}
	}
	switch upload := p.uploads[index]; {
	case upload.prefetch == nil:
	case announcement.IsAbandoned() || directory == nil:
		p.endPrefetch(upload)
	default:
		upload.lastTime = p.Now()
		p.planBlocks(upload, announcement.Blocks)
	}
}

// findDirectory returns the nearest known directory of the announced file, or nil if this device would not download that file.
func (p *Prefetcher) findDirectory(announcement api.Announcement) *tree.Node {
	directory, relativePath, isInside := p.Trees.FindByFileID(announcement.ParentID), announcement.Path, true
	if announcement.ParentID == 0 {
		if directory = p.Trees.Root(); p.IsSubdirectory {
			relativePath, isInside = strings.CutPrefix(relativePath, p.State.RootPath+"/")
		}
	}
	if !isInside || directory == nil || !directory.IsDirectory() || directory.Remote == nil && directory.ID != tree.RootID {
		return nil
	}
	filePath := localfs.JoinPath(directory.GetPath(tree.Remote), relativePath)
	for name := range strings.SplitSeq(path.Dir(relativePath), "/") {
		child := p.Trees.FindChild(tree.Remote, tree.Location{Parent: directory, Name: name})
		if child == nil || !child.IsDirectory() {
			break
		}
		directory = child
	}
	if !p.StoresContent(directory, filePath) {
		return nil
	}
	return directory
}

func (p *Prefetcher) addUpload(ctx context.Context, id string, directory *tree.Node) (isAdded bool) {
	prefetchCount := 0
	for _, other := range p.uploads {
		if other.prefetch != nil {
			prefetchCount++
		}
	}
	if prefetchCount >= maxPrefetchCount || len(p.uploads) >= maxUploadCount {
		return false
	}
	p.createdCount++
	added := &announcedUpload{id: id, volumePath: p.Volumes.GetVolumePath(directory), lastTime: p.Now()}
	prefetchPath := fmt.Sprintf("%s/%s%d.partial", getPrefetchDirectory(added.volumePath), p.Sender.IDPrefix, p.createdCount)
	added.prefetch = p.Transfers.AddPrefetch(prefetchPath, path.Dir(p.Volumes.GetStagingArea(directory).GetDownloadPath(0, 0)))
	added.ctx, added.cancel = context.WithCancel(ctx)
	p.uploads = append(p.uploads, added)
	return true
}

// planBlocks queues those of blocks that fit. A file is charged up to its last block, because a volume may have no holes.
func (p *Prefetcher) planBlocks(upload *announcedUpload, blocks []api.AnnouncedBlock) {
	maxSize, blockCount := p.Filesystem.GetFreeBytes(upload.volumePath)/2, len(blocks)
	for _, other := range p.uploads {
		if other.prefetch == nil {
			continue
		}
		if blockCount += other.blockCount; other.volumePath == upload.volumePath {
			if maxSize += other.fetchedSize / 2; other != upload {
				maxSize -= other.size
			}
		}
	}
	if blockCount > maxBlockCount {
		return
	}
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(announced api.AnnouncedBlock) bool { return announced.Offset+int64(announced.Size) > maxSize })
	for _, batch := range p.Transfers.PlanPrefetch(upload.prefetch, blocks) {
		last := batch[len(batch)-1]
		upload.batches, upload.blockCount = append(upload.batches, batch), upload.blockCount+len(batch)
		upload.size = max(upload.size, last.Offset+int64(last.Size))
	}
}

func (p *Prefetcher) startFetch(upload *announcedUpload) {
	prefetch, batch := upload.prefetch, upload.batches[0]
	upload.batches, p.fetchCount = upload.batches[1:], p.fetchCount+1
	var err error
	p.RunJob(func() { err = p.Transfers.FetchBatch(upload.ctx, prefetch, batch) }, func() {
		p.fetchCount--
		for _, announced := range batch {
			upload.fetchedSize += int64(announced.Size)
		}
		// After any other failure, the download fetches the batch.
		if isRefused(err) && upload.prefetch != nil {
			p.endPrefetch(upload)
		}
	})
}

// isRefused reports whether err shows that the blocks were purged, or that the disk or this device's access is gone.
func isRefused(err error) bool {
	switch api.GetCode(err) {
	case api.CodeNotFound, api.CodeNamespaceNotFound, api.CodeUnauthenticated, api.CodeForbidden:
		return true
	}
	return errors.Is(err, syscall.ENOSPC)
}

// endPrefetch deletes the prefetch of upload, unless a download has taken it.
func (p *Prefetcher) endPrefetch(upload *announcedUpload) {
	prefetch := upload.prefetch
	upload.prefetch, upload.batches = nil, nil
	if p.Transfers.EndPrefetch(prefetch) {
		upload.cancel()
		p.RunJob(func() { p.Transfers.RemovePrefetch(prefetch) }, func() {})
	} else {
		p.RunJob(prefetch.WaitForFetches, upload.cancel)
	}
}

// DeletePrefetches frees the space of all prefetches, when a download lacks it or after a purge.
func (p *Prefetcher) DeletePrefetches() {
	for _, upload := range p.uploads {
		if upload.prefetch != nil {
			p.endPrefetch(upload)
		}
	}
}

// Stop deletes all prefetches. No job may be running.
func (p *Prefetcher) Stop() {
	for _, upload := range p.uploads {
		if upload.prefetch != nil && p.Transfers.EndPrefetch(upload.prefetch) {
			p.Transfers.RemovePrefetch(upload.prefetch)
		}
	}
}
