package multiraft_test

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/raft/pebbleengine"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestFollowerRedirectsProposalsAndServesReads(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.commitKeys(5)
	cluster.requireKeys(0, 1, 2)

	cluster.waitUntil("a follower names the leader", func() bool {
		leader := cluster.findLeader(0)
		_, err := cluster.nodes[(leader+1)%3].host.Group(0).Propose(t.Context(), []byte("redirected"))
		return rpc.GetCode(multiraft.ToRPCError(err)) == rpc.NotLeader && strings.Contains(err.Error(), cluster.nodes[leader].NodeID)
	})
	_, err := cluster.getLeaderGroup(0).Propose(t.Context(), make([]byte, multiraft.MaxCommandBytes+1))
	require.Equal(t, rpc.InvalidArgument, rpc.GetCode(err))
}

func TestPowerLossOfAllNodesKeepsEveryCommit(t *testing.T) {
	cluster := startCluster(t, 5, 5)
	for range 2 {
		cluster.commitKeys(30)
		for index := range cluster.nodes {
			cluster.crashNode(index)
		}
		for index := range 4 {
			cluster.startNode(index)
		}
		cluster.waitUntil("the group names the missing voter", func() bool {
			return slices.Equal(cluster.nodes[0].host.Group(1).Status().WaitingFor, []string{"metadata-4"})
		})
		require.Error(t, cluster.nodes[0].host.Group(1).View(func(kv.Reader) error { return nil }))
		cluster.startNode(4)
		cluster.requireKeys(0, 1, 2, 3, 4)
	}
}

func TestIsolatedLeaderRefusesReadsAndCatchesUpBySnapshot(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	require.NoError(t, cluster.settings.Replace(map[string]string{"metadata.log_size": "16KiB", "metadata.hash_interval": "1s", "metadata.log_retention": "0"}))
	leader := cluster.findLeader(0)
	cluster.setIsolated(leader, true)
	require.Error(t, cluster.nodes[leader].host.Group(0).ReadIndex(t.Context()))
	cluster.commitKeys(300)
	cluster.setIsolated(leader, false)
	cluster.requireKeys(leader)
	require.Positive(t, cluster.getCount(leader, "received_snapshots_total"))
}

// corruptFiles overwrites bytes near the start of the matching files in directory.
func corruptFiles(t *testing.T, disk vfs.FS, directory, namePart string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, namePart) })
	require.NotEmpty(t, names)
	for _, name := range names {
		file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, 32), 8)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func TestTwoNodesRejoinWithFaultyDisks(t *testing.T) {
	const stateDirectory = dataDirectory + multiraft.StateDirectory
	for name, damage := range map[string]func(t *testing.T, member *testNode, oldDisk *vfs.MemFS){
		"empty": func(_ *testing.T, member *testNode, _ *vfs.MemFS) { member.disk = vfs.NewCrashableMem() },
		"old":   func(_ *testing.T, member *testNode, oldDisk *vfs.MemFS) { member.disk = oldDisk },
		"corrupt log": func(t *testing.T, member *testNode, _ *vfs.MemFS) {
			corruptFiles(t, member.disk, dataDirectory, ".log")
		},
		"corrupt tables": func(t *testing.T, member *testNode, _ *vfs.MemFS) {
			corruptFiles(t, member.disk, stateDirectory, ".sst")
		},
		"corrupt manifest": func(t *testing.T, member *testNode, _ *vfs.MemFS) {
			corruptFiles(t, member.disk, stateDirectory, "MANIFEST")
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 5, 5)
			oldDisks := []*vfs.MemFS{cluster.nodes[0].disk.CrashClone(vfs.CrashCloneCfg{}), cluster.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{})}
			cluster.commitKeys(60)
			for index, oldDisk := range oldDisks {
				cluster.crashNode(index)
				damage(t, cluster.nodes[index], oldDisk)
				cluster.startNode(index)
			}
			cluster.commitKeys(5)
			cluster.requireKeys(0, 1)
			cluster.waitUntilConverged()

			cluster.crashNode(3)
			cluster.crashNode(4)
			cluster.commitKeys(5)
			cluster.requireKeys(0, 1, 2)
		})
	}
}

