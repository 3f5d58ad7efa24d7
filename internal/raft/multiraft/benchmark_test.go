package multiraft_test

import (
	"encoding/binary"
	"testing"

	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// BenchmarkReplication measures the runtime alone: five voters in one process,
// on in-memory disks and sockets, with proposals of 200 bytes.
func BenchmarkReplication(b *testing.B) {
	b.Run("1 in flight", func(b *testing.B) { benchmarkProposals(b, 1) })
	b.Run("256 in flight", func(b *testing.B) { benchmarkProposals(b, 256) })
}

func benchmarkProposals(b *testing.B, inFlightCount int) {
	cluster := startCluster(b, 5, 5)
	var leaders []*multiraft.Group
	for id := range multiraft.GroupID(groupCount) {
		leaders = append(leaders, cluster.getLeaderGroup(id))
	}
	outcomes := make(chan error, inFlightCount)
	for range cap(outcomes) {
		outcomes <- nil
	}
	command := make([]byte, 200)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if err := <-outcomes; err != nil {
			b.Fatal(err)
		}
		binary.BigEndian.PutUint64(command, uint64(index))
		leaders[index%groupCount].ProposeAsync(command, func(_ any, err error) { outcomes <- err })
	}
}
