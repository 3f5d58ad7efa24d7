package mount

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/locks"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/status"
)

const (
	// The list of namespaces is read every refreshInterval, and on demand at most every minRefreshInterval.
	refreshInterval    = time.Minute
	minRefreshInterval = time.Second
	// roleRefreshInterval applies while a read-only namespace is in use, because no journal entry announces a new role.
	roleRefreshInterval = 10 * time.Second
	// A cached tree that is more than maxCatchUpCount entries behind is listed again.
	maxCatchUpCount  = 100_000
	maxPastViewCount = 1024
)

// account is the stored state that belongs to no namespace.
type account struct {
	Version  int             `json:"version"`
	Identity api.Identity    `json:"identity"`
	Pins     []Pin           `json:"pins,omitempty"`
	Notices  []status.Notice `json:"notices,omitempty"`
}

// namespaceRecord is the stored state of a namespace.
type namespaceRecord struct {
	// Info.HistoryID is the history to which the file IDs of the changes belong.
	Info api.Namespace `json:"info"`
	// IsRemoved means that the user is no longer a member.
	IsRemoved         bool `json:"removed,omitempty"`
	HeldDeletionCount int  `json:"held_deletion_count,omitempty"`
	HeldRewriteCount  int  `json:"held_rewrite_count,omitempty"`
	masschange.Alarm
}

// namespace is one entry of the top directory, or a view of one at a past time.
type namespace struct {
	namespaceRecord
	filesystem *Filesystem
	// name is the name in the top directory.
	name   string
	isPast bool
	tree   *listings.Tree
	// historyNumber increases when the history ID changes, which voids all file IDs.
	historyNumber int
	// nodes holds the node that now stands for each key.
	nodes map[api.FileID]*node

	// changes holds the overlay by key, links the live changes by location, and origins the changes by their location on the server.
	changes map[api.FileID]*change
	links   map[api.FileID]map[string]*change
	origins map[location]*change
	// queue holds the changes that are not ignored.
	queue map[*change]bool

	// loads holds the listing requests in flight.
	loads      map[missingListing]*listingLoad
	missCounts map[missKey]int
	// backlog holds the journal entries after the tree's seq that wait for intent.
	backlog []api.JournalEntry

	locks locks.Table
	// lockBacklog is not nil while the locks are being listed.
	lockBacklog   []api.JournalEntry
	lockRetryTime time.Time
	// lockListingDone is closed when that listing ends.
	lockListingDone chan struct{}

	commitSignal signal
	intent       *intent
	// commitErr is why the committer's last request failed.
	commitErr         error
	maxOperationCount int
	// acknowledgedSeq is this device's last commit.
	acknowledgedSeq api.Seq
	// flushNumber is the last change number that need not wait for a delay.
	flushNumber         uint64
	rules               ignore.Rules
	rulesVersion        rulesVersion
	deletions, rewrites *masschange.Guard[api.FileID]
	monitor             masschange.Monitor
	// foreignSeqs holds the last change by another device in each group that was changed while the queue was not empty.
	foreignSeqs   map[string]api.Seq
	verifications map[groupKey]verification
	fileCount     *fileCount
	// lastCopies holds the last conflict copy of each file.
	lastCopies map[api.FileID]conflictCopy
}

func (f *Filesystem) newNamespace(record namespaceRecord, tree *listings.Tree) *namespace {
	ns := &namespace{
		namespaceRecord: record, filesystem: f, tree: tree, nodes: map[api.FileID]*node{}, maxOperationCount: maxOperationCount,
		changes: map[api.FileID]*change{}, links: map[api.FileID]map[string]*change{}, origins: map[location]*change{}, queue: map[*change]bool{},
		loads: map[missingListing]*listingLoad{}, missCounts: map[missKey]int{}, foreignSeqs: map[string]api.Seq{}, lastCopies: map[api.FileID]conflictCopy{},
		verifications: map[groupKey]verification{}, fileCount: &fileCount{},
	}
	ns.deletions = masschange.NewGuard[api.FileID](f.config.MaxDeletionCount, &ns.HeldDeletionCount)
	ns.rewrites = masschange.NewGuard[api.FileID](max(f.config.MaxDeletionCount, masschange.DefaultMaxCount), &ns.HeldRewriteCount)
	ns.deletions.Alarm, ns.rewrites.Alarm = &ns.Alarm, &ns.Alarm
	if tree.HistoryID() != record.Info.HistoryID {
		tree.Reset(record.Info.Seq, record.Info.HistoryID)
	}
	return ns
}

