package masschange

import "bytes"

const (
	// SampleHeaderBytes is the length of Sample.Header.
	SampleHeaderBytes = 512
	// A sample of fewer changed bytes cannot be tested, and one of more adds nothing.
	minSampleBytes, maxSampleBytes = 512, 256 << 10
	// For uniform bytes, the chi-squared statistic has a mean of 255 and a standard deviation of 23.
	maxChiSquared = 400
	probeCount    = 8
	probeBytes    = 32
)

// Sample is the first block of a file that a rewrite has changed.
type Sample struct {
	// Previous and Current start at the same offset.
	Previous, Current []byte
	// Header is the start of the previous revision.
	Header []byte
}

// hasCipherGrowth reports whether a cipher can turn previousSize into size. It adds padding, tags and a key, and never shrinks a file.
func hasCipherGrowth(previousSize, size int64) bool {
	return size >= previousSize && size-previousSize <= max(4096, previousSize/1024)
}

// isCiphertext reports whether the changed bytes are uniformly random, and were not merely shifted as by a longer header.
// It is false for a previous revision without any format, which was itself indistinguishable from ciphertext.
func (s Sample) isCiphertext(name string) bool {
	changed := s.collectChangedBytes()
	if len(changed) < minSampleBytes || !isUniform(changed) || !hasFormat(name, s.Header) {
		return false
	}
	for index := range probeCount {
		if offset := index * (len(changed) / probeCount); bytes.Contains(s.Previous, changed[offset:offset+probeBytes]) {
			return false
		}
	}
	return true
}

// collectChangedBytes includes an equal byte between two changed ones. Omitting it would bias the sample against the previous values.
func (s Sample) collectChangedBytes() (changed []byte) {
	isChanged := func(index int) bool { return s.Previous[index] != s.Current[index] }
	for index := 1; index+1 < min(len(s.Previous), len(s.Current)) && len(changed) < maxSampleBytes; index++ {
		if isChanged(index) || isChanged(index-1) && isChanged(index+1) {
			changed = append(changed, s.Current[index])
		}
	}
	return changed
}

func hasFormat(name string, header []byte) bool {
	return len(header) >= HeaderBytes && (!isUniform(header) || HasMediaSignature(name, [HeaderBytes]byte(header)) ||
		bytes.HasPrefix(header, []byte("\x1f\x8b\x08")) || bytes.HasPrefix(header, []byte("PK\x03\x04")))
}

func isUniform(data []byte) bool {
	var counts [256]int
	for _, value := range data {
		counts[value]++
	}
	expected, chiSquared := float64(len(data))/float64(len(counts)), 0.0
	for _, count := range counts {
		chiSquared += (float64(count) - expected) * (float64(count) - expected) / expected
	}
	return chiSquared < maxChiSquared
}
