package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestDrainOfAVoterNeedsASpareThatIsUp(t *testing.T) {
	editor := MapEditor{&clustermap.Map{Nodes: map[string]*clustermap.Node{}, Groups: []placement.Group{{Voters: []string{"first", "second", "third"}}}}}
	for _, nodeID := range []string{"first", "second", "third", "spare"} {
		editor.Current.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleMetadata}
	}
	startDrain := func(d *draft) error { return d.setDraining("first", true) }
	listAlarms := func() (alarms alarmList) {
		(&Survey{Map: editor.Current}).addCapacityAlarms(&alarms)
		return alarms
	}
	require.NoError(t, editor.SetNodeState("spare", placement.Out))
	assert.ErrorContains(t, editor.commitEdit(startDrain), "start or add a node first")

	require.NoError(t, editor.SetNodeState("spare", placement.Up))
	require.NoError(t, editor.commitEdit(func(d *draft) error {
		defer d.updateNode("spare", func(node *clustermap.Node) { node.State = placement.Down })
		return startDrain(d)
	}))
	assert.Contains(t, fmt.Sprint(listAlarms()), "groups cannot leave first")
	require.NoError(t, editor.SetNodeState("spare", placement.Up))
	assert.Empty(t, listAlarms())
}
