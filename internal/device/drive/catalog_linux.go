package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/drive/fusefs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

const (
	namespacesName = "namespaces"
	// retiredSuffix marks, beside the backing directory of a former membership, that it had nothing to send.
	retiredSuffix = ".retired"
	// A request for the top directory asks the server at most once in minRefreshInterval, and waits for at most refreshTimeout.
	minRefreshInterval, refreshTimeout = time.Second, time.Second
)

// catalog keeps the top directory equal to the user's memberships. A former one stays, read-only, while it has unsent changes.
type catalog struct {
	ctx         context.Context
	drive       *drive
	tasks       *sync.WaitGroup
	memberships *syncer.MembershipFollower
	// byName is replaced as a whole.
	byName        atomic.Pointer[map[string]*namespace]
	refreshSignal chan chan struct{}
	refreshTime   atomic.Int64
	nameHistory   *nameHistory
	// historyID is that of the latest list, or nil if that is empty.
	historyID atomic.Pointer[string]

	mutex      sync.Mutex
	isKnown    bool
	members    []api.Namespace
	formerInfo map[api.NamespaceID]api.Namespace
	namespaces map[api.NamespaceID]*namespace
}

func newCatalog(ctx context.Context, owner *drive, tasks *sync.WaitGroup) *catalog {
	c := &catalog{
		ctx: ctx, drive: owner, tasks: tasks, refreshSignal: make(chan chan struct{}),
		nameHistory: loadNameHistory(filepath.Join(owner.stateDirectory, "names.json")),
		formerInfo:  map[api.NamespaceID]api.Namespace{}, namespaces: map[api.NamespaceID]*namespace{},
	}
	c.byName.Store(&map[string]*namespace{})
	return c
}

// loadNamespaces needs the server only for the first start with this cache directory.
func (c *catalog) loadNamespaces() error {
	c.memberships = syncer.NewMembershipFollower(c.drive.manager.GetClient(), filepath.Join(c.drive.stateDirectory, "memberships.json"), c.setMembers)
	if !c.isKnown {
		if err := c.memberships.Refresh(c.ctx); err != nil {
			return fmt.Errorf("list the namespaces for the first start of the drive: %w", err)
		}
	}
	c.tasks.Go(func() { c.memberships.Run(c.ctx) })
	c.tasks.Go(c.serveRefreshes)
	return c.addFormerNamespaces()
}