func (ns *namespace) getCursor() api.Cursor {
	return api.Cursor{Namespace: ns.Info.ID, Seq: ns.tree.Seq(), HistoryID: ns.Info.HistoryID}
}

// checkWritable returns the errno of a change to the namespace.
func (ns *namespace) checkWritable() error {
	switch {
	case ns == nil:
		return syscall.EACCES
	case ns.isPast:
		return syscall.EROFS
	case ns.IsRemoved || ns.Info.Role == api.RoleViewer:
		return syscall.EACCES
	}
	return nil
}

// connect reads the identity and the namespaces, and brings the cached trees up to date.
func (f *Filesystem) connect(ctx context.Context) error {
	isKnown := f.account.Identity.User != ""
	if isKnown {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, startTimeout)
		defer cancel()
	}
	err := f.refreshNamespaces(ctx, true)
	if _, isOtherUser := err.(otherUserError); err != nil && (!isKnown || isOtherUser) { //nolint:errorlint // It is never wrapped.
		return err
	} else if err != nil {
		f.connectionErr = err
		return nil
	}
	for _, ns := range f.namespaces {
		if !ns.IsRemoved && ns.tree.Seq() < ns.Info.Seq {
			_ = ns.catchUp(ctx) // The watch continues from where this stops.
		}
	}
	return f.saveCheckpoint()
}

type otherUserError struct{ error }

