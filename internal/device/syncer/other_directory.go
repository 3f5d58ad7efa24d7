package syncer

import (
	"cmp"
	"context"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
)

// otherDirectory is another synced directory, during one search.
type otherDirectory struct {
	Binding
	path string
	sdk  *client.Client
	root localfs.Root
	// filesystem is root, with the logical sizes of stubs if isOnDemand is set.
	filesystem localfs.Filesystem
	isOnDemand bool
	// These run at most once.
	loadRules                      func() ignore.Rules
	findRemoteRoot                 func() (string, error)
	isRunning, isSynced, isBlocked func() bool
	// listings holds the entries on the server by directory and folded name. listingError ends further requests.
	listings     map[string]map[string]api.FileState
	listingError error
	// rulesError is set if the result of loadRules may lack the patterns of the project.
	rulesError error
}

func openOtherDirectory(ctx context.Context, sdk *client.Client, rootPath string) (*otherDirectory, error) {
	binding, err := ReadBinding(rootPath)
	if err != nil {
		return nil, err
	}
	other := &otherDirectory{Binding: binding, path: rootPath, sdk: sdk, listings: map[string]map[string]api.FileState{}}
	other.loadRules = sync.OnceValue(func() ignore.Rules {
		var patterns []byte
		if info, err := other.filesystem.Stat(ignore.FileName); err == nil && info.Kind == localfs.KindFile && info.Size <= ignore.MaxFileBytes {
			patterns, _ = os.ReadFile(filepath.Join(rootPath, ignore.FileName)) // Without them, an ignored entry counts as pending.
		}
		rules := ignore.ParseRules(patterns, binding.ExcludedPaths).WithOnlyPaths(binding.OnlyPaths)
		if binding.RootID != 0 {
			rules, other.rulesError = other.addProjectPatterns(ctx, rules)
		}
		return rules
	})
	other.findRemoteRoot = sync.OnceValues(func() (string, error) { return binding.FindRemoteRoot(ctx, sdk) })
	other.isRunning = sync.OnceValue(func() bool {
		// A drive listens at its mount point. The engine of a backing directory runs while that has unsent changes.
		return ipc.IsListening(rootPath) || other.isOnDemand && isDatabaseLocked(rootPath)
	})
	other.isSynced = sync.OnceValue(func() bool {
		report, err := GetStatus(ctx, rootPath)
		return err == nil && report.State == status.Synced
	})
	other.isBlocked = sync.OnceValue(func() bool { return isClientBlocked(rootPath) })
	if other.root, err = localfs.OpenRootForReading(rootPath); err != nil {
		return nil, err
	}
	config := engine.Config{Filesystem: other.root, Namespace: binding.Namespace, IsReadOnly: true}
	if other.filesystem = other.root; openBackingDirectory(&config) == nil && config.Stubs != nil {
		other.filesystem, other.isOnDemand = config.Stubs, true
	}
	return other, nil
}

// addProjectPatterns is for a synced subdirectory. If this user cannot read its namespace, the local patterns must do.
func (d *otherDirectory) addProjectPatterns(ctx context.Context, rules ignore.Rules) (ignore.Rules, error) {
	patterns, err := d.sdk.ReadFile(ctx, d.Namespace, ignore.FileName, 0)
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged || code == api.CodeNamespaceNotFound {
		return rules, nil
	} else if err != nil {
		return rules, err
	}
	rootPath, err := d.findRemoteRoot()
	return rules.WithProjectPatterns(new(ignore.ParseRules(patterns, nil)), rootPath), err
}

// isDatabaseLocked reports whether an engine has the state of rootPath open. One that starts meanwhile waits for the lock.
func isDatabaseLocked(rootPath string) bool {
	lock := flock.New(Directory{Path: rootPath}.getStatePath(databaseLockName))
	defer lock.Close()
	isAcquired, err := lock.TryLock()
	return err == nil && !isAcquired
}

