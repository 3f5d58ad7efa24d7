package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/racedetector"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestImportFailsIfAGroupHasNoLeader(t *testing.T) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		pool := rpc.NewPool(rpc.PoolOptions{Dial: simnet.New().NewDialer("operator")})
		defer pool.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		router := route.New(pool, func(uint32) []string { return []string{"stopped"} })
		require.ErrorContains(t, Import(ctx, router, nil, Summary{GroupCount: 1}, nil), "no leader of group 0")
		require.NoError(t, ctx.Err())
		<-ctx.Done() // The probes of router end meanwhile.
	})
}
