package agent

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// A storage node that restarts while the control group has no quorum takes its map from a metadata node, and serves
// writes, pins and reads with it. Repair and garbage collection rely on a node never returning to an earlier map, so
// it stores a floor before it answers them. See journal/bugs/H35-restart-during-a-control-outage.md.
const (
	mapFloorClusterVersion = 4
	mapFloorFileName       = "map-floor.json"
	// cachedMapInterval is how long a node waits for its registration before each search for a cached map.
	cachedMapInterval = 2 * time.Second
)

// mapFloor names the earliest map with which a storage node may serve.
type mapFloor struct {
	FormatVersion int    `json:"format_version"`
	HistoryID     string `json:"history_id"`
	MapVersion    uint64 `json:"map_version"`
	// ShardCount tells a forced recovery of the groups that its survivors may lack.
	ShardCount int `json:"shard_count,omitempty"`
}

type mapFloorStore struct {
	mutex sync.Mutex
	// recorded is the last map that this process has stored as the floor, or nil.
	recorded *clustermap.Map
	// hasCachedMap is set before a map from another source than the control group is installed.
	hasCachedMap atomic.Bool
}

func (c *Client) getMapFloorPath() string {
	return filepath.Join(c.runtime.DataDirectory, mapFloorFileName)
}

// readMapFloor returns the zero value if this node has no readable floor.
func (c *Client) readMapFloor() (floor mapFloor) {
	if c.runtime.Disk == nil || atomicfile.ReadVersionedJSON(c.getMapFloorPath(), 1, &floor) != nil {
		return mapFloor{}
	}
	return floor
}

// RaiseMapFloor makes the current map the floor, unless the floor satisfies isSufficient. If that cannot be written,
// as on a full disk, it deletes the floor, and the next start waits for the control group. Registered storage nodes only.
func (c *Client) RaiseMapFloor(isSufficient func(floor *clustermap.Map) bool) {
	c.mapFloor.mutex.Lock()
	defer c.mapFloor.mutex.Unlock()
	current, recorded := c.Map(), c.mapFloor.recorded
	if c.runtime.Disk == nil || current.GetClusterVersion() < mapFloorClusterVersion ||
		recorded != nil && recorded.HistoryID == current.HistoryID && (recorded == current || isSufficient(recorded)) {
		return
	}
	c.mapFloor.recorded = current
	err := c.runtime.Disk.CheckPath()
	if err == nil {
		err = atomicfile.WriteJSON(c.getMapFloorPath(), mapFloor{FormatVersion: 1, HistoryID: current.HistoryID, MapVersion: current.Version, ShardCount: current.ShardCount()})
	}
	if err != nil {
		if removalError := os.Remove(c.getMapFloorPath()); !errors.Is(removalError, fs.ErrNotExist) {
			err = errors.Join(err, removalError, atomicfile.SyncDirectory(c.runtime.DataDirectory))
		}
		c.runtime.Logger.Warn("storing the map's version failed, so the next start needs the control group", "error", err)
	}
}

// RecordMapFloors stores a floor in each history of a finalized cluster and for each new shard, until ctx ends. Registered storage nodes only.
func (c *Client) RecordMapFloors(ctx context.Context) {
	for historyID, shardCount := "", 0; ; {
		current, err := c.current.WaitUntil(ctx, func(current *clustermap.Map) bool {
			return current.GetClusterVersion() >= mapFloorClusterVersion && (current.HistoryID != historyID || current.ShardCount() > shardCount)
		})
		if err != nil {
			return
		}
		historyID, shardCount = current.HistoryID, current.ShardCount()
		c.RaiseMapFloor(func(floor *clustermap.Map) bool { return floor.ShardCount() >= shardCount })
	}
}

// HandleCachedMapRequests serves the newer of the cached map and that of getLocalMap. Metadata nodes only.
func (c *Client) HandleCachedMapRequests(getLocalMap func() *clustermap.Map) {
	rpc.HandleUnary(c.runtime.Server, control.MethodReadCachedMap, func(_ context.Context, position *controlpb.Position) (*controlpb.Changes, error) {
		newest := *c.Map()
		if local := getLocalMap(); local.Version > newest.Version {
			newest = *local
		}
		changes := &controlpb.Changes{HistoryId: newest.HistoryID, MapDelta: &controlpb.MapDelta{Version: newest.Version}}
		if newest.Version > position.MapVersion {
			newest.Secret = nil
			changes.MapDelta = newest.ComputeDelta(&clustermap.Map{})
		}
		return changes, nil
	})
}

