package transfer

import (
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/internal/syncer/localfs"
)

// coarseTimestampGranularity is assumed if a ctime has no fraction of a second, as on FAT and HFS+.
const coarseTimestampGranularity = 2 * time.Second

// ErrBeingWritten means that a process holds the file open for writing.
var ErrBeingWritten = errors.New("still open for writing")

// UnsettledError means that the file changed so recently that a further write might not change its fingerprint.
type UnsettledError struct {
	// Remaining is how long the file must stay unchanged.
	Remaining time.Duration
}

func (UnsettledError) Error() string { return "changed a moment ago" }

// HashFiles sets Content.ID of each file that no process is writing and that has been unchanged for settleDelay at now.
func (m *Manager) HashFiles(ctx context.Context, files []*File, now time.Time, settleDelay time.Duration) {
	for _, file := range files {
		if !file.MayBeOpen && m.Filesystem.IsOpen(file.Path, localfs.OpenForWriting) {
			file.Err = ErrBeingWritten
			continue
		}
		file.Err = m.readUnchanged(file, func(source localfs.File, info localfs.Info) (err error) {
			delay := settleDelay
			if info.ChangeTime%int64(time.Second) == 0 {
				delay += coarseTimestampGranularity
			}
			if age := max(0, now.Sub(time.Unix(0, info.ChangeTime))); age < delay && !file.IsSettled {
				return UnsettledError{Remaining: delay - age}
			}
			file.blocks, err = m.Chunking.HashFile(ctx, source, info.Size)
			file.Content.ID = file.blocks.ContentID()
			return err
		})
	}
	m.recordBlocks(files)
}
