// Package scanner updates the local tree from the disk. It reads metadata only;
// a changed file is recorded without a content ID and hashed later.
//
// A scan has two phases, so that a move is recognized whichever end comes first.
// The first walks the known directories and detaches the entries that vanished.
// The second attaches the entries that appeared. A file is matched by name first,
// so a save by rename is an edit; a directory is matched by identity first.
package scanner

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// ownName is the key of a directory's own problem among those of its entries.
const ownName = "."

var errMountedFile = errors.New("a file that is a mount point is not synced")

// Scanner scans one synced directory. It runs on the goroutine that owns the tree.
type Scanner struct {
	// Rules select the entries to leave out. A full scan must follow a change.
	Rules ignore.Rules
	// OnDirectory, if set, is called before a directory is listed.
	OnDirectory func(path string, identity uint64)
	// OnProgress is called between changes to the tree, when it is consistent and may be saved.
	OnProgress func(Result)
	// AcceptsMountChanges makes a volume that was mounted or unmounted count as an ordinary change.
	AcceptsMountChanges bool
	// HasUnknownMounts means that the tree comes from a release that did not flag bind mounts.
	HasUnknownMounts bool
	// AddExclusion adds an excluded path to Rules.
	AddExclusion func(excludedPath string)
	// GetPresenceTime returns a time, in Unix nanoseconds, at which no entry that is now deleted locally had left.
	GetPresenceTime func() int64
	// IsPendingRename reports whether the client gave the entry info its name just before a crash. Rules do not apply to such a name.
	IsPendingRename func(info localfs.Info) bool
	// LinkedFiles holds the files that had other hard links when they were last scanned. The caller removes those that are gone.
	LinkedFiles map[*tree.Node]struct{}
	// Deselections is updated in place. The caller stores it with the tree.
	Deselections Deselections
	// Bases, if set, keeps the synced entries of what the rules omit. GetHistoryID returns the history in which their file IDs are valid.
	Bases        BaseTable
	GetHistoryID func() string
	// OnOmission is called before a node leaves the local tree because the rules omit it.
	OnOmission func(node *tree.Node)
	// Stubs has the records of an on-demand directory, and is nil for any other.
	Stubs *stub.Filesystem

	filesystem localfs.Filesystem
	trees      *tree.Tree
	vanished   map[uint64]*tree.Node // By identity.
	// linkCounts has the last scanned number of names of each file that has several or has vanished, by identity.
	linkCounts map[uint64]uint32
	hasScanned bool
	// foreignStubs is the next result of TakeForeignStubs.
	foreignStubs []*tree.Node
	// departedStubs is the input of TakeDepartedStubs, by identity.
	departedStubs map[uint64]*tree.Node
	// problems holds the entries that scans omit, by parent and name.
	problems map[*tree.Node]map[string]error
	// omittedPaths caches the results of FindOmittedPath, by identity.
	omittedPaths map[uint64]string
	// unreadablePaths are the directories that the search for omittedPaths could not list.
	unreadablePaths []string
	// unreadableNames has, for each directory that lists entries whose lookup fails, the first of them.
	unreadableNames map[*tree.Node]string
	// excludedDescendants holds the relative paths of the exclusions beneath each uncommitted directory, by identity.
	excludedDescendants map[uint64][]string
	verifiedMounts      map[*tree.Node]mount

	// State of the current scan.
	result             Result
	arrivals           []arrival
	missingDirectories []*tree.Node
	replacedFiles      []*tree.Node
	carriedEntries     []carriedEntry
	// duplicateIDs has the former file ID of each node that has returned with its base while another node has that ID.
	duplicateIDs map[*tree.Node]api.FileID
	// committedExclusions is excludedDescendants for the directories that the server has.
	committedExclusions map[uint64][]string
}

// Result summarizes a scan.
type Result struct {
	// KeptFileCount and ReplacedFileCount count the files with a known identity, and the synced files whose identity changed.
	KeptFileCount, ReplacedFileCount int
	// ChangedMountPoint is a synced directory whose volume was mounted or unmounted. Its subtree is left as it was.
	ChangedMountPoint *tree.Node
	// IsIncomplete means that a directory was moved or removed while it was scanned.
	IsIncomplete bool
	// VacatedLocations are those that a file has left, other than with its directory.
	VacatedLocations []tree.Location
}

