package syncsim

import (
	"bytes"
	"flag"
	"maps"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
)

var isAlwaysOnDemand = flag.Bool("on-demand", false, "give every device an on-demand directory; tests that inspect the disk or the requests may then fail")

// applicationDisk is the user's access to a disk, which is not intercepted. For an on-demand directory it does what the drive does.
type applicationDisk struct {
	memfs.FS
	device *device
}

// getStubs returns nil unless the directory is an on-demand one. The drive serves applications while no engine runs, too.
func (d *device) getStubs() *stub.Filesystem {
	if d.isOnDemand && d.stubs == nil {
		defer d.beginApplicationCall()()
		backing := memfs.FS{Volume: d.disk.Volume, Intercept: d.interceptOperation}
		var err error
		d.stubs, err = stub.Open(stub.Config{Filesystem: backing, Namespace: d.world.namespace, Server: interceptedServer{d.server, d}})
		if require.NoError(d.world.t, err); d.budget != nil { // The process is a new one.
			d.budget = stub.NewBudget(d.budget.GetLimitBytes())
		}
	}
	return d.stubs
}

// beginApplicationCall suspends the faults of the client until end.
func (d *device) beginApplicationCall() (end func()) {
	d.applicationCallCount.Add(1)
	return func() { d.applicationCallCount.Add(-1) }
}

// isPathLockHeld reports whether the drive would delay an application during the client's operation on entryPath.
func (d *device) isPathLockHeld(entryPath string) bool {
	return d.holdsPathLock || strings.HasPrefix(entryPath, stub.Directory)
}

// installStaged is engine.Config.InstallStaged.
func (d *device) installStaged(staged stub.Staged, stubPath string) error {
	d.holdsPathLock = true
	defer func() { d.holdsPathLock = false }()
	return d.stubs.InstallStaged(staged, stubPath)
}

// lockingFilesystem holds the path lock of a drive during each exchange.
type lockingFilesystem struct {
	localfs.Filesystem
	device *device
}

func (l lockingFilesystem) Exchange(stagedPath, targetPath string) error {
	l.device.holdsPathLock = true
	defer func() { l.device.holdsPathLock = false }()
	return l.Filesystem.Exchange(stagedPath, targetPath)
}

// findPlaceholder returns nil unless filePath is a stub.
func (d *device) findPlaceholder(filePath string) *localfs.Placeholder {
	info, _ := d.disk.Stat(filePath)
	return info.Placeholder
}

// hydrateFile does what the drive does when an application opens filePath for update. The client's faults apply.
func (d *device) hydrateFile(filePath string) error {
	placeholder := d.findPlaceholder(filePath)
	if placeholder == nil {
		return nil
	}
	staged, err := d.stubs.StageContent(d.world.t.Context(), *placeholder)
	if err != nil {
		return err
	}
	defer staged.Discard()
	return d.installStaged(staged, filePath)
}

// replaceStub gives a stub at filePath the bytes that it stands for, or none. It needs no server, so that any test can edit offline.
func (a applicationDisk) replaceStub(filePath string, isTruncated bool) {
	placeholder := a.device.findPlaceholder(filePath)
	if placeholder == nil {
		return
	}
	t, stubs := a.device.world.t, a.device.stubs
	defer a.device.beginApplicationCall()()
	staged, err := stubs.StageEmpty(*placeholder)
	require.NoError(t, err)
	defer staged.Discard()
	if !isTruncated {
		require.NoError(t, a.FS.WriteFile(staged.Path, []byte(a.device.world.readContent(*placeholder))))
	}
	require.NoError(t, stubs.InstallStaged(staged, filePath))
	require.NoError(t, stubs.SyncRecords())
}

// recordChange returns the result of change, which the drive precedes with a record for each of entryPaths.
func (a applicationDisk) recordChange(record func(*stub.Filesystem, string) func(), change func() error, entryPaths ...string) error {
	if stubs := a.device.getStubs(); stubs != nil {
		defer a.device.beginApplicationCall()()
		for _, entryPath := range entryPaths {
			defer record(stubs, entryPath)()
		}
		require.NoError(a.device.world.t, stubs.SyncRecords())
	}
	return change()
}

func (a applicationDisk) RemoveFile(filePath string) error {
	if info, err := a.FS.Stat(filePath); err == nil && info.Kind == localfs.KindDirectory { // The kernel refuses it without a request.
		return a.FS.RemoveFile(filePath)
	}
	return a.recordChange((*stub.Filesystem).RecordRemoval, func() error { return a.FS.RemoveFile(filePath) }, filePath)
}

