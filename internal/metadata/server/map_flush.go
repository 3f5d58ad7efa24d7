package server

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

const gatewayFlushInterval = 500 * time.Millisecond

// flushAfterGatewayChanges stores the applied state whenever the local map has other gateway addresses, until ctx ends.
// A node that restarts without a quorum cannot apply its log, and a forced recovery needs the gateways as witnesses.
func (s *server) flushAfterGatewayChanges(ctx context.Context) error {
	var flushedAddresses []string
	for wait.Sleep(ctx, gatewayFlushInterval) == nil {
		addresses := s.controlService.LocalMap().ListAddresses(clustermap.RoleGateway)
		if !slices.Equal(addresses, flushedAddresses) && s.host.FlushState() {
			flushedAddresses = addresses
			s.runtime.Logger.Info("stored the gateway addresses", "gateway_count", len(addresses))
		}
	}
	return nil
}
