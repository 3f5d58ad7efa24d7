package load

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/link"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

const largeFileSize = report.MaxSmallSaveBytes + 1

// newDownloader returns the only device of a generator whose measured interval began an hour ago and lasts for two.
func newDownloader(isRemote bool) *member {
	options := Options{Split: &Split{MaxClockOffset: time.Second}, Workload: workload.Workload{
		Duration: 7200, SiteRoundTrip: 0.01, Groups: []workload.Group{{RangeBytes: workload.ByteRange{Min: 10, Max: 20}}},
	}}
	generator := &Generator{options: options, recorder: newRecorder(options, 0), tasks: newTaskPool()}
	downloader := generator.addDeviceSet(workload.Namespace{DeviceCount: 1, IsRemote: isRemote}).namespaces[0].members[0]
	downloader.id, downloader.isDownloader, downloader.onlineSince = "downloader", true, readClock()-time.Hour
	generator.recorder.measurementStart.Store(int64(downloader.onlineSince))
	return downloader
}

func connectDownloader(t *testing.T, isRemote bool, handler http.HandlerFunc) *member {
	downloader := newDownloader(isRemote)
	downloader.generator.options.Gateways = []string{startGateway(t, handler)}
	var err error
	downloader.client, err = downloader.generator.newClient("token", 0, nil)
	require.NoError(t, err)
	t.Cleanup(downloader.client.Close)
	t.Cleanup(downloader.generator.tasks.stopGoroutines)
	return downloader
}

func buildReport(downloader *member) *report.Report {
	downloader.generator.tasks.waitUntilIdle()
	return report.New(downloader.generator.recorder.sumShards())
}

// blockStore serves files of one block each.
type blockStore map[block.Ref][]byte

func (s blockStore) addFile(space *namespace, path string, size int64) api.Change {
	stored := &body{content: content.New(uint64(len(s)), size)}
	only := block.New(stored.content.Bytes())
	stored.blocks, s[only.Ref] = block.List{only.Ref}, only.Data
	stored.id = stored.blocks.ContentID()
	space.addBody(stored)
	return api.Change{Op: api.ChangeCreate, FileState: api.FileState{FileID: api.FileID(len(s)), Path: path, Size: size, ContentID: stored.id, Blocks: stored.blocks}}
}

func (s blockStore) newHandler(t *testing.T, onRequest func(block.List)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var query api.BlockQuery
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&query))
		onRequest(query.Blocks)
		for _, ref := range query.Blocks {
			_, _ = response.Write(append(ref.AppendPacked(nil), s[ref]...))
		}
	}
}

// newEntry returns the entry of a save of another device that started saveAge ago.
func newEntry(saveAge time.Duration, changes ...api.Change) *entry {
	for index := range changes {
		changes[index].ModifiedTime = clockOrigin.Add(readClock() - saveAge)
	}
	return &entry{decoded: api.JournalEntry{Seq: 1, Device: "author", Changes: changes}}
}

func TestSmallFilesShareOneRequestAndDoNotWaitForALargeFile(t *testing.T) {
	for name, isRemote := range map[string]bool{"local": false, "remote": true} {
		t.Run(name, func(t *testing.T) {
			store, smallRequests := blockStore{}, make(chan int, 10)
			var smallRequestCount atomic.Int64
			downloader := connectDownloader(t, isRemote, store.newHandler(t, func(refs block.List) {
				if refs.Size() >= largeFileSize {
					assert.Equal(t, 3, <-smallRequests)
				} else {
					smallRequestCount.Add(1)
					smallRequests <- len(refs)
				}
			}))
			var entries []*entry
			for _, size := range []int64{largeFileSize, 10, 20, 30} {
				entries = append(entries, newEntry(0, store.addFile(downloader.namespace, "file", size)))
			}
			downloader.startDownloads(entries, readClock())
			outcome := buildReport(downloader)
			require.Zero(t, outcome.ErrorCount)
			require.Equal(t, []int64{1, 3, 4}, []int64{smallRequestCount.Load(), outcome.SmallDownload.Count, outcome.Downloaded.Count})
		})
	}
}

func TestBlocksOfAnotherFileAreAViolation(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		for _, otherSize := range []int64{9, 10} {
			store := blockStore{}
			downloader := connectDownloader(t, isRemote, store.newHandler(t, func(block.List) {}))
			change, other := store.addFile(downloader.namespace, "file", 10), store.addFile(downloader.namespace, "other", otherSize)
			if change.Blocks, change.Size = other.Blocks, other.Size; otherSize == 9 { // The start of the right bytes.
				truncated := block.New(downloader.namespace.findBody(change.ContentID).content.Bytes()[:9])
				change.Blocks, store[truncated.Ref] = block.List{truncated.Ref}, truncated.Data
			}
			downloader.startDownloads([]*entry{newEntry(0, change)}, readClock())
			require.EqualValues(t, 1, buildReport(downloader).Violations[string(history.ExactRead)].Count, "remote %v, size %d", isRemote, otherSize)
		}
	}
}

