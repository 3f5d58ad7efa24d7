package independent

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// fileVersion is the state of a path from seq on. An absent path has revision 0.
type fileVersion struct {
	seq, revision int64
	hash          string
	size          int
}

// namespaceModel is the replay of one final journal. Its slices are indexed by seq-1.
type namespaceModel struct {
	writes   []*writeRecord
	digests  []uint64
	versions map[string][]fileVersion
	// observed holds the earliest time at which any device knew of this seq or a later one.
	observed []time.Duration
}

type violation struct{ promise, detail string }

type checker struct {
	record     *record
	models     map[string]*namespaceModel
	violations []violation
	delays     []time.Duration // From acknowledgement to delivery, sorted.
	// maxDelays holds the longest delay by timelineStep of the entry's first observation.
	maxDelays          map[time.Duration]time.Duration
	maxMeasuredDelay   time.Duration  // The longest delay of a delivery or a first subscription.
	maxDiscountedDelay time.Duration  // The same without the stalls of the test machine.
	checkCounts        map[string]int // Checked operations by promise and interface.
	exemptCount        int            // Deliveries that overlapped a quorum outage.
	erasureCount       int            // Pairs of a purge and a disk scan that had to lack its content.
}

const (
	timelineStep = 10 * time.Second
	// maxStandbyLatency is below control.down_delay (4 s), for which no save may wait after two failures.
	maxStandbyLatency = 3 * time.Second
)

// checkRecord checks every promise. A maxDelay of 0 disables the time bounds.
func checkRecord(r *record, maxDelay time.Duration) *checker {
	c := &checker{record: r, models: map[string]*namespaceModel{}, maxDelays: map[time.Duration]time.Duration{}, checkCounts: map[string]int{}}
	for namespace, entries := range r.Journals {
		c.models[namespace] = &namespaceModel{
			writes:   make([]*writeRecord, len(entries)),
			versions: map[string][]fileVersion{},
			observed: slices.Repeat([]time.Duration{math.MaxInt64}, len(entries)),
		}
	}
	entryCount := len(r.PurgeNamespaceTimes)
	c.models[r.PurgeNamespace] = &namespaceModel{
		writes:   make([]*writeRecord, entryCount),
		digests:  make([]uint64, entryCount),
		observed: slices.Clone(r.PurgeNamespaceTimes),
	}
	c.checkOutcomes()
	for namespace := range r.Journals {
		c.replayJournal(namespace)
	}
	c.computeObservationTimes()
	c.checkWriteOrder()
	c.checkReads()
	c.checkCopies()
	c.checkErasure()
	c.checkAuditLog()
	c.checkDirectories()
	c.checkMedia()
	c.checkSplits()
	c.checkSiteOutages()
	c.checkUpgrade()
	c.checkRestore()
	c.checkCounts["audit actions"], c.checkCounts["erasure searches"] = len(r.AuditedActions), c.erasureCount
	for _, span := range r.Subscriptions {
		if c.isLate("P7 first subscription", span, maxDelay) {
			c.addViolation("P7", "the first entry of a new subscription took from %s to %s", span.Start, span.End)
		}
	}
	if maxDelay > 0 {
		c.checkStandbyLatency()
	}
	for watcher := range r.Deliveries {
		c.checkDeliveries(watcher, maxDelay)
	}
	slices.Sort(c.delays)
	return c
}

func (c *checker) addViolation(promise, format string, arguments ...any) {
	c.violations = append(c.violations, violation{promise, fmt.Sprintf(format, arguments...)})
}

// isLate reports whether span exceeds maxDelay outside quorum outages and stalls. It counts the check under name.
func (c *checker) isLate(name string, span interval, maxDelay time.Duration) bool {
	if span.overlapsAny(c.record.QuorumOutages) {
		c.exemptCount++
		return false
	}
	c.checkCounts[name]++
	delay := span.End - span.Start - c.record.sumStalls(span)
	c.maxMeasuredDelay, c.maxDiscountedDelay = max(c.maxMeasuredDelay, span.End-span.Start), max(c.maxDiscountedDelay, delay)
	return maxDelay > 0 && delay > maxDelay
}

