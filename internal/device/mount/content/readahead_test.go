package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	testFileSize  = 64 << 30
	testFrameSize = 2 << 20
	testReadSize  = 1 << 20
)

// playFrames returns the number of frames that were requested before their first read, and the bytes requested in all.
func playFrames(frameCount int, getOffset func(index int) int64) (hitCount int, requestedSize int64) {
	var pattern ReadPattern
	var requested Extents
	for index := range frameCount {
		start := getOffset(index)
		if requested.coversRange(start, start+testFrameSize) {
			hitCount++
		}
		for offset := start; offset < start+testFrameSize; offset += testReadSize {
			ranges, frame, _ := pattern.recordRead(offset, testReadSize, testFileSize, maxReadAheadSize)
			if frame.Start < frame.End {
				ranges = append(ranges, frame)
			}
			for _, next := range ranges {
				requested = requested.addRange(next.Start, next.End)
			}
		}
	}
	for _, extent := range requested {
		requestedSize += extent.End - extent.Start
	}
	return hitCount, requestedSize
}

func TestPlaybackAtAnySpeedIsPrefetchedWithLittleWaste(t *testing.T) {
	const frameCount = 400
	for _, speed := range []int64{1, -1, 8, -8, 32, -32} {
		hitCount, requestedSize := playFrames(frameCount, func(index int) int64 { return testFileSize/2 + int64(index)*speed*testFrameSize })
		require.GreaterOrEqual(t, hitCount, frameCount-3, "speed %d", speed)
		require.LessOrEqual(t, requestedSize, int64(frameCount*testFrameSize+2*maxReadAheadSize), "speed %d", speed)
	}
}

func TestScrubbingRequestsLittleMoreThanItReads(t *testing.T) {
	const frameCount = 400
	random := rand.New(rand.NewPCG(1, 1))
	_, requestedSize := playFrames(frameCount, func(int) int64 { return random.Int64N(testFileSize/testFrameSize) * testFrameSize })
	require.Less(t, requestedSize, int64(frameCount*testFrameSize*5/4))
}

func TestPrefetchedRangesStayWithinTheFile(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var pattern ReadPattern
		fileSize, limit := 1+random.Int64N(1<<(10+random.IntN(24))), random.Int64N(maxReadAheadSize)
		offset, stride := random.Int64N(fileSize), int64(0)
		for range 200 {
			if random.IntN(8) == 0 {
				stride = random.Int64N(1<<random.IntN(28)) * (2*random.Int64N(2) - 1)
			}
			offset = min(max(0, offset+stride), fileSize-1)
			ranges, frame, _ := pattern.recordRead(offset, 1+random.Int64N(min(testReadSize, fileSize-offset)), fileSize, limit)
			require.LessOrEqual(t, frame.End, fileSize)
			for _, next := range ranges {
				require.True(t, 0 <= next.Start && next.Start < next.End && next.End <= fileSize, "seed %d: range %v in %d bytes", seed, next, fileSize)
			}
		}
	}
}