func TestGroupConvergesOnPlacementAndPreferredLeader(t *testing.T) {
	cluster := startCluster(t, 6, 3)
	cluster.commitKeys(10)
	cluster.crashNode(0)
	for id := range multiraft.GroupID(groupCount) {
		for _, member := range cluster.nodes[1:] {
			member.host.SetPlacement(id, multiraft.Placement{Nodes: listPeers(cluster.nodes[3:]), PreferredLeader: cluster.nodes[3+id].NodeID})
		}
	}
	cluster.commitKeys(10)
	for id := range multiraft.GroupID(groupCount) {
		cluster.waitUntil("the preferred node leads", func() bool { return cluster.findLeader(id) == 3+int(id) })
	}
	cluster.waitUntilConverged()
	cluster.requireKeys(3, 4, 5)
	cluster.waitUntil("the removed replicas are deleted", func() bool {
		return len(cluster.nodes[1].host.ListStatuses())+len(cluster.nodes[2].host.ListStatuses()) == 0
	})
}

func TestLeaderWithFailingDiskStepsDownAndReturns(t *testing.T) {
	for name, failure := range map[string]struct {
		kinds []errorfs.OpKind
		err   error
	}{
		"full disk":    {[]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, syscall.ENOSPC},
		"failed fsync": {[]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 3, 3)
			cluster.commitKeys(5)
			leader := cluster.findLeader(0)
			cluster.nodes[leader].diskFault.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if slices.Contains(failure.kinds, operation.Kind) {
					return failure.err
				}
				return nil
			})))
			cluster.commitKeys(30)
			cluster.waitUntil("the node reports the failure", func() bool {
				status := cluster.nodes[leader].host.Group(0).Status()
				return !status.IsServing() && strings.Contains(status.Alarm, failure.err.Error())
			})
			cluster.commitKeys(30)
			cluster.nodes[leader].diskFault.Store(nil)
			cluster.requireKeys(leader)
			require.Empty(t, cluster.nodes[leader].host.Group(0).Status().Alarm)
		})
	}
}

func TestAlteredReplicaRaisesAlarmAndIsReplaced(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.commitKeys(5)
	cluster.requireKeys(0)
	altered := cluster.nodes[0]
	altered.stop()
	engine, err := pebbleengine.Open(altered.disk, dataDirectory+multiraft.StateDirectory, slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(t, err)
	batch := engine.NewBatch()
	for key := range batch.Scan(nil, nil) {
		if bytes.HasSuffix(key, []byte(cluster.acknowledged[1][0])) {
			batch.Delete(key)
		}
	}
	require.NoError(t, batch.Commit())
	batch.Close()
	require.NoError(t, engine.Flush())
	require.NoError(t, engine.Close())

	cluster.startNode(0)
	cluster.waitUntil("the replica raises an alarm", func() bool {
		return strings.Contains(altered.host.Group(1).Status().Alarm, "state hash")
	})
	cluster.requireKeys(0)
	cluster.waitUntil("its replacement is verified", func() bool {
		status := altered.host.Group(1).Status()
		return status.Alarm == "" && status.VerifiedIndex > 0
	})
}

func TestForceRecoverRestartsGroupsWithoutQuorum(t *testing.T) {
	cluster := startCluster(t, 5, 5)
	cluster.commitKeys(10)
	cluster.requireKeys(0, 1)
	survivors := listPeers(cluster.nodes[:2])
	isRecovered, err := cluster.nodes[0].host.ForceRecover(t.Context(), 0, survivors, 0, 0)
	require.NoError(t, err)
	require.False(t, isRecovered, "a group with a leader must not change")

	for index := 2; index < 5; index++ {
		cluster.crashNode(index)
	}
	for id := range multiraft.GroupID(groupCount) {
		for _, survivor := range cluster.nodes[:2] {
			cluster.waitUntil("the group waits for three voters", func() bool { return len(survivor.host.Group(id).Status().WaitingFor) == 3 })
		}
		isRecovered, err := cluster.nodes[0].host.ForceRecover(t.Context(), id, survivors, 0, 0)
		require.NoError(t, err)
		require.True(t, isRecovered)
	}
	cluster.commitKeys(10)
	cluster.requireKeys(0, 1)

	for index := 2; index < 5; index++ {
		cluster.startNode(index)
	}
	cluster.requireKeys(2, 3, 4)
	cluster.waitUntilConverged()
}

func TestLeadershipLeavesEveryNodeWithAStalledRead(t *testing.T) {
	cluster := startCluster(t, 5, 5)
	for _, member := range cluster.nodes[:2] {
		member.oldestReadAge.Store(int64(time.Minute))
	}
	for id := range multiraft.GroupID(groupCount) {
		cluster.waitUntil("a node without a stalled read leads", func() bool { return cluster.findLeader(id) >= 2 })
	}
	cluster.commitKeys(1)
	cluster.requireKeys(2)
}
