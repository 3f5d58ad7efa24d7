package mountsim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/mount"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	// waitTimeout only detects hangs.
	waitTimeout     = 30 * time.Second
	directoryMarker = "<directory>"
)

// tree maps each path to its bytes, or to directoryMarker.
type tree map[string]string

type traceLog struct {
	mutex sync.Mutex
	text  bytes.Buffer
}

func (l *traceLog) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(data)
}

type world struct {
	t        *testing.T
	server   *server
	observer *connection
	devices  []*device
	trace    traceLog
}

func newWorld(t *testing.T, deviceCount int, configure func(*mount.Options)) *world {
	w := &world{t: t, server: &server{}}
	w.observer = &connection{server: w.server, scope: ownerScope}
	require.NoError(t, w.server.startHistory(t.Context(), "first"))
	t.Cleanup(func() {
		for _, d := range w.devices {
			require.NoError(t, d.Close())
		}
		if t.Failed() {
			for _, entry := range w.readJournal() {
				for _, change := range entry.Changes {
					fmt.Fprintf(&w.trace, "seq %d %s: %s %d %q (from %q) size %d\n", entry.Seq, entry.User, change.Op, change.FileID, change.Path, change.OldPath, change.Size)
				}
			}
			t.Log(w.trace.text.String())
		}
	})
	options := mount.Options{CacheSize: 48 << 10, Delays: saves.Delays{RemovalDelay: time.Hour, OpenDocumentDelay: time.Millisecond, OpenFileTimeout: time.Hour}, RetryDelay: time.Millisecond, MaxDeletionCount: 5000}
	if configure != nil {
		configure(&options)
	}
	for _, user := range userNames[:deviceCount] {
		d := &device{world: w, name: user, options: options, disk: newDisk(), process: mount.Process{ID: 1}}
		d.start(false)
		w.devices = append(w.devices, d)
	}
	return w
}

func newDisk() *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
	return disk
}

// commitZeros creates a file of size zero bytes on the server, without a device. A size above 4 MiB is a multiple of that.
func (w *world) commitZeros(filePath string, size int64) {
	request := client.Commit{IdempotencyKey: filePath, Operations: []api.Operation{{Op: api.OpPut, Path: filePath}}}
	if size > 0 {
		zeros := block.New(make([]byte, min(size, 4<<20)))
		request.Blocks = []block.Block{zeros}
		request.Operations[0].Blocks = slices.Repeat([]api.BlockClaim{{Ref: zeros.Ref}}, int(size)/len(zeros.Data))
	}
	_, err := w.observer.Commit(w.t.Context(), namespaceID, request)
	require.NoError(w.t, err)
}

func (w *world) readJournal() (entries []api.JournalEntry) {
	for hasMore := true; hasMore; {
		page, _ := w.observer.readJournal(w.t.Context(), w.server.history.Load(), api.Seq(len(entries))) // The state machine is in memory.
		entries, hasMore = append(entries, page.Entries...), page.HasMore
	}
	return entries
}

func (w *world) readServerTree() tree {
	result := tree{}
	listing, err := w.server.history.Load().ListTree(w.t.Context(), ownerScope, 0, shard.Pagination{Limit: api.MaxListLimit})
	require.NoError(w.t, err)
	for _, file := range listing.Files {
		if result[file.Path] = directoryMarker; file.Kind == api.KindFile {
			content, err := w.observer.readRevision(w.t.Context(), file)
			require.NoError(w.t, err)
			result[file.Path] = string(content)
		}
	}
	return result
}

func (w *world) statFile(filePath string) api.FileInfo {
	info, err := w.observer.Stat(w.t.Context(), namespaceID, client.Query{Path: filePath})
	require.NoError(w.t, err)
	return info
}

func (w *world) waitUntil(description string, condition func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			for _, d := range w.devices {
				report := d.GetProgress()
				w.t.Logf("%s: %s %s, pending %v, blocked %v", d.name, report.State, report.Reason, report.Pending, report.Blocked)
			}
			w.t.Fatalf("timeout until %s", description)
		}
	}
}

// waitUntilDelivered waits until every device has sent its changes and applied the journal. It reads no file.
func (w *world) waitUntilDelivered(devices ...*device) {
	w.t.Helper()
	w.waitUntil("all changes are delivered", func() bool {
		seq := api.Seq(len(w.readJournal()))
		return !slices.ContainsFunc(devices, func(d *device) bool {
			d.Flush()
			return d.GetProgress().State != status.Synced || d.GetSeq(namespaceID) != seq
		}) && seq == api.Seq(len(w.readJournal()))
	})
}

func (w *world) endFaults() {
	for _, d := range w.devices {
		d.connection.isOffline.Store(false)
		d.connection.failurePercent.Store(0)
	}
}

// converge ends all faults, checks that every device shows the server's tree, and returns that.
func (w *world) converge() tree {
	w.t.Helper()
	w.endFaults()
	w.waitUntilDelivered(w.devices...)
	expected := w.readServerTree()
	for _, d := range w.devices {
		var actual tree
		// An acknowledged change leaves the overlay shortly after the journal has passed it.
		for deadline := time.Now().Add(waitTimeout / 10); !maps.Equal(expected, actual) && time.Now().Before(deadline); {
			actual, _ = d.readTree("") // The comparison fails after an error.
			maps.DeleteFunc(actual, func(entryPath, _ string) bool { return strings.HasPrefix(entryPath, ".tessera") })
		}
		require.Equal(w.t, expected.summarize(), actual.summarize(), "view of %s", d.name)
		require.True(w.t, maps.Equal(expected, actual), "bytes of %s", d.name)
	}
	return expected
}

