package leader

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// checkFirstMap refuses the first map of a restore if its cluster version is below that of the imported shards.
// The command of release 0.2.0 drops the fields of the backup's map that it does not know, such as its version and its splits.
func (s *Service) checkFirstMap(command *controlpb.Command) error {
	if s.LocalMap().Version > 0 || s.GetShardVersion == nil {
		return nil
	}
	delta := command.MapDelta
	if fragment := command.DeltaFragment; fragment != nil && fragment.Index == 0 {
		delta = new(controlpb.MapDelta)
		_ = delta.UnmarshalVT(fragment.Data) // The cluster's record precedes the end of the fragment, at which this fails.
	}
	mapVersion, shardVersion := max(delta.GetCluster().GetFinalizedVersion(), api.BaseClusterVersion), s.GetShardVersion()
	if delta.GetCluster() != nil && delta.BaseVersion == 0 && mapVersion < shardVersion {
		return rpc.Errorf(rpc.FailedPrecondition, "the backup has cluster version %d, and this command restores it as version %d; repeat it with the release that the nodes run", shardVersion, mapVersion)
	}
	return nil
}
