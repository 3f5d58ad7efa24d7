package shard

import (
	"context"
	"maps"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

const (
	// migrationStepInterval separates the steps of all shards that a node leads, so that their cost does not grow with the shard count.
	migrationStepInterval = 50 * time.Millisecond
	// migrationStepTimeout keeps a shard without a quorum from delaying the others for long.
	migrationStepTimeout = time.Second
	// migrationCheckInterval is the period of the search for a shard to migrate.
	migrationCheckInterval = 250 * time.Millisecond
)

// runMigrations proposes the migration steps of the shards that this node leads, until ctx ends.
func (s *Service) runMigrations(ctx context.Context, getEndpoint func(group uint32) (*endpoint, error)) {
	for delay := migrationCheckInterval; wait.Sleep(ctx, delay) == nil; {
		s.mutex.RLock()
		replicas := maps.Clone(s.replicas)
		s.mutex.RUnlock()
		delay = migrationCheckInterval
		for id, replica := range replicas {
			if !replica.needsMigrationStep.Load() {
				continue
			}
			if target, err := getEndpoint(uint32(id)); err == nil && target.group.Status().Role == multiraft.RoleLeader {
				stepContext, cancel := context.WithTimeout(ctx, migrationStepTimeout)
				_, _ = target.group.Propose(stepContext, target.encodeBatch(nil)) // A later round repeats a lost step.
				cancel()
				delay = migrationStepInterval
				break // The order of a map is random, so the shards take turns.
			}
		}
	}
}