// refreshNamespaces reads the list of namespaces, unless that was done within minRefreshInterval and isForced is false.
func (f *Filesystem) refreshNamespaces(ctx context.Context, isForced bool) error {
	f.refreshMutex.Lock()
	defer f.refreshMutex.Unlock()
	f.mutex.Lock()
	isSkipped := !isForced && (f.connectionErr != nil || time.Since(f.refreshTime) < minRefreshInterval)
	f.mutex.Unlock()
	if isSkipped {
		return nil
	}
	var list api.NamespaceList
	listErr := make(chan error, 1)
	go func() {
		var err error
		list, err = f.config.Server.ListAvailableNamespaces(ctx)
		listErr <- err
	}()
	identity, err := f.config.Server.GetIdentity(ctx)
	if listErr := <-listErr; err == nil {
		err = listErr
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.refreshTime = time.Now(); err != nil {
		return err
	}
	if owner := f.account.Identity.User; owner != "" && owner != identity.User {
		return otherUserError{fmt.Errorf("the cache directory %s belongs to user %q, not %q", f.config.Directory, owner, identity.User)}
	}
	f.account.Identity, f.isAccountUnsaved = identity, true
	f.updateNamespaces(list)
	return nil
}

func (f *Filesystem) updateNamespaces(list api.NamespaceList) {
	isListed, isChanged := map[api.NamespaceID]bool{}, false
	for _, info := range list.Namespaces {
		isListed[info.ID] = true
		ns := f.namespaces[info.ID]
		switch {
		case ns == nil:
			ns, isChanged = f.newNamespace(namespaceRecord{Info: info}, f.listings.OpenTree(info.ID, false, 0)), true
			f.namespaces[info.ID] = ns
		case info.IsUnavailable || info == ns.Info && !ns.IsRemoved:
			continue
		case info.HistoryID != ns.Info.HistoryID:
			ns.changeHistory(info)
			isChanged = true
		case ns.IsRemoved || info.Seq > ns.tree.Seq()+maxCatchUpCount:
			ns.resetTree(max(info.Seq, ns.tree.Seq()))
			isChanged = true
		}
		if ns.IsRemoved || info.Role != ns.Info.Role {
			ns.retryBlockedChanges()
		}
		ns.Info, ns.IsRemoved, f.unsavedNamespaces[ns] = info, false, true
	}
	for id, ns := range f.namespaces {
		if !isListed[id] && !list.IsIncomplete && !ns.IsRemoved {
			ns.IsRemoved, f.unsavedNamespaces[ns], isChanged = true, true, true
		}
	}
	if f.assignNames(); isChanged {
		f.refreshSignal.notify()
	}
	f.checkpointSignal.notify()
}

// assignNames fills the top directory. Of namespaces with one name, the one that the name means in
// commands keeps it, and the others have their ID appended. A removed namespace stays while it has changes.
func (f *Filesystem) assignNames() {
	var list api.NamespaceList
	for _, ns := range f.namespaces {
		if !ns.IsRemoved || len(ns.changes) > 0 {
			list.Namespaces = append(list.Namespaces, ns.Info)
		}
	}
	oldNames := f.namespacesByName
	f.namespacesByName = map[string]*namespace{}
	for _, info := range list.Namespaces {
		ns := f.namespaces[info.ID]
		ns.name = strings.ReplaceAll(info.Name, "/", "_")
		if selected, err := list.SelectByName(info.Name); err != nil || selected.ID != info.ID || ns.name != info.Name || api.ValidateName(ns.name) != nil {
			ns.name = fmt.Sprintf("%.55s (%s)", ns.name, info.ID)
		}
		f.namespacesByName[ns.name] = ns
	}
	for name, ns := range oldNames {
		if f.namespacesByName[name] != ns {
			f.invalidate(f.nodes[RootID], name)
		}
	}
}

// findNamespace resolves a name in the top directory: NAME, or NAME@TIME for the read-only view at a past time.
func (f *Filesystem) findNamespace(name string) (*namespace, error) {
	getNamespace := func(name string) *namespace {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.namespacesByName[name]
	}
	if ns := getNamespace(name); ns != nil {
		return ns, nil
	}
	if index := strings.LastIndexByte(name, '@'); index > 0 {
		if instant, isValid := parsePastTime(name[index+1:]); isValid && getNamespace(name[:index]) != nil {
			return f.openPastView(getNamespace(name[:index]), name, instant)
		}
	}
	f.refreshOnDemand()
	if ns := getNamespace(name); ns != nil {
		return ns, nil
	}
	return nil, syscall.ENOENT
}

func (f *Filesystem) refreshOnDemand() {
	ctx, cancel := context.WithTimeout(f.ctx, startTimeout)
	defer cancel()
	_ = f.refreshNamespaces(ctx, false) // The cached list answers.
}

// parsePastTime accepts RFC 3339, and local times without an offset, seconds or a time of day.
func parsePastTime(text string) (time.Time, bool) {
	for _, layout := range []string{time.RFC3339Nano, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if instant, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return instant, true
		}
	}
	return time.Time{}, false
}

func (f *Filesystem) openPastView(current *namespace, name string, instant time.Time) (*namespace, error) {
	f.mutex.Lock()
	record := namespaceRecord{Info: current.Info}
	f.mutex.Unlock()
	seq, err := f.config.Server.FindSeq(f.ctx, record.Info.ID, instant)
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// Each name has its own view, because the kernel allows a directory only one name.
	key := api.Cursor{Namespace: record.Info.ID, Seq: seq, HistoryID: record.Info.HistoryID + name}
	if f.pastViews[key] == nil {
		if len(f.pastViews) >= maxPastViewCount {
			clear(f.pastViews) // Their nodes keep the views that are in use.
		}
		record.Info.Seq = seq
		view := f.newNamespace(record, f.listings.OpenTree(record.Info.ID, true, seq))
		view.name, view.isPast, view.locks = name, true, locks.Table{}
		f.pastViews[key] = view
	}
	return f.pastViews[key], nil
}

func (f *Filesystem) listTopDirectory() (entries []DirectoryEntry) {
	f.refreshOnDemand()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for name, ns := range f.namespacesByName {
		entries = append(entries, DirectoryEntry{Name: name, Kind: api.KindDirectory, Inode: ns.computeInode(api.RootID, 0)})
	}
	slices.SortFunc(entries, func(a, b DirectoryEntry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// resetTree empties the cached tree, and continues at seq.
func (ns *namespace) resetTree(seq api.Seq) {
	ns.tree.Reset(seq, ns.Info.HistoryID)
	ns.backlog, ns.locks = nil, nil
	clear(ns.missCounts)
	ns.filesystem.pinSignal.notify()
}
