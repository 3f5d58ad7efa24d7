package syncer

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
)

// destinationFinder implements engine.Config.FindDestinations. It reads the other
// directories and asks the server, because their engines may be idle, stopped or suspended.
type destinationFinder struct {
	*group
	sourcePath string
	// arrivals holds the uncommitted results of the last search, by the identity of their departure. They stay valid after an edit.
	arrivals map[uint64]arrival
}

// arrival is an entry of another synced directory that matches a departure.
type arrival struct {
	rootPath, entryPath string
	// isCounterpart means that it is the same file on the server, in another copy of this user.
	isCounterpart bool
}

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

// mayHoldArrival is false for a directory whose engine answers in memory, or has been idle since before each of departures.
func (f *destinationFinder) mayHoldArrival(rootPath string, departures []scanner.Departure) bool {
	if namespace, isOwn := f.rootPaths.Load(rootPath); rootPath == f.sourcePath || isOwn && f.siblings.IsRunning(namespace.(api.NamespaceID)) {
		return false
	}
	idleRecord, err := os.Stat(getStatePath(rootPath, idleRecordName))
	return err != nil || slices.ContainsFunc(departures, func(departure scanner.Departure) bool {
		return !departure.WasPresentAfter(idleRecord.ModTime().UnixNano())
	})
}

func (f *destinationFinder) searchDirectories(ctx context.Context, historyID string, departures []scanner.Departure) map[uint64]holds.Destination {
	others := map[string]*otherDirectory{}
	openDirectory := func(rootPath string) *otherDirectory {
		if _, isTried := others[rootPath]; !isTried {
			others[rootPath], _ = openOtherDirectory(ctx, f.config.Client, rootPath) // It may be deleted, or its volume unmounted.
		}
		return others[rootPath]
	}
	defer func() {
		for _, other := range others {
			if other != nil {
				other.root.Close()
			}
		}
	}()
	search, previous := &destinationSearch{destinations: map[uint64]holds.Destination{}, arrivals: map[uint64]arrival{}}, f.arrivals
	f.arrivals = search.arrivals
	var unlocated []scanner.Departure
	for _, departure := range departures {
		if known, isKnown := previous[departure.Identity]; !isKnown || !search.keepArrival(ctx, departure, known, openDirectory(known.rootPath)) {
			unlocated = append(unlocated, departure)
		}
	}
	if len(unlocated) == 0 {
		return search.destinations
	}
	search.indexDepartures(ctx, f.config.Client, f.sourcePath, unlocated)
	for _, rootPath := range listRegisteredPaths(historyID) {
		if binding, _ := ReadBinding(rootPath); f.mayHoldArrival(rootPath, unlocated) || rootPath != f.sourcePath && binding.Namespace == search.source.Namespace {
			if other := openDirectory(rootPath); other != nil {
				search.searchDirectory(ctx, other)
			}
		}
	}
	return search.destinations
}

// destinationSearch is one search of the other directories.
type destinationSearch struct {
	destinations map[uint64]holds.Destination
	arrivals     map[uint64]arrival

	index      scanner.DepartureIndex
	namesakes  namesakeIndex
	source     Binding
	sourceUser string
	// findSourceRoot runs at most once.
	findSourceRoot func() string
}

func (s *destinationSearch) indexDepartures(ctx context.Context, sdk *client.Client, sourcePath string, departures []scanner.Departure) {
	s.index, s.namesakes = scanner.NewDepartureIndex(departures), newNamesakeIndex(departures)
	s.source, _ = ReadBinding(sourcePath) // The engine stops without it.
	s.sourceUser = readUser(sourcePath)
	s.findSourceRoot = sync.OnceValue(func() string { return s.source.getRootPath(s.source.FindRemoteRoot(ctx, sdk)) })
}

// getRootPath takes the result of FindRemoteRoot, and returns the path by which the user named the directory after an error.
func (b Binding) getRootPath(currentPath string, err error) string {
	if err != nil {
		return b.RootPath
	}
	return currentPath
}

