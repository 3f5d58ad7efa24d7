package multiraft

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// largeAppendBytes is the size of the entries of one message above which a slow link may need an election timeout to carry it.
const largeAppendBytes = 256 << 10

// appendID identifies the entries of an append to one replica.
type appendID struct {
	group           uint32
	to, term, index uint64
}

// messageSender sends the batches for a node on one connection, in order. While a large append is in transit,
// it also sends their heartbeats on a second one. The protocol allows lost, reordered and duplicated messages.
type messageSender struct {
	pool, heartbeatPool *rpc.Pool

	mutex sync.Mutex
	// largeAppendsByAddress holds the appends whose receipt the node has not confirmed.
	largeAppendsByAddress map[string][]appendID
}

func newMessageSender(pool, heartbeatPool *rpc.Pool) *messageSender {
	return &messageSender{pool: pool, heartbeatPool: heartbeatPool, largeAppendsByAddress: map[string][]appendID{}}
}

// sendBatch may modify batch. It ignores errors, because the protocol repeats lost messages.
func (s *messageSender) sendBatch(address string, batch *replicapb.Batch) {
	added, isDelayed := s.registerLargeAppends(address, batch)
	if isDelayed {
		s.copyHeartbeats(address, batch)
	}
	if len(added) == 0 {
		_ = s.pool.Send(address, methodMessages, batch)
		return
	}
	s.pool.Start(address, methodMessages, batch, func([]byte, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.largeAppendsByAddress[address] = slices.DeleteFunc(s.largeAppendsByAddress[address], func(id appendID) bool { return slices.Contains(added, id) })
	})
}

// registerLargeAppends returns the large appends of batch, and whether any is then in transit to address. It removes those
// that were already: a leader that probes a follower repeats its append after each heartbeat response.
func (s *messageSender) registerLargeAppends(address string, batch *replicapb.Batch) (added []appendID, isDelayed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch.Messages = slices.DeleteFunc(batch.Messages, func(message *replicapb.Message) bool {
		entryBytes := 0
		for _, entry := range message.Entries {
			entryBytes += len(entry.Data)
		}
		if entryBytes <= largeAppendBytes {
			return false
		}
		id := appendID{message.Group, message.To, message.Term, message.Index}
		if slices.Contains(s.largeAppendsByAddress[address], id) {
			return true
		}
		added, s.largeAppendsByAddress[address] = append(added, id), append(s.largeAppendsByAddress[address], id)
		return false
	})
	return added, len(s.largeAppendsByAddress[address]) > 0
}

func (s *messageSender) copyHeartbeats(address string, batch *replicapb.Batch) {
	copied := &replicapb.Batch{FromNodeId: batch.FromNodeId, FromAddress: batch.FromAddress, ToNodeId: batch.ToNodeId, Lineage: batch.Lineage}
	for _, message := range batch.Messages {
		if kind := raftpb.MessageType(message.Type); kind == raftpb.MsgHeartbeat || kind == raftpb.MsgHeartbeatResp {
			copied.Messages = append(copied.Messages, message)
		}
	}
	if len(copied.Messages) > 0 {
		_ = s.heartbeatPool.Send(address, methodMessages, copied)
	}
}
