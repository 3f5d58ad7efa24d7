package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/racedetector"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestCreationOfGroupsFailsIfANodeStaysDown(t *testing.T) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		pool := rpc.NewPool(rpc.PoolOptions{Dial: simnet.New().NewDialer("operator")})
		defer pool.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := createEmptyGroups(ctx, pool, []BootstrapNode{{ID: "metadata-0", Address: "stopped"}}, nil, 0, nil)
		require.ErrorContains(t, err, "metadata-0")
		require.NoError(t, ctx.Err())
	})
}
