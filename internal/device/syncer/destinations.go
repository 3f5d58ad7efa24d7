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
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
)

// destinationFinder implements engine.Config.FindDestinations. It reads the other
// directories and asks the server, because their processes may be stopped or suspended.
type destinationFinder struct {
	*group
	sourcePath string
	// arrivals holds the uncommitted results of the last search, by the identity of their departure. They stay valid after an edit.
	arrivals map[uint64]arrival
}

// arrival is an entry of another synced directory that matches a departure.
type arrival struct{ rootPath, entryPath string }

func newDestinationFinder(shared *group, sourcePath string) *destinationFinder {
	return &destinationFinder{group: shared, sourcePath: sourcePath}
}

// findDestinations does not wait for its search after ctx has ended, because another directory may be on a volume that hangs.
func (f *destinationFinder) findDestinations(ctx context.Context, historyID string, departures []scanner.Departure) (map[uint64]holds.Destination, error) {
	result := make(chan map[uint64]holds.Destination, 1)
	if ctx.Err() == nil {
		go func() { result <- f.searchDirectories(ctx, historyID, departures) }()
	}
	select {
	case destinations := <-result:
		return destinations, ctx.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *destinationFinder) searchDirectories(ctx context.Context, historyID string, departures []scanner.Departure) map[uint64]holds.Destination {
	others := map[string]*otherDirectory{}
	for _, rootPath := range listRegisteredPaths(historyID) {
		if _, isOwn := f.rootPaths.Load(rootPath); isOwn {
			continue
		}
		if other, err := openOtherDirectory(ctx, f.config.Client, rootPath); err == nil {
			others[rootPath] = other
			defer other.root.Close()
		}
	}
	destinations, previous := map[uint64]holds.Destination{}, f.arrivals
	f.arrivals = map[uint64]arrival{}
	addArrival := func(departure scanner.Departure, found arrival, isPending bool) {
		f.arrivals[departure.Identity] = found
		destinations[departure.Identity] = holds.Destination{Path: filepath.Join(found.rootPath, found.entryPath), IsPending: isPending}
	}
	var unlocated []scanner.Departure
	for _, departure := range departures {
		known, isKnown := previous[departure.Identity]
		if other := others[known.rootPath]; !isKnown {
			unlocated = append(unlocated, departure)
		} else if other == nil { // Its volume may be unmounted.
			addArrival(departure, known, false)
		} else if info, err := other.filesystem.Stat(known.entryPath); localfs.IsAbsent(err) {
			unlocated = append(unlocated, departure)
		} else if err != nil || !other.isCommitted(ctx, known.entryPath, info, false) {
			addArrival(departure, known, other.isPending(known.entryPath, info))
		} else { // The arrival may be a false match, found while another copy did not answer whether it has an overwrite.
			unlocated = append(unlocated, departure)
		}
	}
	if len(unlocated) == 0 {
		return destinations
	}
	index := scanner.NewDepartureIndex(unlocated)
	source, _ := ReadBinding(f.sourcePath) // Without it no directory is a replica, which only holds more deletions.
	departuresByName := map[string][]scanner.Departure{}
	for _, departure := range unlocated {
		departuresByName[departure.Name] = append(departuresByName[departure.Name], departure)
	}
	for rootPath, other := range others {
		candidates := map[api.FileID][]overwriteCandidate{}
		// A directory that syncs the same entries has a copy of each.
		isReplica := other.Namespace == source.Namespace && (other.RootID == source.RootID || other.RootID == 0 || source.RootID == 0)
		other.walkTree(".", 0, func(entryPath string, info localfs.Info, ancestorChangeTime int64) {
			for departure := range index.ListMatches(info, other.isOnDemand) {
				isUnrelated := isReplica && departure.Identity != info.Identity || other.isIgnored(entryPath, info) && !departure.IsMove(info, ancestorChangeTime)
				if !isUnrelated && !other.isCommitted(ctx, entryPath, info, true) {
					addArrival(departure, arrival{rootPath, entryPath}, other.isPending(entryPath, info))
				}
			}
			for _, departure := range departuresByName[info.Name] {
				if other.Namespace == source.Namespace && departure.MayHaveOverwritten(info, ancestorChangeTime) {
					candidates[departure.FileID] = append(candidates[departure.FileID], overwriteCandidate{departure, entryPath, info})
				}
			}
		})
		other.addOverwrites(ctx, rootPath, candidates, destinations)
	}
	return destinations
}

// otherDirectory is a directory of another process, during one search.
type otherDirectory struct {
	Binding
	sdk  *client.Client
	root localfs.Root
	// filesystem is root, with the logical sizes of stubs if isOnDemand is set.
	filesystem localfs.Filesystem
	isOnDemand bool
	// These run at most once.
	loadRules           func() ignore.Rules
	findRemoteRoot      func() (string, error)
	isRunning, isSynced func() bool
	// listings holds the entries on the server by directory and folded name. listingError ends further requests.
	listings     map[string]map[string]api.FileState
	listingError error
}

func openOtherDirectory(ctx context.Context, sdk *client.Client, rootPath string) (*otherDirectory, error) {
	binding, err := ReadBinding(rootPath)
	if err != nil {
		return nil, err
	}
	other := &otherDirectory{Binding: binding, sdk: sdk, listings: map[string]map[string]api.FileState{}}
	other.loadRules = sync.OnceValue(func() ignore.Rules {
		var patterns []byte
		if info, err := other.filesystem.Stat(ignore.FileName); err == nil && info.Kind == localfs.KindFile && info.Size <= ignore.MaxFileBytes {
			patterns, _ = os.ReadFile(filepath.Join(rootPath, ignore.FileName)) // Without them, an ignored entry counts as pending.
		}
		return ignore.ParseRules(patterns, binding.ExcludedPaths).WithOnlyPaths(binding.OnlyPaths)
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
	if other.root, err = localfs.OpenRootForReading(rootPath); err != nil {
		return nil, err
	}
	config := engine.Config{Filesystem: other.root, Namespace: binding.Namespace, IsReadOnly: true}
	if other.filesystem = other.root; openBackingDirectory(&config) == nil && config.Stubs != nil {
		other.filesystem, other.isOnDemand = config.Stubs, true
	}
	return other, nil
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
	return !d.isIgnored(entryPath, info) && d.isRunning()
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
	return needsStatus && !d.isIgnored(entryPath, info) && d.isSynced()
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
