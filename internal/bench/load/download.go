package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

const fetchBatchBytes = 8 << 20

// startDownload fetches and verifies one revision in the background. Its latency runs from start.
func (d *device) startDownload(received *entry, changeIndex int, start time.Duration) {
	change, generator := &received.decoded.Changes[changeIndex], d.namespace.generator
	if !hasContent(change) {
		return
	}
	err := generator.tasks.startTask(func() {
		err := d.runRequest(context.Background(), change.Size, func(ctx context.Context) error {
			info := api.FileInfo{FileState: change.FileState, Revision: received.decoded.Seq}
			if d.namespace.IsRemote {
				return d.verifyRemoteFile(ctx, info)
			}
			return d.verifyFiles(ctx, []api.FileInfo{info})
		})
		if err != nil && d.namespace.isPurged(change.FileID) {
			return
		}
		if err != nil {
			err = fmt.Errorf("download revision %d of file %d: %w", received.decoded.Seq, change.FileID, err)
		}
		d.namespace.recordDownload(start, err)
	})
	if err != nil {
		d.namespace.recordDownload(start, err)
	}
}

func (n *namespace) recordDownload(start time.Duration, err error) {
	wrongAnswers := []api.Code{
		api.CodeNotFound, api.CodeNamespaceNotFound, api.CodeMissingBlocks, api.CodePurged, api.CodeFutureCursor, api.CodeInternal,
	}
	if errors.Is(err, content.ErrMismatch) || slices.Contains(wrongAnswers, api.GetCode(err)) {
		n.recordViolation(history.ExactRead, "%v", err)
	} else if err != nil {
		n.generator.recordRequestError("download", start, err)
	}
	now, recorder := readClock(), n.generator.recorder
	recorder.updateCounts(n.group.Name, recorder.clampToEnd(now), func(counts *report.Counts) {
		if err != nil {
			counts.FailedReads++
		}
		counts.Downloaded.Record(now - start)
	})
}

func (g *Generator) getFetchBatchLength() int {
	return min(max(fetchBatchBytes/g.identity.Chunking.BlockSize, 1), api.MaxBlocksPerRequest)
}

// verifyFiles downloads files in shared requests and compares every byte with what their authors wrote.
func (d *device) verifyFiles(ctx context.Context, files []api.FileInfo) error {
	var refs block.List
	var fileIndexes []int
	verifiers := make([]content.Verifier, len(files))
	for fileIndex, info := range files {
		expected := d.namespace.findBody(info.ContentID)
		if expected == nil {
			return fmt.Errorf("%w: no device wrote content ID %s", content.ErrMismatch, info.ContentID)
		}
		list, err := d.client.GetBlockList(ctx, d.namespace.id, info)
		if err != nil {
			return err
		}
		verifiers[fileIndex].Expected = expected.content
		refs, fileIndexes = append(refs, list...), append(fileIndexes, slices.Repeat([]int{fileIndex}, len(list))...)
	}
	for batch := range slices.Chunk(refs, d.namespace.generator.getFetchBatchLength()) {
		err := d.client.FetchBlocks(ctx, d.namespace.id, batch, func(index int, data []byte) error {
			_, err := verifiers[fileIndexes[index]].Write(data)
			return err
		})
		if err != nil {
			return err
		}
		fileIndexes = fileIndexes[len(batch):]
	}
	for index := range verifiers {
		if err := verifiers[index].Close(); err != nil {
			return err
		}
	}
	return nil
}
