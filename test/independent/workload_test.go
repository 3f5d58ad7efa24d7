package independent

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// workload runs writers, watchers and GC cycles against a cluster.
type workload struct {
	cluster           *cluster
	namespaces        []string
	watchedNamespaces []string // namespaces and record.PurgeNamespace.
	historyID         string
	authors           map[string]*device
	initialAuditSeq   int64
	link              *clientLink // Of the writers that use the SDK, and of directories.
	directories       *directoryWorkload

	stopWriters, stopWatchers, stopStallMonitor func()
	gcCycleCount                                atomic.Int64

	mutex                 sync.Mutex
	record                record
	acknowledged, refused []*writeRecord // Only writes that have content.
}

func (w *workload) getTime() time.Duration { return time.Since(w.record.StartTime) }

func (w *workload) updateRecord(modify func(*record)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	modify(&w.record)
}

// startTasks runs each task in a goroutine. The result cancels them and waits.
func startTasks(t *testing.T, tasks []func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return stop
}

func startWorkload(t *testing.T, c *cluster) *workload {
	w := &workload{cluster: c, authors: map[string]*device{}, link: startClientLink(t, c.Gateways)}
	w.record = record{StartTime: time.Now(), Interfaces: map[string]string{}, Deliveries: map[string][]delivery{}, Journals: map[string][]journalEntry{}}
	w.stopStallMonitor = w.startStallMonitor(t)
	_, w.initialAuditSeq = c.readAuditLog(t, 0)
	c.observeReply, c.admin.observeReply = w.recordAuditedAction, w.recordAuditedAction
	editor, viewer := c.createUser(t), c.createUser(t)
	for range *namespaceCount + 1 {
		id, prefix := c.admin.createNamespace(t, "independent")
		w.watchedNamespaces = append(w.watchedNamespaces, id)
		c.admin.requireStatus(t, 200, "PUT", prefix+"/members/"+editor.user, object{"role": "editor"})
		c.admin.requireStatus(t, 200, "PUT", prefix+"/members/"+viewer.user, object{"role": "viewer"})
		w.historyID = c.admin.requireStatus(t, 200, "GET", prefix, nil).fields.HistoryID
	}
	w.namespaces, w.record.PurgeNamespace = w.watchedNamespaces[1:], w.watchedNamespaces[0]
	collector := c.newDevice(t, c.AdminToken)
	writers := append(w.buildProbes(t), func(ctx context.Context) { w.runGC(ctx, collector) })
	var watchers []func(context.Context)
	for index := range *writerCount {
		author, random := c.createDevice(t, editor.user), rand.New(rand.NewPCG(*seed, uint64(index)))
		w.authors[author.id] = author
		if index%2 == 1 {
			w.attachSDK(t, author, w.link.gateways)
		}
		writers = append(writers, func(ctx context.Context) { w.runWriter(ctx, author, random) })
	}
	for index := range *watcherCount {
		watcher := c.createDevice(t, viewer.user)
		w.record.Deliveries[watcher.id] = nil
		if index%2 == 0 {
			watchers = append(watchers, func(ctx context.Context) { w.runWatcher(ctx, watcher) })
			continue
		}
		w.attachSDK(t, watcher, c.Gateways)
		watchers = append(watchers, func(ctx context.Context) { w.runWatcherWithSDK(ctx, t, watcher, index%16 == 1) })
	}
	w.directories = w.startDirectories(t)
	writers = append(writers, w.directories.buildTasks(t)...)
	w.stopWatchers, w.stopWriters = startTasks(t, watchers), startTasks(t, writers)
	return w
}

// runGC starts the next cycle after the first reply, so cycles overlap when a request is interrupted.
// A request has no idempotency key, with which net/http could repeat it unrecorded.
func (w *workload) runGC(ctx context.Context, collector *device) {
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		start := w.getTime()
		cycle := newRequest("POST", "/v1/gc/runs", object{"grace_period": "0s"})
		reply := collector.sendOnce(cycle, requestTimeout)
		if reply.status != 200 {
			continue
		}
		w.gcCycleCount.Add(1)
		if reply.fields.DeferredPartitions == 0 && len(reply.fields.SkippedNodes) == 0 {
			w.updateRecord(func(r *record) { r.CompleteGCCycles = append(r.CompleteGCCycles, interval{start, w.getTime()}) })
		}
	}
}

// waitForSaves returns once count more saves have been acknowledged.
func (w *workload) waitForSaves(t *testing.T, count int) {
	w.updateRecord(func(*record) { count += len(w.acknowledged) })
	waitUntil(t, "saves were acknowledged", func() (isDone bool) {
		w.updateRecord(func(*record) { isDone = len(w.acknowledged) >= count })
		return isDone
	})
}

// finishQuorumOutage exempts from P7 the time from start until every gateway serves every namespace.
func (w *workload) finishQuorumOutage(t *testing.T, start time.Duration) {
	reader := w.cluster.newDevice(t, w.cluster.AdminToken)
	for _, namespace := range w.watchedNamespaces {
		reader.waitForStatus(t, 200, "/v1/namespaces/"+namespace)
	}
	outage := interval{start, w.getTime()}
	t.Logf("quorum outage from %.1fs to %.1fs", outage.Start.Seconds(), outage.End.Seconds())
	w.updateRecord(func(r *record) { r.QuorumOutages = append(r.QuorumOutages, outage) })
}

// runInParallel retries attemptWrite on each write until it returns true or recoveryTimeout
// passes without any success. The checker reports the writes that remain.
func runInParallel(writes []*writeRecord, attemptWrite func(index int, write *writeRecord) bool) {
	var group sync.WaitGroup
	var nextIndex atomic.Int64
	for range *writerCount {
		group.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < len(writes); index = int(nextIndex.Add(1)) - 1 {
				for deadline := time.Now().Add(recoveryTimeout); !attemptWrite(index, writes[index]); time.Sleep(retryInterval) {
					if time.Now().After(deadline) {
						return
					}
				}
			}
		})
	}
	group.Wait()
}

// finishLoad resolves unknown outcomes, repeats every tenth write, and records the final journals.
func (w *workload) finishLoad(t *testing.T) {
	w.stopWriters()
	runInParallel(w.record.Writes, func(index int, write *writeRecord) bool {
		return (write.getOutcome().Status != 0 && index%10 != 0) || w.attemptWrite(write, requestTimeout)
	})
	entryCount := len(w.record.PurgeNamespaceTimes)
	for _, namespace := range w.namespaces {
		w.record.Journals[namespace] = w.cluster.admin.readJournal(t, namespace)
		entryCount += len(w.record.Journals[namespace])
	}
	deadline := time.Now().Add(requestTimeout)
	for isBehind := true; isBehind && time.Now().Before(deadline); time.Sleep(retryInterval) {
		isBehind = false
		w.updateRecord(func(r *record) {
			for _, deliveries := range r.Deliveries {
				isBehind = isBehind || len(deliveries) < entryCount
			}
		})
	}
	w.stopWatchers()
	w.directories.recordFinalState(t)
	w.stopStallMonitor()
	w.recordAuditLog(t)
}

func (w *workload) readEveryRevision() {
	w.record.ReadBackStart = w.getTime()
	runInParallel(w.record.Writes, func(_ int, write *writeRecord) bool {
		outcome, path := write.getOutcome(), cmp.Or(write.Destination, write.Path)
		return !isSuccess(outcome.Status) ||
			!isRetryable(w.readFile(w.authors[write.Device], write.Namespace, path, outcome.Revision, requestTimeout).Status)
	})
}
