package ignore

import (
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// MayChangeBeneath reports whether a move of a directory from sourcePath to targetPath may change which of its descendants the patterns match.
func (r Rules) MayChangeBeneath(sourcePath, targetPath string) bool {
	return slices.ContainsFunc(r.patterns, func(current pattern) bool {
		return !slices.Equal(current.listNextSegments(sourcePath), current.listNextSegments(targetPath))
	})
}

// listNextSegments says, for each segment, whether it may be the next to match beneath directoryPath.
func (p pattern) listNextSegments(directoryPath string) []bool {
	isNext := make([]bool, len(p.segments)+1)
	skipAnyDepth := func() {
		for index, segment := range p.segments {
			isNext[index+1] = isNext[index+1] || isNext[index] && segment == anyDepth
		}
	}
	isNext[0] = true
	skipAnyDepth()
	for name := range strings.SplitSeq(norm.NFC.String(directoryPath), "/") {
		for index, segment := range slices.Backward(p.segments) {
			if segment != anyDepth {
				isNext[index+1] = isNext[index+1] || isNext[index] && matchSegment(segment, name)
				isNext[index] = false
			}
		}
		skipAnyDepth()
	}
	return isNext[:len(p.segments)]
}
