package mount

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const (
	mebibyte    = 1 << 20
	segmentSize = 64 << 10
	stampSize   = 16
	frameSize   = 2 * mebibyte
	frameCount  = 800
	streamCount = 4
	threadCount = 8
)

// A file is a series of copies of segmentTemplate, each stamped with the file's number and the segment's offset.
var segmentTemplate = testcluster.GenerateContent(1, segmentSize)

func formatStamp(number, offset int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, stampSize), uint64(number)), uint64(offset))
}

func writeStampedFile(path string, number, size int) error {
	file, err := os.Create(path)
	buffer := bufferpool.Get(mebibyte)
	defer bufferpool.Put(buffer)
	for offset := 0; offset < size && err == nil; offset += mebibyte {
		chunk := buffer[:min(mebibyte, size-offset)]
		for start := 0; start < len(chunk); start += segmentSize {
			if offset == 0 {
				copy(chunk[start:], segmentTemplate)
			}
			copy(chunk[start:], formatStamp(number, offset+start))
		}
		_, err = file.Write(chunk)
	}
	return errors.Join(err, file.Close())
}

// readStamped verifies size bytes at offset. Both are multiples of segmentSize.
func readStamped(file *os.File, number, offset, size int) error {
	buffer := bufferpool.Get(size)
	defer bufferpool.Put(buffer)
	if _, err := file.ReadAt(buffer, int64(offset)); err != nil {
		return err
	}
	for segment := range slices.Chunk(buffer, segmentSize) {
		if !bytes.Equal(segment[:stampSize], formatStamp(number, offset)) || !bytes.Equal(segment[stampSize:], segmentTemplate[stampSize:]) {
			return fmt.Errorf("%s has wrong bytes at offset %d", file.Name(), offset)
		}
		offset += segmentSize
	}
	return nil
}

func readStampedFile(path string, number, size int, offsets ...int) error {
	file, err := os.Open(path)
	for index := 0; index < len(offsets) && err == nil; index++ {
		err = readStamped(file, number, offsets[index], size)
	}
	return errors.Join(err, file.Close())
}

// runSteps calls step with each index below stepCount on goroutineCount goroutines, and returns the number that started before deadline, unless that is zero.
func runSteps(t *testing.T, goroutineCount, stepCount int, deadline time.Time, step func(index int) error) int {
	var startedCount atomic.Int64
	var goroutines errgroup.Group
	for range goroutineCount {
		goroutines.Go(func() (err error) {
			for err == nil && (deadline.IsZero() || time.Now().Before(deadline)) {
				index := int(startedCount.Add(1)) - 1
				if index >= stepCount {
					break
				}
				err = step(index)
			}
			return err
		})
	}
	require.NoError(t, goroutines.Wait())
	return min(stepCount, int(startedCount.Load()))
}

// newRateRow measures the steps per second, times scale. prepare returns the step for a mount.
func newRateRow(name, unit string, scale float64, goroutineCount int, prepare func(t *testing.T, root string) (stepCount int, step func(index int) error)) row {
	return row{name, unit, func(t *testing.T, server driveServer) (float64, driveMount) {
		m := server.startMount(t, distant)
		startTime := time.Now()
		stepCount, step := prepare(t, m.root)
		stepCount = runSteps(t, goroutineCount, stepCount, startTime.Add(*rowTimeLimit), step)
		return scale * float64(stepCount) / time.Since(startTime).Seconds(), m
	}}
}

// newWriteRow is newRateRow that includes the wait for the acknowledgement.
func newWriteRow(name, unit string, scale float64, goroutineCount, stepCount int, step func(root string, index int) error) row {
	return row{name, unit, func(t *testing.T, server driveServer) (float64, driveMount) {
		m := server.startMount(t, distant)
		startTime := time.Now()
		count := runSteps(t, goroutineCount, stepCount, startTime.Add(*rowTimeLimit), func(index int) error { return step(m.root, index) })
		m.waitUntilAcknowledged()
		return scale * float64(count) / time.Since(startTime).Seconds(), m
	}}
}

func createFiles(count, size int, getPath func(index int) string) func(*testing.T, string) {
	return func(t *testing.T, root string) {
		runSteps(t, 16, count, time.Time{}, func(index int) error {
			path := root + getPath(index)
			return errors.Join(os.MkdirAll(path[:strings.LastIndexByte(path, '/')], 0o755), writeStampedFile(path, index, size))
		})
	}
}

