package repairsim

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/storage/fsck"
	"github.com/tessera-drive/tessera/internal/storage/gc"
	"github.com/tessera-drive/tessera/internal/storage/repair"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

const segmentDirectory = "/segments"

// storageNode is a machine. Its store stays open while no process runs, so the checker can read it.
type storageNode struct {
	placement.Node
	world       *world
	disk        *vfs.MemFS
	oldDisk     *vfs.MemFS
	store       *segment.Store
	running     *incarnation
	isDestroyed bool
	isReplaced  bool
	// hasLostDisk is reported to the control group at the next start.
	hasLostDisk bool
	// capacity is the number of blocks that fill the disk, or 0 for no limit.
	capacity int64
}

// incarnation is one process of a storage node. It also implements the process's control client
// and disk scheduler.
type incarnation struct {
	*repair.Replica
	*gc.Sweeper
	fsck.Inspector
	node        *storageNode
	cachedMap   *clustermap.Map
	planner     *repair.Planner
	isScrubbing bool
}

func cloneSynced(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// crash stops the process and replaces the disk with next.
func (n *storageNode) crash(next *vfs.MemFS) {
	if n.store != nil {
		n.world.requireNoError(n.store.Close())
	}
	store, err := segment.Open(segment.Options{
		FS: next, Directory: segmentDirectory, PartitionCount: n.world.partitionCount, SegmentSize: 1024, GetTime: n.world.getTime, DisablesEarlyFlushes: true,
		OnDamage: func(hash block.Hash) {
			if n.running != nil {
				n.running.Sweeper.ReportDamage(hash)
				n.running.Replica.ReportDamage(hash)
			}
		},
	})
	n.world.requireNoError(err)
	n.disk, n.store, n.running = next, store, nil
}

// restart crashes the node, replaces its disk with next and registers a new process.
func (n *storageNode) restart(next *vfs.MemFS) {
	w := n.world
	n.crash(next)
	n.setState(placement.Up)
	started := &incarnation{node: n, cachedMap: w.clusterMap, planner: repair.NewPlanner(n.ID, n.store.Count)}
	started.Sweeper = gc.NewSweeper(n.store, started.Map, w.getTime)
	started.Replica = repair.NewReplica(repair.Config{
		NodeID: n.ID, Store: n.store, Cluster: started, Throttle: started, WindowLength: 3,
		GetPeer:        func(nodeID string) repair.Peer { return limitedPeer{w.getNode(nodeID), n} },
		WaitForVersion: chain.NewGuard(n.ID, started).WaitForVersion, GetCondemnation: started.GetCondemnation, TrackHandOff: started.TrackHandOff, TrackRepair: started.TrackRepair,
		TrackWriteBack: started.TrackWriteBack, GetMinimumStamp: started.GetMinimumStamp,
	})
	started.Inspector = fsck.Inspector{Store: n.store, Replica: started.Replica}
	n.running = started
}

// setState changes the control group's view of the node. Up counts as a rejoin.
func (n *storageNode) setState(state placement.NodeState) {
	n.State = state
	isUp := state == placement.Up
	n.world.planTable(placement.Input{
		Rejoined: map[string]bool{n.ID: isUp}, LostDisks: map[string]bool{n.ID: isUp && n.hasLostDisk && !n.world.ignoresLostDisks},
	})
	n.hasLostDisk = n.hasLostDisk && !isUp
}

// planTasks starts the tasks that the planner selects. Obsolete tasks keep running, as they can
// between a cancellation and its effect.
func (n *storageNode) planTasks(intervals repair.Intervals) {
	w, owner := n.world, n.running
	if owner == nil {
		return
	}
	intervals.WriteBack = time.Duration(w.seed%3) * 2 * time.Second
	_, tasks := owner.PlanTasks(owner.planner, w.getTime(), intervals)
	for _, task := range tasks {
		w.spawn(func() {
			outcome, _ := owner.Execute(context.Background(), task)
			owner.planner.Finish(task, outcome, w.getTime())
		})
	}
}

// startScrub starts a pass over the disk, unless one is in progress.
func (n *storageNode) startScrub() {
	if owner := n.running; owner != nil && !owner.isScrubbing {
		owner.isScrubbing = true
		n.world.spawn(func() {
			_ = owner.scrubDisk()
			owner.isScrubbing = false
		})
	}
}

func (i *incarnation) scrubDisk() error {
	return i.Scrub(context.Background(), segment.ScrubPosition{}, func(segment.ScrubPosition, int) error { return nil })
}

// runTask runs one task on partition 0 with the current map.
func (n *storageNode) runTask(kind repair.TaskKind) error {
	n.running.cachedMap = n.world.clusterMap
	_, err := n.running.Execute(context.Background(), repair.Task{Kind: kind})
	return err
}

func (n *storageNode) reclaimSpace() {
	n.store.EmptyTrash(n.world.getTime())
	_, err := n.store.Compact(context.Background(), 0, nil)
	n.world.requireNoError(err)
	n.world.requireNoError(n.store.SyncIndex()) // Stamps and drop marks then come from the disk, and a crash leaves a tail to replay.
}

func (n *storageNode) holds(content segment.Block) bool {
	stored, isFound := n.store.Lookup(content.Hash)
	return isFound && !stored.IsTrashed
}

// corrupt overwrites one byte of a stored record of content in each segment.
func (n *storageNode) corrupt(content segment.Block, random *rand.Rand) {
	names, err := n.disk.List(segmentDirectory)
	n.world.requireNoError(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".seg") })
	slices.Sort(names)
	for _, name := range names {
		file, err := n.disk.OpenReadWrite(n.disk.PathJoin(segmentDirectory, name), vfs.WriteCategoryUnspecified)
		n.world.requireNoError(err)
		data, err := io.ReadAll(file)
		n.world.requireNoError(err)
		if offset := bytes.LastIndex(data, content.Data); offset >= 0 {
			_, err = file.WriteAt([]byte{0xff}, int64(offset+random.IntN(len(content.Data))))
			n.world.requireNoError(err)
			n.world.requireNoError(file.Sync())
		}
		n.world.requireNoError(file.Close())
	}
}