// New returns a scanner that updates trees from filesystem.
func New(filesystem localfs.Filesystem, trees *tree.Tree) *Scanner {
	scanner := &Scanner{filesystem: filesystem, trees: trees, vanished: map[uint64]*tree.Node{}, problems: map[*tree.Node]map[string]error{}}
	scanner.OnProgress, scanner.LinkedFiles = func(Result) {}, map[*tree.Node]struct{}{}
	scanner.GetPresenceTime, scanner.linkCounts = func() int64 { return 0 }, map[uint64]uint32{}
	scanner.Deselections, scanner.IsPendingRename = Deselections{}, func(localfs.Info) bool { return false }
	scanner.departedStubs = map[uint64]*tree.Node{}
	scanner.excludedDescendants, scanner.verifiedMounts = map[uint64][]string{}, map[*tree.Node]mount{}
	scanner.unreadableNames, scanner.duplicateIDs = map[*tree.Node]string{}, map[*tree.Node]api.FileID{}
	scanner.GetHistoryID, scanner.OnOmission = func() string { return "" }, func(*tree.Node) {}
	for node := range trees.All() {
		if node.IsDeletedLocally() {
			scanner.vanished[node.Fingerprint.Identity] = node
		}
	}
	return scanner
}

// ScanChanges makes the local tree match the disk at the paths in changes.
func (s *Scanner) ScanChanges(changes *Changes) (Result, error) {
	info, err := s.filesystem.Stat(".")
	if err != nil {
		return Result{}, err
	}
	s.result = Result{}
	clear(s.duplicateIDs)
	s.trees.Root().Fingerprint = info.Fingerprint()
	s.verifiedMounts[s.trees.Root()] = mount{info.Device, info.MountID}
	s.updateDeselectionPaths() // The engine may have moved directories.
	s.indexUncommittedAncestors()
	s.scanDirectory(directory{s.trees.Root(), ".", info.Device}, changes)
	s.followDirectoryMoves()
	arrivals := s.arrivals
	s.attachArrivals(sync.OnceValue(func() map[uint64]bool { return s.indexArrivedDirectories(arrivals) }))
	s.flagOverwrittenFiles()
	s.flagLostEntries()
	s.updateDeselectionPaths()
	s.hasScanned = true
	return s.result, nil
}

// ForgetVanished frees the memory of move detection. The caller has no uncommitted deletion.
func (s *Scanner) ForgetVanished() {
	for identity, node := range s.vanished {
		if node.Local == nil || node.Fingerprint.Identity != identity {
			delete(s.linkCounts, identity)
		}
	}
	if len(s.vanished) > 0 {
		s.vanished, s.omittedPaths = map[uint64]*tree.Node{}, nil
	}
}

// GetListingError returns the reason why the last listing of a directory failed, or nil.
func (s *Scanner) GetListingError(node *tree.Node) error { return s.problems[node][ownName] }

// HasOmittedEntry reports whether the last scan of parent found an entry called name, and left it out.
func (s *Scanner) HasOmittedEntry(parent *tree.Node, name string) bool {
	return s.problems[parent][name] != nil
}

// ListProblems yields the path of each entry that cannot be synced, with the reason.
func (s *Scanner) ListProblems() iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if s.Rules.Problem != nil && !yield(ignore.FileName, s.Rules.Problem) {
			return
		}
		for path, problem := range s.listOmittedEntries() {
			if !errors.Is(problem, errIgnored) && !yield(path, problem) {
				return
			}
		}
	}
}

func (s *Scanner) listOmittedEntries() iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for node, problems := range s.problems {
			if node.Local == nil {
				delete(s.problems, node)
				continue
			}
			for name, problem := range problems {
				path := node.GetPath(tree.Local)
				if name != ownName {
					path = localfs.JoinPath(path, name)
				}
				if !yield(path, problem) {
					return
				}
			}
		}
	}
}

// TransferFindings gives target what scans have found out about the local entry of source; see tree.Tree.TransferLocal.
func (s *Scanner) TransferFindings(source, target *tree.Node) {
	moveElement(s.problems, source, target)
	moveElement(s.verifiedMounts, source, target)
	moveElement(s.LinkedFiles, source, target)
}

func moveElement[Value any](elements map[*tree.Node]Value, source, target *tree.Node) {
	value, isPresent := elements[source]
	delete(elements, source)
	if delete(elements, target); isPresent {
		elements[target] = value
	}
}

func (s *Scanner) addProblem(node *tree.Node, name string, problem error) {
	if s.problems[node] == nil {
		s.problems[node] = map[string]error{}
	}
	s.problems[node][name], s.omittedPaths = problem, nil
}

// directory is a directory being scanned.
type directory struct {
	node   *tree.Node
	path   string
	device uint64
}

