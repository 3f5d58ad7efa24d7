package clusterstatus

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestDrainOfAVoterNeedsASpareThatIsUp(t *testing.T) {
	current := &clustermap.Map{Nodes: map[string]*clustermap.Node{}, Groups: []placement.Group{{Voters: []string{"first", "second", "third"}}}}
	for _, nodeID := range []string{"first", "second", "third", "spare"} {
		current.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleMetadata}
	}
	commitEdit := func(apply func(*mapedit.Builder) error) error {
		next := mapedit.NewBuilder(current, time.Time{})
		err := apply(next)
		next.PlanAssignments()
		current = &next.Map
		return err
	}
	startDrain := func(next *mapedit.Builder) error {
		return next.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_Drain{Drain: &controlpb.DrainUpdate{NodeId: "first", IsDraining: true}}})
	}
	setSpareState := func(state placement.NodeState) func(*mapedit.Builder) error {
		return func(next *mapedit.Builder) error {
			spare := *next.Nodes["spare"]
			spare.State = state
			next.PutNode(spare)
			return nil
		}
	}
	listAlarms := func() (alarms alarmList) {
		(&Survey{Map: current}).addCapacityAlarms(&alarms)
		return alarms
	}
	require.NoError(t, commitEdit(setSpareState(placement.Out)))
	assert.ErrorContains(t, commitEdit(startDrain), "start or add a node first")

	require.NoError(t, commitEdit(setSpareState(placement.Up)))
	require.NoError(t, commitEdit(func(next *mapedit.Builder) error {
		return errors.Join(startDrain(next), setSpareState(placement.Down)(next))
	}))
	assert.Contains(t, fmt.Sprint(listAlarms()), "groups cannot leave first")
	require.NoError(t, commitEdit(setSpareState(placement.Up)))
	assert.Empty(t, listAlarms())
}
