package resharding

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// spaceCheckInterval separates the checks during a split.
	spaceCheckInterval = time.Second
	// spacePerCopiedByte covers the child's tables, its Raft log and the output of a compaction.
	spacePerCopiedByte = 3
	// A split leaves this share of a volume free, and at most maxReservedBytes.
	volumeBytesPerReservedByte = 10
	maxReservedBytes           = 1 << 30
)

// SpaceGuard keeps splits from filling the volumes of metadata nodes. A nil one permits every split.
type SpaceGuard struct {
	// GetStatistics is shard.Client.GetStatistics.
	GetStatistics func(ctx context.Context, shard int, includesSizes bool) (*shardpb.Statistics, error)
	// ReadVolume returns the size and the free space of a node's volume, or zeros if the node does not report them.
	ReadVolume func(ctx context.Context, nodeID string) (volumeBytes, availableBytes uint64)
}

// checkStart fails unless the copy of split fits on each of nodeIDs.
func (g *SpaceGuard) checkStart(ctx context.Context, split routing.Split, nodeIDs []string) error {
	if g == nil {
		return nil
	}
	statistics, err := g.GetStatistics(ctx, split.Parent, true)
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "read the size of group %d: %v", split.Parent+1, err)
	}
	return g.checkSpace(ctx, split, nodeIDs, spacePerCopiedByte*estimateRangeBytes(statistics, split))
}

// checkSpace fails if one of nodeIDs has less than requiredBytes and its reserve free. It ignores a node that reports no volume.
func (g *SpaceGuard) checkSpace(ctx context.Context, split routing.Split, nodeIDs []string, requiredBytes uint64) error {
	if g == nil {
		return nil
	}
	for _, nodeID := range nodeIDs {
		volumeBytes, availableBytes := g.ReadVolume(ctx, nodeID)
		totalBytes := requiredBytes + min(volumeBytes/volumeBytesPerReservedByte, maxReservedBytes)
		if volumeBytes > 0 && availableBytes < totalBytes {
			return rpc.Errorf(rpc.FailedPrecondition, "the split of group %d needs %s of free space on node %q, which has %s; enlarge its volume, or add metadata nodes",
				split.Parent+1, humanize.IBytes(totalBytes), nodeID, humanize.IBytes(availableBytes))
		}
	}
	return nil
}

// estimateRangeBytes assumes that the range of split has every namespace that statistics does not list, unless it is one ID.
func estimateRangeBytes(statistics *shardpb.Statistics, split routing.Split) uint64 {
	unlistedBytes, listedBytes := statistics.EstimatedBytes, uint64(0)
	for _, listed := range statistics.LargestNamespaces {
		if unlistedBytes -= listed.EstimatedBytes; split.First <= listed.Namespace && listed.Namespace <= split.Last {
			listedBytes += listed.EstimatedBytes
		}
	}
	rangeBytes := listedBytes + unlistedBytes
	if count := len(statistics.LargestNamespaces); split.First == split.Last && count > 0 {
		rangeBytes = max(listedBytes, min(unlistedBytes, statistics.LargestNamespaces[count-1].EstimatedBytes))
	}
	// The estimates assume records of a typical size, so the disk corrects them upwards.
	return uint64(float64(rangeBytes) * max(1, float64(statistics.DiskBytes)/float64(max(statistics.EstimatedBytes, 1))))
}
