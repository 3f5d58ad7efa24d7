package rpc

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/simnet"
)

// slowUplink sends 128 KiB per second at most.
type slowUplink struct{ net.Conn }

func (c slowUplink) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 16<<10) {
		time.Sleep(time.Second / 8)
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestRequestInProgressKeepsItsConnectionAlive(t *testing.T) {
	runSimulated(t, func(t *testing.T, network *simnet.Network, _ *Server, _ *Pool) {
		pool := openPool(t, PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := network.NewDialer("client")(ctx, address)
			return slowUplink{conn}, err
		}})
		var response Bytes
		require.NoError(t, pool.Call(t.Context(), "server", methodEcho, make(Bytes, 4<<20), &response))
		require.Len(t, response, 4<<20)
	})
}
