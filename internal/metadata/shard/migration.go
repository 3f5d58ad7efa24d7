package shard

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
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
	needsStep := func(r *replica) bool { return r.needsMigrationStep.Load() }
	for delay := migrationCheckInterval; wait.Sleep(ctx, delay) == nil; {
		delay = migrationCheckInterval
		for led := range s.iterateLedShards(getEndpoint, needsStep) {
			stepContext, cancel := context.WithTimeout(ctx, migrationStepTimeout)
			_, _ = led.target.group.Propose(stepContext, led.target.encodeBatch(nil)) // A later round repeats a lost step.
			cancel()
			delay = migrationStepInterval
			break // The order is random, so the shards take turns.
		}
	}
}
