package descent

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sort"
)

const (
	maxSketchLength = 64
	// excerptSize is what is read at each end of a content. An insertion or removal elsewhere leaves both excerpts unchanged.
	excerptSize = 64 << 10
	// decodedExcerptSize is what is decoded at the start of a container.
	decodedExcerptSize = 1 << 20
)

var errExcerptComplete = errors.New("decodedExcerptSize bytes are decoded")

// Sketch has the lowest maxSketchLength hashes of a set, in ascending order. Sketches are stored, so the hashes must never change.
type Sketch []uint64

func (s *Sketch) addHash(hash uint64) {
	if index, isFound := slices.BinarySearch(*s, hash); !isFound && index < maxSketchLength {
		*s = slices.Insert((*s)[:min(len(*s), maxSketchLength-1)], index, hash)
	}
}

func (s *Sketch) addWindows(data []byte) {
	var rollingHash uint64
	if len(data) < windowLength {
		return
	}
	for _, value := range data[:windowLength] {
		rollingHash = rollingHash*rollingMultiplier + uint64(value) + 1
	}
	s.addHash(rollingHash * rollingMultiplier)
	threshold, factor := s.getThreshold(), departureFactor
	for index, value := range data[windowLength:] {
		rollingHash = rollingHash*rollingMultiplier + (uint64(value) + 1 - (uint64(data[index])+1)*factor)
		if window := rollingHash * rollingMultiplier; window < threshold {
			s.addHash(window)
			threshold = s.getThreshold()
		}
	}
}

// getThreshold returns the hash up to which s has all hashes of its set.
func (s *Sketch) getThreshold() uint64 {
	if len(*s) < maxSketchLength {
		return ^uint64(0)
	}
	return (*s)[len(*s)-1]
}

// excerptWriter fails with errExcerptComplete once it has decodedExcerptSize bytes.
type excerptWriter struct{ data []byte }

func (w *excerptWriter) Write(data []byte) (int, error) {
	count := min(len(data), decodedExcerptSize-len(w.data))
	if w.data = append(w.data, data[:count]...); count < len(data) {
		return count, errExcerptComplete
	}
	return count, nil
}

// checkedSource keeps the first failure of source, which tells it from a damaged container.
type checkedSource struct {
	source io.ReaderAt
	err    error
}

func (s *checkedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := s.source.ReadAt(buffer, offset)
	if s.err == nil && !errors.Is(err, io.EOF) {
		s.err = err
	}
	return count, err
}

// ComputeSketches returns a sketch of the windows of version, and one of its blocks if it has several.
func ComputeSketches(version Version) ([]Sketch, error) {
	var windows, blocks Sketch
	size := version.Blocks.Size()
	source := &checkedSource{source: version.Source}
	if decoded := decodeExcerpt(Version{version.Blocks, source}); source.err != nil {
		return nil, source.err
	} else if decoded != nil {
		windows.addWindows(decoded)
	} else {
		data := make([]byte, min(size, 2*excerptSize))
		head, tail := data[:len(data)/2], data[len(data)/2:]
		_, headErr := io.ReadFull(io.NewSectionReader(version.Source, 0, size), head)
		_, tailErr := io.ReadFull(io.NewSectionReader(version.Source, size-int64(len(tail)), size), tail)
		if err := errors.Join(headErr, tailErr); err != nil {
			return nil, err
		}
		windows.addWindows(data)
	}
	if len(version.Blocks) <= 1 {
		return []Sketch{windows}, nil
	}
	for _, ref := range version.Blocks {
		blocks.addHash(binary.BigEndian.Uint64(ref.Hash[:]))
	}
	return []Sketch{windows, blocks}, nil
}

// decodeExcerpt returns nil unless version is a container that a comparison may decode.
func decodeExcerpt(version Version) []byte {
	if version.Blocks.Size() > maxReadSize/versionCount {
		return nil
	}
	opened, err := openContainer(version)
	if err != nil {
		return nil
	}
	var output excerptWriter
	if err := opened.decode(&output); err != nil && !errors.Is(err, errExcerptComplete) {
		return nil
	}
	return output.data
}

// EstimateSimilarity returns the highest share of hashes that one of left has in common with one of right.
// It is 0 if neither content is likely to have been made from the other.
func EstimateSimilarity(left, right []Sketch) (similarity float64) {
	for _, first := range left {
		for _, second := range right {
			similarity = max(similarity, compareSketches(first, second))
		}
	}
	return similarity
}

// compareSketches requires that the shared hashes are a third of each set on average, and 1/32 of the larger one.
// Lower values pair unrelated files by their boilerplate; see journal/later-stale-saves.md.
func compareSketches(first, second Sketch) float64 {
	sharedCount := 0
	for _, hash := range first {
		if _, isShared := slices.BinarySearch(second, hash); isShared {
			sharedCount++
		}
	}
	threshold := min(first.getThreshold(), second.getThreshold())
	computeShare := func(sketch Sketch) float64 {
		return float64(sharedCount) / float64(sort.Search(len(sketch), func(index int) bool { return sketch[index] > threshold }))
	}
	maxLength := max(len(first), len(second))
	if sharedCount == 0 || computeShare(first)+computeShare(second) < 2.0/3 || 32*sharedCount < maxLength {
		return 0
	}
	return float64(sharedCount) / float64(maxLength)
}
