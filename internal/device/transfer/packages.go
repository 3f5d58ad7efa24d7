package transfer

import (
	"cmp"
	"context"
	"math"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

const parallelPackageUploadCount = 4

// UploadPackage is UploadFiles for any number of files that belong to one save. It takes all
// snapshots before it sends anything, and the smallest files, which change most, go first.
func (m *Manager) UploadPackage(ctx context.Context, files []*File) {
	files = slices.SortedStableFunc(slices.Values(files), func(left, right *File) int { return cmp.Compare(left.Content.Size, right.Content.Size) })
	sources := make([]*File, len(files))
	snapshotBudget := int64(math.MaxInt64)
	for index, file := range files {
		source := *file
		sources[index], source.SnapshotPath = &source, ""
		if file.SnapshotPath == "" || file.Content.Size > snapshotBudget {
			continue
		}
		if fingerprint, isCopied := m.copyToSnapshot(ctx, file); isCopied {
			source.Path, source.Fingerprint = file.SnapshotPath, fingerprint
			snapshotBudget = min(snapshotBudget-file.Content.Size, m.Filesystem.GetFreeBytes(path.Dir(file.SnapshotPath))/snapshotSpaceDivisor)
		}
	}
	var uploads errgroup.Group
	uploads.SetLimit(parallelPackageUploadCount)
	var start int
	var size int64
	for index, source := range sources {
		if size += source.Content.Size; size >= batchSize || index == len(sources)-1 {
			batch := sources[start : index+1]
			uploads.Go(func() error { m.UploadFiles(ctx, batch); return nil })
			start, size = index+1, 0
		}
	}
	_ = uploads.Wait() // Failures are recorded per file.
	for index, source := range sources {
		if source.Path != files[index].Path {
			_ = m.Filesystem.RemoveFile(source.Path) // The next start removes leftovers.
		}
		files[index].Uploaded, files[index].AttachedBlocks, files[index].Err = source.Uploaded, source.AttachedBlocks, source.Err
	}
}

// copyToSnapshot returns the fingerprint of the copy at file.SnapshotPath.
func (m *Manager) copyToSnapshot(ctx context.Context, file *File) (fingerprint localfs.Fingerprint, isCopied bool) {
	source, info, err := m.openExpected(file)
	if err != nil {
		return fingerprint, false // The upload reports it.
	}
	defer source.Close()
	snapshot := m.takeSnapshot(ctx, file, unchangedReader{source: source, opened: info})
	if snapshot == nil {
		return fingerprint, false
	}
	if err = snapshot.Close(); err == nil {
		info, err = m.Filesystem.Stat(file.SnapshotPath)
	}
	return info.Fingerprint(), err == nil
}
