package syncsim

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	roundDuration = 50 * time.Millisecond
	// convergenceTimeout is simulated time.
	convergenceTimeout = 2 * time.Minute
)

var traceDirectory = flag.String("trace-directory", "", "existing directory that receives each test's trace, with every disk operation and request")

type world struct {
	t         *testing.T
	now       time.Time
	namespace api.NamespaceID
	observer  serverAPI
	devices   []*device
	trace     bytes.Buffer
	// traceMutex orders the goroutines of one job.
	traceMutex sync.Mutex
	// committedSeq is the largest Seq that a device has committed.
	committedSeq api.Seq
	// announcements wait for deliverAnnouncements. traceMutex guards them.
	announcements []api.Announcement
	// clockReadCount measures the work of the engines, which read the clock for each deletion that they examine.
	clockReadCount atomic.Int64
	// contents is indexed by content ID.
	contents map[block.Hash]string
}

// newSimulatedWorld returns a world on an in-memory server.
func newSimulatedWorld(t *testing.T, deviceCount int) (*world, *server) {
	simulated := &server{}
	w := newWorld(t, namespaceID, deviceCount, func(user string) serverAPI {
		return connection{simulated, shard.Scope{Namespace: namespaceID, User: user, Device: user + "-laptop"}}
	})
	require.NoError(t, simulated.restoreBackup(w.getTime, 0))
	return w, simulated
}

// newWorld returns deviceCount stopped devices with empty disks.
func newWorld(t *testing.T, namespace api.NamespaceID, deviceCount int, connect func(user string) serverAPI) *world {
	w := &world{t: t, now: time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC), namespace: namespace, observer: connect(userNames[0]), contents: map[block.Hash]string{}}
	for _, name := range userNames[:deviceCount] {
		added := &device{world: w, name: name, server: connect(name), stateFS: vfs.NewCrashableMem(), options: engine.NewDefaultOptions(), isOnDemand: *isAlwaysOnDemand}
		added.disk = applicationDisk{memfs.FS{Volume: memfs.NewVolume(w.getTime)}, added}
		w.devices = append(w.devices, added)
	}
	t.Cleanup(func() {
		if *traceDirectory != "" {
			fileName := fmt.Sprintf("%.200s.%08x", url.PathEscape(t.Name()), crc32.ChecksumIEEE([]byte(t.Name())))
			require.NoError(t, os.WriteFile(filepath.Join(*traceDirectory, fileName), w.trace.Bytes(), 0o644))
		}
		if t.Failed() {
			t.Log(w.trace.String()[:min(w.trace.Len(), 100_000)])
		}
		for _, current := range w.devices {
			current.stopClient()
		}
	})
	return w
}

// startWithFiles starts the first two devices and syncs files to both.
func (w *world) startWithFiles(files snapshot) (ana, ben *device) {
	ana, ben = w.devices[0], w.devices[1]
	ana.writeFiles(files)
	ana.startClient()
	ben.startClient()
	w.requireConvergence()
	return ana, ben
}

// editOffline runs edit while the devices are disconnected, and then reconnects them in order.
func (w *world) editOffline(edit func(), devices ...*device) {
	for _, current := range devices {
		current.isOffline = true
	}
	edit()
	for _, current := range devices {
		w.runFor(5 * time.Second)
		current.isOffline = false
		current.engine.ReportReconnection()
	}
}

func (w *world) getTime() time.Time {
	w.clockReadCount.Add(1)
	return w.now
}

func (w *world) traceEvent(format string, arguments ...any) {
	w.traceMutex.Lock()
	defer w.traceMutex.Unlock()
	fmt.Fprintf(&w.trace, format+"\n", arguments...)
}

// runFor runs every client and all its jobs once per round.
func (w *world) runFor(duration time.Duration) {
	for deadline := w.now.Add(duration); w.now.Before(deadline); w.now = w.now.Add(roundDuration) {
		for _, current := range w.devices {
			for current.runStep(); len(current.jobs) > 0; {
				current.runJob(0)
			}
		}
	}
}

func (w *world) getSeq() api.Seq {
	namespace, err := w.observer.GetNamespace(w.t.Context(), w.namespace)
	require.NoError(w.t, err)
	return namespace.Seq
}

// runUntilSynced fails unless every client comes to report that it is synced at the end of the journal.
func (w *world) runUntilSynced() {
	w.t.Helper()
	for deadline, isSynced := w.now.Add(convergenceTimeout), false; !isSynced; {
		w.runFor(4 * roundDuration)
		isSynced = true
		for _, current := range w.devices {
			report := current.engine.BuildReport()
			if current.traceDetail("status %v", report); report.State != status.Synced || report.Cursor != w.getSeq() || !current.engine.IsSettled() {
				require.True(w.t, w.now.Before(deadline), "%s does not converge: %s %s %+v %+v", current.name, report.State, report.Reason, report.Pending, report.Blocked)
				isSynced = false
			}
		}
	}
}

// requireConvergence also checks that every disk equals the server and that idle
// clients make no commits. It returns the files, without the directories.
func (w *world) requireConvergence() snapshot {
	w.t.Helper()
	w.runUntilSynced()
	expected, seq := w.readServer(), w.getSeq()
	for _, current := range w.devices {
		current.engine.RequestScan(".", true)
	}
	w.runUntilSynced()
	require.Equal(w.t, seq, w.getSeq(), "an idle client made a commit")
	for _, current := range w.devices {
		require.Equal(w.t, expected, current.takeSnapshot("."), "disk of %s", current.name)
		current.requireReadableStubs(expected)
	}
	maps.DeleteFunc(expected, func(_, data string) bool { return data == directoryMarker })
	return expected
}

func (w *world) listFiles(kind client.ListingKind, query client.Query) []api.FileInfo {
	query.Limit = api.MaxListLimit
	listing, err := w.observer.ListPage(w.t.Context(), w.namespace, kind, query)
	require.NoError(w.t, err)
	return listing.Files
}

func (w *world) readServer() snapshot {
	result := snapshot{}
	for _, file := range w.listFiles(client.Tree, client.Query{}) {
		result[file.Path] = w.readRevision(file)
	}
	return result
}

func (w *world) readRevision(file api.FileInfo) (data string) {
	switch file.Kind {
	case api.KindDirectory:
		return directoryMarker
	case api.KindSymlink:
		return file.Target
	}
	list, err := w.observer.GetBlockList(w.t.Context(), w.namespace, file)
	require.NoError(w.t, err)
	require.NoError(w.t, w.observer.FetchBlocks(w.t.Context(), w.namespace, list, func(_ int, part []byte) error { data += string(part); return nil }))
	return data
}

// readHistory returns the data of each revision of the file at filePath, newest first.
func (w *world) readHistory(filePath string) (versions []string) {
	for _, revision := range w.listFiles(client.History, client.Query{Path: filePath}) {
		if revision.Op != api.ChangeDelete {
			versions = append(versions, w.readRevision(revision))
		}
	}
	return versions
}

func (w *world) listConflicts() []api.Conflict {
	conflicts, err := w.observer.ListConflicts(w.t.Context(), w.namespace)
	require.NoError(w.t, err)
	return conflicts
}
