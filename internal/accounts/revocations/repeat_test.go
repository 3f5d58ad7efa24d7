package revocations

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

func TestNewestRevocationsAreRepeatedFirst(t *testing.T) {
	grants := make([]accounts.Grant, 2*maxParallelRepetitions)
	for index := range grants {
		grants[index].StartUnixNano = int64(index)
	}
	repeated := make(chan accounts.Grant, len(grants))
	newUnconnectedLog(t, &clustermap.Map{}, maxCountPerKind).revokeGrants(t.Context(), grants, func(_ context.Context, grant accounts.Grant) error {
		repeated <- grant
		return nil
	})
	require.Len(t, repeated, len(grants))
	require.Contains(t, grants[maxParallelRepetitions:], <-repeated)
}
