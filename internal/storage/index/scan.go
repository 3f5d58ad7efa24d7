package index

// pagesPerRead makes the seeks of a scan a small part of its time.
const pagesPerRead = 128

// cursor iterates over a sorted source of entries.
type cursor struct {
	// entries starts with the current entry.
	entries []Entry
	// readMore, if set, returns the next entries, or none at the end.
	readMore func() ([]Entry, error)
}

func newRunCursor(source *run, bounds Range) *cursor {
	number, end := source.findPages(&bounds)
	buffer := make([]byte, max(min(end-number, pagesPerRead), 0)*pageSize)
	var pages []byte
	var decoded [entriesPerPage]Entry
	return &cursor{readMore: func() ([]Entry, error) {
		if number >= end {
			return nil, nil
		}
		if len(pages) == 0 {
			pages = buffer[:min(end-number, pagesPerRead)*pageSize]
			if err := source.readPages(pages, number); err != nil {
				return nil, err
			}
		}
		entries := decoded[:source.countEntriesInPage(number)]
		for position := range entries {
			entries[position].decode(pages[position*entrySize:], source.origin)
		}
		number, pages = number+1, pages[pageSize:]
		return entries, nil
	}}
}

// mergeCursors calls visit, until it returns false, with the entry of each hash within bounds from
// the first of cursors that has one.
func mergeCursors(cursors []*cursor, bounds Range, visit func(*Entry) bool) (err error) {
	for {
		var lowest *Entry
		for _, source := range cursors {
			if len(source.entries) == 0 && source.readMore != nil {
				if source.entries, err = source.readMore(); err != nil {
					return err
				}
			}
			if len(source.entries) > 0 && (lowest == nil || isLess(&source.entries[0].Hash, &lowest.Hash)) {
				lowest = &source.entries[0]
			}
		}
		if lowest == nil || isLess(&bounds.Last, &lowest.Hash) || !isLess(&lowest.Hash, &bounds.First) && !visit(lowest) {
			return nil
		}
		for _, source := range cursors {
			if len(source.entries) > 0 && !isLess(&lowest.Hash, &source.entries[0].Hash) {
				source.entries = source.entries[1:]
			}
		}
	}
}

// Scan calls visit in hash order, until it returns false, for the blocks within bounds at the time
// of the call. It holds no lock meanwhile. The entry is valid only until visit returns.
func (x *Index) Scan(bounds Range, visit func(*Entry) bool) error {
	x.mutex.Lock()
	log, frozen, runs := x.memtable.log, x.frozen, acquireRuns(x.runs)
	x.mutex.Unlock()
	defer releaseRuns(runs)
	if err := x.GetError(); err != nil {
		return err
	}
	cursors := []*cursor{{entries: sortLog(log, bounds)}}
	if frozen != nil {
		cursors = append(cursors, &cursor{entries: sortLog(frozen.memtable.log, bounds)})
	}
	for _, source := range runs {
		cursors = append(cursors, newRunCursor(source, bounds))
	}
	return x.noteError(mergeCursors(cursors, bounds, func(listed *Entry) bool { return listed.Size == 0 || visit(listed) }))
}

func acquireRuns(runs []*run) []*run {
	for _, acquired := range runs {
		acquired.referenceCount.Add(1)
	}
	return runs
}

func releaseRuns(runs []*run) {
	for _, released := range runs {
		released.release()
	}
}
