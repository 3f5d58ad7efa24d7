package server

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// methodGetVolume answers with the used and total bytes of a metadata node's volume. Version 4 lacks it.
	methodGetVolume   rpc.Method = 607
	volumeReadTimeout            = time.Second
)

func (s *server) getVolume(context.Context, *controlpb.Empty) (*control.NodeStats, error) {
	usage, err := s.runtime.FS.GetDiskUsage(s.runtime.DataDirectory)
	return &control.NodeStats{CapacityBytes: usage.TotalBytes, UsedBytes: usage.TotalBytes - min(usage.AvailBytes, usage.TotalBytes)}, err
}

// readVolume implements resharding.SpaceGuard.ReadVolume.
func (s *server) readVolume(ctx context.Context, nodeID string) (volumeBytes, availableBytes uint64) {
	ctx, cancel := context.WithTimeout(ctx, volumeReadTimeout)
	defer cancel()
	var volume control.NodeStats
	current := s.controlClient.Map()
	if !current.IsUp(nodeID) || s.controlClient.Pool().Call(ctx, getAddress(current, nodeID), methodGetVolume, &controlpb.Empty{}, &volume) != nil {
		return 0, 0
	}
	return volume.CapacityBytes, volume.CapacityBytes - volume.UsedBytes
}
