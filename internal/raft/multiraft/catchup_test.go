package multiraft_test

import (
	"math/rand/v2"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// getCount returns the value of a counter of one node.
func (c *testCluster) getCount(index int, name string) float64 {
	families, err := c.nodes[index].metrics.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		if family.GetName() == "tessera_raft_"+name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	c.t.Fatalf("no metric is named %s", name)
	return 0
}

func TestIsolatedFollowerCatchesUpFromTheArchive(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.setIsolated(0, true)
	cluster.commitKeys(300)
	cluster.setIsolated(0, false)
	cluster.requireKeys(0)
	require.Zero(t, cluster.getCount(0, "received_snapshots_total"))
	require.Positive(t, cluster.getCount(1, "archive_read_entries_total")+cluster.getCount(2, "archive_read_entries_total"))
}

func TestSnapshotResumesAfterItsConnectionBreaks(t *testing.T) {
	const keyCount, keySize = 128, 64 << 10
	cluster := startCluster(t, 3, 3)
	require.NoError(t, cluster.settings.Replace(map[string]string{"metadata.snapshot_rate": "1MiB"}))
	random, key := rand.NewChaCha8([32]byte{}), make([]byte, keySize)
	for range keyCount {
		_, _ = random.Read(key)
		cluster.waitUntil("the key is committed", func() bool {
			_, err := cluster.getLeaderGroup(0).Propose(t.Context(), key)
			return err == nil
		})
		cluster.acknowledged[0] = append(cluster.acknowledged[0], string(key))
	}
	cluster.crashNode(0)
	cluster.nodes[0].disk = vfs.NewCrashableMem()
	cluster.startNode(0)
	cluster.waitUntil("half of the snapshot has arrived", func() bool { return cluster.getCount(0, "received_snapshot_bytes_total") > keyCount*keySize/2 })
	for connection := range cluster.nodes[0].connections.Range {
		_ = connection.(net.Conn).Close()
	}
	cluster.commitKeys(3)
	cluster.requireKeys(0)
	require.InEpsilon(t, keyCount*keySize, cluster.getCount(0, "received_snapshot_bytes_total"), 0.05)
}

func TestFullDiskIsFreedByDeletingTheArchive(t *testing.T) {
	const archiveDirectory = dataDirectory + multiraft.StateDirectory + "/" + multiraft.ArchiveDirectory
	cluster := startCluster(t, 3, 3)
	cluster.commitKeys(60)
	member := cluster.nodes[0]
	hasSegments := func() bool {
		names, _ := member.disk.List(archiveDirectory)
		return len(names) > 0
	}
	cluster.waitUntil("the archive has a segment", hasSegments)
	member.diskFault.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".log") && operation.Kind == errorfs.OpFileWriteAt && hasSegments() {
			return syscall.ENOSPC
		}
		return nil
	})))
	cluster.commitKeys(3)
	cluster.requireKeys(0)
	cluster.waitUntil("the replicas have stopped once", func() bool { return cluster.getCount(0, "storage_failures_total") > 0 })
	cluster.requireKeys(0)
}