func (t tree) summarize() map[string]string {
	summary := map[string]string{}
	for entryPath, content := range t {
		summary[entryPath] = fmt.Sprintf("%.60s (%d)", content, len(content))
	}
	return summary
}

// device is a mount whose methods take paths within the namespace, as a kernel without caches would call it.
type device struct {
	*mount.Filesystem
	world      *world
	name       string
	options    mount.Options
	disk       *vfs.MemFS
	connection *connection
	process    mount.Process
}

func (d *device) start(isOffline bool) {
	d.connection = &connection{server: d.world.server, scope: shard.Scope{Namespace: namespaceID, User: d.name, Device: d.name}}
	d.connection.isOffline.Store(isOffline)
	var err error
	logger := slog.New(slog.NewTextHandler(&d.world.trace, nil)).With("device", d.name)
	d.Filesystem, err = mount.Open(d.world.t.Context(), mount.Config{Options: d.options, Server: d.connection, Disk: d.disk, Logger: logger})
	require.NoError(d.world.t, err)
}

// restart stops the mount. A crash keeps the synced data and a random part of the rest.
func (d *device) restart(isCrash bool, random *rand.Rand) {
	old, survivor := d.connection, d.disk
	wasOffline := old.isOffline.Swap(true)
	if isCrash {
		survivor = d.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		survivor.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
	}
	require.NoError(d.world.t, d.Close())
	d.disk = survivor
	d.start(wasOffline)
	d.connection.failurePercent.Store(old.failurePercent.Load())
	d.connection.maxDelay.Store(old.maxDelay.Load())
}

// withNode calls use with the entry at entryPath.
func (d *device) withNode(entryPath string, use func(mount.Attributes) error) error {
	attributes := mount.Attributes{Node: mount.RootID}
	for name := range strings.SplitSeq(path.Join(namespaceName, entryPath), "/") {
		var err error
		if attributes, err = d.Lookup(attributes.Node, name); err != nil {
			return err
		}
		defer d.Forget(attributes.Node, 1)
	}
	return use(attributes)
}

func (d *device) openFile(filePath string, flags mount.OpenFlags) (handle *mount.Handle, size int64, err error) {
	err = d.withNode(filePath, func(file mount.Attributes) (err error) {
		handle, err = d.Open(file.Node, flags, d.process)
		size = file.Size
		return err
	})
	return handle, size, err
}

func (d *device) createEntry(entryPath string, kind api.Kind, flags mount.OpenFlags) (handle *mount.Handle, err error) {
	err = d.withNode(path.Dir(entryPath), func(parent mount.Attributes) (err error) {
		var created mount.Attributes
		created, handle, err = d.Create(mount.Creation{Parent: parent.Node, Name: path.Base(entryPath), Kind: kind, Permissions: 0o644, Process: d.process, Flags: flags})
		d.Forget(created.Node, 1)
		return err
	})
	return handle, err
}

func (d *device) makeDirectory(directoryPath string) error {
	_, err := d.createEntry(directoryPath, api.KindDirectory, 0)
	return err
}

func (d *device) readFile(filePath string) (string, error) {
	handle, size, err := d.openFile(filePath, mount.Readable)
	if err != nil {
		return "", err
	}
	defer handle.Close()
	content := make([]byte, size)
	_, err = handle.Read(content, 0)
	return string(content), err
}

// finishWrite writes content at offset and closes handle.
func finishWrite(handle *mount.Handle, content string, offset int64, isSynced bool) error {
	defer handle.Close()
	if err := handle.Write([]byte(content), offset); err != nil || !isSynced {
		return err
	}
	return handle.Sync()
}

func (d *device) createFile(filePath, content string, isSynced bool) error {
	handle, err := d.createEntry(filePath, api.KindFile, mount.Writable)
	if err != nil {
		return err
	}
	return finishWrite(handle, content, 0, isSynced)
}

// writeFile opens with O_CREAT and O_TRUNC.
func (d *device) writeFile(filePath, content string, isSynced bool) error {
	handle, _, err := d.openFile(filePath, mount.Writable)
	if errors.Is(err, syscall.ENOENT) {
		return d.createFile(filePath, content, isSynced)
	} else if err != nil {
		return err
	}
	return cmp.Or(handle.Truncate(0), finishWrite(handle, content, 0, isSynced))
}

func (d *device) removeEntry(entryPath string, isDirectory bool) error {
	return d.withNode(path.Dir(entryPath), func(parent mount.Attributes) error { return d.Remove(parent.Node, path.Base(entryPath), isDirectory) })
}

func (d *device) renameEntry(oldPath, newPath string) error {
	return d.withNode(path.Dir(oldPath), func(oldParent mount.Attributes) error {
		return d.withNode(path.Dir(newPath), func(newParent mount.Attributes) error {
			return d.Rename(mount.Move{OldParent: oldParent.Node, OldName: path.Base(oldPath), NewParent: newParent.Node, NewName: path.Base(newPath), MayReplace: true, Process: d.process})
		})
	})
}

// readTree returns everything beneath directoryPath.
func (d *device) readTree(directoryPath string) (tree, error) {
	result := tree{}
	return result, d.withNode(directoryPath, func(directory mount.Attributes) error {
		entries, err := d.ReadDirectory(directory.Node)
		for index := 0; index < len(entries) && err == nil; index++ {
			if entryPath := path.Join(directoryPath, entries[index].Name); entries[index].Kind == api.KindFile {
				result[entryPath], err = d.readFile(entryPath)
			} else {
				var children tree
				children, err = d.readTree(entryPath)
				maps.Copy(result, children)
				result[entryPath] = directoryMarker
			}
		}
		return err
	})
}