// hasMountPoint reports whether a volume, or a bind mount of any volume, is mounted on the entry info of d.
func (d directory) hasMountPoint(info localfs.Info) bool {
	return info.IsMountRoot || info.Device != d.device
}

func (s *Scanner) scanDirectory(current directory, changes *Changes) {
	if current.node.Device != current.device {
		current.node.Device = current.device
		s.trees.MarkChanged(current.node)
	}
	if s.GetListingError(current.node) != nil {
		changes = &Changes{isRecursive: true} // Changes beneath it were not seen either.
	}
	entries, children, err := s.readDirectory(current, changes)
	if err != nil {
		s.addProblem(current.node, ownName, err)
		s.result.IsIncomplete = s.result.IsIncomplete || localfs.IsAbsent(err)
		return
	}
	// Both lists are sorted by name and merged.
	for _, info := range entries {
		for len(children) > 0 && children[0].Local.Name < info.Name {
			s.detachNode(children[0])
			children = children[1:]
		}
		var child *tree.Node
		if len(children) > 0 && children[0].Local.Name == info.Name {
			child, children = children[0], children[1:]
		}
		s.scanEntry(current, info, child, changes.getChild(info.Name))
	}
	for _, child := range children {
		s.detachNode(child)
	}
}

// readDirectory returns the entries on disk and the nodes that changes covers, both sorted by name.
func (s *Scanner) readDirectory(current directory, changes *Changes) (entries []localfs.Info, children []*tree.Node, err error) {
	// Only a listing reveals the spelling of a name on a case-insensitive volume.
	if changes.isRecursive || s.filesystem.Traits().IsCaseInsensitive {
		if s.OnDirectory != nil {
			s.OnDirectory(current.path, current.node.GetWatchKey())
		}
		delete(s.problems, current.node)
		entries, err = s.filesystem.ReadDirectory(current.path)
		slices.SortFunc(entries, func(left, right localfs.Info) int { return cmp.Compare(left.Name, right.Name) })
		s.recordUnreadableName(current.node, entries)
		children = s.trees.ListChildren(tree.Local, current.node)
		slices.SortFunc(children, func(left, right *tree.Node) int { return cmp.Compare(left.Local.Name, right.Local.Name) })
		return entries, children, err
	}
	for _, name := range changes.listNames() {
		delete(s.problems[current.node], name)
		if info, err := s.filesystem.Stat(localfs.JoinPath(current.path, name)); err == nil {
			info.Name = name
			entries = append(entries, info)
		} else if !localfs.IsAbsent(err) {
			return nil, nil, err
		}
		if child := s.trees.FindChild(tree.Local, tree.Location{Parent: current.node, Name: name}); child != nil {
			children = append(children, child)
		}
	}
	return entries, children, nil
}

// scanEntry compares an entry on disk with child, the node that has its name, which may be nil.
func (s *Scanner) scanEntry(parent directory, info localfs.Info, child *tree.Node, changes *Changes) {
	path := localfs.JoinPath(parent.path, info.Name)
	isDirectory := info.Kind == localfs.KindDirectory
	problem := errIgnored
	isIgnored := s.isIgnored
	if child != nil && child.Remote != nil { // In the middle of a swap, isIgnored may resolve path to the other directory.
		isIgnored = s.IsIgnored
	}
	if !isIgnored(path, isDirectory) || isInTransit(child, info) || s.IsPendingRename(info) || s.isIncludedAfterRemoteMove(arrival{parent, info}) {
		problem = s.validateEntry(path, info)
	}
	isSyncable := problem == nil
	if !isSyncable {
		s.addProblem(parent.node, info.Name, problem)
	}
	if errors.Is(problem, errMountedFile) {
		return // The mount hides child.
	}
	if child != nil && isSyncable && isDirectory && parent.hasMountPoint(info) && !child.HasFlag(tree.MountPoint) {
		if child.Fingerprint.Identity == info.Identity {
			child.SetFlag(tree.MountPoint, true) // The same directory is now reached through a mount.
			s.trees.MarkChanged(child)
		} else if s.holdMountChange(child) {
			return
		}
	}
	if child != nil && isSyncable && s.isRenumberedDirectory(parent, child, info) {
		child.Fingerprint, changes = info.Fingerprint(), &Changes{isRecursive: true}
		s.trees.MarkChanged(child)
	}
	if child != nil && (!isSyncable || !s.isSameEntry(child, info)) {
		if !s.detachNode(child) {
			return
		}
		child = nil
	}
	switch {
	case !isSyncable:
	case child == nil:
		s.arrivals = append(s.arrivals, arrival{parent, info})
	case !isDirectory:
		s.updateNode(child, arrival{parent, info})
	case child.HasFlag(tree.MountPoint) && s.holdReplacedVolume(child, path, info):
	case changes != nil:
		s.scanDirectory(directory{child, path, info.Device}, changes)
	}
}