func (a applicationDisk) RemoveDirectory(directoryPath string) error {
	return a.recordChange((*stub.Filesystem).RecordRemoval, func() error { return a.FS.RemoveDirectory(directoryPath) }, directoryPath)
}

func (a applicationDisk) Rename(oldPath, newPath string) error {
	return a.recordChange((*stub.Filesystem).RecordMove, func() error { return a.FS.Rename(oldPath, newPath) }, oldPath)
}

func (a applicationDisk) Exchange(leftPath, rightPath string) error {
	return a.recordChange((*stub.Filesystem).RecordMove, func() error { return a.FS.Exchange(leftPath, rightPath) }, leftPath, rightPath)
}

func (a applicationDisk) Stat(entryPath string) (localfs.Info, error) {
	if stubs := a.device.getStubs(); stubs != nil {
		defer a.device.beginApplicationCall()()
		return stubs.Stat(entryPath)
	}
	return a.FS.Stat(entryPath)
}

func (a applicationDisk) ReadFile(filePath string) ([]byte, error) {
	if placeholder := a.device.findPlaceholder(filePath); placeholder != nil {
		return []byte(a.device.world.readContent(*placeholder)), nil
	}
	return a.FS.ReadFile(filePath)
}

func (a applicationDisk) WriteFile(filePath string, data []byte) error {
	a.replaceStub(filePath, true)
	a.device.world.recordContent(data)
	return a.FS.WriteFile(filePath, data)
}

func (a applicationDisk) OpenWritable(filePath string) (localfs.File, error) {
	a.replaceStub(filePath, false)
	return a.FS.OpenWritable(filePath)
}

func (a applicationDisk) OpenHidden(filePath string) (memfs.Descriptor, error) {
	a.replaceStub(filePath, false)
	return a.FS.OpenHidden(filePath)
}

func (a applicationDisk) SetUsage(filePath string, usage localfs.Usage) error {
	if usage >= localfs.OpenForWriting {
		a.replaceStub(filePath, false)
	}
	return a.FS.SetUsage(filePath, usage)
}

func (a applicationDisk) MakeHardLink(oldPath, newPath string) error {
	a.replaceStub(oldPath, false)
	return a.FS.MakeHardLink(oldPath, newPath)
}

// recordContent lets readContent answer for a stub whose revision a restore has removed.
func (w *world) recordContent(data []byte) {
	if len(data) <= chunking.BlockSize {
		w.contents[block.List{block.New(data).Ref}.ContentID()] = string(data)
	}
}

// readContent returns what a stub stands for.
func (w *world) readContent(placeholder localfs.Placeholder) string {
	if w.contents[placeholder.ContentID] == "" {
		w.contents[placeholder.ContentID] = w.readStubRevision(placeholder)
	}
	return w.contents[placeholder.ContentID]
}

// readStubRevision reads from the server as the drive does.
func (w *world) readStubRevision(placeholder localfs.Placeholder) string {
	state := api.FileState{Kind: api.KindFile, FileID: placeholder.FileID, ContentID: placeholder.ContentID, Size: placeholder.Size}
	return w.readRevision(api.FileInfo{FileState: state, Revision: placeholder.Revision})
}

// requireReadableStubs checks that the revision of each stub of d has the data of expected.
func (d *device) requireReadableStubs(expected snapshot) {
	for filePath, data := range expected {
		if placeholder := d.findPlaceholder(filePath); placeholder != nil {
			require.Equal(d.world.t, data, d.world.readStubRevision(*placeholder), "stub %q of %s", filePath, d.name)
		}
	}
}

// checkUploadedBlocks fails the test if a client sends the bytes of a stub.
func (w *world) checkUploadedBlocks(blocks []block.Block) {
	for _, uploaded := range blocks {
		if bytes.HasPrefix(uploaded.Data, []byte("tessera-stub")) {
			w.t.Errorf("the bytes of a stub are uploaded: %q", uploaded.Data)
		}
	}
}

// cutPower takes a device whose client is stopped.
func (d *device) cutPower(lostChangeCount int) {
	d.stubs = nil
	d.disk.CutPower(lostChangeCount)
}

// takeStoredSnapshot is takeSnapshot of the root without the stubs.
func (d *device) takeStoredSnapshot() snapshot {
	stored := d.takeSnapshot(".")
	maps.DeleteFunc(stored, func(entryPath, _ string) bool { return d.findPlaceholder(entryPath) != nil })
	return stored
}
