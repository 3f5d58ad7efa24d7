package workqueue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func TestPushOfTheTopNodeCountsInALaterPlanningPass(t *testing.T) {
	queue, node := New(Config{}), &tree.Node{}
	queue.PushNode(node)
	queue.pushCount = 0 // The end of a pass.
	queue.PushNode(node)
	require.Equal(t, 1, queue.pushCount)
	require.Len(t, queue.stack, 1)
}
