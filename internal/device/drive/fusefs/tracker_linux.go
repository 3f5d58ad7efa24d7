package fusefs

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

const (
	// coalescingDelay bounds the rate of scans while files are written continuously.
	coalescingDelay = 10 * time.Millisecond
	// maxEventCount bounds the memory of a tracker whose events are not taken.
	maxEventCount = 1 << 19
)

// Tracker tells one run of an engine what processes do in a volume. It replaces the watcher and the tracker that use inotify.
type Tracker struct {
	volume      *Volume
	requestScan func(path string, isRecursive bool)

	mutex  sync.Mutex
	events []readbase.Event
	// pendingPaths are the scans to request, in order. isRecursive has the same paths as keys.
	pendingPaths []string
	isRecursive  map[string]bool
	// afterScans run once pendingPaths are requested.
	afterScans []func()
}

// StartTracker returns the accesswatch.Tracker of an engine that is about to start. It ends the events of the previous one.
func (v *Volume) StartTracker(requestScan func(path string, isRecursive bool)) *Tracker {
	tracker := &Tracker{volume: v, requestScan: requestScan, isRecursive: map[string]bool{}}
	v.tracker.Store(tracker)
	return tracker
}

// WatchDirectory implements readbase.Source. All directories are always watched.
func (t *Tracker) WatchDirectory(string, uint64) {}

// IsComplete implements readbase.Source.
func (t *Tracker) IsComplete() bool { return true }

// TakeEvents implements readbase.Source.
func (t *Tracker) TakeEvents() (events []readbase.Event) {
	t.volume.pathLock.RLock() // Waits for the event of a rename that is already on disk.
	defer t.volume.pathLock.RUnlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	events, t.events = t.events, nil
	return events
}

// Close implements accesswatch.Tracker.
func (t *Tracker) Close() { t.volume.tracker.CompareAndSwap(t, nil) }

// FlushScans requests the scans of all changes made so far.
func (v *Volume) FlushScans() {
	if tracker := v.tracker.Load(); tracker != nil {
		tracker.flushScans()
	}
}

func (t *Tracker) flushScans() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, path := range t.pendingPaths {
		t.requestScan(path, t.isRecursive[path])
		delete(t.isRecursive, path)
	}
	for _, run := range t.afterScans {
		run()
	}
	t.pendingPaths, t.afterScans = nil, nil
}

// runAfterScans calls run once the engine has the requests for all changes made so far.
func (v *Volume) runAfterScans(run func()) {
	if tracker := v.tracker.Load(); tracker != nil {
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		if len(tracker.pendingPaths) > 0 {
			tracker.afterScans = append(tracker.afterScans, run)
			return
		}
	}
	run()
}

// requestScan does nothing without an engine, because the next one starts with a full scan.
func (v *Volume) requestScan(path string, isRecursive bool) {
	tracker := v.tracker.Load()
	if tracker == nil {
		return
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if len(tracker.pendingPaths) == 0 {
		time.AfterFunc(coalescingDelay, tracker.flushScans)
	}
	wasRecursive, isPending := tracker.isRecursive[path]
	if tracker.isRecursive[path] = wasRecursive || isRecursive; !isPending {
		tracker.pendingPaths = append(tracker.pendingPaths, path)
	}
}

func (v *Volume) addEvent(at location, event readbase.Event) {
	tracker := v.tracker.Load()
	if tracker == nil {
		return
	}
	event.DirectoryIdentity, event.Name = at.parent.watchKey.Load(), at.name
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if len(tracker.events) >= maxEventCount {
		tracker.events = []readbase.Event{{Kind: readbase.Lost}}
	} else if len(tracker.events) == 0 || tracker.events[len(tracker.events)-1] != event {
		tracker.events = append(tracker.events, event)
	}
}

// reportAccess reports what a process has done with target. A detached node has no name, and causes nothing.
func (v *Volume) reportAccess(target *node, kind readbase.EventKind) {
	table := v.filesystem.table
	for _, at := range table.listLocations(target) {
		if target.kind != localfs.KindDirectory {
			v.addEvent(at, readbase.Event{Kind: kind, IsInPlace: kind == readbase.Written})
		}
		if kind == readbase.Read || kind == readbase.Opened {
			continue
		}
		if parentPath, _, err := table.getPath(at.parent); err == nil {
			v.requestScan(localfs.JoinPath(parentPath, at.name), false)
		}
	}
}

// reportArrival reports that the name at, whose path is path, refers to another inode. Its node, arrived, may be unknown.
func (v *Volume) reportArrival(at location, path string, arrived *node) {
	if at.parent != nil && (arrived == nil || arrived.kind != localfs.KindDirectory) {
		v.addEvent(at, readbase.Event{Kind: readbase.Written})
	}
	v.requestScan(path, true)
}