// addArrival keeps the stronger of two results: a rename onto the counterpart, then the counterpart, then any other.
func (s *destinationSearch) addArrival(departure scanner.Departure, found arrival, isPending bool) {
	if earlier := s.destinations[departure.Identity]; earlier.IsSameEntry || earlier.CopyStatePath != "" {
		return
	}
	destination := holds.Destination{Path: filepath.Join(found.rootPath, found.entryPath), IsPending: isPending}
	if found.isCounterpart {
		if destination.CopyStatePath = getStatePath(found.rootPath, ""); isBackingDirectory(found.rootPath) {
			destination.CopyStatePath = found.rootPath
		}
	}
	s.arrivals[departure.Identity], s.destinations[departure.Identity] = found, destination
}

// keepArrival reports whether known, a result of the last search, still holds the deletion. other is nil if it cannot be opened.
func (s *destinationSearch) keepArrival(ctx context.Context, departure scanner.Departure, known arrival, other *otherDirectory) bool {
	if other == nil { // Its volume may be unmounted. The user may also have ended a second copy, as the reason of the hold suggests.
		if !known.isCounterpart {
			s.addArrival(departure, known, false)
		}
		return !known.isCounterpart
	}
	info, err := other.filesystem.Stat(known.entryPath)
	// A committed arrival may have been a false match, so the search is repeated.
	isKept := !localfs.IsAbsent(err) && (err != nil || known.isCounterpart || !other.isCommitted(ctx, known.entryPath, info, false))
	if isKept {
		s.addArrival(departure, known, other.isPending(known.entryPath, info))
	}
	return isKept
}

func (s *destinationSearch) searchDirectory(ctx context.Context, other *otherDirectory) {
	isSameNamespace := other.Namespace == s.source.Namespace
	// A directory that syncs the same entries has a copy of each.
	isReplica := isSameNamespace && (other.RootID == s.source.RootID || other.RootID == 0 || s.source.RootID == 0)
	otherUser := readUser(other.path)
	isOwnCopy := isSameNamespace && (otherUser == s.sourceUser || otherUser == "" || s.sourceUser == "")
	isMatched := map[namesakeKey]bool{}
	other.walkTree(".", 0, func(entryPath string, info localfs.Info, ancestorChangeTime int64) {
		found := arrival{rootPath: other.path, entryPath: entryPath}
		for departure := range s.index.ListMatches(info, other.isOnDemand) {
			isSameInode := departure.Identity == info.Identity
			if isSameNamespace && isSameInode && departure.IsMove(info, ancestorChangeTime) && other.hasFileID(ctx, entryPath, departure.FileID) {
				s.destinations[departure.Identity] = holds.Destination{Path: filepath.Join(other.path, entryPath), IsSameEntry: true}
				continue
			}
			isUnrelated := isReplica && !isSameInode || other.isIgnored(entryPath, info) && !departure.IsMove(info, ancestorChangeTime)
			if !isUnrelated && !other.isCommitted(ctx, entryPath, info, true) {
				s.addArrival(departure, found, other.isPending(entryPath, info))
			}
		}
		if info.Kind == localfs.KindDirectory || len(s.namesakes.byName[info.Name]) == 0 || other.isIgnored(entryPath, info) {
			return
		}
		if isOwnCopy {
			for _, departure := range s.listCounterparts(other, entryPath, info, isReplica) {
				s.addArrival(departure, arrival{other.path, entryPath, true}, false)
			}
		}
		// A save before or after the move may have changed its size, mtime or inode.
		key, departures := s.namesakes.listPossibleSources(info)
		if !isReplica && len(departures) > 0 && !isMatched[key] && !other.isCommitted(ctx, entryPath, info, true) {
			isMatched[key] = true
			for _, departure := range departures {
				s.addArrival(departure, found, other.isPending(entryPath, info))
			}
		}
	})
}

// listCounterparts returns the departures of which info is the file in another copy. A replica may lack the rename of an ancestor.
func (s *destinationSearch) listCounterparts(other *otherDirectory, entryPath string, info localfs.Info, isReplica bool) (departures []scanner.Departure) {
	remotePath := path.Join("/", other.getRootPath(other.findRemoteRoot()), entryPath)
	if sourcePath, isInSource := strings.CutPrefix(remotePath, strings.TrimSuffix(path.Join("/", s.findSourceRoot()), "/")+"/"); isInSource {
		if departure, isFound := s.namesakes.byPath[sourcePath]; isFound {
			departures = append(departures, departure)
		}
	}
	if isReplica {
		departures = append(departures, s.namesakes.takeByStamp(info)...)
	}
	return departures
}
