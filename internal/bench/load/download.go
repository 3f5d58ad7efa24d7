package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

const fetchBatchBytes = 8 << 20

// selectDownloaders makes a share of download_fraction of the devices download, watchers first. It rounds the count
// of each namespace so that the group's rate of downloads is that share of its deliveries.
func selectDownloaders(namespaces []*namespace) {
	deficitByGroup := map[int]float64{}
	for _, space := range namespaces {
		exactCount := space.group.DownloadFraction * float64(len(space.devices))
		count := math.Floor(exactCount)
		if deficitByGroup[space.GroupIndex]+(exactCount-count)*space.Share > 0 {
			count = math.Ceil(exactCount)
		}
		deficitByGroup[space.GroupIndex] += (exactCount - count) * space.Share
		for _, member := range space.devices[len(space.devices)-int(count):] {
			member.isDownloader = true
		}
	}
}

// download is one revision whose latency runs from start.
type download struct {
	info  api.FileInfo
	start time.Duration
}

// startDownloads fetches and verifies the new content of entries in the background. As in sync, one delivery shares its requests.
func (d *device) startDownloads(entries []*entry, now time.Duration) {
	var downloads []download
	for _, received := range entries {
		for index := range received.decoded.Changes {
			if change := &received.decoded.Changes[index]; hasContent(change) && change.Op != api.ChangeMove {
				downloads = append(downloads, download{api.FileInfo{FileState: change.FileState, Revision: received.decoded.Seq}, d.getDeliveryStart(received, now)})
			}
		}
	}
	if len(downloads) == 0 {
		return
	}
	if err := d.namespace.generator.tasks.startTask(func() { d.runDownloads(downloads) }); err != nil {
		d.recordDownloads(downloads, err)
	}
}

func (d *device) runDownloads(downloads []download) {
	files, byteCount := make([]api.FileInfo, len(downloads)), int64(0)
	for index, next := range downloads {
		files[index], byteCount = next.info, byteCount+next.info.Size
	}
	err := d.runRequest(context.Background(), byteCount, func(ctx context.Context) error {
		if !d.namespace.IsRemote {
			return d.verifyFiles(ctx, files)
		}
		for _, info := range files {
			if err := d.verifyRemoteFile(ctx, info); err != nil {
				return err
			}
		}
		return nil
	})
	isPurged := func(failed download) bool { return d.namespace.isPurged(failed.info.FileID) }
	if err == nil || !slices.ContainsFunc(downloads, isPurged) {
		d.recordDownloads(downloads, err)
	} else if remaining := slices.DeleteFunc(downloads, isPurged); len(remaining) > 0 {
		d.runDownloads(remaining)
	}
}

func (d *device) recordDownloads(downloads []download, err error) {
	if first := downloads[0].info; err != nil {
		err = fmt.Errorf("download revision %d of file %d and %d more: %w", first.Revision, first.FileID, len(downloads)-1, err)
	}
	for _, finished := range downloads {
		d.namespace.recordDownload(finished.start, err)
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
