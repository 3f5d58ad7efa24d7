package readcache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestColdRandomReadFetchesOnlyItsRange(t *testing.T) {
	runWithFixture(t, 64*mib, func(f *fixture) {
		reader := f.cache.NewReader(f.addFile("file", 16*mib, 4*mib))
		require.Equal(t, 1, countRoundTrips(func() { f.readSpan(reader, 9*mib, 9*mib+64*kib) }))
		require.Equal(t, traffic{rangeCount: 1, rangeBytes: 64 * kib}, f.takeTraffic())
	})
}

func TestPlaybackOfOneFileRarelyWaits(t *testing.T) {
	const frameSize, frameCount = 512 * kib, 64
	for name, getFrame := range map[string]func(index int64) int64{
		"forward":            func(index int64) int64 { return index },
		"reverse":            func(index int64) int64 { return frameCount - 1 - index },
		"two tracks":         func(index int64) int64 { return index%2*frameCount/2 + index/2 },
		"two tracks reverse": func(index int64) int64 { return frameCount - 1 - index%2*frameCount/2 - index/2 },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 0, func(f *fixture) {
				reader := f.cache.NewReader(f.addFile("file", frameCount*frameSize, mib))
				count := countRoundTrips(func() {
					for index := range int64(frameCount) {
						f.readSpan(reader, getFrame(index)*frameSize, (getFrame(index)+1)*frameSize)
					}
				})
				require.LessOrEqual(t, count, 20, "without read-ahead there are %d round trips", 2*frameCount)
				require.LessOrEqual(t, f.takeTraffic().blockBytes, reader.file.Size)
			})
		})
	}
}

func TestSeekAndCloseCancelReadAhead(t *testing.T) {
	for name, abandon := range map[string]func(*fixture, *Reader){
		"seek":  func(f *fixture, reader *Reader) { require.NoError(f.t, f.readRange(reader, 15*mib, 10)) },
		"close": func(_ *fixture, reader *Reader) { reader.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 0, func(f *fixture) {
				f.blockDelay = time.Second
				reader := f.cache.NewReader(f.addFile("file", 16*mib, mib))
				require.NoError(t, f.readRange(reader, 0, mib))
				time.Sleep(testRoundTrip)
				abandon(f, reader)
				taken := f.takeTraffic()
				require.Positive(t, taken.cancelledCount)
				require.Zero(t, taken.blockBytes)
			})
		})
	}
}

func TestReadAheadFollowsTheRateOfASlowReader(t *testing.T) {
	runWithFixture(t, 0, func(f *fixture) {
		reader := f.cache.NewReader(f.addFile("file", 32*mib, mib))
		for offset := int64(0); offset < 8*mib; offset += 256 * kib {
			f.readSpan(reader, offset, offset+256*kib)
			time.Sleep(100 * time.Millisecond)
		}
		require.InDelta(t, 8*mib+minWindowSize, f.takeTraffic().blockBytes, blockRequestSize)
	})
}

func TestScrubbingFetchesLittleMoreThanItsFrames(t *testing.T) {
	runWithFixture(t, 0, func(f *fixture) {
		reader, frames := f.cache.NewReader(f.addFile("file", 64*mib, 4*mib)), []int64{30, 3, 55, 12, 61, 40, 20, 48}
		f.readSpan(reader, 8*mib, 9*mib)
		f.takeTraffic()
		count := countRoundTrips(func() {
			for _, frame := range frames {
				f.readSpan(reader, frame*mib, (frame+1)*mib)
			}
		})
		require.LessOrEqual(t, count, len(frames))
		taken := f.takeTraffic()
		require.LessOrEqual(t, taken.blockBytes+taken.rangeBytes, int64(len(frames)*mib))
	})
}

