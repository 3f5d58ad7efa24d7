package transfer

import (
	"context"
	"io"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/device/masschange"
)

// examineRewrite passes a hashed file to m.Monitor, if it replaces file.Original.
func (m *Manager) examineRewrite(ctx context.Context, file *File, source io.ReaderAt, now time.Time) {
	original := file.Original.Content
	if original.ID.IsZero() || file.Content.ID == original.ID || file.Content.ID == file.Remote.Content.ID {
		return
	}
	m.Monitor.ExamineRewrite(masschange.Rewrite{
		Path: file.Path, PreviousName: file.OriginalName, Size: file.Content.Size, PreviousSize: original.Size,
		ReadSample: func() (masschange.Sample, bool) {
			previous, _ := m.findVersionBlocks(ctx, file.Original) // Without a list there is no sample, and the save proceeds.
			return ReadRewriteSample(ctx, previous, file.blocks, source, client.NewFetchFunc(m.Server, m.Namespace))
		},
	}, now)
}

// ReadRewriteSample fetches the first block of previous that source, whose blocks are current, no longer has at its offset.
// It returns false if there is none, or if a read fails.
func ReadRewriteSample(ctx context.Context, previous, current block.List, source io.ReaderAt, fetch block.FetchFunc) (sample masschange.Sample, isRead bool) {
	var offset int64
	for len(previous) > 0 && len(current) > 0 && previous[0] == current[0] {
		offset, previous, current = offset+int64(previous[0].Size), previous[1:], current[1:]
	}
	for _, ref := range previous {
		data := bufferpool.Get(int(ref.Size))
		if readat.ReadFull(source, data, offset) != nil {
			return sample, false
		}
		if block.Sum(data) == ref.Hash {
			offset += int64(ref.Size)
			bufferpool.Put(data)
			continue
		}
		fetched, err := fetch(ctx, ref)
		sample = masschange.Sample{Previous: fetched, Current: data, Header: fetched[:min(len(fetched), masschange.SampleHeaderBytes)]}
		if err == nil && offset > 0 {
			sample.Header = make([]byte, min(offset, masschange.SampleHeaderBytes))
			err = readat.ReadFull(source, sample.Header, 0)
		}
		return sample, err == nil && fetched != nil
	}
	return sample, false
}