// countCheck counts one operation of device that was checked against promise.
func (c *checker) countCheck(promise, device string) {
	c.checkCounts[promise+" "+c.record.getInterface(device)]++
}

// checkOutcomes assigns each acknowledged write to its seq.
func (c *checker) checkOutcomes() {
	for _, write := range c.record.Writes {
		outcome, model := write.getOutcome(), c.models[write.Namespace]
		c.checkCounts["idempotency retries"] += len(write.Attempts) - 1
		for _, retry := range write.Attempts {
			if retry.isFinal() && (retry.Status != outcome.Status || retry.Revision != outcome.Revision) {
				c.addViolation("idempotency", "a retry changed the result of %+v", *write)
			}
		}
		switch {
		case outcome.Status == 412:
			c.countCheck("P3", write.Device)
		case !isSuccess(outcome.Status):
			c.addViolation("outcome", "neither acknowledged nor a conflict: %+v", *write)
		case outcome.Revision < 1 || outcome.Revision > int64(len(model.writes)):
			c.addViolation("P6", "the final journal lacks %+v", *write)
		case model.writes[outcome.Revision-1] != nil:
			c.addViolation("P4", "one seq was acknowledged for %+v and %+v", *write, *model.writes[outcome.Revision-1])
		default:
			c.countCheck("P3", write.Device)
			c.countCheck("P6", write.Device)
			model.writes[outcome.Revision-1] = write
		}
	}
}

func (m *namespaceModel) getVersion(path string, seq int64) fileVersion {
	versions := m.versions[path]
	if index := sort.Search(len(versions), func(i int) bool { return versions[i].seq > seq }); index > 0 {
		return versions[index-1]
	}
	return fileVersion{}
}

func (c *checker) replayJournal(namespace string) {
	model := c.models[namespace]
	for index, entry := range c.record.Journals[namespace] {
		seq, write := int64(index+1), model.writes[index]
		model.digests = append(model.digests, entry.computeDigest())
		if entry.Seq != seq {
			c.addViolation("P5", "journal %s has seq %d at position %d", namespace, entry.Seq, seq)
		}
		if write == nil {
			c.addViolation("P4", "journal %s has an entry without an acknowledged write: %+v", namespace, entry)
			continue
		}
		previous := model.getVersion(write.Path, seq)
		if previous.revision != write.Base {
			c.addViolation("P3", "revision %d was current when the server applied %+v", previous.revision, *write)
		}
		expected := model.applyWrite(write, seq, previous)
		changes := slices.DeleteFunc(slices.Clone(entry.Changes), func(item change) bool { return item.Op == "mkdir" })
		if len(changes) == 1 {
			expected.FileID = changes[0].FileID
			if expected.Op == "delete" {
				expected.Size = changes[0].Size // The API does not specify the size of a deletion.
			}
		}
		if entry.Device != write.Device || !slices.Equal(changes, []change{expected}) {
			c.addViolation("P6", "entry %+v does not match the acknowledged write %+v", entry, *write)
		}
	}
}

// applyWrite updates the model and returns the change that the journal must hold.
func (m *namespaceModel) applyWrite(write *writeRecord, seq int64, previous fileVersion) change {
	next := fileVersion{seq, seq, write.Hash, write.Content.Size}
	expected := change{Op: "update", Path: write.Path, Size: next.size}
	switch {
	case write.Operation == "delete":
		next, expected.Op = fileVersion{seq: seq}, "delete"
	case write.Operation == "move":
		m.versions[write.Destination] = append(m.versions[write.Destination], fileVersion{seq, seq, previous.hash, previous.size})
		next, expected = fileVersion{seq: seq}, change{Op: "move", Path: write.Destination, OldPath: write.Path, Size: previous.size}
	case previous.revision == 0:
		expected.Op = "create"
	}
	m.versions[write.Path] = append(m.versions[write.Path], next)
	return expected
}

