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

// Comparison is what the bytes of a save show about the change from a previous version to a revision.
type Comparison struct {
	Verdict Verdict
	// HasTrace means that the revision changed something, and that the save has a part of that change.
	HasTrace bool
	// IsRelated means that a quarter of the windows of the save are in the other two contents, or the reverse.
	IsRelated bool
}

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
func CompareVersions(previous, revision, save Version) (Comparison, error) {
	result := Comparison{Verdict: Overlaps} // Nothing precedes the change, so only an append contains it.
	if len(previous.Blocks) > 0 {
		samples, err := sampleVersions([versionCount]Version{previous, revision, save})
		if err != nil {
			return result, err
		}
		if result = compareSamples(samples); result.Verdict != Overlaps {
			return result, nil
		}
	}
	if isAppend, err := HasPrefix(save, revision); !isAppend || err != nil {
		return result, err
	}
	// If the revision has only removed the end, a stale save starts with it too.
	if isTruncation, err := HasPrefix(previous, revision); isTruncation && len(previous.Blocks) > 0 || err != nil {
		return result, err
	}
	return Comparison{Verdict: Contains, HasTrace: true, IsRelated: true}, nil
}

// CompareLaterSave takes a save that replaces current, a successor of revision. isStale means that the save has less of the
// change than current, and may have been made from previous. A part of the change from revision to current shows that it was not,
// unless the save reverts either change. journal/supersession-marks.md has the rates of other rules.
func CompareLaterSave(previous, revision, current, save Version) (result Comparison, isStale bool, err error) {
	if result, err = CompareVersions(previous, revision, save); err != nil || result.Verdict == Contains || !result.IsRelated && result.Verdict != Reverts {
		return result, false, err
	}
	baseline, err := CompareVersions(previous, revision, current)
	if err != nil || result.Verdict <= baseline.Verdict {
		return result, false, err
	}
	if result.Verdict == Reverts {
		return result, true, nil
	}
	own, err := CompareVersions(revision, current, save)
	return result, !own.HasTrace || own.Verdict == Reverts, err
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

func compareSamples(samples [versionCount][]sample) Comparison {
	occurrences := make(map[uint64]occurrence, len(samples[revisionIndex]))
	for versionIndex := range samples {
		for index, current := range samples[versionIndex] {
			found := occurrences[current.window]
			found.counts[versionIndex], found.indexes[versionIndex] = min(2, found.counts[versionIndex]+1), int32(index)
			occurrences[current.window] = found
		}
	}
	result := compareWindows(occurrences)
	for starts, hasSegment := [versionCount]int32{}, true; hasSegment && result.Verdict < Lacks; {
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
		verdict := compareSegments(segments, !hasSegment)
		result.Verdict = max(result.Verdict, verdict)
		result.HasTrace = result.HasTrace || verdict == Contains && !slices.Equal(segments[previousIndex], segments[revisionIndex])
		for versionIndex, index := range last.indexes {
			starts[versionIndex] = index + 1
		}
	}
	return result
}

// compareWindows returns Contains if the save has no removed window.
func compareWindows(occurrences map[uint64]occurrence) Comparison {
	var addedCount, keptCount, removedCount, restoredCount, earlierCount, saveCount, sharedCount int
	for window, found := range occurrences {
		savedCount, formerCount := int(min(1, found.counts[saveIndex])), int(min(1, found.counts[previousIndex]+found.counts[revisionIndex]))
		earlierCount, saveCount, sharedCount = earlierCount+formerCount, saveCount+savedCount, sharedCount+formerCount*savedCount
		switch {
		case window&partialWindowBit != 0:
		case found.counts[previousIndex] == 0 && found.counts[revisionIndex] > 0:
			addedCount, keptCount = addedCount+1, keptCount+savedCount
		case found.counts[previousIndex] > 0 && found.counts[revisionIndex] == 0:
			removedCount, restoredCount = removedCount+1, restoredCount+savedCount
		}
	}
	result := Comparison{Verdict: Lacks, HasTrace: keptCount > 0, IsRelated: sharedCount > 0 && 4*sharedCount >= min(earlierCount, saveCount)}
	switch {
	case restoredCount == 0:
		result.Verdict = Contains
	case 2*restoredCount >= removedCount && 10*keptCount <= addedCount:
		result.Verdict = Reverts
	}
	return result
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