// FollowCachedMaps installs the newest usable map of any metadata node, until ctx ends or this storage node is registered.
func (c *Client) FollowCachedMaps(ctx context.Context) {
	floor := c.readMapFloor()
	if floor == (mapFloor{}) {
		return
	}
	for wait.Sleep(ctx, cachedMapInterval) == nil && !c.IsRegistered() {
		changes := c.fetchNewestCachedMap(ctx)
		if changes == nil || !c.isCachedMapUsable(new(clustermap.Map).WithDelta(changes.MapDelta), floor) {
			continue
		}
		if c.mapFloor.hasCachedMap.Store(true); c.applyChanges(changes) == nil {
			c.runtime.Logger.Warn("serving with a cached map until the control group answers", "map_version", changes.MapDelta.Version)
		}
	}
}

// WaitForPartitionTable returns nil once this storage node is registered or has a usable cached map, and that map has a table.
func (c *Client) WaitForPartitionTable(ctx context.Context) error {
	_, err := c.current.WaitUntil(ctx, func(current *clustermap.Map) bool {
		return len(current.Table) > 0 && (c.IsRegistered() || c.mapFloor.hasCachedMap.Load())
	})
	return err
}

// IsRegistered reports whether the map includes the registration of this process.
func (c *Client) IsRegistered() bool {
	self := c.Map().Nodes[c.runtime.NodeID]
	return self != nil && self.Incarnation == c.incarnation
}

// isCachedMapUsable requires that a registration would change nothing but the incarnation.
func (c *Client) isCachedMapUsable(cached *clustermap.Map, floor mapFloor) bool {
	self := cached.Nodes[c.runtime.NodeID]
	if cached.HistoryID != floor.HistoryID || cached.Version < floor.MapVersion || self == nil || self.State == placement.Removed {
		return false
	}
	heartbeat := &controlpb.Heartbeat{Node: &controlpb.Node{Incarnation: c.incarnation}, Stats: &control.NodeStats{Disk: c.getDiskState()}}
	return self.Address == c.runtime.Address && self.Domain == c.runtime.Domain && self.Site == c.runtime.Site && self.Host == c.runtime.Host &&
		self.DiskID != 0 && heartbeat.Stats.Disk != nil && !control.HasLostDisk(self, heartbeat)
}

// fetchNewestCachedMap returns a whole map that is newer than this node's, or nil.
func (c *Client) fetchNewestCachedMap(ctx context.Context) (newest *controlpb.Changes) {
	for known := c.Map(); ; known = new(clustermap.Map).WithDelta(newest.MapDelta) {
		addresses := slices.Concat(c.runtime.Seeds, known.ListAddresses(clustermap.RoleMetadata))
		versions := make([]uint64, len(addresses))
		var calls sync.WaitGroup
		for index, address := range addresses {
			calls.Go(func() {
				versions[index] = c.readCachedMap(ctx, address, math.MaxUint64, control.SurveyTimeout).GetMapDelta().GetVersion()
			})
		}
		calls.Wait()
		if len(versions) == 0 || slices.Max(versions) <= known.Version {
			return newest
		}
		changes := c.readCachedMap(ctx, addresses[slices.Index(versions, slices.Max(versions))], known.Version, refreshTimeout)
		if changes.GetMapDelta().GetVersion() <= known.Version {
			return newest
		}
		newest = changes
	}
}

// readCachedMap returns nil after an error. The delta has only a version unless that exceeds afterVersion.
func (c *Client) readCachedMap(ctx context.Context, address string, afterVersion uint64, timeout time.Duration) *controlpb.Changes {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	changes := &controlpb.Changes{}
	if c.pool.Call(ctx, address, control.MethodReadCachedMap, &controlpb.Position{MapVersion: afterVersion}, control.ChangesReply{Changes: changes}) != nil {
		return nil
	}
	return changes
}