// newLargeFileRow reads size bytes at each offset that getOffset returns for an index and the file's size.
func newLargeFileRow(name, unit string, scale float64, size, maxCount int, getOffset func(index, fileSize int) int) row {
	return newRateRow(name, unit, scale, 1, func(t *testing.T, root string) (int, func(int) error) {
		file, err := os.Open(root + "/large")
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		return min(maxCount, *largeSize*mebibyte/size), func(index int) error { return readStamped(file, 0, getOffset(index, *largeSize*mebibyte), size) }
	})
}

func getFramePath(index int) string { return fmt.Sprintf("/shot/%04d.exr", index) }

func newFramesRow(name string, getFrame func(index int) int) row {
	return newRateRow(name, "frames/s", 1, 1, func(_ *testing.T, root string) (int, func(int) error) {
		return frameCount, func(index int) error {
			return readStampedFile(root+getFramePath(getFrame(index)), getFrame(index), frameSize, 0)
		}
	})
}

// newProjectDataset has rows that read the start and the end of each clip.
func newProjectDataset(name string, clipCount, clipSize, directoryCount int) dataset {
	getPath := func(index int) string {
		return fmt.Sprintf("/card%02d/A%04d_take.mov", index*directoryCount/clipCount, index*37)
	}
	newRow := func(order string, getOrder func() []int) row {
		return newRateRow(name+"-"+order, "clips/s", 1, 1, func(_ *testing.T, root string) (int, func(int) error) {
			indexes := getOrder()
			return clipCount, func(index int) error {
				return readStampedFile(root+getPath(indexes[index]), indexes[index], segmentSize, 0, clipSize-segmentSize)
			}
		})
	}
	return dataset{name, createFiles(clipCount, clipSize, getPath), []row{
		newRow("sorted", func() []int { return slices.Sorted(slices.Values(rand.Perm(clipCount))) }),
		newRow("shuffled", func() []int { return rand.Perm(clipCount) }),
	}}
}

var datasets = []dataset{
	{"tree", createFiles(20_000, 0, func(index int) string { return fmt.Sprintf("/d%03d/f%03d", index/200, index%200) }), []row{{"list", "s", measureListing}}},
	{"large", func(t *testing.T, root string) {
		require.NoError(t, writeStampedFile(root+"/large", 0, *largeSize*mebibyte))
	}, []row{
		{"seek", "ms", measureSeek},
		newLargeFileRow("sequential", "MB/s", mebibyte/1e6, mebibyte, 1<<20, func(index, _ int) int { return index * mebibyte }),
		newLargeFileRow("reverse", "frames/s", 1, frameSize, 1<<20, func(index, fileSize int) int { return fileSize - (index+1)*frameSize }),
		newLargeFileRow("scrub", "frames/s", 1, frameSize, 60, func(_, fileSize int) int { return rand.IntN(fileSize/frameSize) * frameSize }),
		newLargeFileRow("fast-forward", "frames/s", 1, frameSize, 60, func(index, fileSize int) int { return index * 8 * frameSize % fileSize }),
	}},
	{"streams", createFiles(streamCount, 512*mebibyte, func(index int) string { return fmt.Sprintf("/angles/%c.mov", 'a'+index) }), []row{{"streams", "MB/s", measureStreams}}},
	{"frames", createFiles(frameCount, frameSize, getFramePath), []row{
		newFramesRow("frames", func(index int) int { return index }),
		newFramesRow("frames-reverse", func(index int) int { return frameCount - 1 - index }),
		newWriteRow("render", "frames/s", 1, threadCount, frameCount/2, func(root string, index int) error {
			number := rand.Int()
			return errors.Join(readStampedFile(root+getFramePath(index), index, frameSize, 0), writeStampedFile(fmt.Sprintf("%s/%d.exr", root, number), number, frameSize))
		}),
	}},
	newProjectDataset("proxies", 2000, mebibyte, 10),
	newProjectDataset("clips", 200, 12*mebibyte, 4),
	{"empty", nil, []row{
		{"write", "s", measureLargeWrite},
		newWriteRow("small", "files/s", 1, 1, 2000, func(root string, index int) error { return writeStampedFile(fmt.Sprint(root, "/", index), index, 4096) }),
		newWriteRow("card", "MB/s", 50*mebibyte/1e6, 1, 40, func(root string, index int) error {
			return errors.Join(writeStampedFile(fmt.Sprintf("%s/C%04d.MP4", root, index), index, 50*mebibyte), writeStampedFile(fmt.Sprintf("%s/C%04d.XML", root, index), index, 2048))
		}),
		{"delivery", "ms", measureDelivery},
		{"namespace", "s", measureLargeNamespace},
	}},
}

