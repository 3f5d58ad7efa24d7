package control

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

// IsMapKey reports whether key, in the state of the control group, is part of the
// cluster map. A restore imports all other keys and then calls InitializeFromBackup.
func IsMapKey(key []byte) bool {
	text := string(key)
	return text == keyMapVersion || text == keyCluster || strings.HasPrefix(text, prefixNode) || strings.HasPrefix(text, prefixPartition)
}

// ReadStoredMap decodes the cluster map from the keys that IsMapKey selects.
func ReadStoredMap(stored kv.Reader) (*clustermap.Map, error) {
	machine, err := loadStateMachine(stored, func(*appliedState) {})
	if err != nil {
		return nil, err
	}
	if machine.state.Version == 0 {
		return nil, errors.New("the state of the control group has no cluster map")
	}
	return machine.state.Map, nil
}

// InitializeFromBackup commits the first map of a restored control group, after
// which nodes can register. The map is backedUp with the nodes and groups of
// metadata, a new history ID, which it returns, and garbage collection suspended.
func InitializeFromBackup(ctx context.Context, router *route.Router, backedUp, metadata *clustermap.Map, backupID string) (historyID string, err error) {
	first := newDraft(backedUp, time.Now())
	first.Secret = clustermap.NewSecret()
	maps.DeleteFunc(first.Nodes, func(_ string, node *clustermap.Node) bool {
		return node.Role != clustermap.RoleStorage && node.State != placement.Removed
	})
	for nodeID := range first.Nodes {
		node := *first.Nodes[nodeID]
		node.Incarnation, first.Nodes[nodeID] = 0, &node
	}
	maps.Copy(first.Nodes, metadata.Nodes)
	first.Groups, first.Lineage, first.RecoveryEpoch, first.GroupEpochs = metadata.Groups, metadata.Lineage, 0, nil
	first.startNewHistory(generateID())
	first.planAssignments()
	return first.HistoryID, executeInFragments(&controlpb.Command{
		RequestId:  rand.Text(),
		UnixMs:     first.now.UnixMilli(),
		MapDelta:   first.ComputeDelta(&clustermap.Map{}),
		AuditEvent: &accounts.AuditEvent{Action: "cluster.restore", Target: first.HistoryID, Detail: "backup " + backupID},
	}, func(command *controlpb.Command) error { return router.Call(ctx, GroupID, methodExecute, command, nil) })
}