type writeRequest struct {
	content segment.Block
	version uint64
}

// write models the chain service: it stores or pins the block, then checks the partition version.
func (i *incarnation) write(_ context.Context, request writeRequest) (epoch *uint64, err error) {
	if i.node.isDiskFull() && !i.node.holds(request.content) {
		return nil, segment.ErrFull
	}
	epoch = new(i.cachedMap.GCEpoch)
	if err := i.Store.Put([]segment.Block{request.content}, *epoch); err != nil {
		return nil, err
	}
	if i.cachedMap.Table.Locate(request.content.Hash).Version < request.version {
		i.cachedMap = i.node.world.clusterMap
	}
	if i.cachedMap.Table.Locate(request.content.Hash).Version != request.version {
		return nil, repair.ErrStaleVersion
	}
	return epoch, nil
}

func (i *incarnation) Map() *clustermap.Map { return i.cachedMap }

func (i *incarnation) Refresh(context.Context) (*clustermap.Map, error) {
	i.node.world.yield()
	i.cachedMap = i.node.world.clusterMap
	return i.cachedMap, nil
}

func (i *incarnation) ReportReconciled(partition placement.PartitionID, version uint64) {
	i.sendReport(partition, version, (*placement.Partition).WithReconciled)
}

func (i *incarnation) ReportEmpty(partition placement.PartitionID, version uint64) {
	i.sendReport(partition, version, (*placement.Partition).WithoutFormerMember)
}

func (i *incarnation) ReportCopied(partition placement.PartitionID, version uint64) {
	i.sendReport(partition, version, func(entry *placement.Partition, nodeID string, version uint64, _ placement.Liveness) *placement.Partition {
		return entry.WithCopied(nodeID, version)
	})
}

func (i *incarnation) sendReport(partition placement.PartitionID, version uint64,
	apply func(*placement.Partition, string, uint64, placement.Liveness) *placement.Partition,
) {
	i.node.world.yield()
	current := i.node.world.clusterMap
	i.node.world.updatePartition(partition, apply(current.Table[partition], i.node.ID, version, current.GetLiveness))
}

func (i *incarnation) Acquire(context.Context, throttle.Class, int) error {
	if i.node.world.yield(); i.node.running != i {
		return errUnreachable
	}
	return nil
}

func (i *incarnation) BatchBytes() int { return 3 * repair.MinBlockCost }

func (w *world) getTime() time.Time {
	return time.Unix(1_700_000_000, 0).Add(time.Duration(w.step) * stepDuration)
}