func (c *checker) computeObservationTimes() {
	observeSeq := func(namespace string, seq int64, at time.Duration) {
		if observed := c.models[namespace].observed; seq >= 1 && seq <= int64(len(observed)) {
			observed[seq-1] = min(observed[seq-1], at)
		}
	}
	for _, write := range c.record.Writes {
		observeSeq(write.Namespace, write.getOutcome().Revision, write.getOutcome().End)
	}
	for _, read := range c.record.Reads {
		observeSeq(read.Namespace, read.Revision, read.End)
	}
	for _, deliveries := range c.record.Deliveries {
		for _, received := range deliveries {
			observeSeq(received.Namespace, received.Seq, received.Time)
		}
	}
	for _, model := range c.models {
		for index := len(model.observed) - 2; index >= 0; index-- {
			model.observed[index] = min(model.observed[index], model.observed[index+1])
		}
	}
}

// wasCurrent reports whether path can have had revision at some time during span.
func (m *namespaceModel) wasCurrent(path string, revision int64, span interval) bool {
	knownSeq := int64(sort.Search(len(m.observed), func(i int) bool { return m.observed[i] >= span.Start }))
	return m.getVersion(path, knownSeq).revision == revision || slices.ContainsFunc(m.versions[path], func(version fileVersion) bool {
		return version.seq > knownSeq && version.revision == revision && m.writes[version.seq-1].Attempts[0].Start <= span.End
	})
}

// checkWriteOrder requires that the journal respects real time and that each conflict was real.
func (c *checker) checkWriteOrder() {
	for _, model := range c.models {
		for index, write := range model.writes {
			if write != nil && model.observed[index] < write.Attempts[0].Start {
				c.addViolation("P5", "a later seq was observed at %s, before the start of %+v", model.observed[index], *write)
			}
		}
	}
	for _, write := range c.record.Writes {
		if outcome := write.getOutcome(); outcome.Status == 412 {
			span := interval{write.Attempts[0].Start, outcome.End}
			if outcome.Revision == write.Base || !c.models[write.Namespace].wasCurrent(write.Path, outcome.Revision, span) {
				c.addViolation("P3", "false conflict or wrong current_revision: %+v", *write)
			}
		}
	}
}

func (c *checker) checkReads() {
	isReadBack := map[*writeRecord]bool{}
	for _, read := range c.record.Reads {
		if isRetryable(read.Status) {
			continue
		}
		c.countCheck("P2", read.Device)
		if read.AsOf == 0 {
			c.countCheck("linearizability", read.Device)
		}
		model := c.models[read.Namespace]
		expected, expectedStatus := model.getVersion(read.Path, cmp.Or(read.AsOf, read.Revision)), 200
		if expected.revision == 0 {
			expectedStatus = 404
		}
		switch {
		case read.Status != expectedStatus || read.Revision != expected.revision || read.Hash != expected.hash:
			c.addViolation("P2", "read %+v, expected %+v", read, expected)
		case read.AsOf == 0 && !model.wasCurrent(read.Path, read.Revision, read.interval):
			c.addViolation("linearizability", "stale read %+v", read)
		case read.AsOf > 0 && read.AsOf <= int64(len(model.writes)) && read.Start >= c.record.ReadBackStart:
			isReadBack[model.writes[read.AsOf-1]] = true
		}
	}
	for _, write := range c.record.Writes {
		if isReadBack[write] {
			c.countCheck("P4", write.Device)
		} else if isSuccess(write.getOutcome().Status) {
			c.addViolation("P4", "not retrievable after the last fault: %+v", *write)
		}
	}
}