// addFormerNamespaces finds the backing directories that may have had unsent changes when their membership ended.
func (c *catalog) addFormerNamespaces() error {
	entries, err := os.ReadDir(filepath.Join(c.drive.stateDirectory, namespacesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range entries {
		id, parseErr := api.ParseNamespaceID(entry.Name())
		if parseErr != nil || c.namespaces[id] != nil {
			continue
		}
		directory := c.drive.getBackingDirectory(id)
		if _, err := os.Lstat(directory + retiredSuffix); err != nil {
			binding, _ := syncer.ReadBinding(directory) // Without it, the ID alone is the name.
			info := api.Namespace{ID: id, Name: binding.NamespaceName}
			c.namespaces[id] = c.drive.addNamespace(info)
			c.endMembershipLocked(info)
		}
	}
	c.publishLocked()
	return err
}

func (c *catalog) setMembers(members []api.Namespace) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.historyID.Store(nil)
	for _, info := range members {
		// A list from shards without a quorum keeps the earlier namespaces, which have the earlier history.
		if isKept := slices.Contains(c.members, info); !isKept || c.historyID.Load() == nil {
			c.historyID.Store(&info.HistoryID)
		}
		if delete(c.formerInfo, info.ID); c.namespaces[info.ID] == nil {
			marker := c.drive.getBackingDirectory(info.ID) + retiredSuffix
			if os.Remove(marker) == nil {
				_ = atomicfile.SyncDirectory(filepath.Dir(marker)) // The marker matters only after the membership ends again.
			}
			c.namespaces[info.ID] = c.drive.addNamespace(info)
		}
		c.namespaces[info.ID].isLost.Store(false)
		c.namespaces[info.ID].isReadOnly.Store(info.Role == api.RoleViewer || info.IsArchived)
	}
	for _, info := range c.members {
		if _, isMember := slices.BinarySearchFunc(members, info.ID, compareID); !isMember {
			c.endMembershipLocked(info)
		}
	}
	c.members, c.isKnown = members, true
	c.publishLocked()
}

// getHistoryID returns the current history of the cluster, or "" if the user has no namespace.
func (c *catalog) getHistoryID() string { return *cmp.Or(c.historyID.Load(), new("")) }

func compareID(info api.Namespace, id api.NamespaceID) int { return cmp.Compare(info.ID, id) }

func (c *catalog) endMembershipLocked(info api.Namespace) {
	former := c.namespaces[info.ID]
	former.isReadOnly.Store(true)
	c.formerInfo[info.ID] = info
	c.drive.cache.EvictNamespace(info.ID)
	c.tasks.Go(func() { c.retireNamespace(former) })
}

// retireNamespace hides a former membership if it has nothing to send. Its backing directory stays, because that may hold ignored files.
func (c *catalog) retireNamespace(former *namespace) {
	_, statErr := os.Lstat(former.directory)
	if !errors.Is(statErr, fs.ErrNotExist) && !former.isDrained(c.ctx) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isFormer := c.formerInfo[former.id]; !isFormer || c.namespaces[former.id] != former {
		return
	}
	delete(c.formerInfo, former.id)
	delete(c.namespaces, former.id)
	defer c.publishLocked() // Only the marker keeps the namespace hidden after a crash, when its files cannot be verified.
	err := former.stop()
	if err == nil && statErr == nil {
		err = os.WriteFile(former.directory+retiredSuffix, nil, 0o600)
	}
	if err != nil {
		c.drive.logger.Warn("cannot close a namespace whose membership has ended", "directory", former.directory, "error", err)
	}
}

// isDrained reports whether n is known to have no open file and no change that the server lacks.
// An acknowledgement from an earlier history proves nothing, so n is lost if it has a complete file from one.
func (n *namespace) isDrained(ctx context.Context) (isDrained bool) {
	err := n.handle.Call(ctx, func(running *engine.Engine) error {
		hasOpenFiles := n.volume.HasOpenFiles()
		err := running.VerifyLocalTree()
		report := running.BuildReport()
		cursor, _ := running.GetCursor()
		n.isLost.Store(cursor.HistoryID != n.drive.catalog.getHistoryID() && running.HasCompleteFiles())
		isDrained = !hasOpenFiles && !n.isLost.Load() && report.State != status.Paused && report.PendingCount+report.BlockedCount == 0
		return err
	})
	return err == nil && isDrained
}

func (c *catalog) publishLocked() {
	byName := map[string]*namespace{}
	for id, name := range assignNames(c.members) {
		byName[name] = c.namespaces[id]
	}
	for id, info := range c.formerInfo {
		byName[formatUniqueName(info)] = c.namespaces[id]
	}
	ids := map[string]api.NamespaceID{}
	for name, published := range byName {
		ids[name] = published.id
	}
	if err := c.nameHistory.addNames(ids); err != nil {
		c.drive.logger.Warn("cannot store the names of the namespaces", "error", err)
	}
	for name, previous := range *c.byName.Swap(&byName) {
		if byName[name] != previous {
			c.drive.links.expireTargets()
			c.drive.filesystem.InvalidateName(name)
		}
	}
}

// getNamespaces returns the top directory, which the caller must not change.
func (c *catalog) getNamespaces() map[string]*namespace { return *c.byName.Load() }

func (c *catalog) getName(target *namespace) string {
	for name, candidate := range c.getNamespaces() {
		if candidate == target {
			return name
		}
	}
	return target.id.String()
}

// serveRefreshes closes each channel that it receives after a refresh.
func (c *catalog) serveRefreshes() {
	for {
		select {
		case isDone := <-c.refreshSignal:
			_ = c.memberships.Refresh(c.ctx) // The last list stays, and status has the error.
			close(isDone)
		case <-c.ctx.Done():
			return
		}
	}
}

// refreshNamespaces shows a namespace that was shared a moment ago.
func (c *catalog) refreshNamespaces(ctx context.Context, minInterval time.Duration) {
	if time.Since(time.Unix(0, c.refreshTime.Load())) >= minInterval {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		c.awaitRefresh(ctx)
	}
}

// awaitRefresh returns after a refresh, or when ctx ends. It does not wait for a server that is known to be unreachable.
func (c *catalog) awaitRefresh(ctx context.Context) {
	if c.memberships.GetError() != nil {
		return
	}
	c.refreshTime.Store(time.Now().UnixNano())
	isDone := make(chan struct{})
	select {
	case c.refreshSignal <- isDone:
		select {
		case <-isDone:
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
}

// ListVolumes implements fusefs.Catalog.
func (c *catalog) ListVolumes(ctx context.Context) map[string]*fusefs.Volume {
	c.refreshNamespaces(ctx, minRefreshInterval)
	volumes := map[string]*fusefs.Volume{}
	for name, listed := range c.getNamespaces() {
		volumes[name] = listed.volume
	}
	return volumes
}

// FindVolume implements fusefs.Catalog. Programs probe for hidden names such as .git all the time, so those cause no request.
func (c *catalog) FindVolume(ctx context.Context, name string) *fusefs.Volume {
	if c.getNamespaces()[name] == nil && name[0] != '.' {
		c.refreshNamespaces(ctx, 0)
	}
	if found := c.getNamespaces()[name]; found != nil {
		return found.volume
	}
	return nil
}

// closeNamespaces follows the end of all tasks.
func (c *catalog) closeNamespaces() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, opened := range c.namespaces {
		err = errors.Join(err, opened.stop())
	}
	return err
}
