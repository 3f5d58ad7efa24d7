package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

var errNeverDelivered = errors.New("the device never received the entry")

// selectDownloaders makes a share of download_fraction of the devices download, watchers first. It rounds the count
// of each set so that the group's rate of downloads is that share of its deliveries.
func selectDownloaders(sets []*deviceSet) {
	deficitByGroup := map[int]float64{}
	for _, set := range sets {
		first, share := set.namespaces[0], set.sumShares()
		exactCount := first.group.DownloadFraction * float64(len(set.devices))
		count := math.Floor(exactCount)
		if deficitByGroup[first.GroupIndex]+(exactCount-count)*share > 0 {
			count = math.Ceil(exactCount)
		}
		deficitByGroup[first.GroupIndex] += (exactCount - count) * share
		for _, selected := range set.devices[len(set.devices)-int(count):] {
			selected.isDownloader = true
		}
	}
}

// download is one revision whose latency runs from start.
type download struct {
	info  api.FileInfo
	start time.Duration
	// handover is nil unless a large save uploaded the revision.
	handover *handover
}

// listDownloads returns the new content of entries, except what the device saved itself.
func (m *member) listDownloads(entries []*entry, now time.Duration) (downloads []download) {
	for _, received := range entries {
		if received.decoded.Device == m.id {
			continue
		}
		start, transfer := m.getDeliveryStart(received, now), m.newHandover(received)
		for index := range received.decoded.Changes {
			if change := &received.decoded.Changes[index]; hasContent(change) && change.Op != api.ChangeMove {
				next := download{info: api.FileInfo{FileState: change.FileState, Revision: received.decoded.Seq}, start: start}
				if isUpload(change) {
					next.handover = transfer
				}
				downloads = append(downloads, next)
			}
		}
	}
	return downloads
}

// startDownloads fetches and verifies the new content of entries in the background. As in
// sync, the small files of one delivery share their requests, and do not wait for a large one.
func (m *member) startDownloads(entries []*entry, now time.Duration) {
	downloads := m.listDownloads(entries, now)
	smallDownloads := downloads[:0]
	for _, next := range downloads {
		if isLarge(next.info.Size) {
			m.startBatch([]download{next})
		} else {
			smallDownloads = append(smallDownloads, next)
		}
	}
	if len(smallDownloads) > 0 {
		m.startBatch(smallDownloads)
	}
}

func (m *member) startBatch(downloads []download) {
	if err := m.generator.tasks.startTask(func() { m.runDownloads(downloads) }); err != nil {
		m.recordDownloads(downloads, err)
	}
}

func (m *member) runDownloads(downloads []download) {
	files, byteCount := make([]api.FileInfo, len(downloads)), int64(0)
	for index, next := range downloads {
		files[index], byteCount = next.info, byteCount+next.info.Size
	}
	err := m.runRequest(context.Background(), byteCount, isLarge(files[0].Size), func(ctx context.Context) error {
		return m.namespace.fetchFiles(ctx, m.client, files, parallelFetchCount)
	})
	isPurged := func(failed download) bool { return m.namespace.isPurged(failed.info.FileID) }
	if err == nil || !slices.ContainsFunc(downloads, isPurged) {
		m.recordDownloads(downloads, err)
	} else if remaining := slices.DeleteFunc(downloads, isPurged); len(remaining) > 0 {
		m.runDownloads(remaining)
	}
}

func (m *member) recordDownloads(downloads []download, err error) {
	if err != nil && len(downloads) > 0 {
		first := downloads[0].info
		err = fmt.Errorf("download revision %d of file %d and %d more: %w", first.Revision, first.FileID, len(downloads)-1, err)
	}
	for index := range downloads {
		m.namespace.recordDownload(&downloads[index], err)
	}
}

// recordDownload times a failure as at least requestTimeout, like that of a save.
func (n *namespace) recordDownload(finished *download, err error) {
	now, recorder := readClock(), n.generator.recorder
	end := now
	if err != nil {
		n.recordReadError("download", finished.start, err)
		end = max(now, finished.start+requestTimeout)
	}
	recorder.updateCounts(n.group.Name, recorder.selectInstant(finished.start, now), func(counts *report.Counts) {
		if err != nil {
			counts.FailedReads++
		}
		if counts.Downloaded.Record(end - finished.start); !isLarge(finished.info.Size) {
			counts.SmallDownload.Record(end - finished.start)
		}
	})
	if finished.handover != nil {
		n.finishHandoverFile(finished.handover, end)
	}
}

// recordReadError records a violation if err is a wrong answer for a committed revision.
func (n *namespace) recordReadError(activity string, start time.Duration, err error) {
	wrongAnswers := []api.Code{
		api.CodeNotFound, api.CodeNamespaceNotFound, api.CodeMissingBlocks, api.CodePurged, api.CodeFutureCursor, api.CodeInternal,
	}
	if errors.Is(err, content.ErrMismatch) || slices.Contains(wrongAnswers, api.GetCode(err)) {
		n.recordViolation(history.ExactRead, "%v", err)
	} else {
		n.generator.recordRequestError(activity, start, err)
	}
}
