package storage

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const restartBlockCount = 5_000_000

func fillWithTinyBlocks(storageNode *localcluster.Node) error {
	store, err := segment.Open(segment.Options{FS: vfs.Default, Directory: filepath.Join(storageNode.DataDirectory, segment.DirectoryName), PartitionCount: 64})
	if err != nil {
		return err
	}
	defer store.Close()
	blocks := make([]segment.Block, 50_000)
	for first := 0; first < restartBlockCount && err == nil; first += len(blocks) {
		for index := range blocks {
			blocks[index] = segment.NewBlock(binary.BigEndian.AppendUint64(nil, uint64(first+index)))
		}
		err = store.Put(blocks, 1)
	}
	return err
}

func getPeakBytesPerBlock(b *testing.B, storageNode *localcluster.Node) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", storageNode.PID))
	require.NoError(b, err)
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes float64
	_, err = fmt.Sscan(field, &kibibytes)
	require.NoError(b, err)
	return kibibytes * 1024 / restartBlockCount
}

// BenchmarkRestart times a node with five million blocks from SIGKILL to ready, and reports its
// peak resident memory then and after reconciliation and saves.
func BenchmarkRestart(b *testing.B) {
	started := testcluster.Start(b, localcluster.Options{StorageNodeCount: 3, DomainCount: 3})
	storageNodes := started.ListNodes(node.RoleStorage)
	require.NoError(b, localcluster.ForEachNode(storageNodes, (*localcluster.Node).Kill))
	require.NoError(b, localcluster.ForEachNode(storageNodes, fillWithTinyBlocks))
	started.StartNodes(storageNodes...)
	started.WaitUntilHealthy()
	for b.Loop() {
		require.NoError(b, storageNodes[0].Kill())
		started.StartNodes(storageNodes[0])
	}
	b.ReportMetric(getPeakBytesPerBlock(b, storageNodes[0]), "ready-bytes/block")
	started.WaitUntilHealthy()
	namespace := started.CreateNamespace(started.Admin, "project")
	for index := range 200 {
		_, err := started.Admin.WriteFile(b.Context(), namespace, fmt.Sprint(index), 0, testcluster.GenerateContent(index, 1<<20))
		require.NoError(b, err)
	}
	b.ReportMetric(getPeakBytesPerBlock(b, storageNodes[0]), "peak-bytes/block")
}