func TestFrameSequencesArePrefetched(t *testing.T) {
	const frameCount = 48
	for name, getFrame := range map[string]func(index int) int{
		"forward":     func(index int) int { return index },
		"reverse":     func(index int) int { return frameCount - 1 - index },
		"reordered":   func(index int) int { return index ^ index>>2&1 },
		"turnaround":  func(index int) int { return max(frameCount-6+min(index, 10-index), 0) },
		"two cursors": func(index int) int { return index%2*frameCount/2 + index/2 },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 64*mib, func(f *fixture) {
				for index := range frameCount {
					f.addFile(fmt.Sprintf("shot.%d.exr", index), minSampledSize, 4*mib)
					f.addFile(fmt.Sprintf("shot.%d.xmp", index), 10, 4*mib)
				}
				count := countRoundTrips(func() {
					for index := range frameCount {
						f.readFile(fmt.Sprintf("shot.%d.exr", getFrame(index)))
					}
				})
				require.LessOrEqual(t, count, 16, "without read-ahead there are at least %d round trips", frameCount)
			})
		})
	}
}

func TestLoadingAProjectFetchesOnlyEdges(t *testing.T) {
	const clipCount, clipSize = 60, mib
	for name, getClip := range map[string]func(index int) int{
		"sorted":   func(index int) int { return index },
		"shuffled": func(index int) int { return rand.New(rand.NewPCG(1, 2)).Perm(clipCount)[index] },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 64*mib, func(f *fixture) {
				for index := range clipCount {
					f.addFile(fmt.Sprintf("A%04d.mov", index), clipSize, 4*mib)
				}
				count := countRoundTrips(func() {
					for index := range clipCount {
						reader := f.openFile(fmt.Sprintf("A%04d.mov", getClip(index)))
						f.readSpan(reader, 0, 4*kib)
						f.readSpan(reader, clipSize-100*kib, clipSize)
						reader.Close()
					}
				})
				require.LessOrEqual(t, count, 20, "without previews there are %d round trips", 2*clipCount)
				taken := f.takeTraffic()
				require.Zero(t, taken.blockBytes)
				require.LessOrEqual(t, taken.rangeBytes, int64(clipCount*192*kib+pieceSize), "only the first clip has a head of two pieces")
			})
		})
	}
}

func TestLongHeadersOfClipsThatStayOpenAreLearned(t *testing.T) {
	const clipCount, headerSize = 12, 768 * kib
	runWithFixture(t, 64*mib, func(f *fixture) {
		for index := range clipCount {
			f.addFile(fmt.Sprintf("A%04d.mp4", index), 2*mib, 4*mib)
		}
		f.readSpan(f.openFile("A0000.mp4"), 0, headerSize)
		f.takeTraffic()
		count := countRoundTrips(func() {
			for index := 1; index < clipCount; index++ {
				f.readSpan(f.openFile(fmt.Sprintf("A%04d.mp4", index)), 0, headerSize)
			}
		})
		require.Less(t, count, clipCount-1)
		taken := f.takeTraffic()
		require.Zero(t, taken.blockBytes)
		require.LessOrEqual(t, taken.rangeBytes, int64((clipCount-1)*headerSize))
	})
}

func TestSortNamesGroupsSequencesByNumber(t *testing.T) {
	sorted := []string{"a.9.exr", "a.10.exr", "a.011.exr", "a.1.jp2", "a.2.jp2", "notes", "v2_1.dpx"}
	require.Equal(t, sorted, sortNames([]string{"v2_1.dpx", "a.2.jp2", "a.011.exr", "notes", "a.10.exr", "a.1.jp2", "a.9.exr"}))
}

func TestSweepStopsOnceFilesAreReadWhole(t *testing.T) {
	const nameCount, frameSize = 1000, 2 << 20
	var order openOrder
	computeWindow := func(context.Context, float64) int64 { return minWindowSize }
	for _, index := range []int{5, 0, 7} {
		order.recordOpen(t.Context(), index, openEvent{size: frameSize, burstID: 1}, false, computeWindow)
	}
	require.Positive(t, order.sweepLimit)
	order.recordOpen(t.Context(), 8, openEvent{size: frameSize}, true, computeWindow)
	for next, isFound := order.selectNext(nameCount, nameCount); isFound; next, isFound = order.selectNext(nameCount, nameCount) {
		require.NotSame(t, order.sweep.ctx, next.ctx, "file %d is previewed", next.index)
	}
}
