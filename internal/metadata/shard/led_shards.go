package shard

import (
	"iter"
	"maps"

	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// ledShard is a shard whose leader was this node when it was checked.
type ledShard struct {
	id      multiraft.GroupID
	replica *replica
	target  *endpoint
}

// iterateLedShards yields, in random order and without holding s.mutex, the shards that this node leads
// and whose replica satisfies isEligible. A nil isEligible accepts every replica.
func (s *Service) iterateLedShards(getEndpoint func(group uint32) (*endpoint, error), isEligible func(*replica) bool) iter.Seq[ledShard] {
	return func(yield func(ledShard) bool) {
		s.mutex.RLock()
		replicas := maps.Clone(s.replicas)
		s.mutex.RUnlock()
		for id, replica := range replicas {
			if isEligible != nil && !isEligible(replica) {
				continue
			}
			target, err := getEndpoint(uint32(id))
			if err == nil && target.group.Status().Role == multiraft.RoleLeader && !yield(ledShard{id: id, replica: replica, target: target}) {
				return
			}
		}
	}
}

// hasHistory is false while the shard is being restored, when it must stay unchanged.
func (r *replica) hasHistory() bool {
	return r.history.Load() != nil
}
