package transfer

import (
	"context"
	"io"
	"path"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// A snapshot takes at most 1/snapshotSpaceDivisor of the free space, which the user's next save needs too.
const snapshotSpaceDivisor = 4

// takeSnapshot copies content to file.SnapshotPath. It returns nil if that is unset or fails; the upload then reads the file itself.
func (m *Manager) takeSnapshot(ctx context.Context, file *File, content io.ReaderAt) localfs.File {
	directory, size := path.Dir(file.SnapshotPath), file.Content.Size
	if file.SnapshotPath == "" || localfs.MakeDirectories(m.Filesystem, directory) != nil || size > m.Filesystem.GetFreeBytes(directory)/snapshotSpaceDivisor {
		return nil
	}
	snapshot, err := m.Filesystem.OpenWritable(file.SnapshotPath)
	if err != nil {
		return nil
	}
	err = m.Filesystem.SetPermissions(file.SnapshotPath, 0o600)
	for offset := int64(0); offset < size && err == nil; offset += batchSize {
		if err = ctx.Err(); err == nil {
			_, err = io.Copy(io.NewOffsetWriter(snapshot, offset), io.NewSectionReader(content, offset, min(batchSize, size-offset)))
		}
	}
	if err != nil {
		m.removeSnapshot(file, snapshot)
		return nil
	}
	return snapshot
}

// removeSnapshot ignores errors, because the next start removes leftovers from the staging directory.
func (m *Manager) removeSnapshot(file *File, snapshot localfs.File) {
	_, _ = snapshot.Close(), m.Filesystem.RemoveFile(file.SnapshotPath)
}