func TestHandoverRunsFromTheStartOfALargeSaveUntilItsLastFile(t *testing.T) {
	for isRemote, expectedMilliseconds := range map[bool]float64{false: 107_000, true: 109_000} {
		synctest.Test(t, func(t *testing.T) {
			downloader, store := newDownloader(isRemote), blockStore{}
			addFile := func(path string, size int64) api.Change { return store.addFile(downloader.namespace, path, size) }
			own := newEntry(time.Minute, addFile("file", largeFileSize))
			own.decoded.Device = downloader.id
			downloads := downloader.listDownloads([]*entry{
				newEntry(100*time.Second, addFile("file", largeFileSize-1), addFile("file", 1)), own,
				newEntry(time.Minute, addFile("file", largeFileSize-1)), newEntry(time.Minute, addFile(copyPrefix, largeFileSize)),
			}, readClock())
			require.Len(t, downloads, 4)
			downloader.recordDownloads(downloads[1:], nil)
			require.Zero(t, buildReport(downloader).Handover.Count)
			time.Sleep(7 * time.Second)
			downloader.recordDownloads(downloads[:1], nil)
			outcome := buildReport(downloader)
			require.EqualValues(t, 1, outcome.Handover.Count)
			require.InEpsilon(t, expectedMilliseconds, outcome.Handover.Max, 0.01)
		})
	}
}

func TestDownloadThatNeverFinishesMissesTheSLOInTheSecondOfItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		downloader := newDownloader(false)
		defer downloader.generator.tasks.stopGoroutines()
		for range cap(downloader.smallSemaphore) {
			downloader.smallSemaphore <- struct{}{}
		}
		downloader.startDownloads([]*entry{newEntry(0, blockStore{}.addFile(downloader.namespace, "file", 10))}, readClock())
		outcome := buildReport(downloader)
		require.Contains(t, outcome.FormatSLO(), "small_download_ms.p99 is 10")
		require.Contains(t, outcome.FormatSLO(), "error_count is 1")
		require.Equal(t, outcome.SLOFailures, outcome.Timeline[3600].SLOFailures)
		require.Equal(t, 1, outcome.SecondsOutsideSLO)
	})
}

func TestContentOfEntriesThatNeverArriveCountsAsFailedDownloads(t *testing.T) {
	downloader, store := newDownloader(false), blockStore{}
	space := downloader.namespace
	for seq := range api.Seq(3) {
		space.history.Journal = append(space.history.Journal, &api.JournalEntry{Seq: seq + 1, Changes: []api.Change{store.addFile(space, "file", 10)}})
	}
	// The downloader has the first entry, another device the second, and no device the third.
	space.journal.Store(&[]*entry{{decoded: *space.history.Journal[0]}, {decoded: *space.history.Journal[1]}})
	downloader.cursor.Store(1)
	space.storedEntryCount, space.earlyAcknowledgements[3] = 3, readClock()-time.Minute
	space.recordMissedEntries()
	outcome := buildReport(downloader)
	require.Equal(t, []int64{2, 2, 2}, []int64{outcome.ErrorCount, outcome.SmallDownload.Count, outcome.Visible.Count})
	require.GreaterOrEqual(t, outcome.Visible.Max, 60_000.0)
}

func TestRangeReadDetectsWrongBytesAndRefusals(t *testing.T) {
	for name, testCase := range map[string]struct {
		shift, expectedErrorCount, expectedViolationCount int64
		isRefused                                         bool
	}{"right bytes": {}, "wrong offset": {1, 1, 1, false}, "refusal": {0, 1, 0, true}} {
		t.Run(name, func(t *testing.T) {
			data := content.New(0, 2000).Bytes()
			downloader := connectDownloader(t, false, func(response http.ResponseWriter, request *http.Request) {
				start, _ := strconv.ParseInt(request.FormValue("start"), 10, 64)
				end, _ := strconv.ParseInt(request.FormValue("end"), 10, 64)
				if testCase.isRefused {
					fakegateway.WriteProblem(response, api.NewProblem(api.CodeInvalidRequest, "refused"))
					return
				}
				response.Header().Set("Content-Type", "application/octet-stream")
				_, _ = bytes.NewReader(data[start+testCase.shift : end+testCase.shift]).WriteTo(response)
			})
			downloader.namespace.applyChangeLocked(1, new(blockStore{}.addFile(downloader.namespace, "file", 1000)))
			downloader.cursor.Store(1)
			downloader.runRangeRead(t.Context(), 1, readClock())
			outcome := buildReport(downloader)
			require.Equal(t, []int64{1, testCase.expectedErrorCount, testCase.expectedViolationCount},
				[]int64{outcome.RangeRead.Count, outcome.ErrorCount, outcome.ViolationCount})
		})
	}
}

func TestSaveLimitGrowsByEachInjectedRoundTripOnce(t *testing.T) {
	for _, testCase := range []struct {
		roundTrip, latency time.Duration
		isWithinSLO        bool
	}{{0, 255 * time.Millisecond, true}, {0, 265 * time.Millisecond, false}, {time.Second, 1255 * time.Millisecond, true}, {time.Second, 1265 * time.Millisecond, false}} {
		synctest.Test(t, func(t *testing.T) {
			writer := newDownloader(false)
			if testCase.roundTrip > 0 {
				writer.link = link.New(testCase.roundTrip, 0)
			}
			writer.recordSave(saveSample{intendedStart: readClock() - testCase.latency})
			outcome := buildReport(writer)
			require.Equal(t, testCase.isWithinSLO, len(outcome.SLOFailures) == 0, "%+v: %v", testCase, outcome.SLOFailures)
			require.Equal(t, testCase.isWithinSLO, outcome.SecondsOutsideSLO == 0)
		})
	}
}
