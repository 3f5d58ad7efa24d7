package testcluster

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// ShardOutageOptions describes a cluster in which two nodes can cost some shards their quorum, but not all groups.
var ShardOutageOptions = localcluster.Options{MetadataNodeCount: 5, VoterCount: 3, ShardCount: 4}

// ShardOutage names two nodes without which one shard has no quorum, while the control group and another shard have one.
type ShardOutage struct {
	Nodes                            []*localcluster.Node
	UnavailableShard, AvailableShard int
}

// PlanShardOutage stops no node. The cluster must have ShardOutageOptions.
func (c *Cluster) PlanShardOutage() ShardOutage {
	c.WaitUntilHealthy()
	status, err := c.Admin.GetCluster(c.t.Context())
	require.NoError(c.t, err)
	for _, target := range status.Groups[1:] {
		for keptIndex := range target.Voters {
			stopped := slices.Delete(slices.Clone(target.Voters), keptIndex, keptIndex+1)
			keepsQuorum := func(group api.Group) bool {
				return !slices.Contains(group.Voters, stopped[0]) || !slices.Contains(group.Voters, stopped[1])
			}
			if available := slices.IndexFunc(status.Groups[1:], keepsQuorum); keepsQuorum(status.Groups[0]) && available >= 0 {
				return ShardOutage{[]*localcluster.Node{c.FindNode(stopped[0]), c.FindNode(stopped[1])}, target.ID - 1, available}
			}
		}
	}
	require.FailNow(c.t, "every group has the same voters", "%v", status.Groups)
	return ShardOutage{}
}

// CreateNamespaceInShard creates namespaces with numbered names until one is in shard, and returns its name.
func (c *Cluster) CreateNamespaceInShard(owner *client.Client, prefix string, shard int, editors ...string) string {
	for index := 0; ; index++ {
		name := fmt.Sprint(prefix, "-", index)
		if int(uint64(c.CreateNamespace(owner, name, editors...))%uint64(ShardOutageOptions.ShardCount)) == shard {
			return name
		}
	}
}
