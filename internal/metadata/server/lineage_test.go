package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/group"
)

func TestRestoreAcceptsOnlyTheDataOfAnInterruptedAttempt(t *testing.T) {
	original := group.NewBootstrapLineage(1)
	interrupted, fresh := original.NewSuccessor(time.Unix(0, 0), 2), original.NewSuccessor(time.Unix(100, 0), 3)
	chooseWithReplica := func(lineage group.Lineage, groupID uint32) (group.Lineage, error) {
		hosts := []*controlpb.HostStatus{{NodeId: "empty"}, {NodeId: "used", Lineage: new(uint64(lineage)), Replicas: []*controlpb.ReplicaStatus{{Group: groupID}}}}
		return chooseLineage(hosts, fresh, func(lineage group.Lineage) bool { return lineage.Supersedes(original) })
	}
	chosen, err := chooseWithReplica(interrupted, 0)
	require.NoError(t, err)
	require.Equal(t, interrupted, chosen)
	for lineage, groupID := range map[group.Lineage]uint32{original: 0, 0: 1, interrupted: 1} {
		_, err := chooseWithReplica(lineage, groupID)
		require.ErrorContains(t, err, "node used at")
	}
}
