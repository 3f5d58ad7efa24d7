package content

import (
	"slices"
	"sort"
)

// Extent is the byte range from Start to End, exclusive.
type Extent struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Extents is a sorted list of ranges that neither overlap nor touch.
type Extents []Extent

// findIndex returns the first extent that ends after offset.
func (e Extents) findIndex(offset int64) int {
	return sort.Search(len(e), func(index int) bool { return e[index].End > offset })
}

// addRange may modify e.
func (e Extents) addRange(start, end int64) Extents {
	firstIndex := e.findIndex(start - 1)
	endIndex := firstIndex
	for ; endIndex < len(e) && e[endIndex].Start <= end; endIndex++ {
		start, end = min(start, e[endIndex].Start), max(end, e[endIndex].End)
	}
	return slices.Replace(e, firstIndex, endIndex, Extent{start, end})
}

// copyRange returns a copy of the parts of e between start and end.
func (e Extents) copyRange(start, end int64) (parts Extents) {
	for index := e.findIndex(start); start < end && index < len(e) && e[index].Start < end; index++ {
		parts = append(parts, Extent{max(start, e[index].Start), min(end, e[index].End)})
	}
	return parts
}

func (e Extents) overlapsRange(start, end int64) bool {
	index := e.findIndex(start)
	return index < len(e) && e[index].Start < end
}

func (e Extents) coversRange(start, end int64) bool {
	index := e.findIndex(start)
	return index < len(e) && e[index].Start <= start && e[index].End >= end
}