// isSameEntry reports whether info continues child. A new inode is a save of the same file, unless the
// server has given the name to another entry, which the client may have installed just before a crash.
func (s *Scanner) isSameEntry(child *tree.Node, info localfs.Info) bool {
	if child.Kind != info.Kind || child.Fingerprint.Identity == info.Identity {
		return child.Kind == info.Kind
	}
	occupant := s.trees.FindChild(tree.Remote, child.Local.Location)
	return !child.IsDirectory() && (occupant == nil || occupant == child)
}

// IsSyncable reports whether a scan would record the entry at path.
func (s *Scanner) IsSyncable(path string, info localfs.Info) bool {
	return !s.isIgnored(path, info.Kind == localfs.KindDirectory) && s.validateEntry(path, info) == nil
}

func (s *Scanner) validateEntry(path string, info localfs.Info) error {
	if info.IsUnreadable() {
		return localfs.ErrUnreadableEntry
	} else if info.Kind == localfs.KindSpecial {
		return errors.New("sockets, pipes and devices are not synced")
	}
	if info.Kind != localfs.KindDirectory && info.IsMountRoot {
		return errMountedFile
	}
	if info.Kind == localfs.KindDirectory {
		if _, err := s.filesystem.Stat(path + "/" + names.StateDirectory + "/" + names.BindingName); err == nil {
			return fmt.Errorf("is another synced directory; move it out, or delete its %s and restart sync", names.StateDirectory)
		}
	}
	if s.filesystem.Traits().HasWindowsNames {
		if err := names.ValidateWindowsName(info.Name); err != nil {
			return err
		}
	}
	if info.Kind == localfs.KindSymlink {
		if target, _ := s.filesystem.ReadLink(path); !utf8.ValidString(target) {
			return fmt.Errorf("symlink target %q is not valid UTF-8", target)
		}
	}
	return api.ValidatePath(path)
}

// holdMountChange reports whether a mount change at node hides entries, and must not be taken for their deletion.
func (s *Scanner) holdMountChange(node *tree.Node) bool {
	if s.AcceptsMountChanges || len(s.trees.ListChildren(tree.Local, node)) == 0 {
		return false
	}
	s.result.ChangedMountPoint = node
	delete(s.verifiedMounts, node)
	return true
}

// detachNode removes a subtree from the local tree, unless it is a volume that was unmounted.
// A directory is left to followDirectoryMoves.
func (s *Scanner) detachNode(node *tree.Node) (isDetached bool) {
	// The client itself may have moved node just before a crash, from a path that is now excluded.
	isIgnored := s.IsIgnored(node.GetPath(tree.Local), node.IsDirectory()) && !node.IsMoved(tree.Remote)
	if !isIgnored && node.HasFlag(tree.MountPoint) && s.holdMountChange(node) {
		return false
	}
	if node.Kind == localfs.KindFile {
		s.result.VacatedLocations = append(s.result.VacatedLocations, node.Local.Location)
	}
	if node.IsDirectory() && !isIgnored {
		s.missingDirectories = append(s.missingDirectories, node)
	} else {
		s.detachSubtree(node, isIgnored)
	}
	return true
}

func (s *Scanner) detachSubtree(node *tree.Node, isIgnored bool) {
	if isIgnored {
		s.recordOmission(node)
	}
	for _, descendant := range slices.Backward(s.trees.ListSubtree(tree.Local, node)) {
		s.OnProgress(s.result)
		delete(s.problems, descendant)
		delete(s.verifiedMounts, descendant)
		if isIgnored {
			s.trees.SetEntries(descendant, nil, nil, descendant.Remote)
			continue
		}
		s.flagUnrecordedAbsence(descendant)
		s.vanished[descendant.Fingerprint.Identity] = descendant
		if identity := descendant.Fingerprint.Identity; s.hasScanned {
			s.linkCounts[identity] = max(1, s.linkCounts[identity])
		}
		delete(s.omittedPaths, descendant.Fingerprint.Identity)
		if descendant.Synced == nil || descendant.Local.Content != descendant.Synced.Content {
			descendant.Fingerprint.Stamp = 0 // A stamp that remains vouches for the synced content.
		}
		s.trees.SetLocal(descendant, nil)
	}
}
