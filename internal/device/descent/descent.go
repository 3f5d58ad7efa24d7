// Package descent decides from three contents whether a save contains the change from a previous version to a revision.
// It reads only through the readers that it is given.
//
// Each content becomes a sequence of samples. A sample has the hash of a window of 32 bytes, and a digest of all bytes since
// the preceding sample. A window that occurs once in each content is an anchor, and anchors cut the contents into segments.
// A save contains the change if it equals the revision in each segment that changed, and has no window that the change removed.
//
// The digests cover every byte, so a lower sampling rate, or a block that is not read, only makes segments longer.
// It can turn Contains into Overlaps, and never hides a changed segment.
package descent

import (
	"bytes"
	"io"
	"slices"

	"github.com/tessera-drive/tessera/block"
)

// Verdict is the result of a comparison. A higher value is stronger evidence of a stale save.
type Verdict uint8

const (
	// Contains means that the save has the whole change. It is the only verdict that must never be wrong.
	Contains Verdict = iota
	// Overlaps means that the save has rewritten a part of the change, and has nothing that the change replaced.
	Overlaps
	// Lacks means that the save has something that the change replaced.
	Lacks
	// Reverts means that the save has at least half of the removed windows, and at most a tenth of the added ones.
	Reverts
)

// Version is a content with its block list.
type Version struct {
	Blocks block.List
	Source io.ReaderAt
}

// NewVersion returns the version that has data.
func NewVersion(data []byte, chunking block.Chunking) (Version, error) {
	blocks, err := chunking.SplitBytes(data)
	version := Version{Source: bytes.NewReader(data)}
	for _, part := range blocks {
		version.Blocks = append(version.Blocks, part.Ref)
	}
	return version, err
}

// Indexes into the arrays that have one element for each content.
const (
	previousIndex = iota
	revisionIndex
	saveIndex
	versionCount
)

// CompareVersions reads at most maxReadSize bytes of blocks, or twice that if a container turns out to be damaged.
func CompareVersions(previous, revision, save Version) (Verdict, error) {
	verdict := Overlaps // Nothing precedes the change, so only an append contains it.
	if len(previous.Blocks) > 0 {
		samples, err := sampleVersions([versionCount]Version{previous, revision, save})
		if err != nil {
			return Overlaps, err
		}
		if verdict = compareSamples(samples); verdict != Overlaps {
			return verdict, nil
		}
	}
	if isAppend, err := HasPrefix(save, revision); !isAppend || err != nil {
		return verdict, err
	}
	// If the revision has only removed the end, a stale save starts with it too.
	if isTruncation, err := HasPrefix(previous, revision); isTruncation && len(previous.Blocks) > 0 || err != nil {
		return verdict, err
	}
	return Contains, nil
}

// HasPrefix reports whether version starts with the bytes of prefix. It reads only version, and only where the block lists differ.
func HasPrefix(version, prefix Version) (bool, error) {
	if version.Blocks.Size() < prefix.Blocks.Size() {
		return false, nil
	}
	var offset, versionOffset int64
	remaining := version.Blocks
	for _, ref := range prefix.Blocks {
		for len(remaining) > 0 && versionOffset < offset {
			versionOffset, remaining = versionOffset+int64(remaining[0].Size), remaining[1:]
		}
		if len(remaining) > 0 && versionOffset == offset && remaining[0].Size == ref.Size {
			if remaining[0] != ref {
				return false, nil
			}
		} else {
			data := make([]byte, ref.Size)
			if _, err := io.ReadFull(io.NewSectionReader(version.Source, offset, int64(ref.Size)), data); err != nil || block.Sum(data) != ref.Hash {
				return false, err
			}
		}
		offset += int64(ref.Size)
	}
	return true, nil
}

// occurrence locates a window in each content. A count stops at 2.
type occurrence struct {
	counts  [versionCount]uint8
	indexes [versionCount]int32
}

func (o occurrence) isAnchor() bool { return o.counts == [versionCount]uint8{1, 1, 1} }

func compareSamples(samples [versionCount][]sample) Verdict {
	occurrences := make(map[uint64]occurrence, len(samples[revisionIndex]))
	for versionIndex := range samples {
		for index, current := range samples[versionIndex] {
			found := occurrences[current.window]
			found.counts[versionIndex], found.indexes[versionIndex] = min(2, found.counts[versionIndex]+1), int32(index)
			occurrences[current.window] = found
		}
	}
	verdict := compareWindows(occurrences)
	for starts, hasSegment := [versionCount]int32{}, true; hasSegment && verdict < Lacks; {
		var segments [versionCount][]sample // Each ends with an anchor, or with its content.
		for versionIndex, start := range starts {
			segment := samples[versionIndex][start:]
			if end := slices.IndexFunc(segment, func(current sample) bool { return occurrences[current.window].isAnchor() }); end >= 0 {
				segment = segment[:end+1]
			}
			segments[versionIndex] = segment
		}
		var last occurrence
		if revised := segments[revisionIndex]; len(revised) > 0 {
			last = occurrences[revised[len(revised)-1].window]
		}
		hasSegment = last.isAnchor()
		verdict = max(verdict, compareSegments(segments, !hasSegment))
		for versionIndex, index := range last.indexes {
			starts[versionIndex] = index + 1
		}
	}
	return verdict
}

// compareWindows returns Contains if the save has no removed window.
func compareWindows(occurrences map[uint64]occurrence) Verdict {
	var addedCount, keptCount, removedCount, restoredCount int
	for window, found := range occurrences {
		savedCount := int(min(1, found.counts[saveIndex]))
		switch {
		case window&partialWindowBit != 0:
		case found.counts[previousIndex] == 0 && found.counts[revisionIndex] > 0:
			addedCount, keptCount = addedCount+1, keptCount+savedCount
		case found.counts[previousIndex] > 0 && found.counts[revisionIndex] == 0:
			removedCount, restoredCount = removedCount+1, restoredCount+savedCount
		}
	}
	switch {
	case restoredCount == 0:
		return Contains
	case 2*restoredCount >= removedCount && 10*keptCount <= addedCount:
		return Reverts
	}
	return Lacks
}

// compareSegments lets a save append to the last segment of the revision.
func compareSegments(segments [versionCount][]sample, isLast bool) Verdict {
	previous, revised, saved := segments[previousIndex], segments[revisionIndex], segments[saveIndex]
	extendsRevision := func(segment []sample) bool { return slices.Equal(segment[:min(len(segment), len(revised))], revised) }
	switch {
	case slices.Equal(previous, revised), slices.Equal(saved, revised), isLast && extendsRevision(saved) && !extendsRevision(previous):
		return Contains
	case slices.Equal(saved, previous):
		return Lacks
	}
	return Overlaps
}
