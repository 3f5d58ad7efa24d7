package rpc

import (
	"net"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaintextPoolDialsOnlyLoopbackAddresses(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	pool := NewPool(PoolOptions{})
	defer pool.Close()

	connection, err := pool.options.Dial(t.Context(), net.JoinHostPort("127.0.0.1", port))
	require.NoError(t, err)
	require.NoError(t, connection.Close())

	// 0.0.0.0 is not a loopback address, but an unchecked dial reaches only listener.
	_, err = pool.options.Dial(t.Context(), net.JoinHostPort("0.0.0.0", port))
	require.ErrorContains(t, err, "is not a loopback address")
}