func (c *checker) checkCopies() {
	for _, write := range c.record.Writes {
		outcome := write.getOutcome()
		if !isSuccess(outcome.Status) || write.Hash == "" {
			continue
		}
		if slices.ContainsFunc(c.record.DiskScans, func(scan diskScan) bool { return outcome.End < scan.Time }) {
			c.countCheck("P1", write.Device)
		}
		for _, scan := range c.record.DiskScans {
			if count := scan.DomainCounts[write.Content.Seeds[0]]; outcome.End < scan.Time && count < 3 {
				c.addViolation("P1", "at %s, %d domains held the first block of %+v", scan.Time, count, *write)
			}
			if count := scan.SiteCounts[write.Content.Seeds[0]]; outcome.End < scan.Time && scan.SiteCounts != nil {
				if c.checkCounts["P1 sites"]++; count < 2 {
					c.addViolation("P1", "at %s, %d sites held the first block of %+v", scan.Time, count, *write)
				}
			}
		}
		for _, outage := range c.record.StorageOutages {
			if write.Attempts[0].Start > outage.Start && outcome.End < outage.End {
				c.addViolation("P1", "acknowledged with two live domains: %+v", *write)
			}
		}
	}
}

// checkErasure requires that no disk holds content that was purged before a complete GC cycle.
func (c *checker) checkErasure() {
	for _, scan := range c.record.DiskScans {
		var cycleStart time.Duration
		for _, cycle := range c.record.CompleteGCCycles {
			if cycle.End < scan.Time {
				cycleStart = cycle.Start
			}
		}
		if slices.ContainsFunc(c.record.StorageRollbacks, func(at time.Duration) bool { return at > cycleStart && at < scan.Time }) {
			continue
		}
		for _, purge := range c.record.Purges {
			if purge.Time >= cycleStart {
				continue
			}
			c.erasureCount++
			if count := scan.DomainCounts[purge.Seed]; count > 0 {
				c.addViolation("erasure", "at %s, %d domains held %+v after the complete GC cycle that started at %s", scan.Time, count, purge, cycleStart)
			}
		}
	}
}

func (c *checker) checkStandbyLatency() {
	for _, failure := range c.record.DoubleFailures {
		for _, write := range c.record.Writes {
			start, end := write.Attempts[0].Start, write.getOutcome().End
			if !write.IsRetryDeferred && start > failure.Start && start < failure.End && end-start-c.record.sumStalls(interval{start, end}) > maxStandbyLatency {
				c.addViolation("standbys", "latency above %s with two dead storage nodes: %+v", maxStandbyLatency, *write)
			}
		}
	}
}

func (c *checker) checkDeliveries(watcher string, maxDelay time.Duration) {
	cursors := map[string]int64{}
	for _, received := range c.record.Deliveries[watcher] {
		c.countCheck("P5", watcher)
		model := c.models[received.Namespace]
		if received.Seq != cursors[received.Namespace]+1 {
			c.addViolation("P5", "device %s received %+v after seq %d", watcher, received, cursors[received.Namespace])
		}
		cursors[received.Namespace] = received.Seq
		if received.Seq < 1 || received.Seq > int64(len(model.digests)) || model.digests[received.Seq-1] != received.Digest {
			c.addViolation("P6", "device %s received %+v, which the final journal lacks", watcher, received)
			continue
		}
		// The first observation also dates commits whose acknowledgement was lost.
		start := model.observed[received.Seq-1]
		span := interval{start, received.Time}
		if c.isLate("P7 "+c.record.getInterface(watcher), span, maxDelay) {
			c.addViolation("P7", "%s device %s received %+v after %s", c.record.getInterface(watcher), watcher, received, received.Time-start)
		}
		if !span.overlapsAny(c.record.QuorumOutages) {
			step := start.Truncate(timelineStep)
			c.maxDelays[step] = max(c.maxDelays[step], received.Time-start)
			c.delays = append(c.delays, received.Time-start)
		}
	}
	for namespace, model := range c.models {
		if cursors[namespace] < int64(len(model.writes)) {
			c.addViolation("P7", "device %s stopped at seq %d of %d in %s", watcher, cursors[namespace], len(model.writes), namespace)
		}
	}
}
