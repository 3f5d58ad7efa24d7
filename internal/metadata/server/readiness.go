package server

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/base/pacing"
)

const readinessInterval = 250 * time.Millisecond

// reportReadiness makes the node ready while its storage is open, until ctx ends.
func (s *server) reportReadiness(ctx context.Context) {
	defer s.runtime.SetReady(false)
	for ; ctx.Err() == nil; _ = pacing.SleepUntilMultiple(ctx, readinessInterval) {
		s.runtime.SetReady(s.host.GetStorageStatus().IsOpen)
	}
}