func measureListing(t *testing.T, server driveServer) (float64, driveMount) {
	m := server.startMount(t, distant)
	require.Equal(t, 20_000, strings.Count(runScript(t, m.root, "ls -lR"), "\n-rw"))
	return time.Since(m.startTime).Seconds(), m
}

func measureSeek(t *testing.T, server driveServer) (float64, driveMount) {
	m := server.startMount(t, distant)
	runScript(t, m.root, "ls")
	startTime := time.Now()
	require.NoError(t, readStampedFile(m.root+"/large", 0, segmentSize, *largeSize/2*mebibyte))
	return 1000 * time.Since(startTime).Seconds(), m
}

func measureStreams(t *testing.T, server driveServer) (float64, driveMount) {
	m := server.startMount(t, distant)
	var readSize atomic.Int64
	startTime := time.Now()
	runSteps(t, streamCount, streamCount, time.Time{}, func(index int) error {
		file, err := os.Open(fmt.Sprintf("%s/angles/%c.mov", m.root, 'a'+index))
		for offset := 0; offset < 512*mebibyte && err == nil && time.Since(startTime) < *rowTimeLimit; offset += mebibyte {
			err = readStamped(file, index, offset, mebibyte)
			readSize.Add(mebibyte)
		}
		return errors.Join(err, file.Close())
	})
	return float64(readSize.Load()) / 1e6 / time.Since(startTime).Seconds(), m
}

func measureLargeWrite(t *testing.T, server driveServer) (float64, driveMount) {
	m := server.startMount(t, distant)
	startTime := time.Now()
	require.NoError(t, writeStampedFile(m.root+"/large", 0, *largeSize*mebibyte))
	m.waitUntilAcknowledged()
	return time.Since(startTime).Seconds(), m
}

// measureDelivery returns the median time from a save to its read in another mount.
func measureDelivery(t *testing.T, server driveServer) (float64, driveMount) {
	settings := mountSettings{roundTrip: measuredRoundTrip, needsFreshness: true}
	writer, reader := server.startMount(t, settings), server.startMount(t, settings)
	defer writer.stop()
	var durations []time.Duration
	runSteps(t, 1, 100, time.Now().Add(2**rowTimeLimit), func(index int) error {
		content, startTime := fmt.Sprint(index, rand.Int()), time.Now()
		err := os.WriteFile(writer.root+"/notes", []byte(content), 0o644)
		for data := []byte(nil); err == nil && string(data) != content; time.Sleep(time.Millisecond) {
			data, _ = os.ReadFile(reader.root + "/notes") // It is absent at first.
		}
		durations = append(durations, time.Since(startTime))
		return err
	})
	slices.Sort(durations)
	fmt.Printf("slowest delivery of %d: %v\n", len(durations), durations[len(durations)-1].Round(time.Millisecond))
	return 1000 * durations[len(durations)/2].Seconds(), reader
}

// measureLargeNamespace returns the median of three starts of a mount until one file is read.
func measureLargeNamespace(t *testing.T, server driveServer) (float64, driveMount) {
	const batchSize = 4000
	tessera, isTessera := server.(*tesseraServer)
	if !isTessera {
		t.Skip("the row has no peer")
	}
	runSteps(t, 4, *entryCount/batchSize, time.Time{}, func(batchIndex int) error {
		var operations []api.Operation
		for index := batchIndex * batchSize; len(operations) < batchSize; index++ {
			operations = append(operations, api.Operation{Op: api.OpPut, Path: fmt.Sprintf("p%d/s%d/f%d", index/1_000_000, index/10_000%100, index%10_000)})
		}
		_, err := tessera.owner.Apply(t.Context(), tessera.namespace, operations...)
		return err
	})
	_, err := tessera.owner.WriteFile(t.Context(), tessera.namespace, "p0/s5/notes", 0, []byte("found"))
	require.NoError(t, err)
	var seconds []float64
	for {
		m := server.startMount(t, distant)
		require.Equal(t, "found", readFile(t, m.root+"/p0/s5/notes"))
		if seconds = append(seconds, time.Since(m.startTime).Seconds()); len(seconds) == 3 {
			fmt.Printf("starts among %d entries: %.3g s\n", *entryCount, seconds)
			return slices.Sorted(slices.Values(seconds))[1], m
		}
		m.stop()
	}
}
