package descent

import (
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"math/bits"

	"github.com/tessera-drive/tessera/block"
)

const (
	windowLength = 32
	// partialWindowBit marks a window at the start or end of a content, which has fewer than windowLength bytes.
	partialWindowBit = 1
	// preferredSampleCount sets the sampling rate. With maxSampleCount, a comparison needs less than 64 MiB.
	preferredSampleCount = 128 << 10
	maxSampleCount       = 2 * preferredSampleCount
	// maxReadSize bounds the sum of the blocks that are read of the three contents.
	maxReadSize = 96 << 20

	rollingMultiplier = 0x9e3779b97f4a7c15
)

// ErrTooLarge means that a content exceeds the limits of a comparison.
var ErrTooLarge = errors.New("the content exceeds the limits of a comparison")

var (
	digestSeed = maphash.MakeSeed()
	// departureFactor is the weight in the rolling hash of the byte that leaves the window.
	departureFactor = func() uint64 {
		factor := uint64(1)
		for range windowLength {
			factor *= rollingMultiplier
		}
		return factor
	}()
)

type sample struct{ window, digest uint64 }

// sampler is the io.Writer that turns a content into samples. Whether a window is sampled depends only on its bytes.
type sampler struct {
	samples []sample
	// threshold is the highest hash that is sampled.
	threshold uint64

	rollingHash uint64
	// recent holds each byte of the window plus 1, or 0 before the first byte.
	recent [windowLength]uint16
	// length counts the bytes since the start or the last unread block. sampledLength was its value at the last sample.
	length, sampledLength uint64
	digest                maphash.Hash
}

// newSampler takes the size of the largest of the contents, so that they have the same rate.
func newSampler(maxSize int64) *sampler {
	s := &sampler{threshold: ^uint64(0) >> bits.Len64(uint64(max(0, maxSize-1)/preferredSampleCount))}
	s.digest.SetSeed(digestSeed)
	return s
}

func (s *sampler) Write(data []byte) (int, error) {
	start := 0
	for index, value := range data {
		slot, previousHash := &s.recent[s.length%windowLength], s.rollingHash
		s.rollingHash = previousHash*rollingMultiplier + uint64(value) + 1 - uint64(*slot)*departureFactor
		*slot = uint16(value) + 1
		s.length++
		// A run of one byte value has the same window at each offset, and is sampled once.
		if window := s.rollingHash * rollingMultiplier; window <= s.threshold && s.rollingHash != previousHash {
			if len(s.samples) >= maxSampleCount {
				return index, ErrTooLarge
			}
			_, _ = s.digest.Write(data[start : index+1]) // It never fails.
			s.appendSample(window, s.length < windowLength)
			start = index + 1
		}
	}
	_, _ = s.digest.Write(data[start:])
	return len(data), nil
}

func (s *sampler) appendSample(window uint64, isPartial bool) {
	if window <<= 1; isPartial {
		window |= partialWindowBit
	}
	s.samples, s.sampledLength = append(s.samples, sample{window, s.digest.Sum64()}), s.length
	s.digest.Reset()
}

// flushSamples covers the bytes after the last sample, and starts a new window.
func (s *sampler) flushSamples() {
	if s.length > s.sampledLength {
		s.appendSample(s.digest.Sum64(), true)
	}
	s.rollingHash, s.recent, s.length, s.sampledLength = 0, [windowLength]uint16{}, 0, 0
}

// skipBlock represents a block that is not read by one sample.
func (s *sampler) skipBlock(ref block.Ref) {
	s.flushSamples()
	s.samples = append(s.samples, sample{binary.BigEndian.Uint64(ref.Hash[:]) << 1, binary.BigEndian.Uint64(ref.Hash[8:])})
}

func sampleVersions(versions [versionCount]Version) ([versionCount][]sample, error) {
	var totalSize int64
	for _, version := range versions {
		if totalSize += version.Blocks.Size(); len(version.Blocks) > maxSampleCount {
			return [versionCount][]sample{}, ErrTooLarge
		}
	}
	if totalSize <= maxReadSize {
		if samples, isDecoded := sampleContainers(versions); isDecoded {
			return samples, nil
		}
	}
	return sampleBlocks(versions)
}

// sampleBlocks never reads a block that all contents have. To stay within maxReadSize, it then omits those that two have, and then all.
func sampleBlocks(versions [versionCount]Version) (samples [versionCount][]sample, _ error) {
	owners := map[block.Ref]uint8{} // One bit for each content.
	for versionIndex, version := range versions {
		for _, ref := range version.Blocks {
			owners[ref] |= 1 << versionIndex
		}
	}
	maxOwnerCount := versionCount
	isRead := func(ref block.Ref) bool { return bits.OnesCount8(owners[ref]) <= maxOwnerCount }
	var maxSize int64
	for totalSize := int64(maxReadSize + 1); totalSize > maxReadSize; {
		maxOwnerCount, totalSize, maxSize = maxOwnerCount-1, 0, 0
		for _, version := range versions {
			var size int64
			for _, ref := range version.Blocks {
				if isRead(ref) {
					size += int64(ref.Size)
				}
			}
			totalSize, maxSize = totalSize+size, max(maxSize, size)
		}
	}
	buffer := make([]byte, min(1+maxSize, 256<<10))
	for versionIndex, version := range versions {
		output := newSampler(maxSize)
		var offset int64
		for _, ref := range version.Blocks {
			if size := int64(ref.Size); !isRead(ref) {
				output.skipBlock(ref)
			} else if count, err := io.CopyBuffer(output, io.NewSectionReader(version.Source, offset, size), buffer); err != nil {
				return samples, err
			} else if count < size {
				return samples, io.ErrUnexpectedEOF
			}
			offset += int64(ref.Size)
		}
		output.flushSamples()
		samples[versionIndex] = output.samples
	}
	return samples, nil
}