// walkTree skips the directories that it cannot read. ancestorChangeTime is as for scanner.Departure.IsMove, or 0 for the root.
func (d *otherDirectory) walkTree(directoryPath string, ancestorChangeTime int64, visit func(entryPath string, info localfs.Info, ancestorChangeTime int64)) {
	entries, _ := d.filesystem.ReadDirectory(directoryPath)
	for _, entry := range entries {
		entryPath := localfs.JoinPath(directoryPath, entry.Name)
		if visit(entryPath, entry, cmp.Or(ancestorChangeTime, math.MaxInt64)); entry.Kind == localfs.KindDirectory && entry.Name != names.StateDirectory {
			d.walkTree(entryPath, max(ancestorChangeTime, entry.ChangeTime), visit)
		}
	}
}

func (d *otherDirectory) isIgnored(entryPath string, info localfs.Info) bool {
	return d.loadRules().IsIgnored(entryPath, info.Kind == localfs.KindDirectory)
}

func (d *otherDirectory) isPending(entryPath string, info localfs.Info) bool {
	return !d.isIgnored(entryPath, info) && d.isRunning() && !d.isBlocked()
}

// blockedStatusTimeout bounds the time for which a suspended client delays the deletions of another.
const blockedStatusTimeout = time.Second

// isClientBlocked reports whether the client of rootPath answers that it has only blocked work. It asks for verification 1, which starts no scan.
func isClientBlocked(rootPath string) bool {
	result := make(chan bool, 1)
	go func() {
		report, err := ipc.Send(rootPath, ipc.GetStatus.WithPath("1"))
		result <- err == nil && report.State == status.Blocked
	}()
	select {
	case isBlocked := <-result:
		return isBlocked
	case <-time.After(blockedStatusTimeout):
		return false
	}
}

// isCommitted reports whether the entry has reached the server. The directory's own status decides if this user cannot read its
// namespace. With isFirstCheck it also decides for a stopped client, which may hold an old copy that the server has since moved or deleted.
func (d *otherDirectory) isCommitted(ctx context.Context, entryPath string, info localfs.Info, isFirstCheck bool) bool {
	if file, isFound := d.findRemoteEntry(ctx, entryPath); isFound {
		stamp := scanner.Stamp{Size: file.Size, ModifiedTime: localfs.ConvertTime(file.ModifiedTime)}
		hasSameKind := (file.Kind == api.KindDirectory) == (info.Kind == localfs.KindDirectory)
		if file.ModifiedTime.IsZero() { // As after an upload in a browser. Each device has then chosen an mtime.
			stamp.ModifiedTime = info.ModifiedTime
		}
		if hasSameKind && (info.Kind != localfs.KindFile || slices.Contains(stamp.ListRoundings(), scanner.Stamp{Size: info.Size, ModifiedTime: info.ModifiedTime})) {
			return true
		}
	}
	needsStatus := api.GetCode(d.listingError) == api.CodeNamespaceNotFound || isFirstCheck && !d.isRunning()
	return needsStatus && !d.isIgnored(entryPath, info) && d.rulesError == nil && d.isSynced()
}

func (d *otherDirectory) hasFileID(ctx context.Context, entryPath string, fileID api.FileID) bool {
	file, _ := d.findRemoteEntry(ctx, entryPath)
	return file.FileID == fileID
}

func (d *otherDirectory) findRemoteEntry(ctx context.Context, entryPath string) (file api.FileState, isFound bool) {
	file, isFound = d.listRemoteDirectory(ctx, path.Dir(entryPath))[api.FoldName(path.Base(entryPath))]
	return file, isFound
}

// listingTimeout bounds the time for which an unavailable namespace delays the deletions of another.
const listingTimeout = 20 * time.Second

func (d *otherDirectory) listRemoteDirectory(ctx context.Context, directoryPath string) map[string]api.FileState {
	if d.listings[directoryPath] != nil || d.listingError != nil {
		return d.listings[directoryPath]
	}
	var rootPath string
	if rootPath, d.listingError = d.findRemoteRoot(); d.listingError != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	files := map[string]api.FileState{}
	query := client.Query{Path: strings.TrimPrefix(path.Join("/", rootPath, directoryPath), "/"), Limit: api.MaxListLimit}
	for file, err := range d.sdk.List(ctx, d.Namespace, client.Children, query) {
		if err == nil {
			files[api.FoldName(path.Base(file.Path))] = api.FileState{FileID: file.FileID, Kind: file.Kind, Size: file.Size, Attributes: file.Attributes}
		} else if api.GetCode(err) != api.CodeNotFound {
			d.listingError = err
		}
	}
	d.listings[directoryPath] = files
	return files
}
