package client

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// It is the regression test of X120.
func TestLeavingAGatewayCostsOneTokenForAllItsSubscriptions(t *testing.T) {
	sdk := connectToHandlers(t, http.NotFound, http.NotFound)
	sdk.dialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	failed := sdk.gateway.Load()
	failed.channel.Store(&channel{gateway: failed})
	defer failed.channel.Store(nil) // It has no connection to close.
	defer sdk.cancelSearch()
	for range 30 {
		sdk.avoidGateway(failed, api.NewProblem(api.CodeUnavailable, "no quorum"))
	}
	require.GreaterOrEqual(t, sdk.switchLimiter.Tokens(), float64(switchBurst-1))
	require.True(t, failed.getChannel().isAvoided.Load())
}
