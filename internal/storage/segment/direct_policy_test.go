package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlocksWithAnExpectedReadDoNotBypassThePageCache(t *testing.T) {
	var policy directPolicy
	for _, isReadExpected := range []bool{true, false, true} {
		batch := []*writeRequest{{blocks: []Block{{Data: make([]byte, 4<<20), IsReadExpected: isReadExpected}}}}
		for range 4 * directPolicyWindow {
			policy.observeBatch(batch)
		}
		require.Equal(t, !isReadExpected, policy.observeBatch(batch))
	}
}
