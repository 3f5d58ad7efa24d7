package independent

import (
	"slices"
	"time"
)

// mediaRecord holds the large files that applications wrote, and what other devices received of them.
type mediaRecord struct {
	Renders             []*render
	Reads               []mediaRead
	AnnouncedBlocks     []announcedBlock
	UnauthorizedFetches []unauthorizedFetch
	Changes             []change // Of the final journal.
	Receivers           []string // The devices that must have every completed render at the end.
	// CacheMarkerCounts holds the number of plaintext chunks that each scan found on the office cache's disk.
	CacheMarkerCounts []int
}

type renderKind string

const (
	renderCompleted   renderKind = "completed"
	renderIgnored     renderKind = "ignored"     // An ignore pattern matches its path.
	renderCanceled    renderKind = "canceled"    // It is removed before the close.
	renderInterrupted renderKind = "interrupted" // Its drive was killed, so any prefix may be committed.
)

type render struct {
	Device, Path    string
	Kind            renderKind
	Seeds           []uint64 // Of the final content.
	DraftHeaderSeed uint64   // Of the first chunk, until it is rewritten.
	CloseTime       time.Duration
}

func (r *render) listDraftSeeds() []uint64 {
	return append([]uint64{r.DraftHeaderSeed}, r.Seeds[1:]...)
}

// mediaRead requested ChunkCount chunks from FirstChunk, and received those of Seeds.
type mediaRead struct {
	interval
	Device, Interface, Path, Error string
	FirstChunk, ChunkCount         int
	Seeds                          []uint64
}

// announcedBlock has no Seeds if its fetch failed.
type announcedBlock struct {
	Time   time.Duration
	Path   string
	Offset int64
	Seeds  []uint64
}

// unauthorizedFetch named a block by its hash, with the token of a user who was not a member.
type unauthorizedFetch struct {
	Time      time.Duration
	Interface string
	ByteCount int
}

func hasSeedsAt(fileSeeds []uint64, firstChunk int, seeds []uint64) bool {
	return firstChunk+len(seeds) <= len(fileSeeds) && slices.Equal(fileSeeds[firstChunk:firstChunk+len(seeds)], seeds)
}

func (c *checker) checkMedia() {
	media, rendersByPath := &c.record.Media, map[string]*render{}
	for _, current := range media.Renders {
		rendersByPath[current.Path] = current
		c.checkRenderOutcome(current)
	}
	for _, read := range media.Reads {
		c.checkMediaRead(read, rendersByPath[read.Path])
	}
	for _, announced := range media.AnnouncedBlocks {
		current, firstChunk := rendersByPath[announced.Path], int(announced.Offset/chunkSize)
		if current == nil || current.Kind == renderIgnored {
			c.addViolation("announcements", "a block of the ignored or unknown path %q was announced at %s", announced.Path, announced.Time)
		} else if !hasSeedsAt(current.Seeds, firstChunk, announced.Seeds) && !hasSeedsAt(current.listDraftSeeds(), firstChunk, announced.Seeds) {
			c.addViolation("announcements", "the sender did not write the announced block %+v", announced)
		} else if len(announced.Seeds) > 0 && (current.CloseTime == 0 || announced.Time < current.CloseTime) {
			c.checkCounts["announcements before the close"]++
		} else {
			c.checkCounts["announcements other"]++
		}
	}
	for _, fetch := range media.UnauthorizedFetches {
		if c.checkCounts["access "+fetch.Interface]++; fetch.ByteCount > 0 {
			c.addViolation("access", "a user without a membership received a block: %+v", fetch)
		}
	}
	for _, markerCount := range media.CacheMarkerCounts {
		if c.checkCounts["encryption cache"]++; markerCount > 0 {
			c.addViolation("encryption", "the office cache's disk held %d plaintext chunks", markerCount)
		}
	}
}

// checkRenderOutcome requires one whole revision of a completed render, which every receiver has read, and no revision of the others.
func (c *checker) checkRenderOutcome(current *render) {
	if current.Kind == renderInterrupted {
		return
	}
	var sizes, expectedSizes []int
	for _, item := range c.record.Media.Changes {
		if item.Path == current.Path {
			sizes = append(sizes, item.Size)
		}
	}
	if current.Kind == renderCompleted {
		expectedSizes = []int{len(current.Seeds) * chunkSize}
	}
	if c.checkCounts["visibility render"]++; !slices.Equal(sizes, expectedSizes) {
		c.addViolation("visibility", "the journal has revisions of %s with the sizes %v, expected %v", current.Path, sizes, expectedSizes)
	}
	for _, device := range c.record.Media.Receivers {
		isWholeRead := func(read mediaRead) bool {
			return read.Device == device && read.Path == current.Path && len(read.Seeds) == len(current.Seeds)
		}
		if current.Kind != renderCompleted {
			continue
		}
		if c.countCheck("convergence", device); !slices.ContainsFunc(c.record.Media.Reads, isWholeRead) {
			c.addViolation("convergence", "%s device %s lacks %s", c.record.getInterface(device), device, current.Path)
		}
	}
}

func (c *checker) checkMediaRead(read mediaRead, current *render) {
	switch {
	case current.Kind == renderInterrupted:
	case read.Error != "":
		if !c.record.isDriveErrorExpected(read.Device, read.interval) && !read.overlapsAny(c.record.QuorumOutages) {
			c.addViolation("P2", "a read of %s through %s failed from %s to %s: %s", read.Path, read.Interface, read.Start, read.End, read.Error)
		}
	case current.Kind != renderCompleted || read.End < current.CloseTime:
		c.addViolation("visibility", "%s showed %s at %s, which was closed at %s", read.Interface, read.Path, read.End, current.CloseTime)
	case len(read.Seeds) != read.ChunkCount || !hasSeedsAt(current.Seeds, read.FirstChunk, read.Seeds):
		c.addViolation("P2", "a read returned other bytes than the sender wrote: %+v", read)
	default:
		c.checkCounts["P2 "+read.Interface]++
	}
}
