package mount

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
)

const (
	maxSequenceCount = 64
	// Render threads open frames out of order within maxFrameGap.
	maxFrameGap = 16
	// A walk skips sidecar files and subdirectories within maxWalkGap.
	maxWalkGap         = 8
	maxPrefetchedFiles = 256
	// The window is framesPerOpen times the number of frames opened in a row.
	framesPerOpen = 16
	// A numbered file above maxFrameSize is a clip, and is not prefetched.
	maxFrameSize = 64 << 20
	// A walk in the order of the names has at most maxPreviewCount files prefetched.
	maxPreviewCount = 64
	// In any other order, each open after the first minSweepOpenCount prefetches previewsPerOpen files.
	minSweepOpenCount = 3
	previewsPerOpen   = 96
	maxOpenInterval   = 2 * time.Second
)

// frameName splits a name at its last number outside the extension.
var frameName = regexp.MustCompile(`^(.*?)([0-9]{1,15})([^0-9.]*(?:\.[A-Za-z][^.]*)*)$`)

type sequenceKey struct {
	directory      entryKey
	prefix, suffix string
}

// sequence follows the opens of numbered files in one directory.
type sequence struct {
	// position is the furthest frame opened in direction, and prefetchEnd the furthest requested.
	position, prefetchEnd int64
	direction             int64
	openCount             int64
	isPadded              bool
}

// recordOpen reports whether frame continues the sequence.
func (s *sequence) recordOpen(frame int64) bool {
	step := frame - s.position
	switch {
	case step == 0:
		return false
	case max(step, -step) > maxFrameGap:
		*s = sequence{position: frame, isPadded: s.isPadded}
		return false
	case s.direction == 0:
		s.direction, s.prefetchEnd = step/max(step, -step), frame
	case step*s.direction < 0:
		return false
	}
	s.position = frame
	s.openCount++
	return true
}

// prefetchSequence requests the frames that follow opened if a program is opening them in order, and reports whether it is.
func (f *Filesystem) prefetchSequence(opened *node) bool {
	ns, parts := opened.ns, frameName.FindStringSubmatch(opened.entry.Name)
	if parts == nil || opened.change != nil || opened.entry.Size > maxFrameSize {
		return false
	}
	frame, _ := strconv.ParseInt(parts[2], 10, 64) // The pattern allows only digits that fit.
	key := sequenceKey{entryKey{ns, opened.entry.ParentID}, parts[1], parts[3]}
	current, isKnown := f.sequences.Get(key)
	if !isKnown {
		current = &sequence{position: frame}
		f.sequences.Add(key, current)
	}
	if current.isPadded = current.isPadded || parts[2][0] == '0' && len(parts[2]) > 1; !current.recordOpen(frame) {
		return false
	}
	if !ns.isListed(opened.entry.ParentID) {
		ns.startLoad(missingListing{ns: ns, directoryID: opened.entry.ParentID})
	}
	width, frameSize := 0, max(opened.entry.Size, 1)
	if current.isPadded {
		width = len(parts[2])
	}
	windowLength := min(current.openCount*framesPerOpen, maxPrefetchedFiles, f.store.GetReadAheadLimit()/frameSize)
	for distance := max(1, (current.prefetchEnd-frame)*current.direction+1); distance <= windowLength; distance++ {
		current.prefetchEnd = frame + distance*current.direction
		next := ns.getCachedChild(opened.entry.ParentID, fmt.Sprintf("%s%0*d%s", key.prefix, width, current.prefetchEnd, key.suffix)).entry
		if source := content.NewSource(ns.Info.ID, next); next.Kind == api.KindFile && next.Size <= maxFrameSize {
			f.store.Prefetch(source, 0, source.Size, distance*frameSize)
		}
	}
	return true
}

// walk follows the opens in one directory.
type walk struct {
	// lastName is the folded name of the last file opened, and prefetchEnd that of the last requested.
	lastName, prefetchEnd string
	lastOpenTime          time.Time
	// orderedCount counts the last opens that followed the names, and quickCount those within maxOpenInterval of each other.
	orderedCount, quickCount int
	// sweepEnd is the last name that was requested for a program that opens the files in another order.
	sweepEnd string
	// isSampling means that most of the last file was skipped.
	isSampling bool
}

// prefetchNeighbors requests what the program that has opened handle will read from other files of the directory.
func (f *Filesystem) prefetchNeighbors(handle *Handle) {
	opened := handle.node
	if opened.change != nil {
		return
	}
	key := entryKey{opened.ns, opened.entry.ParentID}
	current, isKnown := f.walks.Get(key)
	if !isKnown {
		current = &walk{}
		f.walks.Add(key, current)
	}
	if handle.walk, handle.pattern.IsSampling = current, current.isSampling && opened.entry.Size >= content.MinSampledSize; current.isSampling || !f.prefetchSequence(opened) {
		current.prefetchSiblings(opened)
	}
}

// recordClose learns from a file that was read through handle whether the program needs whole files.
func (w *walk) recordClose(handle *Handle) {
	if size, readSize := handle.node.entry.Size, handle.pattern.GetReadSize(); size >= content.MinSampledSize && readSize > 0 {
		w.isSampling = readSize < size/2
	}
}

// prefetchSiblings serves a program that opens many files of a directory, as when a project is loaded.
func (w *walk) prefetchSiblings(opened *node) {
	tree, parentID, name := opened.ns.tree, opened.entry.ParentID, api.FoldName(opened.entry.Name)
	if name == w.lastName {
		return
	}
	if w.quickCount++; time.Since(w.lastOpenTime) > maxOpenInterval {
		w.quickCount, w.sweepEnd = 0, ""
	}
	isNext := func(entry listings.Entry) bool { return entry.FileID == opened.key }
	if w.orderedCount++; w.lastName == "" || !slices.ContainsFunc(tree.ListChildrenAfter(parentID, w.lastName, maxWalkGap), isNext) {
		w.orderedCount, w.prefetchEnd = 0, ""
	}
	w.lastName, w.lastOpenTime = name, time.Now()
	if w.orderedCount > 1 {
		w.prefetchEntries(opened.ns, tree.ListChildrenAfter(parentID, name, min((w.orderedCount-1)*framesPerOpen, maxPreviewCount)), &w.prefetchEnd)
	} else if w.quickCount >= minSweepOpenCount {
		w.prefetchEntries(opened.ns, tree.ListChildrenAfter(parentID, w.sweepEnd, previewsPerOpen), &w.sweepEnd)
	}
}

// prefetchEntries requests previews of the entries after the folded name *end, and advances that.
func (w *walk) prefetchEntries(ns *namespace, entries []listings.Entry, end *string) {
	entries = slices.DeleteFunc(entries, func(entry listings.Entry) bool { return api.FoldName(entry.Name) <= *end })
	var sources []content.Source
	for _, entry := range entries {
		sources = append(sources, content.NewSource(ns.Info.ID, entry)) // Other kinds have no bytes.
	}
	if count := ns.filesystem.store.PrefetchPreviews(sources, w.isSampling); count > 0 {
		*end = api.FoldName(entries[count-1].Name)
	}
}
