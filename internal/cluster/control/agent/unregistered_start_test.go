package agent

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/datadir"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestCachedMapMustReachTheFloorAndDescribeTheDisk(t *testing.T) {
	directory := t.TempDir()
	disk, err := datadir.Open(directory)
	require.NoError(t, err)
	defer disk.Close()
	require.NoError(t, disk.LoadDiskState())
	client := &Client{runtime: &node.Runtime{NodeID: "storage-0", Address: "address", DataDirectory: directory, Disk: disk}, incarnation: 2}
	newMap := func(version uint64) *clustermap.Map {
		self := &clustermap.Node{Address: "address", Incarnation: 1, DiskID: disk.GetState().ID, DiskGeneration: disk.GetState().OpenedGeneration}
		return &clustermap.Map{Version: version, HistoryID: "history", FinalizedVersion: mapFloorClusterVersion, Nodes: map[string]*clustermap.Node{"storage-0": self}}
	}
	raiseFloor := func(current *clustermap.Map, isSufficient bool) {
		client.current.Store(current)
		client.RaiseMapFloor(func(*clustermap.Map) bool { return isSufficient })
	}
	raiseFloor(&clustermap.Map{Version: 4}, false)
	_, err = os.Stat(client.getMapFloorPath())
	require.ErrorIs(t, err, os.ErrNotExist, "the cluster is not finalized")
	raiseFloor(newMap(5), true)
	raiseFloor(newMap(6), false)
	raiseFloor(newMap(7), true)
	var floor mapFloor
	require.NoError(t, atomicfile.ReadJSON(client.getMapFloorPath(), &floor))
	require.True(t, client.isCachedMapUsable(newMap(6), floor))

	for name, modify := range map[string]func(*clustermap.Map, *clustermap.Node){
		"earlier map":     func(cached *clustermap.Map, _ *clustermap.Node) { cached.Version-- },
		"another history": func(cached *clustermap.Map, _ *clustermap.Node) { cached.HistoryID = "other" },
		"unknown node":    func(cached *clustermap.Map, _ *clustermap.Node) { clear(cached.Nodes) },
		"removed node":    func(_ *clustermap.Map, self *clustermap.Node) { self.State = placement.Removed },
		"another address": func(_ *clustermap.Map, self *clustermap.Node) { self.Address = "other" },
		"another domain":  func(_ *clustermap.Map, self *clustermap.Node) { self.Domain = "other" },
		"another disk":    func(_ *clustermap.Map, self *clustermap.Node) { self.DiskID++ },
		"old disk":        func(_ *clustermap.Map, self *clustermap.Node) { self.DiskGeneration++ },
	} {
		cached := newMap(6)
		modify(cached, cached.Nodes["storage-0"])
		require.False(t, client.isCachedMapUsable(cached, floor), name)
	}
}
